#include "cluster/membership/link_prober.h"

#include <gtest/gtest.h>

#include "cluster/membership/test_peer_reports.h"
#include "protocol/link_messages.h"

namespace tessdb {
namespace {

// A worker of node 1 checks its link to one of node 3 in each round.
struct LinkProberTest : testing::Test, Transport, ProcessControl {
  LinkProberTest() { prober.install_view(TestPeerReports(2, 2).get_view()); }

  Buffer& get_send_buffer(Endpoint receiver, Urgency /*urgency*/) override {
    probe_count += receiver == peer ? 1 : 0;
    return sent;
  }
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint /*receiver*/) const override { return 0; }
  void close_link(Endpoint /*peer*/) override {}
  void set_cluster_id(ClusterId /*cluster_id*/) override {}
  void request_exit(Status /*status*/) override {}

  template <typename M>
  void deliver_message(Endpoint sender, const M& message) {
    const std::string payload = encode_to_string(message);
    prober.handle_message({sender, {1}, Role::kNode, "", M::kType, payload});
  }
  void run_rounds(int count) {
    for (int round = 0; round < count; ++round) {
      deliver_message(self, WorkerLinkCheck{peer});
      prober.send_probes(now += kControlHeartbeatInterval);
    }
  }
  [[nodiscard]] bool is_link_broken() const {
    WorkerSuspicions report;
    prober.add_to_report(report);
    return !report.unconfirmed_links.empty();
  }

  const ClusterConfig config;
  const Endpoint self = get_worker_endpoint({1}, 0);
  const Endpoint peer = get_worker_endpoint({3}, 0);
  MetricRegistry metrics;
  LinkProber prober{{config, self, {1}, 1, *this, metrics, *this}};
  Buffer sent;
  int probe_count = 0;
  TimePoint now{1h};
};

TEST_F(LinkProberTest, SlowLinkGetsAboutOneProbeInEachSecond) {
  for (int reply_count = 0; reply_count < 20; ++reply_count) {
    run_rounds(5);
    deliver_message(peer, WorkerLinkProbe{.is_reply = true});
  }
  EXPECT_LE(probe_count, 12);
  EXPECT_FALSE(is_link_broken());
  run_rounds(40);
  EXPECT_TRUE(is_link_broken());
  deliver_message(peer, WorkerLinkProbe{.is_reply = true});
  EXPECT_FALSE(is_link_broken());
}

}  // namespace
}  // namespace tessdb

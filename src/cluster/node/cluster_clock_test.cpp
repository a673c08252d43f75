#include "cluster/node/cluster_clock.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

// The clock of one of two nodes, whose frames the test delivers.
struct ClockHost final : Transport, ProcessControl {
  ClockHost(const ClusterConfig& config, NodeId id)
      : id(id), clock({config, get_control_endpoint(id), {1}, 1, *this, metrics, *this}) {}

  Buffer& get_send_buffer(Endpoint /*receiver*/, Urgency /*urgency*/) override { return sent; }
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint /*receiver*/) const override { return 0; }
  void close_link(Endpoint /*peer*/) override {}
  void set_cluster_id(ClusterId /*cluster_id*/) override {}
  void request_exit(Status /*status*/) override {}
  [[nodiscard]] Duration get_unix_time(TimePoint now) const override {
    return now.time_since_epoch() + wall_offset;
  }

  void deliver_reports(ClockHost& receiver, TimePoint now) {
    for (ByteView frames = sent.get_view(); const auto frame = consume_frame(frames);) {
      if (frame->type == ClockReport::kType) {
        receiver.clock.handle_report(id, "peer", decode<ClockReport>(frame->payload).value(), now);
      }
    }
    sent.clear();
  }

  NodeId id;
  Duration wall_offset{};
  Buffer sent;
  MetricRegistry metrics;
  ClusterClock clock;
};

struct ClusterClockTest : testing::Test {
  // Exchanges reports, of which node 1 reads its own after `delay`. Returns the offset of its time.
  Duration exchange_reports(Duration delay = {}) {
    now += 1s;
    first.clock.record_contact(second.id, now);
    second.clock.record_contact(first.id, now);
    first.deliver_reports(second, now);
    now += delay;
    second.deliver_reports(first, now);
    first.clock.poll(now);
    return first.clock.get_cluster_microseconds(now).value() * 1us - now.time_since_epoch();
  }

  const ClusterConfig config{.topology = Topology::make_uniform({.group_count = 1})};
  ClockHost first{config, {1}};
  ClockHost second{config, {2}};
  TimePoint now{1h};
};

TEST_F(ClusterClockTest, DelayedReportsDoNotSetTheTimeBack) {
  for (const Duration delay : {0s, 3s, 3s, 0s}) {
    EXPECT_EQ(exchange_reports(delay), 0s);
  }
}

TEST_F(ClusterClockTest, StepNeedsTwoReadings) {
  exchange_reports();
  first.wall_offset = second.wall_offset = 10s;
  EXPECT_EQ(exchange_reports(), 0s);
  EXPECT_EQ(exchange_reports(), 10s);
}

}  // namespace
}  // namespace tessdb

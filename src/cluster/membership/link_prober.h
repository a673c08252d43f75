#pragma once

#include <map>

#include "cluster/membership/messages.h"
#include "protocol/actor.h"

namespace tessdb {

// Tests the links from a worker to the workers of other groups, which no heartbeat watches. It
// probes a link from a WorkerLinkCheck until the first reply, even if a view removes one end.
//
// A probe and its reply are padded to test the MTU, and a link that is merely congested is checked
// too. So they must not add much to its queue.
class LinkProber {
 public:
  explicit LinkProber(const ActorContext& context) : context_(context) {}

  void handle_message(const Message& message);
  void install_view(const View& view);
  // Call it at least once in each kControlHeartbeatInterval.
  void send_probes(TimePoint now);
  void add_to_report(WorkerSuspicions& report) const;

 private:
  struct Link {
    std::int64_t round_count = 0;
    std::int64_t unanswered_count = 0;  // It does not grow while this thread is paused.
    std::int64_t iteration_count = 0;   // Of the other worker, from its control thread.
  };

  [[nodiscard]] bool is_broken(const Link& link) const;
  void send_probe(Endpoint worker, bool is_reply) const;

  ActorContext context_;
  std::vector<Member> live_nodes_;
  std::map<Endpoint, Link> links_;
  // The links that have answered late, and the rounds of probes for which they ignore a check.
  std::map<Endpoint, std::int64_t> slow_links_;
  TimePoint next_probe_time_ = TimePoint::min();
};

}  // namespace tessdb

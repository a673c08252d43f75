#pragma once

#include <vector>

#include "cluster/replication/round_duration.h"
#include "protocol/actor.h"
#include "protocol/view.h"

namespace tessdb {

// Increases within one worker.
using SplitRound = std::uint64_t;

// Worker to a worker of another group, or to the leader's control thread.
struct SplitProbe {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 28);
  SplitRound round = 0;
  // The sender gets no replies. They use a separate connection, which the receiver must reset.
  bool is_receiver_unreachable = false;
};

struct SplitProbeReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 29);
  SplitRound round = 0;
};

// Returns false if `message` is no SplitProbe.
bool answer_split_probe(Transport& transport, const Message& message);

// Keeps two whole ack sets on different sides of a split from both committing. A record commits
// only after a round that started after its execution. The leader's reply completes a round, and so
// does the reply of one data node of every other ack set. A side without the leader can do the
// latter only if the other side has no whole ack set. The arbitrator does not count, because it may
// reach both sides.
//
// While the arbitrator witnesses, a side without any node of some ack set has a quorum too. It can
// remove the other side's nodes from its own ack set, but cannot keep serving, so the other side
// takes over again. Such a reduced ack set therefore commits nothing until a data node of every
// other ack set has replied.
class SplitGuard {
 public:
  explicit SplitGuard(const ActorContext& context);

  void install_view(const View& view, TimePoint now);
  // Returns false if the acknowledgements of the worker's own ack set complete every round.
  [[nodiscard]] bool is_required() const { return !other_ack_sets_.empty(); }
  // Returns true if nothing may commit, because a reduced ack set has not reached all others.
  [[nodiscard]] bool awaits_other_ack_sets() const { return !unreached_ack_sets_.empty(); }
  // Returns the round that poll starts once the current one is complete.
  SplitRound request_round() {
    is_round_requested_ = true;
    return started_round_ + 1;
  }
  [[nodiscard]] bool is_complete(SplitRound round) const { return round <= completed_round_; }
  // Returns true if no round is required, or one that started at or after `time` is complete.
  [[nodiscard]] bool has_completed_round_since(TimePoint time) const {
    return !is_required() || completed_start_time_ >= time;
  }

  // Returns true if the reply has completed a round, or ended the wait for the other ack sets.
  bool handle_reply(Endpoint sender, const SplitProbeReply& reply);
  TimePoint poll(TimePoint now);

 private:
  using WorkerSets = std::vector<std::vector<Endpoint>>;

  void update_unreached_ack_sets(const View& view, TimePoint now);
  TimePoint poll_rounds(TimePoint now);
  void send_probes(const WorkerSets& ack_sets, SplitRound round);
  void start_probing(TimePoint now);
  void probe_control_thread(TimePoint now);
  void probe_ack_sets();

  ActorContext context_;
  Endpoint leader_;             // One of its workers.
  WorkerSets other_ack_sets_;   // Those without a data node of the worker's own.
  WorkerSets silent_ack_sets_;  // Empty until this round probes them.
  SplitRound started_round_;
  SplitRound completed_round_ = started_round_;
  bool is_round_requested_ = false;
  // The other ack sets have completed a round, and the leader has not replied since.
  bool is_leader_silent_ = false;
  TimePoint start_time_;
  TimePoint completed_start_time_ = TimePoint::min();
  RoundDuration duration_;
  TimePoint retry_time_ = kNever;  // Of the running round; poll resets it after that round.
  TimePoint link_reset_time_ = kNever;

  // The worker's own ack set in the last view, or empty if the arbitrator was no witness there.
  std::vector<Member> previous_ack_set_;
  WorkerSets unreached_ack_sets_;
  SplitRound reachability_round_ = ~started_round_;  // Disjoint from the numbers of other rounds.
  TimePoint reachability_probe_time_;
};

}  // namespace tessdb

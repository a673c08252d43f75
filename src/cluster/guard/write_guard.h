#pragma once

#include <vector>

#include "cluster/guard/guard_collector.h"

namespace tessdb {

// Shows for the writes of one worker what their own ack set cannot (see GuardProgress):
//
// - A record commits only if the worker is *connected*, so that two whole ack sets on different
//   sides of a split do not both commit.
// - A result leaves only if all groups are also *live*, because the cluster recovery after the loss
//   of a group would discard the write.
//
// The leader's receipt shows the first. A round of either collector shows both, and so does a round
// of the worker itself, which it runs if there are no collectors or they are late. The first
// evidence counts, so no single node delays a write.
//
// While the arbitrator witnesses, the other side of a split has a quorum too, and could take over
// from the leader's. A connection then needs the answers of all live nodes, so a side commits only
// once a view has removed the other one. So does it after a change of the leader, until that one's
// watermark shows that no group relies on the former leader any more.
class WriteGuard {
 public:
  explicit WriteGuard(const ActorContext& context);

  // Precondition: the worker belongs to a data node.
  void install_view(const View& view, TimePoint now);
  // `view` is the installed one. Returns true if the progress may have changed.
  bool record_epochs(const View& view, Epoch announced, Epoch watermark, TimePoint now);

  // For a record. Returns a number whose evidence consists of messages that are sent after the
  // call.
  GuardNumber request_connection() {
    needed_.connected = next_number_;
    progress_.connected = can_be_split_ ? progress_.connected : next_number_;
    return next_number_;
  }
  [[nodiscard]] const GuardProgress& get_progress() const { return progress_; }

  // For a write that has just arrived. Its client confirms that the groups of `confirmed_view` are
  // live, or that is 0. The lowest bit of the result is set if the write needs liveness.
  std::uint64_t request_release(ViewNumber confirmed_view) {
    const bool needs_liveness = has_other_groups_ && confirmed_view != view_;
    needed_.live = needs_liveness ? next_number_ : needed_.live;
    return 2 * request_connection() + (needs_liveness ? 1 : 0);
  }
  [[nodiscard]] bool is_released(std::uint64_t release_number) const {
    return release_number / 2 <=
           (release_number % 2 == 1 ? progress_.get_minimum() : progress_.connected);
  }

  // Returns false if `message` is no guard message. See answer_guard_probe for `can_seal`.
  bool handle_message(const Message& message, const std::function<bool(GroupId)>& can_seal,
                      TimePoint now);
  // Never changes the progress.
  TimePoint poll(TimePoint now);

 private:
  static constexpr int kMaxUnansweredRequestCount = 12;

  // A worker that gets this one's requests.
  struct Peer {
    Endpoint worker;
    std::optional<Incarnation> collector_incarnation;  // Absent unless it is a collector.
    bool is_leader = false;
    bool is_reference = false;  // Its receipts only measure the round trip within the ack set.
    GuardRequest sent_request;
    MessageWindow<kMaxUnansweredRequestCount> window;
    RoundTimer receipt_timer;
    bool has_queued_echo = false;  // A request would need no packet of its own.
  };

  void list_peers(const View& view, const GuardLayout& layout);
  void handle_answer(const Message& message, const GuardAnswer& answer, TimePoint now);
  void apply_rounds();
  void probe_if_writes_are_rare(TimePoint now);
  [[nodiscard]] TimePoint get_receipt_deadline(TimePoint now) const;
  // Returns the time from which this worker probes the groups instead of the collectors.
  [[nodiscard]] TimePoint get_fallback_time() const;
  TimePoint send_requests(TimePoint now);
  // The arguments are the numbers that need a round and a receipt, or 0.
  TimePoint send_to_peers(GuardNumber round_number, GuardNumber receipt_number, TimePoint now);

  ActorContext context_;
  Metric& fallback_counter_;
  GroupProber prober_;
  GuardCollector collector_{
      context_, prober_,
      [this] { return asks_leader_ ? std::optional(request_connection()) : std::nullopt; }};

  // These follow from the view.
  ViewNumber view_;
  std::optional<NodeId> leader_;
  bool is_leader_new_ = false;
  std::optional<Epoch>
      first_epoch_of_leader_;  // The first one that was announced after the change.
  bool needs_all_nodes_ = false;
  bool can_be_split_ = false;  // The acknowledgements of the ack set do not show a connection.
  bool has_other_groups_ = false;
  std::vector<Peer> peers_;
  bool asks_leader_ = false;  // Otherwise the collectors do so for it.
  bool always_probes_ = true;
  Duration round_interval_{};
  Duration receipt_interval_{};
  Duration collector_timeout_{};
  std::optional<Duration> min_rare_write_gap_;  // Absent if this worker leaves them to collectors.

  GuardNumber next_number_;  // No message has carried it yet.
  GuardProgress needed_;
  GuardProgress progress_;
  RequestCoverage own_coverage_;
  GuardNumber last_write_number_ = 0;  // The last one that has needed liveness.
  TimePoint last_write_time_ = kNever;
  GuardNumber rare_write_number_ = 0;  // The collectors need not cover it.
  TimePoint next_sample_time_ = TimePoint::min();
  // Other evidence does not stop this and Peer::receipt_timer, so a silent peer stays late until it
  // answers.
  RoundTimer collector_timer_;
  TimePoint collector_contact_time_ = TimePoint::min();  // Of the last probe or answer of either.
  TimePoint next_fallback_time_ = TimePoint::min();
};

}  // namespace tessdb

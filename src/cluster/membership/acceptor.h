#pragma once

#include <map>

#include "cluster/membership/messages.h"
#include "cluster/membership/vote_mirror.h"
#include "protocol/actor.h"

namespace tessdb {

// The Paxos acceptor of a control thread, and the owner of its latest view. It sends
// kAccepted, and a promise to a recovery ballot, only after the voter store has synced the state.
class Acceptor {
 public:
  explicit Acceptor(const ActorContext& context) : context_(context) {}

  // Handles vote requests, the voter store's replies and, on the arbitrator, epoch announcements.
  void handle_message(const Message& message, TimePoint now);
  // Starts the next load or save. Returns the time of the retry after a disk error.
  TimePoint poll(TimePoint now);

  // Starts the next instance. Precondition: is_ready(), and `chosen` is later than get_chosen().
  void record_chosen(Proposal chosen);

  // Records that this process never votes again, so that its successor knows all of its votes.
  void stop_voting();
  // The same for an exit without a cluster stop, if `record` covers this process.
  void record_exit(ExitRecord record);
  void discard_exit_record() { record_exit({}); }
  [[nodiscard]] const ExitRecord& get_exit_record() const { return state_.exit_record; }
  [[nodiscard]] bool is_saving_stop() const {
    return has_stopped(context_.incarnation) && (is_dirty_ || is_store_busy_);
  }
  [[nodiscard]] bool has_stopped_voter() const;  // See NodeReport.

  // Returns true once the state is loaded and names this incarnation on disk.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  [[nodiscard]] const std::optional<Proposal>& get_chosen() const { return state_.chosen; }
  // Returns true once the disk holds a view, and with it the cluster ID.
  [[nodiscard]] bool has_saved_view() const { return saved_view_ != ViewNumber{}; }
  [[nodiscard]] bool has_synced_latest_view() const {
    return state_.chosen && saved_view_ == state_.chosen->view.number;
  }
  // Returns true if the latest view's voter on this node has used this state.
  [[nodiscard]] bool is_voter() const;
  [[nodiscard]] bool has_replaced_disk() const;  // See NodeReport.
  [[nodiscard]] Ballot get_promised_ballot() const { return state_.promised; }
  [[nodiscard]] bool has_undecided_vote() const { return state_.accepted.has_value(); }
  [[nodiscard]] Epoch get_watermark() const { return state_.watermark; }
  // Returns true if no attempt to save the state has succeeded for disk_timeout.
  [[nodiscard]] bool is_save_overdue(TimePoint now) const {
    return first_save_time_ < now - context_.config.durability.disk_timeout;
  }
  // Returns the result of the last load or save.
  [[nodiscard]] const Status& get_disk_status() const { return disk_status_; }

 private:
  [[nodiscard]] bool has_stopped(Incarnation incarnation) const {
    return state_.stopped_incarnation == incarnation || state_.exit_record.covers(incarnation) ||
           std::ranges::count(state_.mirrored_incarnations, incarnation) > 0;
  }
  void handle_loaded(VoterStateLoaded& loaded, TimePoint now);
  void handle_saved(const Status& status, TimePoint now);
  void record_disk_status(const Status& status, TimePoint now);
  void add_own_incarnation();
  // Call it after each change of `state_` that the disk needs.
  void record_change();
  void record_watermark(Epoch watermark);
  void handle_request(VoteRequest& request, NodeId proposer, TimePoint now);
  void record_promise(Ballot ballot, TimePoint now);
  void send_after_sync(NodeId proposer, ViewVote vote);
  [[nodiscard]] bool is_reserved_for_other_proposer(const VoteRequest& request,
                                                    TimePoint now) const;

  ActorContext context_;
  VoterState state_;
  VoteMirror vote_mirror_{context_};
  bool is_loaded_ = false;
  bool is_ready_ = false;
  bool is_dirty_ = false;
  bool is_contested_ = false;
  bool is_store_busy_ = false;
  bool needs_confirmation_ = false;
  std::optional<Epoch> saving_watermark_;  // To be confirmed after the running save.
  ViewNumber saving_view_;
  ViewNumber saved_view_;
  Status disk_status_;
  TimePoint first_save_time_ = kNever;  // Of the attempts since the last success.
  TimePoint retry_time_ = TimePoint::min();
  TimePoint reserved_until_ = TimePoint::min();
  // The latest vote for each proposer: those that wait for the next save, and for the running one.
  std::map<NodeId, ViewVote> unsaved_votes_;
  std::map<NodeId, ViewVote> saving_votes_;
};

}  // namespace tessdb

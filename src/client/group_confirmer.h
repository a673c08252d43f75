#pragma once

#include <deque>
#include <map>

#include "client/dispatcher.h"

namespace tessdb {

// Shows for the writes of a busy client that every group is live, so that the primary need not.
// Such a client sends each batch to most groups anyway. In the same packets, it asks replicas of
// every group for their term, and it holds the reply to a write until every group has answered that
// batch or a later one. If one does not, the write is sent again and waits for the WriteGuard.
class GroupConfirmer final : public ReplyGate {
 public:
  GroupConfirmer(ClientContext& context, ViewTracker& views, Router& router, Dispatcher& dispatcher)
      : context_(context), views_(views), router_(router), dispatcher_(dispatcher) {
    dispatcher_.set_reply_gate(*this);
  }

  // The calls of the batch were all invoked before this call.
  void start_batch(std::uint64_t batch_number, std::size_t call_count);
  // Returns the ticket for a write of the running batch, unless its primary must show liveness.
  std::optional<ReadTicket> issue_ticket();
  // Sends the requests that the ReadConfirmer has not sent in this batch.
  void finish_batch();

  void handle_view_change();
  void handle_confirmation(NodeId sender, const ReadTicket& ticket);
  bool hold_reply(const Message& message, std::uint64_t batch_number) override;
  // Call it before Dispatcher::poll.
  void poll();
  // Call it after Dispatcher::poll, which uses the replies that were passed on.
  void free_released_replies() { released_replies_.clear(); }
  [[nodiscard]] TimePoint get_next_poll_time() const;

 private:
  struct Group {
    Term term;
    std::vector<std::vector<WorkerLink*>> replicas;  // Empty if no write waits for this group.
    std::uint64_t confirmed_batch = 0;
  };

  struct HeldReplies {
    TimePoint start_time;
    Buffer messages;  // The sender and the payload of each.
  };

  [[nodiscard]] bool is_confirmed(std::uint64_t batch_number) const {
    return batch_number >= first_confirmable_batch_ && batch_number <= confirmed_batch_;
  }
  void probe_group(const Group& group);
  void probe_late_groups();
  void request_confirmation(WorkerLink& link);
  void release_replies(Buffer messages, bool are_confirmed);

  ClientContext& context_;
  ViewTracker& views_;
  Router& router_;
  Dispatcher& dispatcher_;
  std::vector<Group> groups_;  // Indexed by GroupId. Empty while a group cannot confirm its term.
  std::uint32_t generation_ = 0;
  std::size_t group_count_ = 0;         // Of those that must answer.
  std::size_t last_replica_count_ = 0;  // Of those groups, the ones with one live replica.

  std::uint64_t batch_number_ = 0;
  std::uint64_t first_confirmable_batch_ = 0;
  std::uint64_t confirmed_batch_ = 0;  // By all groups.
  std::uint64_t last_ticket_batch_ = 0;
  std::uint64_t fully_probed_batch_ = 0;  // The last one for which all replicas were asked.
  // These two are exponentially weighted over the batches that have calls.
  double mean_call_count_ = 0;
  Duration mean_batch_interval_{1ms};
  TimePoint last_batch_time_;
  bool issues_tickets_ = false;
  TimePoint resume_time_;  // No ticket is issued before it.
  std::map<std::uint64_t, HeldReplies> held_replies_;
  std::deque<Buffer> released_replies_;
};

}  // namespace tessdb

#pragma once

#include <deque>

#include "client/dispatcher.h"

namespace tessdb {

// Lets a read take one round trip. Instead of the primary, the client asks the backup whether the
// term is still current, and holds the primary's UnconfirmedReply until the backup agrees. If it
// does not, the read is sent again and follows the reply rule.
class ReadConfirmer {
 public:
  ReadConfirmer(ClientContext& context, ViewTracker& views, Router& router, Dispatcher& dispatcher)
      : context_(context), views_(views), router_(router), dispatcher_(dispatcher) {}

  // A confirmation covers only the reads that were invoked before the last call. Returns the
  // number of the new batch.
  std::uint64_t start_batch() { return ++batch_number_; }
  // Returns the ticket for a read of `partition`, if its backup is responsive. It may send a
  // frame, so it invalidates the transport's send buffers.
  std::optional<ReadTicket> issue_ticket(PartitionId partition);

  void handle_view_change();
  void handle_reply(const Message& message);
  void handle_confirmation(Endpoint sender, const TermConfirmation& confirmation);
  // Call it before Dispatcher::poll.
  void poll();
  // Call it after Dispatcher::poll, which uses the replies that were passed on.
  void free_released_replies() { released_replies_.clear(); }
  [[nodiscard]] TimePoint get_next_poll_time() const { return next_poll_time_; }

 private:
  struct HeldReply {
    Endpoint sender;
    ReadTicket ticket;
    TimePoint deadline;
    std::string execute_reply;
  };

  struct Backup {
    WorkerLink* link = nullptr;
    std::uint64_t requested_batch = 0;
    TermConfirmation last_confirmation;
    // After a failure, only probes are sent, from this time on, until one is answered.
    std::optional<TimePoint> probe_time;
    std::deque<HeldReply> held_replies;
  };

  struct PartitionBackup {
    Term term;  // 0 unless the ack set is the primary and one backup.
    std::uint32_t backup_index = 0;
  };

  void request_confirmation(std::uint32_t backup_index);
  void release_reply(Backup& backup, HeldReply reply);

  ClientContext& context_;
  ViewTracker& views_;
  Router& router_;
  Dispatcher& dispatcher_;
  std::uint64_t batch_number_ = 0;
  std::deque<Backup> backups_;  // Never removed, because tickets have their indexes.
  std::vector<PartitionBackup> partitions_;
  std::deque<std::string> released_replies_;
  TimePoint next_poll_time_ = kNever;
};

}  // namespace tessdb

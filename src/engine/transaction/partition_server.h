#pragma once

#include "engine/transaction/maintenance/digest_service.h"
#include "engine/transaction/maintenance/epoch_logger.h"
#include "engine/transaction/maintenance/row_expirer.h"
#include "engine/transaction/maintenance/scan_service.h"
#include "engine/transaction/maintenance/seal_extender.h"
#include "engine/transaction/maintenance/seal_holder.h"
#include "engine/transaction/maintenance/subscription_reporter.h"
#include "engine/transaction/participant/participant.h"
#include "engine/transaction/request_batch.h"
#include "engine/transaction/status_poller.h"

namespace tessdb {

// Tells the sender of a ParticipantRequest, Handoff or CommitStatusRequest that this worker does
// not handle it.
void decline_message(WorkerEnvironment& environment, const Message& message);
void decline_handoff(WorkerEnvironment& environment, const Handoff& handoff);

// Everything that a worker does as the primary of one partition. None of it outlives the role: a
// successor rebuilds what it needs from the partition's state.
class PartitionServer {
 public:
  // The arguments must outlive the server.
  PartitionServer(WorkerEnvironment& environment, PartitionId partition, PartitionState& state,
                  PrimaryLog& log, ReplicaScans& scans);

  // The worker executes it before each poll.
  RequestBatch& get_batch() { return batch_; }
  // Handles a client request other than ExecuteRequest. Returns false if it is malformed.
  bool handle_request(const Requester& requester, const Message& message);
  // Handles a message that has no reply to a client, except for those of a MessagePrefetchBatch.
  void handle_notification(const Message& message);

  // For MessagePrefetchBatch, which calls resume_woken_waiters after each handle_message.
  void prefetch_for(const ParticipantRequest& step, RowPrefetcher& prefetcher) const;
  void prefetch_for(const Vote& vote, RowPrefetcher& prefetcher) const;
  void prefetch_for(const Handoff& handoff, RowPrefetcher& prefetcher) const;
  void prefetch_for(const Resolution& resolution, RowPrefetcher& prefetcher) const;
  void handle_message(const ParticipantRequest& step);
  void handle_message(const Vote& vote) {
    if (primary_.environment.admit_message(vote)) {
      coordinator_.handle_vote(vote);
    }
  }
  void handle_message(const Handoff& handoff);
  void handle_message(const Resolution& resolution);
  void resume_woken_waiters();

  void handle_view_change();
  void handle_epoch_update();
  void handle_link_failure(Endpoint peer);
  // See AdmissionControl::resume_waiters.
  void handle_admission(std::uint64_t transaction_number, bool is_admitted) {
    coordinator_.handle_admission(transaction_number, is_admitted);
  }
  // Refuses every waiting request: with `reason` if it has not executed, else with kInterrupted.
  void refuse_all(RefusalReason reason, const Status& status);

  // Returns the time of the next call.
  TimePoint poll();

  [[nodiscard]] std::chrono::microseconds get_expiry_lag() const { return row_expirer_.get_lag(); }
  [[nodiscard]] Duration get_oldest_prepare_age() const {
    return status_poller_.get_oldest_prepare_age();
  }
  [[nodiscard]] bool can_start_large_request(bool is_write) const {
    return primary_.can_start_large_request(is_write);
  }
  [[nodiscard]] const ScanService& get_scans() const { return scans_; }
  [[nodiscard]] std::size_t get_running_transaction_count() const {
    return coordinator_.get_transaction_count();
  }

 private:
  // Requests must not fill the queue of a stalled primary.
  [[nodiscard]] bool is_backlogged() const {
    return primary_.replies.get_backlog_bytes() >=
           2 * primary_.environment.settings.pending_reply_bytes;
  }
  void answer_status_request(const CommitStatusRequest& request);
  void resolve_from_seals();
  void answer_hint_requests();
  void start_schema_change(const Requester& requester, const SchemaChangeRequest& request,
                           std::string_view user);
  void answer_catalog_requests();
  TimePoint poll_coordinator();

  PrimaryPartition primary_;
  EpochLogger epoch_logger_{primary_};
  DecisionService decisions_{primary_};
  OutcomeService outcomes_{primary_, decisions_};
  HandoffRegistry handoffs_{primary_};
  Coordinator coordinator_{{primary_, outcomes_, decisions_, handoffs_}};
  SliceService slices_{primary_};
  Participant participant_{primary_, slices_};
  StatusPoller status_poller_{primary_, coordinator_, decisions_};
  RequestBatch batch_{primary_, outcomes_, coordinator_};
  ScanService scans_;
  DigestService digests_{primary_};
  SealHolder seal_holder_{primary_};
  SealExtender seal_extender_{primary_};
  SubscriptionReporter subscription_reporter_{primary_};
  TimePoint seal_retry_time_ = kNever;
  RowExpirer row_expirer_{primary_, coordinator_};
  std::vector<std::pair<Endpoint, HintRequest>> hint_requests_;  // Since the last poll.
  std::vector<Requester> catalog_requesters_;  // They wait while a catalog change is prepared.
};

}  // namespace tessdb

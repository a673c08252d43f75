#include "client/transaction_call.h"

#include "client/client_components.h"
#include "common/errors.h"
#include "protocol/session_tag.h"

namespace tessdb {

void TransactionCall::reset(TransactionCallback&& callback, const TransactionId* id,
                            SessionOwner id_owner) {
  callback_.swap(callback);
  id_owner_ = id_owner;
  id_.reset();
  is_id_adopted_ = id != nullptr;
  if (is_id_adopted_) {
    id_ = *id;
  }
  target = {};
  has_open_send = false;
  abandon_cause_.reset();
}

void TransactionCall::create_id(PartitionId home) {
  session_ = client_.sessions.get_open_session(SessionKind::kAutomatic, id_owner_);
  session_->start_transaction(id_.emplace(session_->create_id(home)));
  target.partition = home;
  target.is_write = true;
}

void TransactionCall::adopt_id() {
  if (!id_) {
    return;
  }
  const TransactionId& id = *id_;
  target.partition = id.home;
  target.is_write = true;
  session_ = client_.sessions.find_session(id.session);
  if (!session_ || !session_->start_transaction(id)) {
    session_.reset();
    has_open_send = true;  // Another call or client may have sent it.
  }
}

bool TransactionCall::may_have_committed_elsewhere() const {
  return is_id_adopted_ && id_ && client_.catalog.get_catalog().has_restored_data() &&
         !has_cluster_tag(id_->session, client_.views.get_view().value());
}

void TransactionCall::release_id() {
  if (session_) {
    client_.sessions.finish_transaction(*session_, *id_);
    session_.reset();
  }
}

WriteIdentity TransactionCall::get_identity() {
  const TransactionId& id = *id_;
  return {id.session, id.sequence,
          session_ ? session_->take_acknowledgement(id.home) : kKeepResultMarker};
}

void TransactionCall::append_frames(Buffer& output, const RequestHeader& header, WorkerLink& link) {
  if (abandon_cause_) [[unlikely]] {
    const TransactionId& id = *id_;
    append_frame(output, OutcomeRequest{header, id.session, id.sequence});
  } else {
    append_transaction(output, header, link);
  }
}

void TransactionCall::handle_reply(const Message& message) {
  const bool is_valid =
      abandon_cause_
          ? dispatch_message<OutcomeReply>(
                message, [this](const OutcomeReply& reply) { handle_outcome_reply(reply); })
          : dispatch_message<ExecuteReply>(
                message, [this](ExecuteReply& reply) { handle_execute_reply(reply); });
  if (!is_valid) {
    has_open_send = target.is_write;  // The reply may have been that of a commit.
    handle_failure(make_malformed_reply_error(message));
  }
}

void TransactionCall::handle_execute_reply(ExecuteReply& reply) {
  observe_result_epoch(reply.epoch);
  if (reply.status.get_code() == ErrorCode::kResultsDiscarded) [[unlikely]] {
    return handle_discarded_results(reply.epoch);
  }
  TransactionResult& result = client_.reply_result;
  result.encoded_results_ = {};
  result.summary_.failed_operation.reset();
  if (reply.status.is_ok()) {
    if (Status status = result.results_.parse(reply.results.bytes); !status.is_ok()) {
      return target.is_write ? complete_without_results(reply.epoch)
                             : handle_failure(std::move(status));
    }
    result.encoded_results_ = reply.results.bytes;
    handle_success(reply.epoch);
  } else if (reply.failed_operation_index != kNoOperationIndex) {
    result.summary_.failed_operation = reply.failed_operation_index;
  }
  result.summary_.epoch = reply.epoch;
  result.summary_.schema_version = schema_version_;
  result.summary_.status = std::move(reply.status);
  result.read_set_ = reply.read_set;
  complete(result);
}

void TransactionCall::observe_result_epoch(Epoch epoch) {
  if (ClientContext& context = client_.context; epoch > context.last_seen_epoch) {
    context.last_seen_epoch = epoch;
    context.observe_epoch(epoch);
  }
}

// A promotion could otherwise lose `epoch` and keep the commit.
void TransactionCall::handle_discarded_results(Epoch epoch) {
  if (!client_.views.get_view().value().site.has_standby()) {
    return complete_without_results(epoch);
  }
  has_open_send = true;
  client_.epochs.watch_epoch(epoch, EpochWatcher::Wait::kUntilProtected, target.deadline,
                             [this, epoch](const Result<EpochWatcher::Answer>& answer) {
                               if (!answer.is_ok()) {
                                 handle_failure(answer.get_status());
                               } else if (answer->status == EpochStatus::kLost) {
                                 abandon_cause_.reset();
                                 abandon({ErrorCode::kAborted, "a promotion has lost its epoch"});
                               } else {
                                 complete_without_results(epoch);
                               }
                             });
}

void TransactionCall::handle_refusal(const Refusal& refusal) {
  if (refusal.status.get_code() == ErrorCode::kPermissionDenied && id_ && !session_ &&
      has_other_owner(id_->session, client_.context.user)) {
    has_open_send = false;  // No node accepts this ID from this user.
  }
  if (refusal.reason == RefusalReason::kSessionClosed && session_) {
    session_->close();
    if (!has_open_send && !is_id_adopted_) {
      return replace_id();
    }
  }
  abandon(refusal.status);
}

void TransactionCall::replace_id() {
  client_.context.count_event("client_replaced_ids_total",
                              "Writes that got a new ID because their session was closed");
  release_id();
  create_id(*target.partition);
  submit_with_new_id();
}

bool TransactionCall::was_interrupted_by_switchover() const {
  const SiteView& site = client_.views.get_view().value().site;
  return site.is_after_switchover &&
         get_opening_epoch(id_.value().session).generation == site.promotion_epoch.generation;
}

void TransactionCall::submit_with_new_id() { client_.dispatcher.submit(*this); }

void TransactionCall::abandon(Status cause) {
  if (!has_open_send || abandon_cause_) {
    return handle_failure(std::move(cause));
  }
  client_.context.count_event("client_fenced_writes_total",
                              "Writes with an open send that were resolved by an outcome request");
  abandon_cause_ = std::make_unique<Status>(std::move(cause));
  client_.dispatcher.submit(*this);
}

void TransactionCall::handle_outcome_reply(const OutcomeReply& reply) {
  if (reply.outcome == ErrorCode::kOk) {
    std::optional<ExecuteReply> retained = decode<ExecuteReply>(reply.execute_reply.bytes);
    retained ? handle_execute_reply(*retained) : handle_discarded_results(reply.epoch);
  } else if (reply.outcome == ErrorCode::kAborted && session_ && !is_id_adopted_ &&
             was_interrupted_by_switchover() && abandon_cause_->get_code() == ErrorCode::kAborted) {
    abandon_cause_.reset();
    has_open_send = false;
    replace_id();
  } else if (reply.outcome == ErrorCode::kAborted && session_ && !was_interrupted_by_switchover() &&
             reply.epoch.generation > get_opening_epoch(id_->session).generation) {
    // An abort would promise that nobody has read the write. A later call with the same ID, which
    // has no `session_`, reports the final outcome as get_outcome does.
    handle_failure({ErrorCode::kAborted, "if it did, a cluster recovery has discarded its epoch"});
  } else if (reply.outcome == ErrorCode::kAborted) {
    complete(std::move(*abandon_cause_));
  } else {
    handle_failure({ErrorCode::kExpired,
                    "the ID is older than the outcome retention, or from another cluster"});
  }
}

void TransactionCall::handle_failure(Status status) {
  if (status.get_code() == ErrorCode::kSchemaChanged && is_id_adopted_ && session_ &&
      !has_open_send) {
    std::exchange(session_, nullptr)->mark_unused(*id_);
  }
  complete(has_open_send
               ? make_error(ErrorCode::kOutcomeUnknown, "transaction {} may have committed: {}",
                            *id_, status.get_message())
               : std::move(status));
}

void TransactionCall::complete_without_results(Epoch epoch) {
  TransactionResult result;
  result.summary_.epoch = epoch;
  result.summary_.schema_version = schema_version_;
  result.summary_.are_results_discarded = true;
  complete(result);
}

void TransactionCall::complete(Status status) {
  TransactionResult result(std::move(status));
  complete(result);
}

void TransactionCall::complete(TransactionResult& result) {
  if (result.get_code() == ErrorCode::kOutcomeUnknown && session_) [[unlikely]] {
    // The ID stays unacknowledged, so that get_outcome finds its results. That would also retain
    // those of all later IDs of the session.
    std::exchange(session_, nullptr)->close();
  }
  release_id();
  result.summary_.id = id_;
  callback_(result);
  callback_ = nullptr;
  release();
}

}  // namespace tessdb

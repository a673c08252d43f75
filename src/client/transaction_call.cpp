#include "client/transaction_call.h"

#include "client/client_components.h"
#include "common/errors.h"

namespace tessdb {

void TransactionCall::reset(TransactionCallback&& callback) {
  callback_ = std::move(callback);
  TransactionResult::Summary& summary = result_.summary_;
  summary.failed_operation.reset();
  summary.id.reset();
  summary.epoch = {};
  result_.encoded_results_ = {};
  result_.read_set_ = {};
  target = {};
  has_open_send = false;
  is_id_adopted_ = false;
  is_abandoned_ = false;
}

void TransactionCall::create_id(PartitionId home) {
  session_ = client_.sessions.get_open_session(SessionKind::kAutomatic);
  session_->start_transaction(result_.summary_.id.emplace(session_->create_id(home)));
  target.partition = home;
  target.is_write = true;
}

void TransactionCall::adopt_id(const TransactionId& id) {
  result_.summary_.id = id;
  is_id_adopted_ = true;
  target.partition = id.home;
  target.is_write = true;
  session_ = client_.sessions.find_session(id.session);
  if (!session_ || !session_->start_transaction(id)) {
    session_.reset();
    has_open_send = true;  // Another call or client may have sent it.
  }
}

void TransactionCall::release_id() {
  if (session_) {
    client_.sessions.finish_transaction(*session_, *result_.get_id());
    session_.reset();
  }
}

WriteIdentity TransactionCall::get_identity() {
  const TransactionId& id = *result_.get_id();
  return {id.session, id.sequence, session_ ? session_->take_acknowledgement(id.home) : 0};
}

void TransactionCall::append_frames(Buffer& output, const RequestHeader& header, WorkerLink& link) {
  if (is_abandoned_) [[unlikely]] {
    const TransactionId& id = *result_.get_id();
    append_frame(output, OutcomeRequest{header, id.session, id.sequence});
  } else {
    append_transaction(output, header, link);
  }
}

void TransactionCall::handle_reply(const Message& message) {
  const bool is_valid =
      is_abandoned_
          ? dispatch_message<OutcomeReply>(
                message, [this](const OutcomeReply& reply) { handle_outcome_reply(reply); })
          : dispatch_message<ExecuteReply>(
                message, [this](ExecuteReply& reply) { handle_execute_reply(reply); });
  if (!is_valid) {
    handle_failure(make_malformed_reply_error(message));
  }
}

void TransactionCall::handle_execute_reply(ExecuteReply& reply) {
  if (reply.status.is_ok()) {
    if (Status status = result_.results_.parse(reply.results.bytes); !status.is_ok()) {
      return handle_failure(std::move(status));
    }
    result_.encoded_results_ = reply.results.bytes;
    handle_success(reply.epoch);
  } else if (reply.failed_operation_index != kNoOperationIndex) {
    result_.summary_.failed_operation = reply.failed_operation_index;
  }
  ClientContext& context = client_.context;
  if (reply.epoch > context.last_seen_epoch) {
    context.last_seen_epoch = reply.epoch;
    context.observe_epoch(reply.epoch);
  }
  result_.summary_.epoch = reply.epoch;
  result_.summary_.status = std::move(reply.status);
  result_.read_set_ = reply.read_set;
  complete();
}

void TransactionCall::handle_refusal(const Refusal& refusal) {
  if (refusal.reason == RefusalReason::kSessionClosed && session_) {
    session_->close();
    if (!has_open_send && !is_id_adopted_) {
      client_.context.count_event("client_replaced_ids_total",
                                  "Writes that got a new ID because their session was closed");
      release_id();
      create_id(*target.partition);
      return client_.dispatcher.submit(*this);
    }
  }
  abandon(refusal.status);
}

void TransactionCall::abandon(Status cause) {
  if (!has_open_send || is_abandoned_) {
    return handle_failure(std::move(cause));
  }
  client_.context.count_event("client_fenced_writes_total",
                              "Writes with an open send that were resolved by an outcome request");
  is_abandoned_ = true;
  result_.summary_.status = std::move(cause);
  client_.dispatcher.submit(*this);
}

void TransactionCall::handle_outcome_reply(const OutcomeReply& reply) {
  if (reply.outcome == ErrorCode::kOk) {
    result_.summary_.status =
        make_error(ErrorCode::kResultsDiscarded,
                   "transaction {} committed, but its results are unavailable", *result_.get_id());
  } else if (reply.outcome != ErrorCode::kAborted) {
    return handle_failure({ErrorCode::kExpired, "the ID is older than the outcome retention"});
  }
  complete();
}

void TransactionCall::handle_failure(Status status) {
  if (status.get_code() == ErrorCode::kSchemaChanged && is_id_adopted_ && session_ &&
      !has_open_send) {
    std::exchange(session_, nullptr)->mark_unused(*result_.get_id());
  }
  result_.summary_.status = has_open_send ? make_error(ErrorCode::kOutcomeUnknown,
                                                       "transaction {} may have committed: {}",
                                                       *result_.get_id(), status.get_message())
                                          : std::move(status);
  complete();
}

void TransactionCall::complete() {
  release_id();
  callback_(result_);
  callback_ = nullptr;
  release();
}

}  // namespace tessdb

#include "client/outcome_query.h"

#include "common/errors.h"

namespace tessdb {

void OutcomeQuery::submit(ClientComponents& client, const TransactionId& id,
                          const std::function<void(OutcomeResult)>& callback) {
  client.dispatcher.submit_query<OutcomeReply>(
      {id.home, client.context.compute_deadline()}, OutcomeRequest{{}, id.session, id.sequence},
      [&client, id, callback](const Result<OutcomeReply>& reply) {
        // An unused ID would hold back the acknowledgement of its session's later results.
        if (const LocalPointer<WriteSession> session = client.sessions.find_session(id.session);
            reply.is_ok() && reply->outcome == ErrorCode::kAborted && session &&
            session->start_transaction(id)) {
          client.sessions.finish_transaction(*session, id);
        }
        if (!reply.is_ok()) {
          callback(OutcomeResult(reply.get_status()));
        } else if (reply->outcome == ErrorCode::kOk &&
                   client.views.get_view().value().site.has_standby()) {
          wait_for_protection(client, id, describe_outcome(id, *reply), callback);
        } else {
          callback(describe_outcome(id, *reply));
        }
      });
}

// A promotion could otherwise turn the answer "committed" into "aborted".
void OutcomeQuery::wait_for_protection(ClientComponents& client, const TransactionId& id,
                                       const OutcomeResult& result,
                                       const std::function<void(OutcomeResult)>& callback) {
  client.epochs.watch_epoch(
      result.get_transaction_result().get_epoch(), EpochWatcher::Wait::kUntilProtected,
      [&client, id, result, callback](const Result<EpochWatcher::Answer>& answer) {
        if (!answer.is_ok()) {
          callback(OutcomeResult(
              make_error(answer.get_code(),
                         "transaction {} has committed, but a promotion can still undo it: {}", id,
                         answer.get_status().get_message())));
        } else if (answer->status == EpochStatus::kLost) {
          submit(client, id, callback);
        } else {
          callback(result);
        }
      });
}

OutcomeResult OutcomeQuery::describe_outcome(const TransactionId& id, const OutcomeReply& reply) {
  const Outcome outcome = reply.outcome == ErrorCode::kOk        ? Outcome::kCommitted
                          : reply.outcome == ErrorCode::kAborted ? Outcome::kAborted
                                                                 : Outcome::kExpired;
  TransactionResult result;
  result.summary_.id = id;
  const std::optional<ExecuteReply> retained = decode<ExecuteReply>(reply.execute_reply.bytes);
  if (retained && result.results_.parse(retained->results.bytes).is_ok()) {
    result.encoded_results_ = retained->results.bytes;
    result.summary_.status = retained->status;
    result.summary_.epoch = retained->epoch;
    if (retained->failed_operation_index != kNoOperationIndex) {
      result.summary_.failed_operation = retained->failed_operation_index;
    }
  } else if (outcome == Outcome::kCommitted) {
    result.summary_.are_results_discarded = true;
    result.summary_.epoch = reply.epoch;
  } else {
    result.summary_.status =
        make_error(outcome == Outcome::kAborted ? ErrorCode::kAborted : ErrorCode::kExpired,
                   "the outcome of transaction {} is {}", id, to_string(outcome));
  }
  return {outcome, result};  // The copy owns the values.
}

}  // namespace tessdb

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
        callback(reply.is_ok() ? describe_outcome(id, *reply) : OutcomeResult(reply.get_status()));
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

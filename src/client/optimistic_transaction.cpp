#include "tessdb/optimistic_transaction.h"

#include "client/client_components.h"
#include "client/optimistic_statement.h"

namespace tessdb {

// Between the start of a call and its callback, only the client's thread uses the state.
struct AsyncOptimisticTransaction::State {
  std::vector<OptimisticStatement> buffered_statements;
  std::string read_set;
  Epoch read_epoch;
  Status error;  // Fails all later calls.
};

AsyncOptimisticTransaction::AsyncOptimisticTransaction(AsyncClient& client,
                                                       const TransactionOptions& options)
    : client_(&client), options_(options), state_(std::make_shared<State>()) {}

void AsyncOptimisticTransaction::write(const PreparedTransaction& statement,
                                       Parameters parameters) {
  if (Result<OptimisticStatement> created = OptimisticStatement::create(statement, parameters);
      created.is_ok()) {
    state_->buffered_statements.push_back(std::move(*created));
  } else {
    state_->error = created.get_status();
  }
}

void AsyncOptimisticTransaction::execute_async(const PreparedTransaction& statement,
                                               Parameters parameters,
                                               TransactionCallback callback) {
  auto next = std::make_shared<Result<OptimisticStatement>>(
      OptimisticStatement::create(statement, parameters));
  client_->post([client = client_, options = options_, state = state_, next,
                 callback = std::move(callback)](ClientComponents& components) {
    if (!state->error.is_ok() || !next->is_ok()) {
      return callback(TransactionResult(next->is_ok() ? state->error : next->get_status()));
    }
    OptimisticStatement combined =
        combine_dependencies(state->buffered_statements, **next, components.catalog.get_catalog());
    const std::uint32_t first_operation = combined.program.operations.size();
    combined.append(**next);
    client->submit({combined.program, combined.parameters, options, state->read_set, true},
                   [state, next, first_operation, callback](const TransactionResult& reply) {
                     state->read_set += reply.read_set_;
                     state->read_epoch = std::max(state->read_epoch, reply.get_epoch());
                     if (reply.get_code() == ErrorCode::kConflict) {
                       state->error = reply.get_status();
                     } else if (reply.is_ok() && (*next)->has_write()) {
                       state->buffered_statements.push_back(std::move(**next));
                     }
                     callback(reply.copy_from_operation(first_operation));
                   });
  });
}

void AsyncOptimisticTransaction::commit_async(TransactionCallback callback) {
  const TransactionOptions options = options_;
  options_.id.reset();
  client_->post([client = client_, options,
                 state = std::exchange(state_, std::make_shared<State>()),
                 callback = std::move(callback)](ClientComponents& /*components*/) mutable {
    if (!state->error.is_ok() || (state->buffered_statements.empty() && !options.id)) {
      // The last read validated all reads, so a read-only transaction is serialized there.
      TransactionResult result(state->error);
      result.summary_.epoch = state->read_epoch;
      return callback(result);
    }
    OptimisticStatement combined;
    for (const OptimisticStatement& statement : state->buffered_statements) {
      combined.append(statement);
    }
    client->submit({combined.program, combined.parameters, options, state->read_set},
                   std::move(callback));
  });
}

}  // namespace tessdb

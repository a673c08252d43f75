#include "tessdb/optimistic_transaction.h"

#include "client/client_components.h"
#include "client/optimistic_statement.h"

namespace tessdb {

// Between the start of a call and its callback, only the client's thread uses the state.
class AsyncOptimisticTransaction::State : public std::enable_shared_from_this<State> {
 public:
  // The last step of a call. It receives the status of the steps before it.
  using FinalStep = void (State::*)(const Status&);

  void start_call(const AsyncOptimisticTransaction& transaction, FinalStep final_step,
                  TransactionCallback callback) {
    client_ = transaction.client_;
    options_ = transaction.options_;
    deadline_ = transaction.deadline_;
    final_step_ = final_step;
    callback_ = std::move(callback);
    post_first_step();
  }

  void evaluate_last_statement(const Status& status) {
    if (!status.is_ok()) {
      return finish_evaluation(TransactionResult(status));
    }
    OptimisticStatement combined = combine_dependencies(
        std::span(statements).first(statements.size() - 1), statements.back(), catalog_);
    const std::uint32_t first_operation = combined.get_program().operations.size();
    combined.append(statements.back());
    client_->submit({combined.prepare_transaction(), combined.get_parameters(), update_timeout(),
                     read_set_, true},
                    [self = shared_from_this(), first_operation](const TransactionResult& result) {
                      self->handle_evaluation(result, first_operation);
                    });
  }

  void commit(const Status& status) {
    if (!status.is_ok() || (statements.empty() && !options_.id)) {
      // The last read validated all reads, so a read-only transaction is serialized there.
      TransactionResult result(status);
      result.summary_.epoch = read_epoch_;
      return callback_(result);
    }
    OptimisticStatement combined;
    for (const OptimisticStatement& statement : statements) {
      combined.append(statement);
    }
    client_->submit(
        {combined.prepare_transaction(), combined.get_parameters(), update_timeout(), read_set_},
        std::move(callback_));
  }

  std::vector<OptimisticStatement> statements;  // The buffered ones, then the one being evaluated.
  Status error;                                 // Fails all later calls.

 private:
  const TransactionOptions& update_timeout() {
    if (deadline_) {
      // A timeout of zero would select the default.
      options_.timeout = *deadline_ > context_->now ? *deadline_ - context_->now : -1ns;
    }
    return options_;
  }

  void post_first_step() {
    client_->post([self = shared_from_this()](ClientComponents& components) {
      self->context_ = &components.context;
      self->load_catalog(components);
    });
  }

  // A computed default needs a current catalog, because a sequence may have been replaced.
  void load_catalog(ClientComponents& components) {
    catalog_ = components.catalog.get_catalog();
    if (std::ranges::all_of(statements, [this](const OptimisticStatement& statement) {
          return statement.has_only_known_tables(catalog_) &&
                 !statement.omits_computed_defaults(catalog_);
        })) {
      return run_final_step(error);
    }
    components.catalog.fetch_catalog(
        kAnyPartition, [self = shared_from_this(), &components](const Status& status) {
          self->catalog_ = components.catalog.get_catalog();
          status.is_ok() ? self->generate_defaults(components) : self->run_final_step(status);
        });
  }

  // The values become parameters, so that the commit writes what earlier evaluations returned.
  void generate_defaults(ClientComponents& components) {
    std::vector<GeneratedValue> sources;
    std::vector<std::size_t> value_counts;
    for (OptimisticStatement& statement : statements) {
      const std::size_t first_index = sources.size();
      if (statement.omits_computed_defaults(catalog_)) {
        std::ranges::move(statement.assign_computed_defaults(catalog_),
                          std::back_inserter(sources));
      }
      value_counts.push_back(sources.size() - first_index);
    }
    components.value_generator.generate_values(
        std::move(sources), components.context.compute_deadline(update_timeout().timeout), false,
        [self = shared_from_this(), value_counts](const Result<std::vector<Value>>& values) {
          if (!values.is_ok()) {
            self->error = values.get_status();
          }
          for (std::size_t index = 0, offset = 0; values.is_ok() && index < value_counts.size();
               offset += value_counts[index++]) {
            self->statements[index].add_parameters(
                std::span(*values).subspan(offset, value_counts[index]));
          }
          self->run_final_step(self->error);
        });
  }

  void run_final_step(const Status& status) { (this->*final_step_)(status); }

  void handle_evaluation(const TransactionResult& result, std::uint32_t first_operation) {
    // The statement's dependencies were selected with `catalog_`, which may lack a unique key.
    const bool was_evaluated = result.is_ok() || result.get_failed_operation();
    if (was_evaluated && statements.size() > 1 &&
        result.summary_.schema_version != catalog_.get_version()) {
      return post_first_step();
    }
    read_set_ += result.read_set_;
    read_epoch_ = std::max(read_epoch_, result.get_epoch());
    if (result.get_code() == ErrorCode::kConflict) {
      error = result.get_status();
    }
    finish_evaluation(result.copy_from_operation(first_operation));
  }

  void finish_evaluation(const TransactionResult& result) {
    if (!result.is_ok() || !statements.back().has_write()) {
      statements.pop_back();
    }
    std::exchange(callback_, nullptr)(result);
  }

  std::string read_set_;
  Epoch read_epoch_;
  // Of the current call.
  AsyncClient* client_ = nullptr;
  const ClientContext* context_ = nullptr;
  TransactionOptions options_;
  std::optional<TimePoint> deadline_;
  Catalog catalog_;
  FinalStep final_step_ = nullptr;
  TransactionCallback callback_;
};

AsyncOptimisticTransaction::AsyncOptimisticTransaction(AsyncClient& client,
                                                       const TransactionOptions& options)
    : client_(&client), options_(options), state_(std::make_shared<State>()) {}

void AsyncOptimisticTransaction::write(const PreparedTransaction& statement,
                                       Parameters parameters) {
  if (Result<OptimisticStatement> created = OptimisticStatement::create(statement, parameters);
      created.is_ok()) {
    state_->statements.push_back(std::move(*created));
  } else {
    state_->error = created.get_status();
  }
}

void AsyncOptimisticTransaction::execute_async(const PreparedTransaction& statement,
                                               Parameters parameters,
                                               TransactionCallback callback) {
  Result<OptimisticStatement> created = OptimisticStatement::create(statement, parameters);
  if (!created.is_ok() || !state_->error.is_ok()) {
    return client_->post(
        [result = TransactionResult(created.is_ok() ? state_->error : created.get_status()),
         callback = std::move(callback)](ClientComponents& /*components*/) { callback(result); });
  }
  state_->statements.push_back(std::move(*created));
  state_->start_call(*this, &State::evaluate_last_statement, std::move(callback));
}

void AsyncOptimisticTransaction::commit_async(TransactionCallback callback) {
  std::exchange(state_, std::make_shared<State>())
      ->start_call(*this, &State::commit, std::move(callback));
  options_.id.reset();
}

}  // namespace tessdb

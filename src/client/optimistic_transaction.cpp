#include "tessdb/optimistic_transaction.h"

#include <map>

#include "client/client_components.h"
#include "client/interactive/dependency_index.h"
#include "client/interactive/optimistic_statement.h"
#include "common/errors.h"
#include "engine/program/read_set.h"
#include "protocol/encoded_sequence.h"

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
    client_->post([self = shared_from_this()](ClientComponents& components) {
      self->context_ = &components.context;
      self->call_start_time_ = components.context.now;
      self->load_catalog(components);
    });
  }

  void evaluate_last_statement(const Status& status) {
    status.is_ok() ? submit_evaluation() : finish_evaluation(TransactionResult(status));
  }

  void commit(const Status& status) {
    if (!status.is_ok() || (statements.empty() && !options_.id)) {
      // The last read validated all reads, so a read-only transaction is serialized there.
      return status.is_ok() && options_.waits_for_durability && read_epoch_ != Epoch()
                 ? wait_for_durable_reads()
                 : finish_without_commit(status);
    }
    OptimisticStatement combined;
    for (const OptimisticStatement& statement : statements) {
      combined.append(statement);
    }
    // The tables that were read must still have their names at the commit, and the sequences
    // that were used must not have restarted.
    TransactionOptions options = update_timeout();
    const bool fixes_schema_version =
        !options.schema_version && !(read_tables_.empty() && used_sequences_.empty());
    if (fixes_schema_version) {
      options.schema_version = catalog_.get_version();
    }
    client_->submit(
        {combined.prepare_transaction(), combined.get_parameters(), options, read_set_},
        [self = shared_from_this(), fixes_schema_version](const TransactionResult& result) {
          fixes_schema_version&& result.get_code() ==
                  ErrorCode::kSchemaChanged&& result.get_epoch() == Epoch()
              ? self->restart_call()
              : self->callback_(result);
        });
  }

  std::vector<OptimisticStatement> statements;  // The buffered ones, then the one being evaluated.
  Status error;                                 // Fails all later calls.

 private:
  // All steps of a call share one deadline.
  const TransactionOptions& update_timeout() {
    if (!deadline_) {
      deadline_ = context_->compute_deadline(options_.timeout);
    }
    // A timeout of zero would select the default.
    options_.timeout = *deadline_ > context_->now ? *deadline_ - context_->now : -1ns;
    return options_;
  }

  void finish_without_commit(const Status& status) {
    TransactionResult result(status);
    result.summary_.epoch = read_epoch_;
    callback_(result);
  }

  // The caller may have omitted its write because it read an earlier one.
  void wait_for_durable_reads() {
    client_->post([self = shared_from_this()](ClientComponents& components) {
      components.epochs.watch_epoch(
          self->read_epoch_, EpochWatcher::Wait::kUntilDurable,
          components.context.compute_deadline(self->update_timeout().timeout),
          [self](const Result<EpochWatcher::Answer>& answer) {
            self->finish_without_commit(
                answer.is_ok() && answer->status != EpochStatus::kDurable
                    ? make_error(ErrorCode::kConflict,
                                 "a cluster recovery may have undone the reads of epoch {}",
                                 self->read_epoch_)
                    : answer.get_status());
          });
    });
  }

  // Follows a schema change.
  void restart_call() {
    client_->post([self = shared_from_this()](ClientComponents& components) {
      components.catalog.delay_schema_changes(components.context.now - self->call_start_time_);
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
        kAnyPartition,
        [self = shared_from_this(), &components](const Status& status) {
          self->catalog_ = components.catalog.get_catalog();
          status.is_ok() ? self->generate_defaults(components) : self->run_final_step(status);
        },
        update_timeout().timeout);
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
    for (const GeneratedValue& source : sources) {
      if (const Result<const Table*> table =
              catalog_.resolve_table(source.table + std::string(kSequencesSuffix));
          source.opcode == Opcode::kNextValue && table.is_ok()) {
        used_sequences_.try_emplace((*table)->id, (*table)->schema.name);
      }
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

  void run_final_step(const Status& status) {
    // A read set names tables by ID, and replace_tables gives an ID another name. A restart
    // replaces the hidden table of the sequences.
    for (const auto* tables : {&read_tables_, &used_sequences_}) {
      for (const auto& [id, name] : *tables) {
        if (const Result<const Table*> table = catalog_.resolve_table(name);
            !table.is_ok() || (*table)->id != id) {
          error = make_error(ErrorCode::kConflict,
                             "table '{}' was dropped or replaced after it was read", name);
        }
      }
    }
    (this->*final_step_)(status.is_ok() ? error : status);
  }

  // Returns the concatenation of the buffered statements that can affect the result of the last
  // one. Leaving the others out keeps their rows out of the read set.
  OptimisticStatement combine_dependencies() {
    const std::uint32_t last_index = statements.size() - 1;
    if (last_index == 0) {
      return {};
    }
    if (std::exchange(indexed_catalog_, catalog_.get_fingerprint()) != catalog_.get_fingerprint()) {
      dependencies_ = {};
      buffered_keys_.clear();
    }
    for (std::uint32_t index = buffered_keys_.size(); index < last_index; ++index) {
      dependencies_.add_step(index, buffered_keys_.emplace_back(
                                        statements[index].list_conflict_keys(catalog_, false)));
    }
    const StepKeys last_keys = statements.back().list_conflict_keys(catalog_, true);
    DependencyIndex::StepSet selection = {{last_index, true}};
    dependencies_.add_dependencies(selection, [&](std::uint32_t index) -> const StepKeys& {
      return index == last_index ? last_keys : buffered_keys_[index];
    });
    OptimisticStatement combined;
    for (auto entry = selection.rbegin(); entry->first != last_index; ++entry) {
      combined.append(statements[entry->first]);
    }
    return combined;
  }

  void submit_evaluation() {
    OptimisticStatement combined = combine_dependencies();
    const std::uint32_t first_operation = combined.get_program().operations.size();
    combined.append(statements.back());
    const bool skips_unique_checks = !statements.back().can_add_unique_entries(catalog_);
    combined.mark_buffered_operations(first_operation, !skips_unique_checks, catalog_);
    evaluated_tables_.clear();
    for (const Operation& operation : combined.get_program().operations) {
      if (const Result<const Table*> table = catalog_.resolve_table(operation.table);
          table.is_ok()) {
        evaluated_tables_.try_emplace((*table)->id, operation.table);
      }
    }
    client_->submit({combined.prepare_transaction(), combined.get_parameters(), update_timeout(),
                     read_set_, true, skips_unique_checks},
                    [self = shared_from_this(), first_operation](const TransactionResult& result) {
                      self->handle_evaluation(result, first_operation);
                    });
  }

  void handle_evaluation(const TransactionResult& result, std::uint32_t first_operation) {
    // The statement's dependencies, defaults and tables were determined with `catalog_`.
    const std::optional<std::uint32_t> failed_operation = result.get_failed_operation();
    if ((result.is_ok() || failed_operation) &&
        result.summary_.schema_version != catalog_.get_version()) {
      return restart_call();
    }
    if (!result.read_set_.empty()) {
      read_tables_.merge(evaluated_tables_);
    }
    // Each evaluation reads the rows of the buffered statements again.
    visit_encoded<ReadSetEntry>(result.read_set_, [&](const ReadSetEntry& entry) {
      if (known_reads_.insert(encode_to_string(entry.partition, entry.read)).second) {
        read_set_ += encode_to_string(entry);
      }
    });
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

  // Of the first buffered statements, under the catalog with the fingerprint `indexed_catalog_`.
  std::vector<StepKeys> buffered_keys_;
  DependencyIndex dependencies_;
  std::uint64_t indexed_catalog_ = 0;
  std::string read_set_;
  std::set<std::string> known_reads_;  // Its entries, without their partition versions.
  std::map<TableId, std::string> read_tables_;
  std::map<TableId, std::string> used_sequences_;
  Epoch read_epoch_;
  // Of the current call.
  AsyncClient* client_ = nullptr;
  const ClientContext* context_ = nullptr;
  TransactionOptions options_;
  TimePoint call_start_time_;
  std::optional<TimePoint> deadline_;
  Catalog catalog_;
  std::map<TableId, std::string> evaluated_tables_;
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

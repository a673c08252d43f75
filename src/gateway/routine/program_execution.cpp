#include "gateway/routine/program_execution.h"

#include "gateway/expression/row_function.h"
#include "gateway/routine/error_conditions.h"
#include "gateway/routine/program_steps.h"
#include "gateway/routine/routine_compiler.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxProgramsPerRoutine = 8;
// After this many bailouts in a row, only one of as many executions tries the program.
constexpr std::uint32_t kBailoutBackoff = 16;

std::size_t count_table_accesses(const Plan& plan) {
  std::size_t count = 0;
  for (const Query& query : plan.queries) {
    count += (query.write ? 1 : 0) + std::ranges::count_if(query.sources, [](const Source& source) {
               return source.read.has_value();
             });
    if (query.write && query.write->conflict) {
      count += query.write->finders.size() + (query.write->conflict->existing_row_read ? 1 : 0);
    }
  }
  return count;
}

// One request of a program.
class ProgramExecution {
 public:
  ProgramExecution(const SingleProgram& program, std::vector<Value> arguments,
                   const ExecutionContext& context)
      : program_(program), context_(context), parameters_(std::move(arguments)) {
    parameters_.resize(program.argument_count + 1 + program.inputs.size());
    evaluator_.set_parameters(parameters_);
  }

  // Returns the reason if the program does not apply.
  const Bailout* execute_request() {
    if (program_.has_write) {
      context_.transaction.record_write_statement();
    }
    if (const Bailout* bailout = compute_inputs()) {
      return bailout;
    }
    if (context_.begins_block) {
      return execute_in_block();
    }
    const Bailout* bailout = submit_request(SqlTransaction::Mode::kCommit);
    if (bailout == nullptr || !bailout->needs_dry_run) {
      return bailout;
    }
    bailout = submit_request(SqlTransaction::Mode::kDryRun);
    is_dry_run_ = true;
    return bailout;
  }

  // Returns false if the general path must run instead.
  bool apply_effects(RoutineRunner& runner, RowBuffer& rows) {
    using Kind = SingleProgram::Effect::Kind;
    std::vector<Value> values;
    std::vector<RoutineNotice> notices;
    std::optional<SqlError> error;
    for (auto effect = program_.effects.begin(); effect != program_.effects.end() && !error;
         ++effect) {
      if (!is_true(effect->guard)) {
        continue;
      }
      values.clear();
      for (const ExpressionPointer& expression : effect->values) {
        // Only a program that has written nothing leaves such an expression to the gateway.
        if (effect->kind == Kind::kCheck || effect->severity == "ERROR") {
          if (!try_evaluation(*expression, values.emplace_back())) {
            return false;
          }
        } else {
          values.push_back(evaluator_.evaluate_expression(*expression, results_));
        }
      }
      const std::vector<ValueView> row(values.begin(), values.end());
      if (effect->kind == Kind::kRow) {
        rows.add_row(row);
      } else if (effect->severity == "ERROR") {
        error = make_error(row);
      } else if (effect->kind == Kind::kRaise) {
        notices.push_back({effect->severity, make_raised_error(row)});
      }
    }
    if (error && !context_.begins_block) {
      context_.transaction.discard_program();  // The guard of the error has skipped all writes.
    }
    if (is_dry_run_ && !error && is_true(program_.has_lasting_write)) {
      return false;
    }
    for (RoutineNotice& notice : notices) {
      runner.add_notice(std::move(notice));
    }
    if (error) {
      throw *std::move(error);
    }
    steps_.add_steps(context_.transaction, reply_);
    return true;
  }

  std::uint64_t get_row_count() {
    return evaluator_.evaluate_expression(*program_.row_count, results_).get_int64();
  }

 private:
  static SqlError make_error(RowView fields) {
    try {
      return make_raised_error(fields);
    } catch (const SqlError& error) {
      return error;
    }
  }

  // The results count only if all of their locks were taken before the dry run.
  const Bailout* execute_in_block() {
    constexpr int kMaxDryRunCount = 3;
    for (int count = 0; count < kMaxDryRunCount; ++count) {
      if (const Bailout* bailout = submit_request(SqlTransaction::Mode::kDryRun)) {
        return bailout;
      }
      try {
        if (!steps_.list_steps(program_, evaluator_, results_)) {
          break;
        }
      } catch (const SqlError&) {
        break;  // An argument that the operation has not used may be invalid.
      }
      if (!context_.may_lock_rows || !steps_.lock_rows(context_.transaction, reply_)) {
        return nullptr;
      }
    }
    return &error_bailout_;
  }

  bool is_true(const ExpressionPointer& condition) {
    return evaluator_.evaluate_expression(*condition, results_).get_view() == ValueView(true);
  }

  // The general path reports the error, if it reaches the expression.
  bool try_evaluation(const SqlExpression& expression, Value& value) {
    try {
      value = evaluator_.evaluate_expression(expression, results_);
      return true;
    } catch (const SqlError& error) {
      if (!is_catchable(error) && error.code != sqlstate::kFeatureNotSupported &&
          error.code != sqlstate::kProgramLimitExceeded) {
        throw;
      }
      return false;
    }
  }

  const Bailout* compute_inputs() {
    std::size_t byte_count = 0;
    for (std::size_t index = 0; index < program_.inputs.size(); ++index) {
      Value& value = parameters_[program_.argument_count + 1 + index];
      if (!try_evaluation(*program_.inputs[index], value) ||
          (byte_count += value.get_view().get_string_size()) > kMaxTransactionBytes) {
        return &error_bailout_;
      }
    }
    for (const auto& [condition, bailout] : program_.input_bailouts) {
      if (Value applies;
          !try_evaluation(*condition, applies) || applies.get_view() == ValueView(true)) {
        return &bailout;
      }
    }
    return nullptr;
  }

  ConflictKey get_lock_key(const SingleProgram::KnownKey& key) {
    const TableOperation& write = *key.write;
    const Table& table = write.target.get_definition();
    const bool is_unique_key = write.access.kind == KeyKind::kUnique;
    const std::size_t offset = is_unique_key ? write.variable_offset : write.target.offset;
    const std::vector<std::uint16_t>& columns =
        is_unique_key ? table.unique_keys[write.access.unique_key_index].columns
                      : table.key_columns;
    std::vector<ValueView> row(offset + table.schema.columns.size());
    for (std::size_t index = 0; index < key.values.size(); ++index) {
      const SqlExpression& leaf = *key.values[index];
      row[offset + columns[index]] =
          leaf.kind == SqlExpression::Kind::kLiteral ? leaf.value : parameters_[leaf.index];
    }
    return is_unique_key ? get_variable_unique_key(write, write.access.unique_key_index, row)
                         : get_target_row_key(write, row);
  }

  const Bailout* submit_request(SqlTransaction::Mode mode) {
    parameters_[program_.argument_count] =
        mode == SqlTransaction::Mode::kDryRun && !context_.begins_block;
    SqlTransaction::Request request{program_.transaction, {}, program_.has_write};
    std::size_t byte_count = 0;
    for (const std::uint32_t index : program_.sent_parameters) {
      byte_count += request.parameters.emplace_back(parameters_[index]).get_string_size();
    }
    if (byte_count > kMaxTransactionBytes) {
      return &error_bailout_;
    }
    check_transaction_size(1, byte_count);
    for (const SqlTablePointer& table : program_.tables) {
      request.tables.push_back(table.get());
    }
    for (std::size_t index = 0;
         mode == SqlTransaction::Mode::kCommit && index < program_.known_keys.size(); ++index) {
      request.written_keys.push_back(get_lock_key(program_.known_keys[index]));
    }
    reply_ = context_.transaction.execute_request(std::move(request), mode);
    if (!reply_.is_ok()) {
      return explain_failure();
    }
    results_.resize(program_.results.size());
    std::vector<ValueView> values;
    for (const std::uint32_t index :
         context_.begins_block ? program_.block_results : program_.used_results) {
      const auto& [operation, row, value] = program_.results[index];
      const OperationResult& result = reply_[operation];
      if (!value || row == 0 || row >= result.get_row_count()) {
        results_[index] = !value     ? ValueView(static_cast<std::int64_t>(result.get_row_count()))
                          : row == 0 ? result.get_value(*value)
                                     : ValueView();
      } else {
        result.read_values(values);
        results_[index] = values[row * result.get_value_count() + *value];
      }
    }
    return nullptr;
  }

  const Bailout* explain_failure() {
    using enum ErrorCode;
    const ErrorCode code = reply_.get_code();
    const std::optional<std::uint32_t> operation = reply_.get_failed_operation();
    if (const auto bailout = program_.operation_bailouts.find(operation.value_or(UINT32_MAX));
        bailout != program_.operation_bailouts.end() && code == kConditionFailed) {
      return &bailout->second;
    }
    // The schema version covers all other tables than that of the advisory locks.
    if (code == kUnknownTable) {
      context_.cluster.staging_leases.create_lease_table(context_.task);
      return &error_bailout_;
    }
    const bool is_violation =
        code == kDuplicateKey || code == kNullViolation || code == kCheckViolation;
    const bool is_statement_error =
        is_violation && operation && program_.unhandled_writes.contains(*operation) &&
        (code == kDuplicateKey || !program_.writes_after_unique_entries.contains(*operation));
    constexpr std::array kValueErrors = {kOverflow, kDivisionByZero, kTypeMismatch,
                                         kInvalidArgument, kLimitExceeded};
    if (is_statement_error || (!is_violation && std::ranges::count(kValueErrors, code) == 0)) {
      throw_if_failed(reply_.get_status(), reply_.get_id());
    }
    return &error_bailout_;
  }

  const SingleProgram& program_;
  const ExecutionContext& context_;
  std::vector<Value> parameters_;
  ExpressionEvaluator evaluator_{context_.evaluator.get_session(), {}};
  TransactionResult reply_;
  std::vector<ValueView> results_;  // They refer to `reply_`.
  ProgramSteps steps_;              // Within a block.
  bool is_dry_run_ = false;
  const Bailout error_bailout_;
};

// Returns the reasons of the bailouts, except those of errors.
std::set<std::string> list_bailout_reasons(const SingleProgram& program) {
  std::set<std::string> reasons;
  for (const auto& [condition, bailout] : program.input_bailouts) {
    reasons.insert(bailout.reason);
  }
  for (const auto& [operation, bailout] : program.operation_bailouts) {
    reasons.insert(bailout.reason);
  }
  reasons.erase("");
  return reasons;
}

}  // namespace

RoutinePointer get_sole_routine(const Plan& plan) {
  const Query& query = plan.get_main_query();
  ExpressionPointer call = query.sources.empty() ? query.output.values[0] : query.sources[0].call;
  while (!call->row_function) {
    call = call->operands[0];
  }
  return call->row_function->routine;
}

std::optional<ProgramSource> ProgramSource::from_plan(const Plan& plan, const FormatContext& time) {
  const bool is_candidate =
      plan.program || (!plan.is_sole_call && (plan.calls_routines || plan.has_subqueries ||
                                              count_table_accesses(plan) > 1));
  return is_candidate ? std::optional(ProgramSource(plan, time)) : std::nullopt;
}

ProgramSource::ProgramSource(const Plan& plan, const FormatContext& time)
    : plan_(&plan), time_(time) {
  if (!plan.program || plan.program->zone != time.zone) {
    plan.program = std::make_shared<ProgramCache>(ProgramCache{time.zone});
  }
  cache_ = plan.program;
}

ProgramSource::ProgramSource(const RoutineBody& body, const FormatContext& time)
    : routine_(body.routine), time_(time) {
  std::vector<std::shared_ptr<ProgramCache>>& programs = body.programs;
  if (const auto known = std::ranges::find(programs, time.zone, &ProgramCache::zone);
      known != programs.end()) {
    cache_ = *known;
    return;
  }
  programs.erase(programs.begin(),
                 programs.begin() + (programs.size() == kMaxProgramsPerRoutine ? 1 : 0));
  cache_ = programs.emplace_back(std::make_shared<ProgramCache>(ProgramCache{time.zone}));
}

void ProgramSource::compile_program(ProgramCache& cache, ClusterContext& cluster,
                                    SessionTask& task) const {
  const auto yield = [&] { task.yield_if_due(); };
  const CompilerEnvironment environment{cluster.schema, *cluster.routines, time_, yield};
  if (plan_ == nullptr) {
    return compile_routine_program(routine_, environment, cache);
  }
  const std::int64_t previous_growth = get_memory_growth();
  compile_plan_program(*plan_, environment, cache);
  plan_->program_bytes = std::max<std::int64_t>(get_memory_growth() - previous_growth, 0);
}

// Another session can change the shared cache while a compilation yields.
const ProgramCache& ProgramSource::get_program(ClusterContext& cluster, SessionTask& task) {
  if (cache_->version != cluster.schema.get_version()) {
    ProgramCache fresh{.zone = time_.zone,
                       .bounds = cache_->can_grow ? cache_->bounds : decltype(fresh.bounds)()};
    compile_program(fresh, cluster, task);
    *cache_ = std::move(fresh);
  }
  return *cache_;
}

bool ProgramSource::raise_bound(const Bailout& bailout, ClusterContext& cluster,
                                SessionTask& task) {
  if (bailout.bound_key == nullptr || !cache_->can_grow) {
    return false;
  }
  ProgramCache larger{.zone = time_.zone, .bounds = cache_->bounds};
  std::uint32_t& bound =
      larger.bounds.try_emplace(bailout.bound_key, kInitialRowBound).first->second;
  if (bound == kMaxRowBound) {
    return false;
  }
  bound *= 2;
  compile_program(larger, cluster, task);
  if (!larger.program) {
    return cache_->can_grow = false;
  }
  *cache_ = std::move(larger);
  return true;
}

std::optional<std::uint64_t> ProgramSource::run_program(const std::vector<Value>& arguments,
                                                        RoutineRunner& runner,
                                                        const ExecutionContext& context,
                                                        RowSink sink) {
  // A bailout would use up the ID.
  if (!context.transaction.is_empty() || context.transaction.has_id()) {
    return std::nullopt;
  }
  constexpr int kMaxAttemptCount = 16;
  std::uint32_t& bailout_count =
      context.begins_block ? cache_->block_bailout_count : cache_->bailout_count;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const std::shared_ptr<const SingleProgram> program =
        get_program(context.cluster, context.task).program;
    if (!program || (bailout_count >= kBailoutBackoff && bailout_count % kBailoutBackoff != 0)) {
      break;
    }
    if (context.begins_block && context.transaction.needs_leases(program->tables)) {
      return std::nullopt;
    }
    try {
      runner.check_program_access(*program);
    } catch (const SqlError&) {
      return std::nullopt;  // The call may not reach that statement.
    }
    ProgramExecution execution(*program, arguments, context);
    const Bailout* bailout = execution.execute_request();
    if (bailout == nullptr) {
      const std::uint32_t previous_count = std::exchange(bailout_count, 0);
      RowBuffer rows(plan_ != nullptr ? plan_->get_main_query().output.columns.size() : 1);
      if (!execution.apply_effects(runner, rows)) {
        bailout_count = previous_count;
        if (!context.begins_block) {
          context.transaction.discard_program();
        }
        break;
      }
      for (std::size_t index = 0;
           index < rows.size() && (plan_ == nullptr || plan_->get_main_query().returns_rows);
           ++index) {
        sink(rows[index]);
      }
      return plan_ != nullptr ? execution.get_row_count() : rows.size();
    }
    if (program == cache_->program && !raise_bound(*bailout, context.cluster, context.task)) {
      break;
    }
  }
  ++bailout_count;
  return std::nullopt;
}

std::vector<std::string> describe_requests(const Plan& plan, const FormatContext& time,
                                           ClusterContext& cluster, SessionTask& task) {
  std::optional<ProgramSource> source =
      plan.is_sole_call
          ? ProgramSource(*cluster.routines->get_body(get_sole_routine(plan), cluster.schema), time)
          : ProgramSource::from_plan(plan, time);
  if (!source) {
    const Query& query = plan.get_main_query();
    const bool is_scan = std::ranges::any_of(query.sources, [](const Source& source) {
      return source.read && source.read->access.kind == KeyKind::kScan;
    });
    return {is_scan                           ? "Requests: one for each page of a snapshot"
            : count_table_accesses(plan) == 0 ? "Requests: none"
                                              : "Requests: 1"};
  }
  const ProgramCache& cache = source->get_program(cluster, task);
  if (!cache.program) {
    return {
        cache.obstacle.empty()
            ? "Requests: at most 1, because it accesses no table"
            : fmt::format("Requests: one for each access to a table and one to commit, because {}",
                          cache.obstacle)};
  }
  std::vector<std::string> lines = {
      fmt::format("Requests: 1 in autocommit mode, a program of {} operations",
                  cache.program->operation_count)};
  for (const std::string& reason : list_bailout_reasons(*cache.program)) {
    lines.push_back("  More where " + reason);
  }
  return lines;
}

}  // namespace tessdb::gateway

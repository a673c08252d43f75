#include "engine/storage/executor.h"

#include "engine/program/program_errors.h"
#include "engine/program/result_codec.h"
#include "engine/storage/key_checker.h"
#include "engine/storage/write_set_builder.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {

struct Executor::Workspace : ExecutionState {
  WriteSetBuilder writes;
  RowFetcher fetcher;
  KeyChecker key_checker;
};

namespace {

// The work of an execution that is not the evaluation of expressions.
constexpr std::size_t kStepsPerAccess = 16;
constexpr std::size_t kStepsPerExaminedRow = 8;
constexpr std::size_t kFetchedBytesPerStep = 16;

Status fail_operation(const CompiledProgram& program, std::uint32_t operation_index,
                      const ExecutionState& state, ExecutionOutput& output,
                      const ProgramPart* part = nullptr) {
  output.failed_operation =
      part == nullptr ? operation_index : part->operation_indexes[operation_index];
  return add_operation_context(state.evaluator.get_error(), *output.failed_operation,
                               program.operations[operation_index].table->schema.name);
}

[[gnu::cold]] void renumber_output(std::span<const std::uint32_t> request_indexes,
                                   ExecutionOutput& output) {
  output.results = ResultCodec::renumber_results(output.results.get_view(), request_indexes);
  for (IndexChange& change : output.index_changes) {
    change.operation_index = request_indexes[change.operation_index];
  }
}

// Returns false if `encoded` is malformed. A planned program uses only the first row of a result.
bool import_results(const CompiledProgram& program, ByteView encoded, ExecutionState& state) {
  std::vector<OperationResult>& results = state.imported_results;
  results.clear();
  if (!ResultCodec::parse_results(encoded, results) || results.size() > state.results.size()) {
    return false;
  }
  for (std::size_t index = 0; index < results.size(); ++index) {
    const OperationResult& result = results[index];
    const std::span<ValueView> values = state.evaluator.get_arena().allocate_array<ValueView>(
        result.has_row() ? program.operations[index].value_count : 0);
    ResultCodec::read_values(result, values);
    state.results[index] = {!result.get_fingerprint().data.empty(),
                            static_cast<std::uint16_t>(values.size()),
                            static_cast<std::uint32_t>(result.get_row_count()), values.data()};
  }
  return true;
}

// Records `access`. Returns std::nullopt if its version must be fetched.
std::optional<RowVersion> read_version(const TableStore& table, RowAccess access,
                                       ExecutionState& state) {
  const RowLocator::Inputs& inputs = state.locator.get_inputs();
  if (access.read.is_range && access.partition == inputs.partition) {
    access.partition_version = inputs.partition_version;
    access.read.version = TableRange(table, access.read.key).compute_version(state.row_budget);
    state.locator.add_access(access);
    return access.read.version;
  }
  const std::optional<RowSource> source = state.locator.open_rows(table, access);
  return source ? std::optional(source->get_version()) : std::nullopt;
}

Status validate_read_set(const RowStore& store, ByteView read_set, ExecutionState& state) {
  bool has_changed = false;
  visit_encoded<ReadSetEntry>(read_set, [&](const ReadSetEntry& entry) {
    const TableStore* table = store.find_table(entry.read.table);
    if (table == nullptr || !state.evaluator.consume_steps(kStepsPerAccess)) {
      has_changed = true;
      return;
    }
    RowAccess access{.partition = entry.partition, .read = entry.read};
    access.read.columns = 0;
    has_changed |=
        read_version(*table, access, state).value_or(entry.read.version) != entry.read.version;
    if (state.row_budget < 0) {
      state.evaluator.set_work_limit_error(make_total_row_error());
    }
  });
  return state.evaluator.has_failed() ? state.evaluator.get_error()
         : has_changed                ? make_read_set_conflict()
                                      : Status();
}

void lock_reference_tables(RowLocator& locator) {
  const std::uint32_t partition_count = locator.get_inputs().topology->get_partition_count();
  for (PartitionId partition; partition.value < partition_count; ++partition.value) {
    locator.require_lock({.partition = partition,
                          .is_exclusive = true,
                          .reserved_bytes = kDefaultReservedBytes,
                          .read = {.table = kLockOnlyTableId, .key_hash = hash_partition_key({})}});
  }
}

}  // namespace

Executor::Executor() : workspace_(std::make_unique<Workspace>()) {}

Executor::~Executor() = default;

void Executor::release_memory() {
  output_ = {};
  workspace_ = std::make_unique<Workspace>();
}

inline void Executor::clear_output() {
  output_.results.clear();
  output_.write_set.clear();
  output_.index_changes.clear();
  output_.memory_growth = 0;
  output_.reads.clear();
  output_.is_read_omitted.clear();
  output_.read_version = 0;
  output_.failed_operation.reset();
  output_.has_stale_hint = output_.exceeds_budget = output_.has_predicted_branch = false;
  output_.used_work = {};
  output_.written_key_hashes.clear();
  output_.remote_writes.clear();
  output_.accesses = output_.missing_accesses = {};
  output_.home_partition.reset();
}

void Executor::reset(const WorkAmount& budget) {
  clear_output();
  Workspace& state = *workspace_;
  state.is_dependent = false;
  state.writes.clear();
  state.evaluator.reset(nullptr, {});
  state.overlay.clear();
  state.written_keys.clear();
  state.valid_key_mask = 0;
  state.examined_row_count = state.range_page_count = 0;
  state.budget = budget;
  state.row_budget = budget.row_count;
  state.evaluator.lower_step_limit(budget.step_count);
}

inline void Executor::record_used_work() {
  const ExecutionState& state = *workspace_;
  output_.exceeds_budget = state.evaluator.has_work_limit_error();
  WorkAmount& work = output_.used_work;
  work.step_count =
      state.evaluator.get_step_count() + kStepsPerExaminedRow * state.examined_row_count;
  work.row_count = state.budget.row_count - state.row_budget;
  work.byte_count = output_.results.size() + output_.write_set.size();
}

inline Status Executor::start_program(const RowStore& store, const BoundProgram& program) {
  const CompiledProgram& compiled = program.get_program();
  ExecutionState& state = *workspace_;
  state.results =
      state.evaluator.get_arena().allocate_array<ResultValues>(compiled.operations.size());
  for (ResultValues& result : state.results) {
    result = {};
  }
  EvaluationInputs& inputs = state.evaluator.get_inputs();
  inputs.expressions = &compiled.expressions;
  inputs.parameters = program.get_parameters();
  inputs.results = state.results;
  return compiled.check_schema_version(store.get_catalog());
}

Status Executor::execute(const RowStore& store, const BoundProgram& program,
                         const ExecutionOptions& options) {
  TESSDB_CHECK(!program.is_dependent());
  reset(options.budget);
  Status status = program.get_program().broadcast_operations.empty()
                      ? run_planned_operations(store, program, options)
                      : run_broadcast_program(store, program, options);
  if (options.part != nullptr) [[unlikely]] {
    renumber_output(options.part->operation_indexes, output_);
  }
  record_used_work();
  return status;
}

[[gnu::always_inline]] inline Status Executor::run_planned_operations(
    const RowStore& store, const BoundProgram& program, const ExecutionOptions& options) {
  TESSDB_RETURN_IF_ERROR(start_program(store, program));
  ExecutionState& state = *workspace_;
  if (!options.imported_results.empty() &&
      !import_results(program.get_program(), options.imported_results, state)) {
    return {ErrorCode::kCorruption, "the results of a participant are malformed"};
  }
  const std::span<const OperationRoute> routes = program.get_routes();
  for (std::uint32_t index = 0; index < routes.size(); ++index) {
    const std::size_t results_size = output_.results.size();
    if (routes[index].is_reference && options.part != nullptr
            ? !options.part->omits_reference_results
            : routes[index].partition == options.partition) {
      run_operation(store, program, index, state, output_);
    } else if (routes[index].is_reference) {
      run_operation(store, program, index, state, output_);
      output_.results.truncate(results_size);  // The home reports this result.
    }
    if (state.evaluator.has_failed()) {
      return fail_operation(program.get_program(), index, state, output_, options.part);
    }
  }
  if (const std::optional<std::uint32_t> failed_index =
          workspace_->writes.add_written_rows(program.get_program(), state, output_)) {
    return fail_operation(program.get_program(), *failed_index, state, output_, options.part);
  }
  return program.get_program().ignores_memory_limit
             ? Status()
             : check_memory_limit(store, output_.memory_growth, options.memory_limit);
}

[[gnu::noinline]] Status Executor::run_broadcast_program(const RowStore& store,
                                                         const BoundProgram& program,
                                                         const ExecutionOptions& options) {
  ExecutionState& state = *workspace_;
  state.locator.reset({.store = &store, .partition = options.partition},
                      state.evaluator.get_arena());
  Status status = run_planned_operations(store, program, options);
  output_.accesses = state.locator.get_accesses();
  for (const RowState& row : state.overlay.get_written_rows()) {
    output_.written_key_hashes.push_back(row.key_hash);
  }
  return status;
}

Status Executor::execute_dependent(const BoundProgram* program, const DependentOptions& options) {
  reset(options.budget);
  const RowStore& store = *options.rows.store;
  ExecutionState& state = *workspace_;
  RowLocator& locator = state.locator;
  state.is_dependent = true;
  state.predicts_branches = options.predicts_branches;
  state.writes_reference_table = false;
  if (!locator.reset(options.rows, state.evaluator.get_arena())) {
    return {ErrorCode::kCorruption, "the rows of a participant are malformed"};
  }
  const auto run_steps = [&]() -> Status {
    if (!options.read_set.empty()) {
      const Status status = validate_read_set(store, options.read_set, state);
      output_.validated_access_count = locator.get_accesses().size();
      TESSDB_RETURN_IF_ERROR(status);
    }
    if (program != nullptr) {
      TESSDB_RETURN_IF_ERROR(run_dependent_operations(store, *program, options));
    }
    if (!locator.get_missing_accesses().empty()) {
      return {};
    }
    TESSDB_RETURN_IF_ERROR(check_memory_limit(store, output_.memory_growth, options.memory_limit));
    return workspace_->writes.reserve_remote_growth(locator);
  };
  output_.validated_access_count = 0;
  Status status = run_steps();
  output_.accesses = locator.get_accesses();
  record_used_work();
  output_.used_work.step_count += kStepsPerAccess * output_.accesses.size() +
                                  options.rows.fetched_rows.size() / kFetchedBytesPerStep;
  output_.exceeds_budget &= !status.is_ok();
  if (!output_.exceeds_budget) {
    output_.missing_accesses = locator.get_missing_accesses();
  }
  return status;
}

Status Executor::run_dependent_operations(const RowStore& store, const BoundProgram& program,
                                          const DependentOptions& options) {
  TESSDB_RETURN_IF_ERROR(start_program(store, program));
  const CompiledProgram& compiled = program.get_program();
  ExecutionState& state = *workspace_;
  if (compiled.reads_reference_version) [[unlikely]] {
    state.locator.set_reference_partition(kReferencePartition);
  }
  const auto lacks_rows = [&] { return !state.locator.get_missing_accesses().empty(); };
  std::uint32_t skipped_count = 0;
  bool has_undecided_condition = false;
  for (std::uint32_t index = 0; index < compiled.operations.size(); ++index) {
    if (skipped_count > 0) {
      --skipped_count;
      skip_operation(compiled.operations[index], index, state, output_);
      continue;
    }
    const CompiledOperation& operation = compiled.operations[index];
    // Such a fetch can exceed a limit, although an earlier condition aborts the transaction.
    if (has_undecided_condition &&
        (operation.key_kind == KeyKind::kPrefix || operation.key_kind == KeyKind::kRange)) {
      if (!state.predicts_branches) {
        return {};
      }
      output_.has_predicted_branch = true;
    }
    output_.has_predicted_branch |=
        lacks_rows() && (operation.guard != kNoExpression || operation.skipped_operation_count);
    skipped_count = run_operation(store, program, index, state, output_);
    if (state.evaluator.has_failed()) {
      if (state.evaluator.has_work_limit_error() && output_.has_predicted_branch) {
        return {};  // The work still counts, so the next execution has a smaller budget.
      }
      if (state.evaluator.has_work_limit_error() || !lacks_rows()) {
        return fail_operation(compiled, index, state, output_);
      }
      state.evaluator.clear_error();  // The later operations may name further rows.
      state.results[index] = {};
      has_undecided_condition = has_undecided_condition || operation.has_aborting_condition();
      if (operation.skipped_operation_count && !state.predicts_branches) {
        return {};
      }
    }
  }
  if (compiled.needs_key_checks && options.checks_constraints && !lacks_rows()) [[unlikely]] {
    if (const std::optional<KeyChecker::Violation> violation =
            workspace_->key_checker.check_written_rows(store, state, output_)) {
      output_.failed_operation = violation->operation_index;
      return add_operation_context(
          violation->status, violation->operation_index,
          compiled.operations[violation->operation_index].table->schema.name);
    }
  }
  if (state.writes_reference_table) {
    lock_reference_tables(state.locator);
  }
  if (lacks_rows() && !compiled.can_change_unique_keys) {
    return {};
  }
  if (const std::optional<std::uint32_t> failed_index =
          workspace_->writes.add_written_rows(compiled, state, output_)) {
    return fail_operation(compiled, *failed_index, state, output_);
  }
  return output_.index_changes.empty() || !options.checks_unique_keys
             ? Status()
             : workspace_->writes.add_index_entries(store, output_.index_changes, state, output_);
}

Status Executor::fetch_rows(const RowStore& store, std::span<const RowAccess> accesses,
                            RowVersion partition_version, std::uint64_t memory_limit,
                            const WorkAmount& budget) {
  clear_output();
  RowFetcher& fetcher = workspace_->fetcher;
  fetcher.reset(budget, output_.results);
  std::uint64_t free_bytes = memory_limit - std::min(memory_limit, store.get_used_bytes());
  // The reservations of rows are guesses, so many of them must leave memory for other writes. A
  // write that needs more requests it with a lock-only access.
  std::uint64_t max_guessed_bytes =
      std::max<std::uint64_t>(free_bytes / 16, 16 * kDefaultReservedBytes);
  for (const RowAccess& requested : accesses) {
    FetchedRows fetched{requested};
    RowAccess& access = fetched.access;
    if (access.read.table != kLockOnlyTableId) {
      access.reserved_bytes = std::min<std::uint64_t>(access.reserved_bytes, max_guessed_bytes);
      max_guessed_bytes -= access.reserved_bytes;
    }
    fetched.is_memory_exhausted = access.reserved_bytes > free_bytes;
    access.reserved_bytes = std::min<std::uint64_t>(access.reserved_bytes, free_bytes);
    access.partition_version = partition_version;
    if (const std::optional<RowVersion> version = fetcher.fetch_rows(store, fetched)) {
      free_bytes -= access.reserved_bytes;
      output_.memory_growth += access.reserved_bytes;
      output_.reads.emplace_back(requested.get_dependency()).version = *version;
      output_.read_version = std::max(output_.read_version, *version);
    }
  }
  output_.exceeds_budget = fetcher.exceeds_budget();
  output_.used_work = fetcher.get_used_work();
  if (!fetcher.get_error().is_ok()) {
    return fetcher.get_error();
  }
  return output_.results.size() > kMaxResultsSize
             ? make_limit_error("size of the rows fetched from another partition",
                                output_.results.size(), kMaxResultsSize)
             : Status();
}

Status Executor::execute_index_changes(const RowStore& store, std::span<const IndexChange> changes,
                                       std::uint64_t memory_limit) {
  const Status status = workspace_->writes.add_index_entries(store, changes, *workspace_, output_);
  record_used_work();
  return status.is_ok() ? check_memory_limit(store, output_.memory_growth, memory_limit) : status;
}

}  // namespace tessdb

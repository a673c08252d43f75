#include "engine/storage/operation_runner.h"

#include "engine/program/key_encoding.h"
#include "engine/program/program_errors.h"
#include "engine/program/result_codec.h"
#include "engine/program/time_zone_marker.h"
#include "engine/storage/range_bounds.h"
#include "engine/storage/range_merger.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

// A later page of a prefix has this many more rows for each that was skipped.
constexpr std::size_t kPrefixGrowthFactor = 8;

// Appends the result in state.result, and keeps it for later operations. Returns its fingerprint.
[[gnu::flatten]] ByteView add_result(const CompiledOperation& operation, const ResultHeader& header,
                                     ExecutionState& state, ExecutionOutput& output) {
  if (operation.is_result_used) {
    state.results[header.operation_index] =
        state.result.keep_values(operation, header.row_count, state.evaluator);
  }
  return state.result.append_result(header, output.results);
}

class OperationRunner {
 public:
  OperationRunner(const RowStore& store, const BoundProgram& program, std::uint32_t operation_index,
                  ExecutionState& state, ExecutionOutput& output)
      : store_(store),
        operation_(program.get_program().operations[operation_index]),
        route_(program.get_routes()[operation_index]),
        table_(*operation_.table),
        is_home_(operation_index == program.get_program().home_operation),
        state_(state),
        evaluator_(state.evaluator),
        inputs_(evaluator_.get_inputs()),
        output_(output),
        result_{operation_index, operation_.value_count} {}

  std::uint32_t run_operation() {
    state_.key.clear();
    state_.result.clear();
    inputs_.set_row({});
    inputs_.row_version = 0;
    const bool is_enabled = operation_.guard == kNoExpression || check_guard();
    if (is_enabled) [[likely]] {
      select_rows();
    } else if (operation_.key_kind == KeyKind::kAssignment) {
      encode(state_.result.get_encoded_values(),
             evaluator_.evaluate_expression(operation_.key.front()));
      result_.row_count = 1;
    } else {
      result_.is_skipped = true;
    }
    if (evaluator_.has_failed()) {
      return 0;
    }
    result_.is_return = operation_.skipped_operation_count && result_.row_count > 0;
    finish_result(is_enabled);
    return result_.is_return ? *operation_.skipped_operation_count : 0;
  }

 private:
  bool check_guard() {
    const ValueView value =
        evaluator_.evaluate_as_type(operation_.guard, ValueType::kBool, "only_if condition");
    if (!evaluator_.has_failed()) {
      return value == ValueView(true);
    }
    // Once rows are missing, the execution only predicts the rows that the next one may need.
    if (state_.locator.get_missing_accesses().empty() || operation_.skipped_operation_count ||
        !state_.predicts_branches) {
      return false;
    }
    evaluator_.clear_error();
    return !evaluator_.has_failed();
  }

  void select_rows() {
    switch (operation_.key_kind) {
      case KeyKind::kPrimary:
        return run_by_primary_key();
      case KeyKind::kUnique:
        return run_by_unique_key();
      case KeyKind::kPrefix:
        return run_by_prefix();
      case KeyKind::kRange:
        return run_by_range();
      case KeyKind::kValues:
      case KeyKind::kAssignment:
        return run_without_table();
      case KeyKind::kList:
        return run_list();
      case KeyKind::kScan:
        TESSDB_CHECK(false, "a scan is not routed");
    }
  }

  void run_without_table() {
    result_.is_skipped = !evaluator_.check_conditions(operation_);
    if (!result_.is_skipped) {
      add_result_row();
    }
  }

  [[gnu::noinline]] void run_list() {
    const ValueView value =
        evaluator_.evaluate_as_type(operation_.key.front(), ValueType::kBytes, "list");
    const ByteView list = value.is_null() ? ByteView() : value.get_string();
    std::size_t value_count = 0;
    const bool is_well_formed = visit_encoded<ValueView>(list, [&](ValueView) { ++value_count; });
    const std::size_t row_count = value_count / result_.value_count;
    if (!is_well_formed || value_count % result_.value_count != 0) {
      evaluator_.set_error(make_error(
          ErrorCode::kInvalidArgument,
          "the list is not the result of encode_list for a multiple of values_per_row ({}) values",
          result_.value_count));
    } else if (row_count > kMaxExaminedRowCount) {
      evaluator_.set_error(make_limit_error("list row count", row_count, kMaxExaminedRowCount));
    } else if (const std::size_t size = output_.results.size() + list.size();
               size > get_max_results_size()) {
      evaluator_.set_work_limit_error(
          make_limit_error("size of the results", size, kMaxResultsSize));
    } else if (evaluator_.consume_steps(value_count)) {
      result_.row_count = row_count;
      state_.result.get_encoded_values().append(list);
    }
  }

  // Sets `key_`. Returns false after a null value or an error.
  bool evaluate_primary_key() {
    EvaluatedKey& key = state_.keys[operation_.shared_key_index];
    key_ = &key;
    static_assert(kSharedKeyCount == 8 * sizeof(state_.valid_key_mask));
    const auto key_bit = static_cast<std::uint8_t>(1U << operation_.shared_key_index);
    if ((state_.valid_key_mask & key_bit) != 0) {
      return true;
    }
    ValueView* values =
        evaluator_.get_arena().allocate_array<ValueView>(operation_.key.size()).data();
    if (!evaluator_.evaluate_key(operation_.key, table_.key_types, state_.key, values)) {
      return false;
    }
    const ByteView encoding = copy_key();
    key = {encoding, get_key_hash(encoding), values};
    state_.valid_key_mask |= key_bit;
    return true;
  }

  void run_by_primary_key() {
    if (evaluate_primary_key()) {
      if (RowState row; open_row(key_->encoding, key_->hash, row)) {
        process_single_row(row);
      }
    } else if (evaluator_.has_failed()) {
      return;
    } else if (operation_.can_insert()) {
      evaluator_.set_error({ErrorCode::kNullViolation, "a primary key value is null"});
    } else {
      process_single_row({&table_});
    }
  }

  [[gnu::noinline]] void run_by_unique_key() {
    const UniqueKey& unique_key = *operation_.unique_key;
    const bool has_key =
        evaluator_.evaluate_key(operation_.key, unique_key.index->key_types, state_.key);
    if (evaluator_.has_failed()) {
      return;
    }
    if (!has_key && state_.is_dependent) {
      return process_single_row({&table_});
    }
    const ByteView index_key = copy_key();
    RowState row{&table_};
    if (route_.hint &&
        open_row(evaluator_.get_arena().copy_bytes(*route_.hint), route_.key_hash, row)) {
      if (has_index_key(row.get_stored_image(), index_key)) {
        return process_single_row(row);
      }
      report_stale_hint();
    }
    if (!evaluator_.has_failed() &&
        (operation_.follows_key_change ? find_row_after_key_change(index_key, row)
                                       : find_row_in_index(index_key, row))) {
      process_single_row(row);
    }
  }

  bool has_index_key(const RowImage& row, ByteView index_key) {
    return encode_index_key(*operation_.unique_key, row, state_.key) &&
           state_.key.get_view() == index_key;
  }

  // The stored index describes the rows before the transaction.
  bool find_row_after_key_change(ByteView index_key, RowState& row) {
    if (const std::optional<ByteView> key = state_.written_keys.find_primary_key(
            state_.overlay, table_.id, *operation_.unique_key, index_key, evaluator_)) {
      return open_row(*key, table_.hash_key(*key), row);
    }
    if (!find_row_in_index(index_key, row)) {
      return false;
    }
    if (!has_index_key(row.get_image(), index_key)) {
      row = {&table_};
    }
    return true;
  }

  // A dependent execution can go on through the index; any other cannot reach the row's partition.
  void report_stale_hint() {
    output_.has_stale_hint = true;
    if (!state_.is_dependent) {
      evaluator_.set_error({ErrorCode::kConflict, "the unique key hint is stale"});
    }
  }

  // Returns false after an error.
  bool find_row_in_index(ByteView index_key, RowState& row) {
    const Table& index = *operation_.unique_key->index;
    const std::uint64_t key_hash = hash_partition_key(index_key);
    const std::optional<RowSource> source = open_rows(*store_.find_table(index.id),
                                                      {.table = index.id,
                                                       .reads_version = operation_.reads_version,
                                                       .columns = ~ColumnMask{0},
                                                       .key_hash = key_hash,
                                                       .key = index_key},
                                                      false, nullptr, state_, output_);
    if (!source) {
      return false;
    }
    set_version(index, key_hash, source->get_version());
    const Row* entry = source->get_row();
    if (entry == nullptr) {
      row = {&table_};
      return true;
    }
    if (!state_.is_dependent) {
      report_stale_hint();
      return false;
    }
    const ByteView key = evaluator_.get_arena().copy_bytes(
        index.layout.read_column(entry->get_body().data(), 0).get_string());
    return open_row(key, table_.hash_key(key), row);
  }

  [[gnu::noinline]] void run_by_prefix() {
    const bool has_prefix = evaluator_.evaluate_key(operation_.key, table_.key_types, state_.key);
    const ByteView prefix = copy_key();
    const std::int64_t row_limit = evaluate_row_limit();
    std::optional<KeyRange> range = has_prefix && row_limit != 0
                                        ? evaluate_bounds(operation_, evaluator_, state_.key)
                                        : std::nullopt;
    if (evaluator_.has_failed()) {
      return;
    }
    const auto open_page = [&] {
      const std::optional<RangeAccess> access = describe_range(range, row_limit);
      return open_source(prefix, get_key_hash(prefix), access ? &*access : nullptr,
                         operation_.key.size() < table_.key_types.size());
    };
    std::optional<RowSource> page = has_prefix ? open_page() : std::nullopt;
    check_version();
    while (page && range && !evaluator_.has_failed() &&
           process_prefix_page(*page, *range, row_limit) && page->is_truncated()) {
      range->advance_past(page->get_fetched_rows().back()->get_key());
      page = open_page();
    }
  }

  // Returns true if the operation needs more rows.
  bool process_prefix_page(const RowSource& page, const KeyRange& range, std::int64_t row_limit) {
    const bool is_fetched = !page.get_fetched_rows().empty();
    bool needs_more_rows = true;
    state_.overlay.visit_range(table_, page, range, [&](const RowState& row) {
      ++prefix_row_count_;
      if (count_examined_row(state_) && (is_fetched || count_stored_row(state_)) &&
          row.get_image().is_present()) {
        // A row that was absent at the start of the transaction had the version of its prefix.
        set_version(table_, opened_key_hash_,
                    row.stored != nullptr ? row.stored->version : page.get_version());
        process_row(row);
      }
      return needs_more_rows = !evaluator_.has_failed() && result_.row_count < row_limit;
    });
    set_version(table_, opened_key_hash_, page.get_version());
    return needs_more_rows;
  }

  [[gnu::noinline]] void run_by_range() {
    const std::int64_t row_limit = evaluate_row_limit();
    std::optional<KeyRange> bounds = evaluate_bounds(operation_, evaluator_, state_.key);
    if (!bounds || evaluator_.has_failed()) {
      return;
    }
    std::optional<std::uint64_t> key_hash;
    if (!operation_.spans_partitions) {
      state_.key.clear();
      evaluator_.evaluate_key(std::span(operation_.key).first(table_.partition_key_length),
                              table_.key_types, state_.key);
      key_hash = table_.hash_routing_key(state_.key.get_view());
    }
    std::int64_t missing_count = 0;
    const bool is_complete =
        RangeMerger(*store_.find_table(table_.id), operation_, *std::move(bounds), key_hash, state_)
            .visit_rows(row_limit, [&](const RowState& row) {
              if (!operation_.is_write()) {
                process_row(row);
              } else if (!write_range_row(row)) {
                ++missing_count;
              }
              return !evaluator_.has_failed() && result_.row_count + missing_count < row_limit;
            });
    if (!is_complete || missing_count > 0) {
      evaluator_.set_missing_input_error();
    }
  }

  // A range takes no exclusive lock and lacks some columns, so a row that passes the conditions is
  // opened by itself. Returns false if it must be fetched.
  bool write_range_row(const RowState& row) {
    inputs_.set_row(row.get_image());
    if (!evaluator_.check_conditions(operation_)) {
      result_.is_skipped = true;
      return true;
    }
    const ByteView key = evaluator_.get_arena().copy_bytes(row.key);
    RowState opened;
    const bool is_open = open_row(key, table_.hash_key(key), opened);
    is_open ? process_row(opened) : evaluator_.clear_error();
    return is_open;
  }

  std::optional<RangeAccess> describe_range(const std::optional<KeyRange>& range,
                                            std::int64_t row_limit) {
    if (!range || !state_.is_dependent) {
      return std::nullopt;
    }
    const std::size_t row_count = static_cast<std::size_t>(row_limit) - result_.row_count +
                                  kPrefixGrowthFactor * (prefix_row_count_ - result_.row_count);
    ScratchArena& arena = evaluator_.get_arena();
    return RangeAccess{arena.copy_bytes(range->lower), arena.copy_bytes(range->upper),
                       range->is_descending,
                       static_cast<std::uint32_t>(std::min(row_count, kMaxExaminedRowCount + 1))};
  }

  std::int64_t evaluate_row_limit() {
    const ValueView limit =
        operation_.row_limit == kNoExpression
            ? ValueView()
            : evaluator_.evaluate_as_type(operation_.row_limit, ValueType::kInt64, "row limit");
    if (limit.get_bits() < 0) {
      evaluator_.set_error(make_error(ErrorCode::kInvalidArgument,
                                      "row limit is {}; expected at least 0", limit.get_bits()));
    }
    return limit.is_null() ? INT64_MAX : limit.get_bits();
  }

  ByteView copy_key() { return evaluator_.get_arena().copy_bytes(state_.key.get_view()); }

  [[nodiscard]] std::uint64_t get_key_hash(ByteView key) const {
    return route_.is_known ? route_.key_hash : table_.hash_key(key);
  }

  [[gnu::always_inline]] std::optional<RowSource> open_source(ByteView key, std::uint64_t key_hash,
                                                              const RangeAccess* range,
                                                              bool is_prefix) {
    opened_key_hash_ = key_hash;
    if (state_.is_dependent && table_.schema.is_reference && operation_.is_write()) [[unlikely]] {
      state_.writes_reference_table = true;
    }
    if (is_home_ && state_.is_dependent) {
      output_.home_partition = state_.locator.get_partition(table_, key_hash);
    }
    const ColumnMask columns =
        state_.is_dependent ? operation_.fetched_columns : operation_.read_columns;
    const std::optional<RowSource> source =
        open_rows(*store_.find_table(table_.id),
                  {table_.id, is_prefix, operation_.reads_version, columns, key_hash, 0, key},
                  operation_.is_write(), range, state_, output_, operation_.moved_indexes);
    set_version(table_, key_hash, source ? source->get_version() : 0);
    return source;
  }

  void set_version(const Table& table, std::uint64_t key_hash, RowVersion version) {
    if (operation_.reads_version) [[unlikely]] {
      inputs_.row_version =
          compute_visible_version(store_.get_cluster_id(), table, key_hash, version);
    }
  }

  // Returns false if the row must be fetched.
  bool open_row(ByteView key, std::uint64_t key_hash, RowState& row) {
    const std::optional<RowSource> source = open_source(key, key_hash, nullptr, false);
    if (source) {
      row = state_.overlay.find_row(table_, key, source->get_row());
    }
    return source.has_value();
  }

  void check_version() {
    if (operation_.expected_version != kNoExpression &&
        evaluator_.evaluate_as_type(operation_.expected_version, ValueType::kInt64,
                                    "expected version") != ValueView(inputs_.row_version)) {
      evaluator_.set_error({ErrorCode::kConflict, "the version differs from the expected version"});
    }
  }

  void process_single_row(const RowState& row) {
    // Such an execution only predicts the accesses of the next one.
    if (state_.is_dependent && !operation_.can_affect_accesses &&
        !state_.locator.get_missing_accesses().empty()) {
      return evaluator_.set_missing_input_error();
    }
    check_version();
    process_row(row);
  }

  void process_row(const RowState& row) {
    evaluator_.cache_values_during([&] { evaluate_row(row); });
  }

  void evaluate_row(const RowState& row) {
    inputs_.set_row(row.get_image());
    std::span<ValueView> proposed_row;
    if (operation_.conditions_read_new_row) {
      proposed_row = build_proposed_row();
    }
    if (!evaluator_.check_conditions(operation_)) {
      result_.is_skipped = true;
      return;
    }
    if (!inputs_.row.is_present() && !operation_.can_insert()) {
      return;
    }
    if (operation_.is_write()) {
      const ValueView* values = build_new_row(row, proposed_row).data();
      if (evaluator_.has_failed()) {
        return;
      }
      state_.overlay.write_row(row, values, assigned_columns_, result_.operation_index,
                               opened_key_hash_);
      inputs_.new_row = {&table_.layout, values != nullptr ? inputs_.row.body : nullptr, values,
                         row.assigned_columns | assigned_columns_};
    }
    add_result_row();
  }

  void add_result_row() {
    ++result_.row_count;
    if (!operation_.returned_values.empty()) {
      const std::size_t max_size = get_max_results_size();
      state_.result.add_row(operation_, evaluator_,
                            max_size - std::min(output_.results.size(), max_size));
    }
  }

  [[nodiscard]] std::size_t get_max_results_size() const {
    return std::min<std::size_t>(state_.budget.byte_count, kMaxResultsSize);
  }

  // Returns the RowState::values after the operation; empty if there is no row.
  std::span<ValueView> build_new_row(const RowState& row, std::span<ValueView> proposed_row) {
    if (operation_.kind == OperationKind::kErase) {
      return {};
    }
    if (!is_insertion_attempted()) {
      return build_updated_row(row, operation_.assignments);
    }
    if (proposed_row.empty()) {
      proposed_row = build_proposed_row();
    }
    if (!inputs_.row.is_present()) {
      return proposed_row;
    }
    if (operation_.kind == OperationKind::kInsert) {
      evaluator_.set_error(
          {ErrorCode::kDuplicateKey, "a row with this primary key already exists"});
      return {};
    }
    return build_updated_row(row, operation_.conflict_assignments);
  }

  // An upsert without conflict assignments is a plain update of an existing row.
  [[nodiscard]] bool is_insertion_attempted() const {
    return !inputs_.row.is_present() || operation_.kind == OperationKind::kInsert ||
           !operation_.conflict_assignments.empty();
  }

  std::span<ValueView> allocate_row() {
    evaluator_.consume_steps(table_.layout.get_column_count());
    return evaluator_.get_arena().allocate_array<ValueView>(table_.layout.get_column_count());
  }

  std::span<ValueView> build_proposed_row() {
    const std::span<ValueView> values = allocate_row();
    assigned_columns_ = ~ColumnMask{0};
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index] = table_.layout.get_default(index);
    }
    for (std::size_t index = 0; index < table_.key_columns.size(); ++index) {
      values[table_.key_columns[index]] =
          inputs_.row.is_present() ? key_->values[index]
                                   : fit_to_column(key_->values[index], table_.key_columns[index]);
    }
    assign_columns(operation_.assignments, values);
    if (is_insertion_attempted()) {
      check_constraints(values);
    }
    inputs_.new_row = {.values = values.data()};
    return values;
  }

  // The first update of a row usually needs no column besides the assigned ones.
  std::span<ValueView> build_updated_row(const RowState& row,
                                         const std::vector<CompiledAssignment>& assignments) {
    const std::span<ValueView> values = allocate_row();
    assigned_columns_ = 0;  // A proposed row is not written.
    const bool is_sparse = row.values == nullptr && values.size() <= kDistinctColumnBitCount;
    if (!is_sparse) {
      copy_unassigned_columns(values);
    }
    const AssignedValues assigned = assign_columns(assignments, values);
    if (is_sparse) {
      if (!assigned.has_null && row.stored->body_size + assigned.string_size <= kMaxRowSize &&
          table_.layout.has_all_required_columns(inputs_.row.body)) [[likely]] {
        if (operation_.has_checks) {
          evaluate_checks({&table_.layout, inputs_.row.body, values.data(), assigned_columns_});
        }
        return values;
      }
      copy_unassigned_columns(values);
    }
    check_constraints(values);
    return values;
  }

  [[gnu::noinline]] void copy_unassigned_columns(std::span<ValueView> values) const {
    for (std::size_t index = 0; index < values.size(); ++index) {
      if ((assigned_columns_ & get_column_bit(index)) == 0) {
        values[index] = inputs_.row.get_column(index);
      }
    }
  }

  struct AssignedValues {
    std::size_t string_size = 0;  // The sum.
    bool has_null = false;
  };

  AssignedValues assign_columns(const std::vector<CompiledAssignment>& assignments,
                                std::span<ValueView> values) {
    AssignedValues assigned;
    for (const auto& [column_index, root] : assignments) {
      const ValueView value = fit_to_column(evaluator_.evaluate_expression(root), column_index);
      values[column_index] = value;
      assigned_columns_ |= get_column_bit(column_index);
      assigned.string_size += value.get_string_size();
      assigned.has_null |= value.is_null();
    }
    return assigned;
  }

  ValueView fit_to_column(ValueView value, std::uint16_t column_index) {
    const bool is_unchanged = (value.get_type() == table_.layout.get_type(column_index) &&
                               !table_.fitted_columns[column_index]) ||
                              value.is_null();
    return is_unchanged ? value
                        : evaluator_.assign_to_column(value, table_.schema.columns[column_index]);
  }

  void check_constraints(std::span<const ValueView> values) {
    for (const std::uint16_t column_index : table_.required_columns) {
      if (values[column_index].is_null()) {
        evaluator_.set_error(make_error(ErrorCode::kNullViolation, "column '{}' cannot be null",
                                        table_.schema.columns[column_index].name));
        return;
      }
    }
    // The defaults of added columns must not make an existing row too large.
    const RowLayout& layout = table_.layout;
    if (layout.compute_body_size(values) > kMaxRowSize) [[unlikely]] {
      if (const std::size_t size = layout.compute_body_size(layout.omit_defaults(values));
          size > kMaxRowSize) {
        evaluator_.set_error(make_limit_error("row size", size, kMaxRowSize));
      }
    }
    if (operation_.has_checks) {
      evaluate_checks({.values = values.data()});
    }
  }

  [[gnu::noinline]] void evaluate_checks(const RowImage& row) {
    const EvaluationInputs operation_inputs =
        std::exchange(inputs_, {.expressions = &table_.expressions, .row = row});
    for (std::size_t index = 0; index < table_.checks.size(); ++index) {
      if (operation_.skips_time_zone_checks &&
          depends_on_time_zone(table_.schema.checks[index].condition)) [[unlikely]] {
        continue;
      }
      if (evaluator_.evaluate_as_type(table_.checks[index], ValueType::kBool, "check") ==
          ValueView(false)) {
        evaluator_.set_error(make_error(ErrorCode::kCheckViolation, "the row violates check '{}'",
                                        table_.schema.checks[index].name));
      }
    }
    inputs_ = operation_inputs;
    if (RowValidator* validator =
            operation_.needs_validator && !evaluator_.has_failed()
                ? state_.validators.find_validator(store_.get_catalog(), table_)
                : nullptr) {
      validator->validate_row(row, assigned_columns_, operation_.skips_time_zone_checks,
                              evaluator_);
    }
  }

  void finish_result(bool is_enabled) {
    if (operation_.returns_version) {
      result_.version = inputs_.row_version;
    }
    const ByteView fingerprint = add_result(operation_, result_, state_, output_);
    // The coordinator checks the sum of a broadcast operation.
    if (operation_.expected_result != kNoExpression && is_enabled &&
        (state_.is_dependent || !operation_.spans_partitions)) {
      check_expected_result(operation_, fingerprint, evaluator_);
    }
  }

  const RowStore& store_;
  const CompiledOperation& operation_;
  const OperationRoute& route_;
  const Table& table_;
  const bool is_home_;
  ExecutionState& state_;
  Evaluator& evaluator_;
  EvaluationInputs& inputs_;
  ExecutionOutput& output_;
  ResultHeader result_;
  std::uint32_t prefix_row_count_ = 0;  // Includes the skipped rows.
  ColumnMask assigned_columns_ = 0;
  std::uint64_t opened_key_hash_ = 0;
  const EvaluatedKey* key_ = nullptr;  // Of an operation by primary key.
};

}  // namespace

std::uint32_t run_operation(const RowStore& store, const BoundProgram& program,
                            std::uint32_t operation_index, ExecutionState& state,
                            ExecutionOutput& output) {
  const auto count_reads = [&] {
    return state.is_dependent ? state.locator.get_accesses().size() : output.reads.size();
  };
  const CompiledOperation& operation = program.get_program().operations[operation_index];
  const std::size_t first_read = operation.omits_reads ? count_reads() : 0;
  const std::uint32_t skipped_count =
      OperationRunner(store, program, operation_index, state, output).run_operation();
  if (operation.omits_reads && !operation.is_result_used && !state.evaluator.has_failed())
      [[unlikely]] {
    output.is_read_omitted.resize(first_read, false);
    output.is_read_omitted.resize(count_reads(), true);
  }
  return skipped_count;
}

bool count_examined_row(ExecutionState& state) {
  if (++state.examined_row_count > kMaxExaminedRowCount) {
    state.evaluator.set_work_limit_error(
        make_limit_error("examined row count", state.examined_row_count, kMaxExaminedRowCount));
  }
  return !state.evaluator.has_failed();
}

bool count_stored_row(ExecutionState& state) {
  if (--state.row_budget < 0) {
    state.evaluator.set_work_limit_error(make_total_row_error());
  }
  return !state.evaluator.has_failed();
}

void skip_operation(const CompiledOperation& operation, std::uint32_t operation_index,
                    ExecutionState& state, ExecutionOutput& output) {
  state.result.clear();
  add_result(operation, {operation_index, operation.value_count, 0, true}, state, output);
}

}  // namespace tessdb

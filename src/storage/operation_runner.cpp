#include "storage/operation_runner.h"

#include "program/key_encoding.h"
#include "program/program_errors.h"
#include "program/result_codec.h"

namespace tessdb {
namespace {

class OperationRunner {
 public:
  OperationRunner(const RowStore& store, const BoundProgram& program, std::uint32_t operation_index,
                  ExecutionState& state, ExecutionOutput& output)
      : store_(store),
        operation_(program.get_program().operations[operation_index]),
        route_(program.get_routes()[operation_index]),
        table_(*operation_.table),
        rows_(*store.find_table(table_.id)),
        state_(state),
        evaluator_(state.evaluator),
        inputs_(evaluator_.get_inputs()),
        output_(output),
        result_{operation_index, static_cast<std::uint32_t>(operation_.returned_values.size())} {}

  void run_operation() {
    state_.key.clear();
    state_.payload.clear();
    inputs_.row_version = 0;
    if (lacks_used_result()) {
      evaluator_.set_error({ErrorCode::kAborted, "the result of an earlier operation is missing"});
    } else if (operation_.key_kind == KeyKind::kPrimary) {
      run_by_primary_key();
    } else if (operation_.key_kind == KeyKind::kUnique) {
      run_by_unique_key();
    } else {
      run_by_prefix();
    }
    if (!evaluator_.has_failed()) {
      finish_result();
    }
  }

 private:
  [[nodiscard]] bool lacks_used_result() const {
    return std::any_of(
        operation_.dependencies.begin(), operation_.dependencies.end(),
        [&](std::uint32_t index) { return state_.results[index].get_fingerprint().data.empty(); });
  }

  void run_by_primary_key() {
    if (operation_.can_insert()) {
      key_values_ = evaluator_.get_arena().allocate_array<ValueView>(operation_.key.size()).data();
    }
    if (evaluator_.evaluate_key(operation_.key, table_.key_types, state_.key, key_values_)) {
      const RowState row = state_.overlay.find_row(rows_, copy_key());
      record_read(rows_, row.key, row.stored);
      process_single_row(row);
    } else if (operation_.can_insert()) {
      evaluator_.set_error({ErrorCode::kNullViolation, "a primary key value is null"});
    } else {
      process_single_row({&table_});
    }
  }

  void run_by_unique_key() {
    const UniqueKey& unique_key = *operation_.unique_key;
    evaluator_.evaluate_key(operation_.key, unique_key.index->key_types, state_.key);
    if (evaluator_.has_failed()) {
      return;
    }
    const ByteView index_key = copy_key();
    RowState row{&table_};
    if (route_.hint) {
      row = state_.overlay.find_row(rows_, evaluator_.get_arena().copy_bytes(*route_.hint));
      record_read(rows_, row.key, row.stored);
      output_.has_stale_hint = !encode_index_key(unique_key, row.get_stored_image(), state_.key) ||
                               state_.key.get_view() != index_key;
    } else {
      const TableStore& index = *store_.find_table(unique_key.index->id);
      const Row* entry = index.find_row(index_key);
      record_read(index, index_key, entry);
      output_.has_stale_hint = entry != nullptr;
    }
    if (output_.has_stale_hint) {
      evaluator_.set_error({ErrorCode::kConflict, "the unique key hint is stale"});
    } else {
      process_single_row(row);
    }
  }

  void run_by_prefix() {
    const bool has_prefix = evaluator_.evaluate_key(operation_.key, table_.key_types, state_.key);
    const ByteView prefix = copy_key();
    if (has_prefix) {
      const bool is_whole_key = operation_.key.size() == table_.key_types.size();
      record_read(rows_, prefix, is_whole_key ? rows_.find_row(prefix) : nullptr, !is_whole_key);
    }
    check_version();
    const std::int64_t row_limit = evaluate_row_limit();
    const std::optional<KeyRange> range = has_prefix ? evaluate_range(prefix) : std::nullopt;
    if (!range || row_limit == 0 || evaluator_.has_failed()) {
      return;
    }
    state_.overlay.visit_range(rows_, *range, [&](const RowState& row) {
      if (++state_.examined_row_count > kMaxExaminedRowCount) {
        evaluator_.set_error(make_limit_error("examined row count", state_.examined_row_count,
                                              kMaxExaminedRowCount));
      } else if (row.get_image().is_present()) {
        process_row(row);
      }
      return !evaluator_.has_failed() && result_.row_count < row_limit;
    });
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

  // Precondition: state_.key is `prefix`. Returns std::nullopt for an empty range.
  std::optional<KeyRange> evaluate_range(ByteView prefix) {
    KeyRange range{std::string(prefix), get_prefix_successor(prefix), operation_.is_descending};
    if (operation_.start_key.empty()) {
      return range;
    }
    const auto types = std::span(table_.key_types).subspan(operation_.key.size());
    if (!evaluator_.evaluate_key(operation_.start_key, types, state_.key)) {
      return std::nullopt;
    }
    const ByteView start = state_.key.get_view();
    std::string& bound = range.is_descending ? range.upper : range.lower;
    bound = operation_.is_start_exclusive == range.is_descending ? std::string(start)
                                                                 : get_prefix_successor(start);
    return bound.empty() && !range.is_descending ? std::nullopt : std::optional(std::move(range));
  }

  ByteView copy_key() { return evaluator_.get_arena().copy_bytes(state_.key.get_view()); }

  void record_read(const TableStore& table, ByteView key, const Row* row, bool is_prefix = false) {
    inputs_.row_version = row != nullptr ? row->version : table.get_stripe_version(route_.key_hash);
    add_read(output_, {table.get_id(), is_prefix, operation_.reads_version, operation_.read_columns,
                       route_.key_hash, inputs_.row_version, key});
  }

  void check_version() {
    if (operation_.expected_version != kNoExpression &&
        evaluator_.evaluate_as_type(operation_.expected_version, ValueType::kInt64,
                                    "expected version") != ValueView(inputs_.row_version)) {
      evaluator_.set_error({ErrorCode::kConflict, "the version differs from the expected version"});
    }
  }

  void process_single_row(const RowState& row) {
    check_version();
    process_row(row);
  }

  void process_row(const RowState& row) {
    inputs_.row = inputs_.new_row = row.get_image();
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
      const ValueView* values = build_new_row(proposed_row).data();
      if (evaluator_.has_failed()) {
        return;
      }
      state_.overlay.write_row(row, values, assigned_columns_, result_.operation_index);
      inputs_.new_row = {.values = values};
    }
    ++result_.row_count;
    const std::size_t used_size = std::min(output_.results.size(), kMaxResultsSize);
    evaluator_.append_returned_values(operation_, state_.payload, kMaxResultsSize - used_size);
  }

  // Returns the row after the operation; empty if there is none.
  std::span<ValueView> build_new_row(std::span<ValueView> proposed_row) {
    if (operation_.kind == OperationKind::kErase) {
      return {};
    }
    if (!is_insertion_attempted()) {
      return build_updated_row(operation_.assignments);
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
    return build_updated_row(operation_.conflict_assignments);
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
          inputs_.row.is_present() ? key_values_[index]
                                   : fit_to_column(key_values_[index], table_.key_columns[index]);
    }
    assign_columns(operation_.assignments, values);
    if (is_insertion_attempted()) {
      check_constraints(values);
    }
    inputs_.new_row = {.values = values.data()};
    return values;
  }

  std::span<ValueView> build_updated_row(const std::vector<CompiledAssignment>& assignments) {
    const std::span<ValueView> values = allocate_row();
    if (inputs_.row.values != nullptr) {
      std::copy_n(inputs_.row.values, values.size(), values.begin());
    } else {
      table_.layout.read_columns(inputs_.row.body, values);
    }
    assign_columns(assignments, values);
    check_constraints(values);
    return values;
  }

  void assign_columns(const std::vector<CompiledAssignment>& assignments,
                      std::span<ValueView> values) {
    for (const auto& [column_index, root] : assignments) {
      values[column_index] = fit_to_column(evaluator_.evaluate_expression(root), column_index);
      assigned_columns_ |= get_column_bit(column_index);
    }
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
    if (!table_.checks.empty()) {
      evaluate_checks(values);
    }
  }

  void evaluate_checks(std::span<const ValueView> values) {
    const EvaluationInputs operation_inputs = std::exchange(
        inputs_, {.expressions = &table_.expressions, .row = {.values = values.data()}});
    for (std::size_t index = 0; index < table_.checks.size(); ++index) {
      if (evaluator_.evaluate_as_type(table_.checks[index], ValueType::kBool, "check") ==
          ValueView(false)) {
        evaluator_.set_error(make_error(ErrorCode::kCheckViolation, "the row violates check '{}'",
                                        table_.schema.checks[index].name));
      }
    }
    inputs_ = operation_inputs;
  }

  void finish_result() {
    if (operation_.returns_version) {
      result_.version = inputs_.row_version;
    }
    const std::size_t offset = output_.results.size();
    const ByteView fingerprint =
        ResultCodec::append_result(output_.results, result_, state_.payload.get_view());
    if (operation_.expected_result != kNoExpression &&
        evaluator_.evaluate_as_type(operation_.expected_result, ValueType::kBytes,
                                    "expected result") != ValueView(Bytes{fingerprint})) {
      evaluator_.set_error({ErrorCode::kConflict, "the result differs from the expected result"});
    }
    if (operation_.is_result_used) {
      // Later rows may point to these values, so they need an address that does not change.
      const ByteView copy =
          evaluator_.get_arena().copy_bytes(output_.results.get_view().substr(offset));
      TESSDB_CHECK(ResultCodec::parse_results(copy, state_.results));
    }
  }

  const RowStore& store_;
  const CompiledOperation& operation_;
  const OperationRoute& route_;
  const Table& table_;
  const TableStore& rows_;
  ExecutionState& state_;
  Evaluator& evaluator_;
  EvaluationInputs& inputs_;
  ExecutionOutput& output_;
  ResultHeader result_;
  ColumnMask assigned_columns_ = 0;
  ValueView* key_values_ = nullptr;  // Of an insert or upsert.
};

}  // namespace

void run_operation(const RowStore& store, const BoundProgram& program,
                   std::uint32_t operation_index, ExecutionState& state, ExecutionOutput& output) {
  OperationRunner(store, program, operation_index, state, output).run_operation();
}

bool encode_index_key(const UniqueKey& unique_key, const RowImage& row, Buffer& key) {
  key.clear();
  for (const std::uint16_t column_index : unique_key.columns) {
    const ValueView value = row.get_column(column_index);
    if (value.is_null()) {
      return false;
    }
    append_key_value(key, value);
  }
  return true;
}

}  // namespace tessdb

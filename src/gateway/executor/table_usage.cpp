#include "gateway/executor/table_usage.h"

#include "engine/program/expression_rewriting.h"
#include "engine/program/index_key.h"

namespace tessdb::gateway {
namespace {

// Returns true if `condition` only filters, whatever row it meets.
bool is_infallible_filter(const Condition& condition) {
  using enum Opcode;
  static constexpr std::array kOpcodes = {
      kLiteral,    kParameter, kColumn, kRowExists,   kNot,     kIsNull,
      kEqual,      kNotEqual,  kLess,   kLessOrEqual, kGreater, kGreaterOrEqual,
      kIsDistinct, kAnd,       kOr,     kCoalesce,    kIfElse,  kTrimSpaces};
  return condition.action == ConditionAction::kSkip &&
         std::ranges::all_of(condition.predicate.get_nodes(), [](const ExpressionNode& node) {
           return std::ranges::count(kOpcodes, node.opcode) > 0;
         });
}

bool is_existence_read(const Operation& operation) {
  return operation.kind == OperationKind::kRead && operation.key.kind == KeyKind::kPrimary &&
         operation.conditions.empty() && operation.returned_values.empty() &&
         !operation.returns_all_columns;
}

}  // namespace

void TableUsage::add_step(const Step& step) {
  if (step.is_write()) {
    written_row_count_ += static_cast<std::int64_t>(step.row_count);
    has_failed_write_ |= step.fingerprint.empty();
  }
  if (!step.is_observation || !templates_.insert(step.operation.get()).second) {
    return;
  }
  Operation operation = step.operation->operation;
  visit_expressions(operation, [&](const Expression& expression) { add_columns(expression); });
  if (operation.returns_all_columns) {
    columns_.set();
  }
  if (operation.kind == OperationKind::kUpdate || operation.kind == OperationKind::kUpsert) {
    for (const CheckSchema& check : table_.schema.checks) {
      add_columns(check.condition);
    }
  }
  // These columns order the stored rows among those that the other steps have written.
  if (operation.key.kind != KeyKind::kPrimary) {
    for (const std::uint16_t column_index : table_.key_columns) {
      columns_.set(column_index);
    }
  }
  for (std::size_t index = 0; index < table_.indexes.size() && step.is_range(); ++index) {
    if (table_.schema.indexes[index].name == operation.key.unique_key) {
      columns_ |= table_.indexes[index].used_columns;
    }
  }
}

TemplatePointer TableUsage::make_covering_read(const OperationTemplate& source,
                                               RowSizeCheck size_check) const {
  const Operation& operation = source.operation;
  if (is_existence_read(operation)) {
    return source.replace_operation(operation);
  }
  const bool depends_on_size = assigns_string(operation);
  if (has_failed_write_ || (depends_on_size && (size_check == RowSizeCheck::kAllColumns ||
                                                operation.key.kind == KeyKind::kUnique))) {
    return source.make_covering_read();
  }
  Operation read = source.make_covering_read()->operation;
  // There can be many reads by key, and the names of many columns would fill the request.
  constexpr std::size_t kMaxNamedColumnCount = 8;
  const bool has_several_rows =
      operation.key.kind == KeyKind::kRange || operation.key.kind == KeyKind::kPrefix;
  read.returns_all_columns = !has_several_rows && columns_.count() > kMaxNamedColumnCount;
  for (std::size_t index = 0; index < table_.schema.columns.size() && !read.returns_all_columns;
       ++index) {
    if (columns_[index]) {
      read.returned_values.push_back(column(table_.schema.columns[index].name));
    }
  }
  if (depends_on_size) {
    read.returned_values.push_back(row_version());
  }
  // A row that another step has written is covered by the read of that step. Each such row can
  // have moved the end of a limited range by one row.
  if (has_several_rows && std::ranges::all_of(operation.conditions, is_infallible_filter)) {
    read.conditions = operation.conditions;
    if (!operation.row_limit.is_empty() && operation.key.unique_key != kUnorderedIndexName) {
      read.row_limit = operation.row_limit + written_row_count_;
    }
  }
  return source.replace_operation(std::move(read));
}

void TableUsage::add_columns(const Expression& expression) {
  for (const ExpressionNode& node : expression.get_nodes()) {
    if (node.opcode == Opcode::kColumn || node.opcode == Opcode::kNewColumn) {
      columns_.set(table_.find_column(node.value.get_string()).value());
    }
  }
}

bool TableUsage::assigns_string(const Operation& operation) const {
  return std::ranges::any_of(
      operation.kind == OperationKind::kUpdate ? operation.assignments
                                               : operation.conflict_assignments,
      [&](const Assignment& assignment) {
        return is_string_type(
            table_.layout.get_type(table_.find_column(assignment.column).value()));
      });
}

}  // namespace tessdb::gateway

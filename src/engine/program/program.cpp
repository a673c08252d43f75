#include "tessdb/program.h"

#include <algorithm>
#include <iterator>

#include "engine/program/codecs.h"
#include "engine/program/result_position.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

// Unlike &&, it does not evaluate `inner` if `outer` is null.
Expression join_guards(Expression outer, Expression inner) {
  if (outer.is_empty() || inner.is_empty()) {
    return outer.is_empty() ? std::move(inner) : std::move(outer);
  }
  return if_else(std::move(outer), inner, false);
}

OperationBuilder add_operation(Program& program, OperationKind kind, std::string table,
                               KeySelector key) {
  program.operations.push_back({kind, std::move(table), std::move(key)});
  return {program, static_cast<std::uint32_t>(program.operations.size() - 1)};
}

OperationBuilder add_tableless_read(Program& program, KeyKind kind,
                                    std::vector<Expression> key_values = {}) {
  KeySelector key(std::move(key_values));
  key.kind = kind;
  return program.read("", std::move(key));
}

Expression make_result(std::uint32_t operation_index, const ResultPosition& position) {
  return Expression(
      std::vector<ExpressionNode>{{Opcode::kResult, operation_index, position.encode()}});
}

Expression make_returned_column(const Operation& operation, const std::string& name) {
  return operation.kind == OperationKind::kErase ? column(name) : new_column(name);
}

}  // namespace

Value encode_list(const std::vector<Value>& values) {
  Buffer encoded;
  for (const Value& value : values) {
    encode(encoded, value);
  }
  return ValueView(Bytes{encoded.get_view()});
}

KeySelector by_prefix(std::vector<Expression> prefix) {
  KeySelector selector(std::move(prefix));
  selector.kind = KeyKind::kPrefix;
  return selector;
}

KeySelector by_index(std::string name, std::vector<Expression> prefix) {
  KeySelector selector(std::move(prefix));
  selector.kind = KeyKind::kRange;
  selector.unique_key = std::move(name);
  return selector;
}

KeySelector by_key_range(std::vector<Expression> prefix) { return by_index({}, std::move(prefix)); }

KeySelector by_unique_key(std::string name, std::vector<Expression> values) {
  KeySelector selector(std::move(values));
  selector.kind = KeyKind::kUnique;
  selector.unique_key = std::move(name);
  return selector;
}

Operation& OperationBuilder::get_operation() const { return program_->operations[index_]; }

OperationBuilder OperationBuilder::only_if(Expression predicate) {
  Expression& guard = get_operation().guard;
  guard = join_guards(std::move(guard), std::move(predicate));
  return *this;
}

OperationBuilder OperationBuilder::abort_unless(Expression predicate) {
  get_operation().conditions.push_back({std::move(predicate), ConditionAction::kAbort});
  return *this;
}

OperationBuilder OperationBuilder::skip_unless(Expression predicate) {
  get_operation().conditions.push_back({std::move(predicate), ConditionAction::kSkip});
  return *this;
}

OperationBuilder OperationBuilder::conflict_unless(Expression predicate) {
  get_operation().conditions.push_back({std::move(predicate), ConditionAction::kConflict});
  return *this;
}

OperationBuilder OperationBuilder::set(std::string column_name, Expression value) {
  get_operation().assignments.push_back({std::move(column_name), std::move(value)});
  return *this;
}

OperationBuilder OperationBuilder::set_on_conflict(std::string column_name, Expression value) {
  get_operation().conflict_assignments.push_back({std::move(column_name), std::move(value)});
  return *this;
}

OperationBuilder OperationBuilder::returning(std::vector<Expression> values) {
  std::move(values.begin(), values.end(), std::back_inserter(get_operation().returned_values));
  return *this;
}

OperationBuilder OperationBuilder::returning_columns(const std::vector<std::string>& column_names) {
  Operation& operation = get_operation();
  for (const std::string& name : column_names) {
    operation.returned_values.push_back(make_returned_column(operation, name));
  }
  return *this;
}

OperationBuilder OperationBuilder::returning_all_columns() {
  get_operation().returns_all_columns = true;
  return *this;
}

OperationBuilder OperationBuilder::returning_version() {
  get_operation().returns_version = true;
  return *this;
}

OperationBuilder OperationBuilder::expect_version(Expression version) {
  get_operation().expected_version = std::move(version);
  return *this;
}

OperationBuilder OperationBuilder::expect_result(Expression fingerprint) {
  get_operation().expected_result = std::move(fingerprint);
  return *this;
}

OperationBuilder OperationBuilder::limit_rows(Expression row_limit) {
  get_operation().row_limit = std::move(row_limit);
  return *this;
}

OperationBuilder OperationBuilder::order_descending() {
  get_operation().is_descending = true;
  return *this;
}

OperationBuilder OperationBuilder::start_at(std::vector<Expression> key_values) {
  get_operation().start_key = std::move(key_values);
  get_operation().is_start_exclusive = false;
  return *this;
}

OperationBuilder OperationBuilder::start_after(std::vector<Expression> key_values) {
  start_at(std::move(key_values));
  get_operation().is_start_exclusive = true;
  return *this;
}

OperationBuilder OperationBuilder::end_at(std::vector<Expression> key_values) {
  get_operation().end_key = std::move(key_values);
  get_operation().is_end_exclusive = false;
  return *this;
}

OperationBuilder OperationBuilder::end_before(std::vector<Expression> key_values) {
  end_at(std::move(key_values));
  get_operation().is_end_exclusive = true;
  return *this;
}

OperationBuilder OperationBuilder::set_as_home() {
  program_->home_operation = index_;
  return *this;
}

Expression OperationBuilder::get_result(std::uint32_t value_index) const {
  return get_row_result(0, value_index);
}

Expression OperationBuilder::get_column(const std::string& column_name) const {
  return get_row_column(0, column_name);
}

Expression OperationBuilder::get_row_result(std::uint32_t row_index,
                                            std::uint32_t value_index) const {
  return make_result(index_, {row_index, value_index});
}

Expression OperationBuilder::get_row_column(std::uint32_t row_index,
                                            const std::string& column_name) const {
  Operation& operation = get_operation();
  std::vector<Expression>& values = operation.returned_values;
  Expression returned_column = make_returned_column(operation, column_name);
  const std::uint32_t value_index =
      std::ranges::find(values, encode_to_string(returned_column), encode_to_string<Expression>) -
      values.begin();
  if (value_index == values.size()) {
    values.push_back(std::move(returned_column));
  }
  return make_result(index_, {row_index, value_index, true});
}

Expression OperationBuilder::get_row_count() const {
  return Expression(std::vector<ExpressionNode>{{Opcode::kResultRowCount, index_, Value()}});
}

OperationBuilder Program::read(std::string table, KeySelector key) {
  return add_operation(*this, OperationKind::kRead, std::move(table), std::move(key));
}

OperationBuilder Program::update(std::string table, KeySelector key) {
  return add_operation(*this, OperationKind::kUpdate, std::move(table), std::move(key));
}

OperationBuilder Program::erase(std::string table, KeySelector key) {
  return add_operation(*this, OperationKind::kErase, std::move(table), std::move(key));
}

OperationBuilder Program::insert(std::string table, KeySelector primary_key) {
  return add_operation(*this, OperationKind::kInsert, std::move(table), std::move(primary_key));
}

OperationBuilder Program::upsert(std::string table, KeySelector primary_key) {
  return add_operation(*this, OperationKind::kUpsert, std::move(table), std::move(primary_key));
}

OperationBuilder Program::scan(std::string table) {
  KeySelector all_rows;
  all_rows.kind = KeyKind::kScan;
  return read(std::move(table), std::move(all_rows));
}

OperationBuilder Program::evaluate(std::vector<Expression> values) {
  return add_tableless_read(*this, KeyKind::kValues).returning(std::move(values));
}

OperationBuilder Program::read_list(Expression list, std::uint32_t values_per_row) {
  return add_tableless_read(*this, KeyKind::kList, {std::move(list), values_per_row});
}

void Program::assign(Expression& variable, Expression value) {
  Expression previous_value = variable.is_empty() ? Expression(std::nullopt) : variable;
  variable = add_tableless_read(*this, KeyKind::kAssignment, {std::move(previous_value)})
                 .returning({std::move(value)})
                 .get_result(0);
}

void Program::when(Expression predicate, const std::function<void()>& add_operations) {
  const Expression outer_guard = std::move(predicate);  // A copy: the body may assign variables.
  const std::size_t first_index = operations.size();
  add_operations();
  for (Operation& operation : std::span(operations).subspan(first_index)) {
    operation.guard = join_guards(outer_guard, std::move(operation.guard));
  }
}

void Program::for_each_row(const OperationBuilder& source, std::uint32_t max_row_count,
                           const std::function<void(const LoopRow&)>& add_operations) {
  evaluate({});
  operations.back().conditions.push_back(
      {source.get_row_count() <= max_row_count, ConditionAction::kExceedLimit});
  for (std::uint32_t index = 0; index < max_row_count; ++index) {
    // Every longer program is refused, so the remaining iterations are not built.
    if (operations.size() > kMaxOperationCount + kMaxValidationCount) {
      return;
    }
    when(source.get_row_count() > index, [&] { add_operations(LoopRow(source, index)); });
  }
}

OperationBuilder Program::return_values(std::vector<Expression> values) {
  const OperationBuilder operation = evaluate(std::move(values));
  operations.back().skipped_operation_count = kMaxOperationCount;
  return operation;
}

OperationBuilder Program::return_if(Expression predicate, std::vector<Expression> values) {
  return return_values(std::move(values)).only_if(std::move(predicate));
}

}  // namespace tessdb

#include "tessdb/program.h"

#include <iterator>

namespace tessdb {
namespace {

OperationBuilder add_operation(Program& program, OperationKind kind, std::string table,
                               KeySelector key) {
  program.operations.push_back({kind, std::move(table), std::move(key)});
  return {program, static_cast<std::uint32_t>(program.operations.size() - 1)};
}

}  // namespace

KeySelector by_prefix(std::vector<Expression> prefix) {
  KeySelector selector(std::move(prefix));
  selector.kind = KeyKind::kPrefix;
  return selector;
}

KeySelector by_unique_key(std::string name, std::vector<Expression> values) {
  KeySelector selector(std::move(values));
  selector.kind = KeyKind::kUnique;
  selector.unique_key = std::move(name);
  return selector;
}

Operation& OperationBuilder::get_operation() { return program_->operations[index_]; }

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
    operation.returned_values.push_back(operation.kind == OperationKind::kErase ? column(name)
                                                                                : new_column(name));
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

OperationBuilder OperationBuilder::set_as_home() {
  program_->home_operation = index_;
  return *this;
}

Expression OperationBuilder::get_result(std::uint32_t value_index) const {
  return Expression(std::vector<ExpressionNode>{{Opcode::kResult, index_, value_index}});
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

}  // namespace tessdb

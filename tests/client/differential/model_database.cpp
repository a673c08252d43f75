#include "model_database.h"

#include <algorithm>
#include <set>
#include <stdexcept>

#include "engine/program/result_position.h"

namespace tessdb::differential {
namespace {

struct ProgramAbort {
  ErrorCode code;
};

bool is_null_cell(const Cell& cell) { return std::holds_alternative<Null>(cell); }
bool is_true(const Cell& cell) { return cell == Cell(true); }
bool has_null(const Cells& cells) { return std::ranges::any_of(cells, is_null_cell); }

bool can_insert(const Operation& operation) {
  return operation.kind == OperationKind::kInsert || operation.kind == OperationKind::kUpsert;
}

std::size_t count_operands(Opcode opcode) {
  return opcode < Opcode::kNot ? 0 : opcode < Opcode::kAdd ? 1 : opcode < Opcode::kIfElse ? 2 : 3;
}

// Returns the index of the first node of the subexpression that ends at `root`.
std::size_t find_first_node(const std::vector<ExpressionNode>& nodes, std::size_t root) {
  for (std::size_t count = count_operands(nodes[root].opcode); count > 0; --count) {
    root = find_first_node(nodes, root - 1);
  }
  return root;
}

// Precondition: neither operand is null.
Cell apply_binary_operator(Opcode opcode, const Cell& left, const Cell& right) {
  using enum Opcode;
  const auto get_number = [](const Cell& cell) { return std::get<std::int64_t>(cell); };
  if ((opcode == kDivide || opcode == kModulo) && get_number(right) == 0) {
    throw ProgramAbort{ErrorCode::kDivisionByZero};
  }
  switch (opcode) {
    case kAdd:
      return get_number(left) + get_number(right);
    case kSubtract:
      return get_number(left) - get_number(right);
    case kDivide:
      return get_number(left) / get_number(right);
    case kModulo:
      return get_number(left) % get_number(right);
    case kEqual:
      return left == right;
    case kNotEqual:
      return left != right;
    case kLess:
      return left < right;
    case kLessOrEqual:
      return left <= right;
    case kGreater:
      return left > right;
    case kGreaterOrEqual:
      return left >= right;
    case kConcatenate:
      return std::get<std::string>(left) + std::get<std::string>(right);
    default:
      throw std::logic_error("the model does not support the opcode");
  }
}

struct Evaluator {
  [[nodiscard]] Cell evaluate_expression(const Expression& expression) const {
    return evaluate_node(expression.get_nodes(), expression.get_nodes().size() - 1);
  }

  [[nodiscard]] Cells evaluate_list(const std::vector<Expression>& expressions) const {
    Cells cells;
    for (const Expression& expression : expressions) {
      cells.push_back(evaluate_expression(expression));
    }
    return cells;
  }

  [[nodiscard]] Cell read_column(const std::optional<Cells>& row,
                                 const ExpressionNode& node) const {
    return row ? row->at(table->get_column_index(node.value.get_string())) : Null();
  }

  [[nodiscard]] Cell read_result(const ExpressionNode& node) const {
    const ResultPosition position = ResultPosition::decode(node.value.get_int64());
    const Operation& source = program.operations[node.index];
    const std::size_t offset = position.follows_all_columns && source.returns_all_columns
                                   ? database.at(source.table).schema.columns.size()
                                   : 0;
    const std::vector<Cells>& rows = results.at(node.index).rows;
    return position.row_index < rows.size()
               ? rows[position.row_index].at(offset + position.value_index)
               : Null();
  }

  [[nodiscard]] Cell evaluate_leaf(const ExpressionNode& node) const {
    switch (node.opcode) {
      case Opcode::kParameter:
        return std::get<Cell>(arguments.at(node.index));
      case Opcode::kColumn:
        return read_column(old_row, node);
      case Opcode::kNewColumn:
        return read_column(new_row, node);
      case Opcode::kRowExists:
        return old_row.has_value();
      case Opcode::kResult:
        return read_result(node);
      case Opcode::kResultRowCount:
        return std::ssize(results.at(node.index).rows);
      default:
        return convert_to_cell(node.value);
    }
  }

  [[nodiscard]] Cell evaluate_node(const std::vector<ExpressionNode>& nodes,
                                   std::size_t root) const {
    using enum Opcode;
    const Opcode opcode = nodes[root].opcode;
    if (count_operands(opcode) == 0) {
      return evaluate_leaf(nodes[root]);
    }
    const auto evaluate_operand = [&](std::size_t operand_index) {
      std::size_t operand_root = root - 1;
      while (++operand_index < count_operands(opcode)) {
        operand_root = find_first_node(nodes, operand_root) - 1;
      }
      return evaluate_node(nodes, operand_root);
    };
    const Cell left = evaluate_operand(0);
    switch (opcode) {
      case kIsNull:
        return is_null_cell(left);
      case kNot:
        return is_null_cell(left) ? left : !is_true(left);
      case kToText:
        return is_null_cell(left) ? left : std::to_string(std::get<std::int64_t>(left));
      case kIfElse:
        return evaluate_operand(is_true(left) ? 1 : 2);
      case kCoalesce:
        return is_null_cell(left) ? evaluate_operand(1) : left;
      case kIsDistinct:
        return left != evaluate_operand(1);
      case kMinimum:
        return std::min(left, evaluate_operand(1));
      case kAnd:
      case kOr: {
        const Cell decisive = opcode == kOr;
        const Cell right = left == decisive ? left : evaluate_operand(1);
        return right == decisive || !is_null_cell(left) ? right : left;
      }
      default: {
        const Cell right = evaluate_operand(1);
        return has_null({left, right}) ? Null() : apply_binary_operator(opcode, left, right);
      }
    }
  }

  const ModelDatabase& database;
  const Program& program;
  const std::vector<Argument>& arguments;
  std::vector<OperationOutcome> results{};
  const ModelTable* table = nullptr;
  std::optional<Cells> old_row{};
  std::optional<Cells> new_row{};
  int write_count = 0;
  std::map<std::pair<std::string, Cells>, int> write_numbers{};  // Of each row's last write.
  // By table, row and unique key: the last operation that changed the value of the key.
  std::map<std::tuple<std::string, Cells, std::string>, std::uint32_t> key_operations{};
};

// Executes one operation, and throws ProgramAbort if it fails.
class OperationModel {
 public:
  OperationModel(const Operation& operation, ModelTable* table, Evaluator& evaluator)
      : operation_(operation), table_(table), evaluator_(evaluator) {
    evaluator.table = table;
  }

  OperationOutcome run_operation() {
    if (operation_.guard.is_empty() || is_true(evaluator_.evaluate_expression(operation_.guard))) {
      table_ != nullptr ? run_on_table() : run_without_table();
    } else if (operation_.key.kind == KeyKind::kAssignment) {
      outcome_.rows = {evaluator_.evaluate_list(operation_.key.values)};
    } else {
      outcome_.is_skipped = true;
    }
    outcome_.is_return = operation_.skipped_operation_count && !outcome_.rows.empty();
    return outcome_;
  }

 private:
  void run_without_table() {
    if (operation_.key.kind == KeyKind::kList) {
      const auto& list =
          std::get<Cells>(evaluator_.arguments.at(operation_.key.values[0].get_nodes()[0].index));
      const auto width =
          std::get<std::int64_t>(evaluator_.evaluate_expression(operation_.key.values[1]));
      for (auto first = list.begin(); first != list.end(); first += width) {
        outcome_.rows.emplace_back(first, first + width);
      }
    } else if (check_conditions()) {
      outcome_.rows = {evaluator_.evaluate_list(operation_.returned_values)};
    }
  }

  void run_on_table() {
    const Cells values = evaluator_.evaluate_list(operation_.key.values);
    if (operation_.key.kind == KeyKind::kPrimary) {
      if (can_insert(operation_) && has_null(values)) {
        throw ProgramAbort{ErrorCode::kNullViolation};
      }
      return process_row(values);
    }
    const Cell limit = operation_.row_limit.is_empty()
                           ? Null()
                           : evaluator_.evaluate_expression(operation_.row_limit);
    const std::vector<Cells> keys = select_keys(values);
    if (operation_.key.kind == KeyKind::kUnique) {
      const auto get_write_number = [this](const Cells& key) {
        return evaluator_.write_numbers[{operation_.table, key}];
      };
      return process_row(keys.empty() ? Cells() : std::ranges::max(keys, {}, get_write_number));
    }
    for (const Cells& key : keys) {
      if (Cell(std::ssize(outcome_.rows)) != limit) {
        process_row(key);
      }
    }
  }

  // Returns the primary keys of the selected rows, in the operation's order.
  std::vector<Cells> select_keys(const Cells& prefix) {
    const Cells start = evaluator_.evaluate_list(operation_.start_key);
    const Cells end = evaluator_.evaluate_list(operation_.end_key);
    if (has_null(prefix) || has_null(start) || has_null(end)) {
      return {};
    }
    std::set<std::pair<Cells, Cells>> entries;
    for (const auto& [key, row] : table_->rows) {
      const Cells entry = table_->project_row(row, *table_->find_key_columns(operation_.key));
      const Cells suffix(entry.begin() + std::ssize(prefix), entry.end());
      if (std::equal(prefix.begin(), prefix.end(), entry.begin()) && is_indexed(row) &&
          is_within_bound(suffix, start, !operation_.is_descending,
                          operation_.is_start_exclusive) &&
          is_within_bound(suffix, end, operation_.is_descending, operation_.is_end_exclusive)) {
        entries.emplace(entry, key);
      }
    }
    std::vector<Cells> keys;
    for (const auto& [entry, key] : entries) {
      keys.insert(operation_.is_descending ? keys.begin() : keys.end(), key);
    }
    return keys;
  }

  static bool is_within_bound(Cells values, const Cells& bound, bool is_lower, bool is_exclusive) {
    if (bound.empty()) {
      return true;
    }
    values.resize(bound.size());
    return !is_null_cell(values[0]) &&
           (values == bound ? !is_exclusive : (values > bound) == is_lower);
  }

  bool is_indexed(const Cells& row) {
    evaluator_.old_row = row;
    return std::ranges::all_of(table_->schema.indexes, [&](const IndexSchema& index) {
      return index.name != operation_.key.unique_key || index.predicate.is_empty() ||
             is_true(evaluator_.evaluate_expression(index.predicate));
    });
  }

  bool check_conditions() {
    return std::ranges::all_of(operation_.conditions, [&](const Condition& condition) {
      const bool is_satisfied = is_true(evaluator_.evaluate_expression(condition.predicate));
      if (!is_satisfied && condition.action != ConditionAction::kSkip) {
        throw ProgramAbort{condition.action == ConditionAction::kAbort ? ErrorCode::kConditionFailed
                                                                       : ErrorCode::kLimitExceeded};
      }
      outcome_.is_skipped |= !is_satisfied;
      return is_satisfied;
    });
  }

  void process_row(const Cells& key) {
    const auto entry = table_->rows.find(key);
    const bool exists = entry != table_->rows.end();
    evaluator_.new_row = evaluator_.old_row = exists ? std::optional(entry->second) : std::nullopt;
    if (!check_conditions() || (!exists && !can_insert(operation_))) {
      return;
    }
    if (operation_.kind == OperationKind::kErase) {
      table_->rows.erase(entry);
    } else if (operation_.kind != OperationKind::kRead) {
      const Cells row = exists ? build_changed_row(key, entry->second) : build_inserted_row(key);
      for (const UniqueKeySchema& unique_key : table_->schema.unique_keys) {
        if (!exists || table_->project_row(row, unique_key.columns) !=
                           table_->project_row(entry->second, unique_key.columns)) {
          evaluator_.key_operations[{operation_.table, key, unique_key.name}] =
              evaluator_.results.size();
        }
      }
      evaluator_.new_row = table_->rows[key] = row;
      evaluator_.write_numbers[{operation_.table, key}] = ++evaluator_.write_count;
    }
    Cells& result =
        outcome_.rows.emplace_back(operation_.returns_all_columns ? *evaluator_.new_row : Cells());
    std::ranges::copy(evaluator_.evaluate_list(operation_.returned_values),
                      std::back_inserter(result));
  }

  Cells build_changed_row(const Cells& key, const Cells& row) {
    if (operation_.kind != OperationKind::kInsert && operation_.conflict_assignments.empty()) {
      return assign_columns(row, operation_.assignments);
    }
    evaluator_.new_row = build_inserted_row(key);
    if (operation_.kind == OperationKind::kInsert) {
      throw ProgramAbort{ErrorCode::kDuplicateKey};
    }
    return assign_columns(row, operation_.conflict_assignments);
  }

  Cells build_inserted_row(const Cells& key) {
    Cells row;
    for (const ColumnSchema& column : table_->schema.columns) {
      row.push_back(convert_to_cell(column.default_value));
    }
    for (std::size_t index = 0; index < key.size(); ++index) {
      row[table_->get_column_index(table_->schema.primary_key[index])] = key[index];
    }
    return assign_columns(row, operation_.assignments);
  }

  Cells assign_columns(Cells row, const std::vector<Assignment>& assignments) {
    for (const auto& [name, value] : assignments) {
      row[table_->get_column_index(name)] = evaluator_.evaluate_expression(value);
    }
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (is_null_cell(row[index]) && !table_->schema.columns[index].is_nullable) {
        throw ProgramAbort{ErrorCode::kNullViolation};
      }
    }
    std::optional<Cells> old_row = std::exchange(evaluator_.old_row, row);
    for (const CheckSchema& check : table_->schema.checks) {
      if (evaluator_.evaluate_expression(check.condition) == Cell(false)) {
        throw ProgramAbort{ErrorCode::kCheckViolation};
      }
    }
    evaluator_.old_row = std::move(old_row);
    return row;
  }

  const Operation& operation_;
  ModelTable* table_;
  Evaluator& evaluator_;
  OperationOutcome outcome_;
};

// Adds each operation that gave a row the value of `key` when another row already had it as its
// final value.
void add_violating_operations(const ModelTable& table, const UniqueKeySchema& key,
                              const Evaluator& evaluator, std::set<std::int64_t>& operations) {
  std::map<Cells, std::multiset<std::int64_t>> writers;  // -1 stands for an unchanged value.
  for (const auto& [primary_key, row] : table.rows) {
    const Cells entry = table.project_row(row, key.columns);
    const auto change = evaluator.key_operations.find({table.schema.name, primary_key, key.name});
    if (!has_null(entry)) {
      writers[entry].insert(
          change == evaluator.key_operations.end() ? -1 : std::int64_t{change->second});
    }
  }
  for (const auto& [entry, indexes] : writers) {
    operations.insert(std::next(indexes.begin()), indexes.end());
  }
}

}  // namespace

Cell convert_to_cell(ValueView value) {
  switch (value.get_type()) {
    case ValueType::kNull:
      return Null();
    case ValueType::kBool:
      return value.get_bool();
    case ValueType::kText:
      return std::string(value.get_string());
    default:
      return value.get_int64();
  }
}

Value convert_to_value(const Cell& cell) {
  return std::visit(
      []<typename T>(const T& value) {
        if constexpr (std::same_as<T, Null>) {
          return Value();
        } else {
          return Value(value);
        }
      },
      cell);
}

std::size_t ModelTable::get_column_index(std::string_view name) const {
  return std::ranges::find(schema.columns, name, &ColumnSchema::name) - schema.columns.begin();
}

Cells ModelTable::project_row(const Cells& row, const std::vector<std::string>& names) const {
  Cells cells;
  for (const std::string& name : names) {
    cells.push_back(row.at(get_column_index(name)));
  }
  return cells;
}

const std::vector<std::string>* ModelTable::find_key_columns(const KeySelector& key) const {
  const auto find_columns = [&](const auto& elements) {
    const auto match = std::ranges::find_if(
        elements, [&](const auto& element) { return element.name == key.unique_key; });
    return match == elements.end() ? nullptr : &match->columns;
  };
  return key.unique_key.empty()         ? &schema.primary_key
         : key.kind == KeyKind::kUnique ? find_columns(schema.unique_keys)
                                        : find_columns(schema.indexes);
}

bool ModelTable::has_duplicates(const UniqueKeySchema& key) const {
  std::set<Cells> entries;
  return std::ranges::any_of(rows, [&](const auto& row) {
    const Cells entry = project_row(row.second, key.columns);
    return !has_null(entry) && !entries.insert(entry).second;
  });
}

ProgramOutcome execute_in_model(ModelDatabase& database, const Program& program,
                                const std::vector<Argument>& arguments) {
  ModelDatabase used_tables;
  for (const Operation& operation : program.operations) {
    if (!operation.table.empty()) {
      const ModelTable& table = database.at(operation.table);
      if (table.find_key_columns(operation.key) == nullptr) {
        return {ErrorCode::kUnknownColumn};
      }
      used_tables.try_emplace(operation.table, table);
    }
  }
  Evaluator evaluator{database, program, arguments};
  std::vector<OperationOutcome>& results = evaluator.results;
  for (const Operation& operation : program.operations) {
    ModelTable* table = operation.table.empty() ? nullptr : &used_tables.at(operation.table);
    try {
      results.push_back(OperationModel(operation, table, evaluator).run_operation());
    } catch (const ProgramAbort& abort) {
      return {abort.code, results.size()};
    }
    if (results.back().is_return) {
      break;
    }
  }
  results.resize(program.operations.size(), {.is_skipped = true});
  std::set<std::int64_t> violating_operations;
  for (const auto& [name, table] : used_tables) {
    for (const UniqueKeySchema& key : table.schema.unique_keys) {
      add_violating_operations(table, key, evaluator, violating_operations);
    }
  }
  if (!violating_operations.empty()) {
    return {ErrorCode::kDuplicateKey, *violating_operations.begin()};
  }
  for (auto& [name, table] : used_tables) {
    database.at(name) = std::move(table);
  }
  return {.operations = std::move(results)};
}

}  // namespace tessdb::differential

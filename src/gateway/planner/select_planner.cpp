// The members of QueryPlanner that plan SELECT.

#include "gateway/expression/row_function.h"
#include "gateway/planner/output_stages.h"
#include "gateway/planner/query_planner.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

void check_select_clauses(const ParseNode& statement) {
  statement.allow_fields({"withClause", "distinctClause", "targetList", "fromClause", "whereClause",
                          "groupClause", "havingClause", "sortClause", "limitCount", "limitOffset",
                          "limitOption", "lockingClause", "op", "all", "larg", "rarg",
                          "valuesLists", "windowClause"});
  if (const std::string_view operation = statement.get_text("op");
      operation != "SETOP_UNION" && statement["all"]) {
    throw_unsupported(fmt::format("{} ALL", operation.substr(std::strlen("SETOP_"))));
  }
  if (statement.get_text("limitOption") == "LIMIT_OPTION_WITH_TIES") {
    throw_unsupported("WITH TIES");
  }
}

bool contains_aggregate(const ExpressionPointer& value) {
  return (value->sources & kAggregateSource) != 0;
}

ExpressionList::const_iterator find_expression(const ExpressionList& values,
                                               const ExpressionPointer& value) {
  // Equal volatile expressions have different values.
  if (const auto identical = std::ranges::find(values, value);
      value->is_volatile && identical != values.end()) {
    return identical;
  }
  return std::ranges::find_if(values, [&](const ExpressionPointer& candidate) {
    return is_same_expression(*candidate, *value);
  });
}

void check_ordered_type(const ExpressionPointer& value, std::string_view clause) {
  if (!value->type.is_comparable()) {
    throw_unsupported(fmt::format("{} with a value of type {}", clause, to_string(value->type)));
  }
}

}  // namespace

void QueryPlanner::plan_select(const ParseNode& statement) {
  check_select_clauses(statement);
  from_.add_items(statement.get_list("fromClause"));
  output_.is_distinct = statement["distinctClause"] && !statement.get_list("distinctClause")[0];
  if (statement["larg"] || statement["valuesLists"]) {
    select_all_rows(statement);
  }
  translator_.collect_aggregates(&output_.aggregates);
  translator_.collect_windows(&output_.windows, statement.get_list("windowClause"));
  translate_targets(statement.get_list("targetList"));
  translator_.collect_windows(nullptr);
  translator_.collect_aggregates(nullptr);
  from_.add_condition(statement["whereClause"]);
  translate_group_keys(statement.get_list("groupClause"));
  translator_.collect_aggregates(&output_.aggregates);
  if (statement["havingClause"]) {
    output_.group_filter = {translator_.translate_predicate(statement["havingClause"], "HAVING")};
  }
  translator_.collect_windows(&output_.windows, statement.get_list("windowClause"));
  translate_sort_keys(statement);
  translator_.collect_windows(nullptr);
  translator_.collect_aggregates(nullptr);
  output_.limit = translate_row_count(statement["limitCount"], "LIMIT");
  output_.offset = translate_row_count(statement["limitOffset"], "OFFSET");
  output_.is_grouped =
      !output_.aggregates.empty() || !output_.group_keys.empty() || !output_.group_filter.empty();
  if (has_set_function_ && output_.combines_rows()) {
    throw_unsupported("a set-returning function in a select list with grouping or a window");
  }
  if (!output_.limit && row_limit_ > 0) {
    output_.limit = make_literal(row_limit_, SqlTypeId::kInt8);
  }
  for (std::size_t index = 0; output_.is_distinct && index < output_.columns.size(); ++index) {
    check_ordered_type(output_.values[index], "DISTINCT");
  }
  for (const ParseNode& locking : statement.get_list("lockingClause")) {
    for (const ParseNode& relation : locking.get_list("lockedRels")) {
      if (!scope_.find_relation(get_relation_name(relation))) {
        throw SqlError(sqlstate::kUndefinedTable,
                       "relation \"{}\" in the locking clause is not in FROM",
                       get_relation_name(relation));
      }
    }
    if (output_.combines_rows() || statement["distinctClause"] || output_.is_distinct) {
      throw_unsupported("a locking clause with DISTINCT, GROUP BY, a window or an aggregate");
    }
    // The commit validates every read, which is all that the shared modes promise.
    if (locking.get_text("strength").ends_with("UPDATE")) {
      const std::string_view policy = locking.get_text("waitPolicy");
      query_.locks_rows = true;
      add_locked_tables(locking.get_list("lockedRels"));
      query_.lock_wait = std::max(query_.lock_wait, policy == "LockWaitSkip"    ? LockWait::kSkip
                                                    : policy == "LockWaitError" ? LockWait::kFail
                                                                                : LockWait::kBlock);
    }
  }
  finish_select();
}

// An empty list stands for all tables.
void QueryPlanner::add_locked_tables(const std::vector<ParseNode>& relations) {
  std::vector<std::string> aliases(relations.size());
  std::ranges::transform(relations, aliases.begin(), get_relation_name);
  for (const TableReference& table : from_.list_tables(aliases)) {
    query_.locked_tables.push_back({table.table, output_.values.size()});
    for (const std::uint16_t column_index : table.get_definition().key_columns) {
      output_.values.push_back(table.reference_column(column_index));
    }
  }
}

// For UNION and VALUES.
void QueryPlanner::select_all_rows(const ParseNode& statement) {
  const NamedValues columns =
      from_.add_call(statement["larg"] ? state_.plan_union(statement, scope_)
                                       : translate_values(statement.get_list("valuesLists")));
  scope_.add_relation("", columns);
  for (const auto& [name, value] : columns) {
    add_output_column(name, value);
  }
  output_.is_distinct = statement["larg"] && !statement["all"];
}

ExpressionPointer QueryPlanner::translate_values(const std::vector<ParseNode>& rows) {
  std::vector<ExpressionList> columns(rows[0].get_list("items").size());
  for (const ParseNode& row : rows) {
    const std::vector<ParseNode> items = row.get_list("items");
    if (items.size() != columns.size()) {
      throw SqlError(sqlstate::kSyntaxError, "VALUES lists must all be the same length");
    }
    for (std::size_t index = 0; index < items.size(); ++index) {
      columns[index].push_back(translator_.translate_node(items[index]));
    }
  }
  RowFunction function{RowFunction::Kind::kValues, "VALUES"};
  ExpressionList values(rows.size() * columns.size());
  for (std::size_t index = 0; index < columns.size(); ++index) {
    function.columns.push_back(
        {fmt::format("column{}", index + 1), translator_.unify_types(columns[index], "VALUES")});
    for (std::size_t number = 0; number < rows.size(); ++number) {
      values[number * columns.size() + index] = restore_padding(columns[index][number]);
    }
  }
  return make_call(std::make_shared<const RowFunction>(std::move(function)), CallMode::kArray,
                   std::move(values));
}

void QueryPlanner::plan_copy_to(const ParseNode& statement) {
  const TableReference table = from_.add_table(statement["relation"]);
  for (const std::uint16_t index :
       table.table->resolve_copied_columns(statement.get_names("attlist"))) {
    add_output_column(table.table->columns[index].name, table.reference_value(index));
  }
  finish_select();
}

void QueryPlanner::finish_select() {
  query_.returns_rows = true;
  ExpressionList needed_values = output_.group_keys;
  ExpressionList window_inputs;
  for (const WindowCall& call : output_.windows) {
    std::ranges::move(call.list_inputs(), std::back_inserter(window_inputs));
  }
  needed_values.insert(needed_values.end(), window_inputs.begin(), window_inputs.end());
  if (output_.is_grouped) {
    for (const ExpressionList& values : {output_.values, output_.group_filter, window_inputs}) {
      std::ranges::for_each(values, [this](const auto& value) { check_grouping(value); });
    }
    for (const Aggregate& aggregate : output_.aggregates) {
      needed_values.push_back(aggregate.argument);
    }
  }
  store_volatile_keys(output_, scope_);
  std::ranges::transform(output_.sort_stages, std::back_inserter(needed_values), &RowStage::value);
  pad_output_values();
  postpone_output_values(output_, query_.lock_wait == LockWait::kSkip ? 0 : set_source_);
  from_.plan_joins();
  if (TableOperationBuilder* read = from_.find_single_read();
      read != nullptr && !output_.combines_rows()) {
    push_down_order(*read);
    push_down_output(*read);
  }
  needed_values.insert(needed_values.end(), output_.values.begin(), output_.values.end());
  needed_values.insert(needed_values.end(), output_.group_filter.begin(),
                       output_.group_filter.end());
  from_.build_sources(std::move(needed_values), query_);
}

// As in PostgreSQL, it shares aggregates of volatile values only if it equals an earlier value.
ExpressionPointer QueryPlanner::translate_sort_expression(const ParseNode& node) {
  const std::size_t aggregate_count = output_.aggregates.size();
  const std::size_t window_count = output_.windows.size();
  const bool may_share = std::ranges::any_of(output_.aggregates, [](const Aggregate& aggregate) {
    return aggregate.argument->is_volatile;
  });
  translator_.set_shares_volatile_aggregates(may_share);
  ExpressionPointer value = translator_.resolve_unknown(translator_.translate_node(node));
  translator_.set_shares_volatile_aggregates(false);
  if (!may_share || find_expression(output_.values, value) != output_.values.end()) {
    return value;
  }
  output_.aggregates.resize(aggregate_count);
  output_.windows.resize(window_count);
  return translator_.resolve_unknown(translator_.translate_node(node));
}

// Returns the index in OutputPlan::values.
std::size_t QueryPlanner::translate_sort_value(const ParseNode& node, std::string_view clause) {
  ExpressionPointer value = find_output_value(node);
  value = value ? value : translate_sort_expression(node);
  check_ordered_type(get_sort_value(value), clause);
  if (output_.is_distinct && find_expression(output_.values, value) == output_.values.end()) {
    throw SqlError(sqlstate::kInvalidColumnReference,
                   "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
  value = get_sort_value(value);
  const std::size_t value_index = find_expression(output_.values, value) - output_.values.begin();
  if (value_index == output_.values.size()) {
    output_.values.push_back(std::move(value));
  }
  return value_index;
}

void QueryPlanner::translate_sort_keys(const ParseNode& statement) {
  for (const ParseNode& item : statement.get_list("sortClause")) {
    output_.sort_keys.push_back(
        translate_sort_key(item, translate_sort_value(item["node"], "ORDER BY")));
  }
  for (const ParseNode& item : statement.get_list("distinctClause")) {
    if (item) {
      output_.distinct_keys.push_back(translate_sort_value(item, "DISTINCT ON"));
    }
  }
  const std::vector<std::size_t>& keys = output_.distinct_keys;
  std::set<std::size_t> unsorted_keys(keys.begin(), keys.end());
  for (const SortKey& key : output_.sort_keys) {
    if (!unsorted_keys.empty() && std::ranges::count(keys, key.value_index) == 0) {
      throw SqlError(sqlstate::kInvalidColumnReference,
                     "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    unsorted_keys.erase(key.value_index);
  }
}

// Unlike in ORDER BY, a column of a source takes precedence over an output column.
void QueryPlanner::translate_group_keys(const std::vector<ParseNode>& items) {
  for (const ParseNode& item : items) {
    const std::vector<std::string> names = item.get_names("fields");
    const bool is_source_column =
        names.size() == 1 && find_named_value(scope_.get_unqualified_columns(), names[0]);
    ExpressionPointer value = is_source_column ? nullptr : find_output_value(item);
    value = value ? value : translator_.resolve_unknown(translator_.translate_node(item));
    check_ordered_type(value, "GROUP BY");
    if (contains_aggregate(value)) {
      throw SqlError(sqlstate::kGroupingError, "aggregate functions are not allowed in GROUP BY");
    }
    output_.group_keys.push_back(std::move(value));
  }
}

// Returns null unless `node` is the position or the name of an output column.
ExpressionPointer QueryPlanner::find_output_value(const ParseNode& node) const {
  if (node.get_type() == "A_Const") {
    const std::int64_t position = node["ival"].get_integer("ival");
    if (position < 1 || position > std::ssize(output_.columns)) {
      throw SqlError(node["ival"] ? sqlstate::kInvalidColumnReference : sqlstate::kSyntaxError,
                     "a constant in ORDER BY or GROUP BY must be a position in the select list");
    }
    return output_.values[position - 1];
  }
  const std::vector<std::string> names = node.get_names("fields");
  if (names.size() != 1) {
    return nullptr;
  }
  NamedValues columns;
  for (const OutputColumn& column : output_.columns) {
    columns.push_back({column.name, output_.values[columns.size()]});
  }
  return find_named_value(columns, names[0]);
}

void QueryPlanner::check_grouping(const ExpressionPointer& value) const {
  if ((value->sources & ~kAggregateSource) == 0 ||
      find_expression(output_.group_keys, value) != output_.group_keys.end()) {
    return;
  }
  if (value->kind == SqlExpression::Kind::kColumn &&
      !from_.is_determined_by(*value, output_.group_keys)) {
    throw SqlError(
        sqlstate::kGroupingError,
        "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
        value->value.get_string());
  }
  for (const ExpressionPointer& operand : value->operands) {
    check_grouping(operand);
  }
}

ExpressionPointer QueryPlanner::translate_row_count(const ParseNode& node,
                                                    std::string_view clause) {
  if (!node) {
    return nullptr;
  }
  ExpressionPointer count =
      translator_.convert_type(translator_.translate_node(node), SqlTypeId::kInt8,
                               CastContext::kAssignment, fmt::format("argument of {}", clause));
  if (count->sources != 0) {
    throw SqlError(sqlstate::kInvalidColumnReference, "argument of {} must not contain variables",
                   clause);
  }
  return count;
}

bool QueryPlanner::match_order(const TableReference& table, AccessPath& access) const {
  std::vector<std::uint16_t> columns = access.ordered_columns;
  if (access.kind != KeyKind::kPrefix) {
    std::ranges::copy(table.get_definition().key_columns, std::back_inserter(columns));
  }
  auto next_column = columns.begin();
  bool is_descending = false;
  for (const SortKey& key : output_.sort_keys) {
    const SqlExpression& value = *output_.values[key.value_index];
    const auto is_column = [&](std::uint16_t index) {
      return value.kind == SqlExpression::Kind::kColumn && value.index == table.offset + index;
    };
    if (std::ranges::any_of(access.key_columns, is_column, &KeyColumn::column_index)) {
      continue;
    }
    if (next_column == columns.end()) {
      break;  // The order is total already.
    }
    const bool has_other_nulls = key.has_nulls_first != key.is_descending &&
                                 table.table->get_schema().columns[*next_column].is_nullable;
    if (!is_column(*next_column) || has_other_nulls ||
        (next_column != columns.begin() && key.is_descending != is_descending)) {
      return false;
    }
    is_descending = key.is_descending;
    ++next_column;
  }
  access.is_descending = is_descending;
  return true;
}

void QueryPlanner::choose_ordering_index(TableOperation& read) {
  const Table& table = read.target.get_definition();
  for (std::size_t number = 0; number < table.indexes.size(); ++number) {
    const IndexSchema& schema = table.schema.indexes[number];
    AccessPath path{.kind = KeyKind::kRange,
                    .index_number = number,
                    .ordered_columns = table.indexes[number].columns};
    if (schema.is_ready && schema.predicate.is_empty() && match_order(read.target, path)) {
      read.access = std::move(path);
      return state_.plan.add_fallback(AccessPolicy::kNoIndex);
    }
  }
}

// If the requested order is that of the access path, the cluster can stop at the limit.
void QueryPlanner::push_down_order(TableOperationBuilder& builder) {
  AccessPath& access = builder.result.access;
  if (access.kind == KeyKind::kPrimary || access.kind == KeyKind::kUnique || output_.is_distinct ||
      !output_.distinct_keys.empty() || (access.kind == KeyKind::kScan && !output_.limit)) {
    return;
  }
  if (access.kind == KeyKind::kScan && state_.policy != AccessPolicy::kNoIndex) {
    if (!output_.sort_keys.empty()) {
      choose_ordering_index(builder.result);
    } else if (state_.policy == AccessPolicy::kAny) {
      access.is_unordered = true;
      state_.plan.add_fallback(AccessPolicy::kNoEnumeration);
    }
  }
  if (!match_order(builder.result.target, access)) {
    return;
  }
  output_.is_presorted = !access.has_several_keys();
  if (output_.limit && (query_.lock_wait == LockWait::kSkip || output_.limit->is_volatile ||
                        (output_.offset && output_.offset->is_volatile))) {
    query_.row_limit_index = scope_.allocate_entries(1);
    builder.row_limit = make_column(kVariableSource, *query_.row_limit_index, SqlTypeId::kInt8);
  } else if (output_.limit) {
    const auto clamp_count = [](const ExpressionPointer& count) {
      const SqlType type = SqlTypeId::kInt8;
      return make_operator(
          Opcode::kMaximum, type,
          {make_literal(0, type),
           make_operator(Opcode::kMinimum, type, {count, make_literal(INT32_MAX, type)})});
    };
    builder.row_limit =
        output_.offset ? make_operator(Opcode::kAdd, SqlTypeId::kInt8,
                                       {clamp_count(output_.limit), clamp_count(output_.offset)})
                       : clamp_count(output_.limit);
  }
}

}  // namespace tessdb::gateway

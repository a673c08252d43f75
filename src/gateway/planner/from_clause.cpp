#include "gateway/planner/from_clause.h"

#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/system_views.h"
#include "gateway/expression/row_function.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/planner/query_effects.h"
#include "gateway/planner/subquery_filter.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

// The result of a WITH query is in memory, so joining others to it is cheapest.
constexpr int kQueryResultRank = INT_MAX;
// A larger condition is not repeated in the operation of each key.
constexpr std::size_t kMaxRepeatedNodeCount = 128;
// The cluster compares each row with each value of a list, and the gateway uses a hash table.
constexpr std::size_t kMaxComparedValueCount = 512;

// Returns `conjunct`, or its equivalent with ANY if it is a long list of constants.
ExpressionPointer convert_long_list(const ExpressionPointer& conjunct) {
  ExpressionList alternatives;
  flatten_operator(Opcode::kOr, conjunct, alternatives);
  if (alternatives.size() <= kMaxComparedValueCount) {
    return conjunct;
  }
  ExpressionList values;
  for (const ExpressionPointer& alternative : alternatives) {
    const ExpressionList& operands = alternative->operands;
    if (!alternative->is_operator(Opcode::kEqual) || !operands[1]->is_constant() ||
        operands[0]->is_volatile ||
        !is_same_expression(*operands[0], *alternatives[0]->operands[0]) ||
        (operands[0]->type.id != operands[1]->type.id &&
         !(operands[0]->type.is_integer() && operands[1]->type.is_integer()))) {
      return conjunct;
    }
    values.push_back(operands[1]);
  }
  const ExpressionPointer& subject = alternatives[0]->operands[0];
  return make_function(SqlFunction::kIsElement, SqlTypeId::kBool,
                       {subject, make_function(SqlFunction::kMakeArray, {subject->type.id, true},
                                               std::move(values))});
}

ExpressionPointer add_ordinality(const SqlExpression& call) {
  RowFunction function = *call.row_function;
  if (function.kind != RowFunction::Kind::kUnnest) {
    throw_unsupported("WITH ORDINALITY of a function other than unnest");
  }
  function.columns.push_back({"ordinality", SqlTypeId::kInt8});
  ExpressionList arrays = call.operands;
  arrays.push_back(make_scalar_call("$list_positions", call.operands));
  return make_call(std::make_shared<const RowFunction>(std::move(function)), CallMode::kValue,
                   std::move(arrays));
}

// Does nothing unless `conjunct` equates a value of the table `bit` with one of earlier sources.
void add_hash_key(const SqlExpression& conjunct, SourceSet bit, Source& source) {
  if (!conjunct.is_operator(Opcode::kEqual) || conjunct.is_volatile || conjunct.has_call) {
    return;
  }
  const std::size_t side = conjunct.operands[0]->sources == bit ? 0 : 1;
  const ExpressionPointer& key = conjunct.operands[side];
  const ExpressionPointer& probe = conjunct.operands[1 - side];
  if (key->sources == bit && (probe->sources & bit) == 0 &&
      key->type.get_info().value_type == probe->type.get_info().value_type) {
    source.hash_keys.push_back(key);
    source.probe_keys.push_back(probe);
  }
}

bool selects_one_row(const AccessPath& path) {
  return !path.has_several_keys() &&
         (path.kind == KeyKind::kPrimary || path.kind == KeyKind::kUnique);
}

std::string get_alias(const ParseNode& relation) {
  return std::string(relation["alias"] ? relation["alias"].get_text("aliasname")
                                       : relation.get_text("relname"));
}

}  // namespace

SourceSet FromClause::allocate_source() {
  if (source_count_ == kMaxSourceCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the query has more than {} tables",
                   source_count_);
  }
  return SourceSet{1} << source_count_++;
}

TableReference FromClause::open_table(const ParseNode& relation) {
  SqlTablePointer table = state_.plan.tables.emplace_back(state_.schema.resolve_table(relation));
  if (is_sequence(table->get_schema())) {
    throw_unsupported(fmt::format("access to the sequence \"{}\" as a table", table->get_name()));
  }
  const std::size_t offset = scope_.allocate_entries(table->columns.size());
  return {std::move(table), allocate_source(), offset};
}

void FromClause::declare_table(const TableReference& table, const ParseNode& relation) {
  NamedValues columns;
  for (const std::uint16_t index : table.table->visible_columns) {
    columns.push_back({table.table->columns[index].name, table.reference_value(index)});
  }
  state_.context.hide_later_columns(table.table->get_real_name(), columns);
  scope_.add_relation(get_alias(relation), std::move(columns));
}

TableReference FromClause::add_table(const ParseNode& relation) {
  TableReference table = open_table(relation);
  state_.require_grant(Privilege::kSelect, table);
  declare_table(table, relation);
  items_.push_back({{get_alias(relation)}, table.source, TableOperationBuilder{{.target = table}}});
  return table;
}

NamedValues FromClause::add_query_result(std::size_t query_index, const std::string& alias,
                                         std::size_t query_depth) {
  PlanningState* owner = &state_;
  for (std::size_t depth = 0; depth < query_depth; ++depth) {
    owner = owner->parent;
  }
  owner->query_references.emplace_back(owner->plan.queries.size(), query_index);
  const Query& query = owner->plan.queries[query_index];
  if (!query.returns_rows) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "WITH query \"{}\" does not have a RETURNING clause", query.name);
  }
  const bool has_calls = query_depth > 0 && depends_on_volatile_routine(owner->plan, query_index);
  for (PlanningState* reader = &state_; has_calls && reader != owner; reader = reader->parent) {
    reader->plan.reads_outer_calls = true;
  }
  return add_rows({.alias = alias, .query_depth = query_depth, .query_index = query_index},
                  query.output.columns);
}

NamedValues FromClause::add_call(const ExpressionPointer& call, bool follows_all) {
  const SourceSet required_sources =
      follows_all ? (SourceSet{1} << source_count_) - 1 : call->sources;
  NamedValues columns = add_rows(
      {.alias = call->row_function->name, .call = call, .is_lateral = required_sources != 0},
      call->row_function->columns);
  items_.back().required_sources = required_sources;
  items_.back().is_in_select_list = follows_all;
  return columns;
}

NamedValues FromClause::add_rows(Source source, const std::vector<OutputColumn>& columns) {
  source.offset = scope_.allocate_entries(columns.size());
  const Item& item = items_.emplace_back(Item{std::move(source), allocate_source()});
  NamedValues values;
  for (const auto& [name, type] : columns) {
    const ExpressionPointer value =
        make_column(item.bit, item.source.offset + values.size(), type, name);
    values.push_back({name, type == SqlTypeId::kChar
                                ? make_operator(Opcode::kTrimSpaces, type, {value})
                                : value});
  }
  return values;
}

void FromClause::add_items(const std::vector<ParseNode>& items) {
  for (const ParseNode& item : items) {
    add_item(item);
  }
}

void FromClause::add_item(const ParseNode& node, bool is_outer) {
  if (node.get_type() == "JoinExpr") {
    return add_join(node);
  }
  if (node.get_type() == "RangeSubselect") {
    return add_subquery(node);
  }
  if (node.get_type() == "RangeFunction") {
    return add_function(node);
  }
  if (node.get_type() != "RangeVar") {
    node.reject_node();
  }
  std::size_t depth = 0;
  for (const PlanningState* state = &state_;
       state != nullptr && !node["schemaname"] && state->initial_view_depth == state_.view_depth;
       state = state->parent, ++depth) {
    const std::vector<Query>& queries = state->plan.queries;
    if (const auto query = std::ranges::find(queries, get_relation_name(node), &Query::name);
        query != queries.end()) {
      return scope_.add_relation(get_alias(node),
                                 add_query_result(query - queries.begin(), get_alias(node), depth));
    }
  }
  if (const std::optional<std::string> definition = define_system_view(node, state_.schema)) {
    node["alias"].allow_fields({"aliasname"});
    state_.get_dependencies().push_back(state_.schema.get_catalog_table());
    state_.context.uses_system_view = true;
    return scope_.add_relation(get_alias(node), add_view(*definition, false));
  }
  if (const std::string* definition = state_.schema.find_view(get_relation_name(node))) {
    NamedValues columns = add_view(*definition, !is_outer);
    state_.context.record_object_use(get_view_object_name(get_relation_name(node)));
    state_.context.hide_later_columns(get_relation_name(node), columns);
    return scope_.add_relation(get_alias(node), std::move(columns));
  }
  add_table(node);
}

void FromClause::add_subquery(const ParseNode& node) {
  scope_.set_hidden(!node["lateral"]);
  const ExpressionPointer call = state_.plan_subquery(node["subquery"], scope_, CallMode::kArray);
  scope_.set_hidden(false);
  NamedValues columns = add_call(call);
  rename_columns(node["alias"].get_names("colnames"), get_alias(node), columns);
  scope_.add_relation(get_alias(node), std::move(columns));
}

void FromClause::add_function(const ParseNode& node) {
  if (node["is_rowsfrom"] || node["coldeflist"]) {
    throw_unsupported("ROWS FROM or a column definition list");
  }
  const ParseNode function = node.get_list("functions")[0].get_list("items")[0];
  ExpressionPointer call =
      function.get_type() == "FuncCall" ? translator_.translate_row_function(function) : nullptr;
  if (!call) {
    translator_.translate_node(function);
    throw_unsupported("a built-in function in FROM, other than unnest and generate_series,");
  }
  const RoutinePointer routine = call->row_function->routine;
  const std::size_t column_count = call->row_function->columns.size();
  call = node["ordinality"] ? add_ordinality(*call) : call;
  const std::string alias = node["alias"] ? get_alias(node) : call->row_function->name;
  NamedValues columns = add_call(call);
  if (columns[0].value->type.row_type) {
    columns = translator_.list_named_fields(columns[0].value);
  } else if (column_count == 1 && (routine || !call->row_function->name.starts_with("json"))) {
    columns[0].name = alias;
    for (std::size_t index = 0; routine && index < routine->parameters.size(); ++index) {
      if (const RoutineParameter& parameter = routine->parameters[index];
          parameter.is_output && !parameter.name.empty()) {
        columns[0].name = parameter.name;
      }
    }
  }
  rename_columns(node["alias"].get_names("colnames"), alias, columns);
  if (column_count == 1 && !routine) {
    scope_.add_scalar_alias(alias, columns[0].value);
  }
  scope_.add_relation(alias, std::move(columns));
}

void FromClause::add_join(const ParseNode& node) {
  const std::string_view type = node.get_text("jointype").substr(std::strlen("JOIN_"));
  // A RIGHT JOIN of two items is a LEFT JOIN of them in the other order.
  const bool is_reversed = type == "RIGHT" && node["larg"].get_type() != "JoinExpr" &&
                           !node["usingClause"] && node["rarg"].get_type() == "RangeVar";
  if ((type != "INNER" && type != "LEFT" && !is_reversed) || node["isNatural"]) {
    throw_unsupported(fmt::format("{} JOIN", node["isNatural"] ? "NATURAL" : type));
  }
  if (node["rarg"].get_type() == "JoinExpr") {
    throw_unsupported("a JOIN as the right operand of a JOIN");
  }
  node.allow_fields({"jointype", "larg", "rarg", "usingClause", "quals"});
  const std::size_t left_begin = scope_.get_unqualified_columns().size();
  const bool is_outer = type != "INNER";
  add_item(node[is_reversed ? "rarg" : "larg"]);
  const std::size_t right_begin = scope_.get_unqualified_columns().size();
  add_item(node[is_reversed ? "larg" : "rarg"], is_outer);
  if (is_reversed) {
    const auto columns = std::span(scope_.get_unqualified_columns()).subspan(left_begin);
    std::rotate(columns.begin(),
                columns.begin() + static_cast<std::ptrdiff_t>(right_begin - left_begin),
                columns.end());
  }
  Item& item = items_.back();
  if (is_outer) {
    item.source.is_outer = true;
    scope_.record_outer_join();
  }
  if (node["quals"] || node["usingClause"]) {
    flatten_operator(Opcode::kAnd,
                     node["quals"]
                         ? translator_.translate_predicate(node["quals"], "JOIN/ON")
                         : merge_columns(node.get_names("usingClause"), left_begin, right_begin),
                     is_outer ? item.outer_conjuncts : conjuncts_);
  }
}

// Replaces each pair of columns of USING by one, and returns the join condition.
ExpressionPointer FromClause::merge_columns(const std::vector<std::string>& names,
                                            std::size_t left_begin, std::size_t right_begin) {
  NamedValues& columns = scope_.get_unqualified_columns();
  NamedValues merged_columns;
  ExpressionList equalities;
  for (const std::string& name : names) {
    ExpressionList pair = {
        find_named_value(std::span(columns).first(right_begin).subspan(left_begin), name),
        find_named_value(std::span(columns).subspan(right_begin), name)};
    if (!pair[0] || !pair[1]) {
      throw SqlError(sqlstate::kUndefinedColumn,
                     "column \"{}\" specified in USING clause does not exist in {} table", name,
                     pair[0] ? "right" : "left");
    }
    if (find_named_value(merged_columns, name)) {
      throw SqlError(sqlstate::kDuplicateColumn,
                     "column name \"{}\" appears more than once in USING clause", name);
    }
    equalities.push_back(translator_.apply_binary_operator("=", pair[0], pair[1]));
    translator_.unify_types(pair, "JOIN/USING");
    merged_columns.push_back({name, pair[0]});
  }
  const auto begin = columns.begin() + static_cast<std::ptrdiff_t>(left_begin);
  columns.erase(std::remove_if(begin, columns.end(),
                               [&](const NamedValue& column) {
                                 return std::ranges::count(names, column.name) > 0;
                               }),
                columns.end());
  columns.insert(columns.begin() + static_cast<std::ptrdiff_t>(left_begin), merged_columns.begin(),
                 merged_columns.end());
  return reduce_operands(Opcode::kAnd, SqlTypeId::kBool, equalities);
}

void FromClause::add_condition(const ParseNode& where_clause) {
  if (where_clause) {
    flatten_operator(Opcode::kAnd, translator_.translate_predicate(where_clause, "WHERE"),
                     conjuncts_);
  }
}

AccessPath FromClause::choose_path(const Item& item, SourceSet known_sources) const {
  if (!item.builder) {
    return {.rank = item.is_volatile_call() ? rank_volatile_call(item, known_sources)
                                            : kQueryResultRank};
  }
  return choose_access_path(item.builder->result.target,
                            item.source.is_outer ? item.outer_conjuncts : conjuncts_, known_sources,
                            state_.policy);
}

// Returns `call`, the sources of its arguments, and those that are connected to them by a condition
// or an argument among the sources before it.
SourceSet FromClause::find_call_inputs(const Item& call) const {
  std::vector<SourceSet> edges;
  for (const Item& item : std::span(items_).first(&call - items_.data())) {
    edges.push_back(item.bit | item.required_sources |
                    (item.source.is_outer ? item.earlier_sources : 0));
  }
  for (const ExpressionPointer& conjunct : conjuncts_) {
    if ((conjunct->sources & ~call.earlier_sources) == 0) {
      edges.push_back(conjunct->sources);
    }
  }
  SourceSet inputs = call.bit | call.required_sources;
  for (const ExpressionPointer& conjunct : call.outer_conjuncts) {
    inputs |= conjunct->sources;
  }
  for (SourceSet previous = 0; std::exchange(previous, inputs) != inputs;) {
    for (const SourceSet edge : edges) {
      inputs |= (edge & inputs) != 0 ? edge : 0;
    }
  }
  return inputs;
}

// Such a source, like the target of UPDATE ... FROM, would only repeat the calls.
void FromClause::postpone_unconnected_sources() {
  const auto update_earlier_sources = [&] {
    SourceSet sources = 0;
    for (Item& item : items_) {
      item.earlier_sources = std::exchange(sources, sources | item.bit);
    }
  };
  update_earlier_sources();
  for (auto call = items_.begin(); call != items_.end(); ++call) {
    if (call->is_volatile_call()) {
      const SourceSet inputs = find_call_inputs(*call);
      std::stable_partition(items_.begin(), call + 1,
                            [&](const Item& item) { return (item.bit & inputs) != 0; });
      update_earlier_sources();
    }
  }
}

// It follows the sources that are written before it, except a table whose key it computes, and each
// table of which constants select one row.
int FromClause::rank_volatile_call(const Item& item, SourceSet known_sources) const {
  const bool waits_for_source = std::ranges::any_of(items_, [&](const Item& other) {
    const bool needs_key = other.builder && !choose_path(other, known_sources).has_key() &&
                           choose_path(other, known_sources | item.bit).has_key();
    return (other.bit & known_sources) == 0 &&
           (((other.bit & item.earlier_sources) != 0 && !needs_key) ||
            (other.builder && !other.source.is_outer && selects_one_row(choose_path(other, 0))));
  });
  return waits_for_source ? -1 : kQueryResultRank;
}

// Otherwise the call would be repeated for each row of `item`. That may still come first if it has
// at most one row, or selects the rows of a table before the call, which would otherwise be
// scanned.
bool FromClause::waits_for_volatile_call(const Item& item, SourceSet known_sources) const {
  const auto call = std::ranges::find_if(items_, [&](const Item& other) {
    return (other.bit & item.earlier_sources & ~known_sources) != 0 && other.is_volatile_call();
  });
  if (call == items_.end()) {
    return false;
  }
  if (item.builder) {
    const AccessPath path = choose_path(item, known_sources);
    if (!path.has_key()) {
      return true;
    }
    if (selects_one_row(path)) {
      return false;
    }
  } else if (item.source.is_lateral) {
    return true;
  }
  return std::ranges::none_of(items_, [&](const Item& other) {
    return (other.bit & call->earlier_sources & ~known_sources) != 0 && other.builder &&
           !choose_path(other, known_sources).has_key() &&
           choose_path(other, known_sources | item.bit).has_key();
  });
}

// Always takes the source with the best key next. A left join stays after all that precede it.
void FromClause::plan_joins() {
  // As in PostgreSQL, the other conditions are tested first.
  const auto postpone_effects = [](ExpressionList& conjuncts) {
    std::stable_partition(conjuncts.begin(), conjuncts.end(),
                          std::not_fn(&SqlExpression::has_effect));
  };
  postpone_effects(conjuncts_);
  postpone_unconnected_sources();
  SourceSet inner_sources = 0;
  for (Item& item : items_) {
    postpone_effects(item.outer_conjuncts);
    inner_sources |= item.source.is_outer ? 0 : item.bit;
  }
  // Such a table can only come first.
  const auto is_keyless = [&](const Item& item) {
    const SourceSet others = &item == items_.data() ? inner_sources : ~SourceSet{0};
    return items_.size() > 1 && item.builder && !item.source.is_outer &&
           !waits_for_volatile_call(item, 0) && !choose_path(item, others & ~item.bit).has_key();
  };
  SourceSet known_sources = 0;
  for (auto next = items_.begin(); next != items_.end(); ++next) {
    auto best = next;
    AccessPath best_path = choose_path(*next, known_sources);
    for (auto item = next + 1; item != items_.end(); ++item) {
      if (item->source.is_outer || (item->required_sources & ~known_sources) != 0 ||
          waits_for_volatile_call(*item, known_sources)) {
        continue;
      }
      if (AccessPath path = choose_path(*item, known_sources); path.rank > best_path.rank) {
        best = item;
        best_path = std::move(path);
      }
    }
    if (const auto keyless = std::find_if(next, items_.end(), is_keyless);
        keyless != items_.end() && known_sources == 0) {
      best = keyless;
      best_path = choose_path(*best, 0);
    }
    std::rotate(next, best, best + 1);
    if (next->builder) {
      if (!best_path.has_key() && next != items_.begin()) {
        next->source.is_hashed = true;
        best_path = choose_path(*next, 0);
      }
      TableOperation& read = next->builder->result;
      read.access = std::move(best_path);
      if (read.access.fallback) {
        state_.plan.add_fallback(*read.access.fallback);
      }
      if (read.access.kind != KeyKind::kPrimary) {
        read.variable_offset = scope_.allocate_entries(read.target.table->columns.size());
      }
    }
    known_sources |= next->bit;
    assign_conjuncts(*next, known_sources,
                     std::all_of(next + 1, items_.end(),
                                 [](const Item& item) { return item.is_in_select_list; }));
  }
}

void FromClause::assign_conjuncts(Item& item, SourceSet known_sources, bool is_last) {
  const auto is_waiting = [&](const ExpressionPointer& conjunct) {
    // A function must not be called if a constant condition excludes all rows.
    return (conjunct->sources & ~known_sources) != 0 || (conjunct->is_volatile && !is_last) ||
           (item.source.call && conjunct->is_constant());
  };
  const auto ready_begin = std::stable_partition(conjuncts_.begin(), conjuncts_.end(), is_waiting);
  const ExpressionList ready_conjuncts(ready_begin, conjuncts_.end());
  conjuncts_.erase(ready_begin, conjuncts_.end());
  if (item.source.is_outer) {
    item.source.filter = ready_conjuncts;
  }
  for (const ExpressionPointer& conjunct :
       item.source.is_outer ? item.outer_conjuncts : ready_conjuncts) {
    if ((conjunct->sources & ~known_sources) != 0) {
      throw SqlError(sqlstate::kUndefinedTable, "the ON clause refers to a table outside its join");
    }
    item.conjuncts.push_back(conjunct);
    if (conjunct->sources == item.bit) {
      push_into_subquery(conjunct, item.source);
    }
    const AccessPath* access = item.builder ? &item.builder->result.access : nullptr;
    if (access != nullptr && std::ranges::count(access->implied_conjuncts, conjunct) > 0) {
      continue;
    }
    const bool has_one_row = access != nullptr && selects_one_row(*access);
    const ExpressionPointer filter = has_one_row ? conjunct : convert_long_list(conjunct);
    const bool is_pushed =
        access != nullptr && filter->is_pushable(item.bit) &&
        (!item.source.is_hashed || (filter->sources & ~item.bit) == 0) &&
        (filter->node_count <= kMaxRepeatedNodeCount || !access->has_several_keys());
    (is_pushed ? item.builder->filter : item.source.join_filter).push_back(filter);
    if (item.source.is_hashed && !is_pushed) {
      add_hash_key(*filter, item.bit, item.source);
    }
  }
}

TableOperationBuilder* FromClause::find_single_read() {
  return items_.size() == 1 && items_[0].builder && items_[0].source.join_filter.empty()
             ? &*items_[0].builder
             : nullptr;
}

std::vector<TableReference> FromClause::list_tables(const std::vector<std::string>& aliases) const {
  std::vector<TableReference> tables;
  for (const Item& item : items_) {
    if (item.builder && (aliases.empty() || std::ranges::count(aliases, item.source.alias) > 0)) {
      tables.push_back(item.builder->result.target);
    }
  }
  return tables;
}

bool FromClause::is_determined_by(const SqlExpression& column, const ExpressionList& keys) const {
  const auto item = std::ranges::find(items_, column.sources, &Item::bit);
  if (!item->builder) {
    return false;
  }
  const TableReference& table = item->builder->result.target;
  return std::ranges::all_of(table.table->get_primary_key_columns(), [&](std::uint16_t index) {
    return std::ranges::any_of(keys, [&](const ExpressionPointer& key) {
      return is_same_expression(*key, *table.reference_value(index));
    });
  });
}

void FromClause::add_read_by_key(Item& item) {
  TableOperationBuilder builder = *item.builder;
  builder.filter.clear();
  builder.row_limit = nullptr;
  const TableReference& table = builder.result.target;
  builder.result.access = {.kind = KeyKind::kPrimary};
  for (const std::uint16_t index : table.get_definition().key_columns) {
    builder.result.access.key_columns.push_back({index, {table.reference_column(index)}});
  }
  builder.fetch_columns(item.conjuncts);
  item.source.read_by_key = std::move(builder).build_operation();
  item.source.conjuncts = item.conjuncts;
}

void FromClause::build_sources(ExpressionList needed_values, Query& query) {
  const auto add_needed = [&](const ExpressionList& values) {
    needed_values.insert(needed_values.end(), values.begin(), values.end());
  };
  if (query.lock_wait == LockWait::kSkip && (items_.size() != 1 || !items_[0].builder)) {
    throw_unsupported("SKIP LOCKED in a query that does not read exactly one table");
  }
  query.filter = conjuncts_;
  query.sources.resize(items_.size());
  for (std::size_t index = items_.size(); index-- > 0;) {
    Item& item = items_[index];
    add_needed(item.source.join_filter);
    add_needed(item.source.filter);
    add_needed(item.source.call ? item.source.call->operands : ExpressionList());
    if (item.builder) {
      TableOperation& read = item.builder->result;
      if (query.locks_rows &&
          (read.access.kind != KeyKind::kPrimary || query.lock_wait != LockWait::kBlock)) {
        for (const std::uint16_t column_index : read.target.get_definition().key_columns) {
          needed_values.push_back(read.target.reference_column(column_index));
        }
      }
      item.builder->fetch_columns(needed_values);
      if (query.lock_wait == LockWait::kSkip) {
        add_read_by_key(item);
      }
      // The arguments of this read come from the sources before it.
      add_needed(item.builder->filter);
      add_needed(read.access.implied_conjuncts);
      for (const KeyBound& bound : {read.access.lower_bound, read.access.upper_bound}) {
        add_needed(bound.value ? ExpressionList{bound.value} : ExpressionList());
      }
      item.source.read = std::move(*item.builder).build_operation();
    }
    query.sources[index] = std::move(item.source);
  }
}

}  // namespace tessdb::gateway

// The members of StatementCompiler that compile the reads and writes of tables.

#include "engine/program/expression_rewriting.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/routine/statement_compiler.h"

namespace tessdb::gateway {
namespace {

bool has_single_row_per_key(const AccessPath& access) {
  return access.kind == KeyKind::kPrimary || access.kind == KeyKind::kUnique;
}

ExpressionList select_values(const ExpressionList& row, std::size_t offset,
                             std::span<const std::uint16_t> columns) {
  ExpressionList values;
  for (const std::uint16_t column_index : columns) {
    values.push_back(row[offset + column_index]);
  }
  return values;
}

// Returns the values by which `plan` selects its row, or none for a range.
ExpressionList select_key(const TableOperation& plan, const ExpressionList& row) {
  const Table& table = plan.target.get_definition();
  return plan.access.kind == KeyKind::kPrimary
             ? select_values(row, plan.target.offset, table.key_columns)
         : plan.access.kind == KeyKind::kUnique
             ? select_values(row, plan.variable_offset,
                             table.unique_keys[plan.access.unique_key_index].columns)
             : ExpressionList();
}

// Returns true if the stored value equals the key that has selected it, in every respect.
bool is_exact_key_column(const TableOperation& plan, std::size_t row_index) {
  return plan.access.kind != KeyKind::kUnique &&
         std::ranges::any_of(plan.access.key_columns, [&](const KeyColumn& column) {
           const SqlType type = plan.target.table->columns[column.column_index].type;
           return plan.target.offset + column.column_index == row_index &&
                  (type.is_integer() || type.get_category() == TypeCategory::kString);
         });
}

// Only the type of a column is known here. Each use of a value gives it its type.
SqlType get_result_type(const TableOperation& plan, std::size_t row_index) {
  const std::vector<SqlColumn>& columns = plan.target.table->columns;
  return row_index - plan.target.offset < columns.size()
             ? columns[row_index - plan.target.offset].type
             : SqlType();
}

}  // namespace

SymbolicRows StatementCompiler::read_table(const Query& query, const TableOperation& read,
                                           const SymbolicRow& input) {
  if (query.lock_wait != LockWait::kBlock) {
    throw NotCompilable{"it has NOWAIT or SKIP LOCKED"};
  }
  // For a client's own statement, the general path has better ways to read a large range.
  if (!read.access.is_in_one_partition() && compilation_.call_depth == 0) {
    throw NotCompilable{
        fmt::format("it reads {} from all partitions", read.target.table->get_name())};
  }
  SymbolicRows rows;
  for (SymbolicRow& keyed : list_keys(read, input)) {
    std::ranges::move(
        add_table_operation(query, read, bind_template(read.operation, std::move(keyed))),
        std::back_inserter(rows));
  }
  return rows;
}

SymbolicRows StatementCompiler::write_table(const Query& query, const SymbolicRows& inputs) {
  const TableOperation& write = *query.write;
  const bool is_insert = write.kind == StatementKind::kInsert;
  const std::string& name = write.target.table->get_name();
  if (compilation_.is_speculative) {
    throw NotCompilable{"a function that writes is called in a subquery, or for several rows"};
  }
  if (!write.time_zone_checks.empty() || !write.access.is_in_one_partition()) {
    throw NotCompilable{fmt::format("the gateway must check the rows of {}", name)};
  }
  // A join can find a row twice.
  if (inputs.size() > 1 && !is_insert && query.sources.size() > 1) {
    throw NotCompilable{fmt::format("a join selects several rows of {} for a write", name)};
  }
  if (query.writes_each_row &&
      inputs.size() * std::max<std::size_t>(query.inserted_rows.size(), 1) > 1) {
    throw NotCompilable{
        fmt::format("a function must see the earlier rows that a statement writes to {}", name)};
  }
  SymbolicRows keyed_rows;
  const auto speculation = begin_speculation(compilation_, inputs.size() > 1);
  for (SymbolicRow input : inputs) {
    for (const ExpressionList& values : query.inserted_rows) {
      keyed_rows.push_back(bind_inserted_row(write, values, input));
    }
    if (!is_insert) {
      compile_stages(write.stages, input);
      std::ranges::move(list_keys(write, input), std::back_inserter(keyed_rows));
    }
  }
  std::erase_if(keyed_rows, [](const SymbolicRow& row) { return is_literal(row.presence, false); });
  if (keyed_rows.size() > 1 && (write.conflict || (write.adds_unique_entries && !is_insert))) {
    throw NotCompilable{fmt::format(
        "one statement changes unique keys or handles conflicts for several rows of {}", name)};
  }
  if (keyed_rows.size() == 1 && is_insert &&
      (write.conflict || (detects_duplicates_ && &query == &plan_.get_main_query()))) {
    return insert_unless_conflicting(query, keyed_rows[0]);
  }
  // All subqueries precede the first write.
  std::vector<PendingOperation> operations;
  for (SymbolicRow& keyed : keyed_rows) {
    operations.push_back(bind_template(write.operation, std::move(keyed)));
  }
  SymbolicRows rows;
  for (PendingOperation& pending : operations) {
    std::ranges::move(add_table_operation(query, write, std::move(pending)),
                      std::back_inserter(rows));
  }
  return rows;
}

// Stores each combination of key values where the templates expect it.
SymbolicRows StatementCompiler::list_keys(const TableOperation& plan, const SymbolicRow& input) {
  const std::size_t offset =
      plan.access.kind == KeyKind::kUnique ? plan.variable_offset : plan.target.offset;
  SymbolicRows rows = {input};
  for (const KeyColumn& column : plan.access.key_columns) {
    const SymbolicRows values = list_key_values(column, input);
    SymbolicRows combinations;
    for (const SymbolicRow& row : rows) {
      for (const SymbolicRow& value : values) {
        builder_.count_work(row.values.size());
        const ExpressionPointer presence =
            value.presence == input.presence ? row.presence
            : row.presence == input.presence ? value.presence
                                             : builder_.narrow_guard(row.presence, value.presence);
        combinations.emplace_back(SymbolicRow{presence, row.values})
            .values[offset + column.column_index] = value.values[0];
      }
    }
    rows = std::move(combinations);
  }
  return rows;
}

// Returns distinct values.
SymbolicRows StatementCompiler::list_key_values(const KeyColumn& column, const SymbolicRow& input) {
  const ExpressionPointer& guard = input.presence;
  const ExpressionPointer& first = column.values[0];
  const auto speculation = begin_speculation(compilation_, true);
  if (column.values.size() == 1 && !first->type.is_array) {
    return {{guard, {bind_value(first, input.values, guard)}}};
  }
  call_values_.clear();
  if (column.values.size() == 1 && !first->has_call) {
    const ExpressionPointer array = bind_value(first, input.values, guard);
    const bool is_distinct = array->is_function(SqlFunction::kScalar) &&
                             get_scalar_function(array->index).name == "$list_prefixes";
    if (is_distinct || (array->sources == 0 && !array->is_function(SqlFunction::kMakeArray))) {
      return list_bound_array(
          is_distinct ? array
                      : relabel_type(make_scalar_call("$distinct_elements", {array}), array->type),
          &column, guard);
    }
  }
  SymbolicRows values;
  for (const ExpressionPointer& value : column.values) {
    std::ranges::move(value->type.is_array
                          ? list_array(value, input.values, guard)
                          : SymbolicRows{{guard,
                                          {builder_.evaluate_value(
                                              bind_value(value, input.values, guard), guard)}}},
                      std::back_inserter(values));
  }
  for (std::size_t index = values.size(); index-- > 1;) {
    ExpressionList repetitions;
    for (const SymbolicRow& earlier : std::span(values).first(index)) {
      repetitions.push_back(
          conjoin(earlier.presence == guard ? make_boolean(true) : earlier.presence,
                  compare_symbols(Opcode::kEqual, earlier.values[0], values[index].values[0])));
    }
    values[index].presence =
        builder_.narrow_guard(values[index].presence, negate(disjoin(repetitions)));
  }
  return values;
}

SymbolicRow StatementCompiler::bind_inserted_row(const TableOperation& write,
                                                 const ExpressionList& values, SymbolicRow input) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    const ExpressionPointer value = bind_value(values[index], input.values, input.presence);
    input.values[write.variable_offset + index] =
        write.stages.empty() ? value : builder_.evaluate_value(value, input.presence);
  }
  compile_stages(write.stages, input);
  // The operation itself evaluates each value, unless a conflict skips it.
  for (std::size_t index = 0; (write.conflict || detects_duplicates_) && index < values.size();
       ++index) {
    ExpressionPointer& value = input.values[write.variable_offset + index];
    value = builder_.evaluate_in_cluster(value, input.presence);
  }
  for (const std::uint16_t index : write.target.get_definition().key_columns) {
    input.values[write.target.offset + index] = input.values[write.variable_offset + index];
  }
  for (const GatewayCheck& check : write.proposed_row_checks) {
    const ExpressionPointer is_valid = builder_.evaluate_in_cluster(
        bind_value(check.condition, input.values, input.presence), input.presence);
    builder_.add_bailout(conjoin(input.presence, test_truth(negate(is_valid))), {""});
  }
  return input;
}

// For ON CONFLICT, and for an INSERT whose duplicate an exception handler catches.
SymbolicRows StatementCompiler::insert_unless_conflicting(const Query& query,
                                                          const SymbolicRow& input) {
  const TableOperation& write = *query.write;
  const SqlTable& table = *write.target.table;
  const Table& definition = *table.definition;
  if (write.conflict && write.conflict->existing_row_read) {
    throw NotCompilable{write.conflict->stages.empty()
                            ? "ON CONFLICT applies a function of the gateway to a column"
                            : "ON CONFLICT has a volatile value or calls a trigger"};
  }
  std::vector<OutputColumn> key_columns;
  for (const std::uint16_t index : definition.key_columns) {
    key_columns.push_back({"", table.columns[index].type});
  }
  SymbolicRows conflicts;
  const auto add_lookup = [&](KeySelector key, std::span<const std::uint16_t> columns) {
    for (const ExpressionPointer& value :
         select_values(input.values, write.variable_offset, columns)) {
      key.values.push_back(builder_.lower_value(value, input.presence));
    }
    Operation lookup{OperationKind::kRead, table.get_name(), std::move(key)};
    std::ranges::transform(definition.schema.primary_key,
                           std::back_inserter(lookup.returned_values),
                           [](const std::string& name) { return column(name); });
    const std::uint32_t index = builder_.add_operation(std::move(lookup), input.presence);
    builder_.get_result().step_sources.push_back(
        {SingleProgram::StepSource::Kind::kUnknown, input.presence});
    SymbolicRow& row = conflicts.emplace_back(SymbolicRow{builder_.test_row(index)});
    for (const OutputColumn& key_column : key_columns) {
      row.values.push_back(
          builder_.reference_result({index, 0, row.values.size()}, key_column.type));
    }
  };
  exclude_written_rows(
      write,
      write.finders.empty() && write.conflict ? select_key(write, input.values) : ExpressionList(),
      input.presence);
  if (!write.conflict && !table.has_hidden_key()) {
    add_lookup({}, definition.key_columns);
  }
  for (std::size_t index = 0; index < definition.unique_keys.size(); ++index) {
    if (!definition.schema.unique_keys[index].is_ready) {
      throw NotCompilable{"a unique key is being built"};
    }
    if (!write.conflict ||
        std::ranges::count(write.finders, index, &UniqueKeyFinder::unique_key_index) > 0) {
      add_lookup(by_unique_key(definition.schema.unique_keys[index].name, {}),
                 definition.unique_keys[index].columns);
    }
  }
  const SymbolicRow conflict = builder_.select_first_row(conflicts, key_columns, input.presence);
  check_proposed_row(write, input.values, conflict.presence);
  is_duplicate_ = write.conflict ? is_duplicate_ : conflict.presence;

  std::vector<PendingOperation> operations;
  operations.push_back(bind_template(
      write.conflict && write.conflict->handles_primary_key ? write.conflict->operation
                                                            : write.operation,
      {builder_.narrow_guard(input.presence, negate(conflict.presence)), input.values}));
  if (write.conflict && write.conflict->update) {
    SymbolicRow existing{conflict.presence, input.values};
    for (std::size_t index = 0; index < key_columns.size(); ++index) {
      existing.values[write.target.offset + definition.key_columns[index]] = conflict.values[index];
    }
    operations.push_back(bind_template(write.conflict->update, std::move(existing)));
  }
  SymbolicRows rows;
  for (PendingOperation& pending : operations) {
    rows.push_back(add_table_operation(query, write, std::move(pending))[0]);
  }
  for (std::size_t index = 0; rows.size() > 1 && index < input.values.size(); ++index) {
    rows[0].values[index] =
        choose_value(rows[0].presence, rows[0].values[index], rows[1].values[index]);
  }
  return {{test_any_row(rows), rows[0].values}};
}

// A violated NOT NULL or CHECK takes precedence over a conflict.
void StatementCompiler::check_proposed_row(const TableOperation& write, const ExpressionList& row,
                                           const ExpressionPointer& guard) {
  const TableSchema& schema = write.target.table->get_schema();
  ExpressionList violations;
  for (std::size_t index = 0; index < schema.columns.size() && !is_literal(guard, false); ++index) {
    if (!schema.columns[index].is_nullable) {
      violations.push_back(test_null(row[write.variable_offset + index]));
    }
  }
  for (std::size_t index = 0; index < schema.checks.size() && !is_literal(guard, false); ++index) {
    const ExpressionPointer condition =
        write.target.import_condition(schema.checks[index].condition, write.variable_offset);
    violations.push_back(
        compare_symbols(Opcode::kEqual, bind_value(condition, row, guard), make_boolean(false)));
  }
  builder_.add_bailout(conjoin(guard, disjoin(violations)), {""});
}

StatementCompiler::PendingOperation StatementCompiler::bind_template(const TemplatePointer& source,
                                                                     SymbolicRow input) {
  PendingOperation pending{std::move(input), source->operation, source};
  source->add_marker(pending.operation);
  const ExpressionPointer& guard = pending.input.presence;
  const std::vector<ExpressionNode>& limit = source->operation.row_limit.get_nodes();
  std::vector<Expression> arguments;
  for (const OperationTemplate::Argument& argument : source->arguments) {
    const auto speculation = begin_speculation(
        compilation_, argument.branch || argument.defers_error || !argument.value->is_volatile);
    const ExpressionPointer value = bind_value(argument.value, pending.input.values, guard);
    if (!limit.empty() && limit[0].index == arguments.size()) {
      pending.row_limit = find_integer(value);
    }
    arguments.push_back(builder_.lower_value(value, guard));
    pending.arguments.push_back(value);
  }
  visit_expressions(pending.operation, [&](Expression& expression) {
    std::vector<ExpressionNode> nodes;
    for (const ExpressionNode& node : expression.get_nodes()) {
      if (node.opcode == Opcode::kParameter) {
        std::ranges::copy(arguments[node.index].get_nodes(), std::back_inserter(nodes));
      } else {
        nodes.push_back(node);
      }
      builder_.count_work(
          node.opcode == Opcode::kParameter ? arguments[node.index].get_nodes().size() : 1);
    }
    expression = nodes.empty() ? Expression() : Expression(std::move(nodes));
  });
  return pending;
}

SymbolicRows StatementCompiler::add_table_operation(const Query& query, const TableOperation& plan,
                                                    PendingOperation pending) {
  const bool is_write = plan.kind != StatementKind::kSelect;
  const ExpressionList key = select_key(plan, pending.input.values);
  const ExpressionList primary_key = plan.access.kind == KeyKind::kPrimary ? key : ExpressionList();
  const ExpressionPointer& guard = pending.input.presence;
  exclude_written_rows(plan, primary_key, guard);

  const bool needs_only_count = is_write && !query.returns_rows && query.triggers.empty();
  std::uint32_t bound =
      has_single_row_per_key(plan.access) || needs_only_count ? 1 : builder_.get_bound(&plan);
  const bool can_exceed_bound = !has_single_row_per_key(plan.access) && !needs_only_count &&
                                pending.row_limit.value_or(INT64_MAX) > bound;
  bound = std::min<std::int64_t>(bound, pending.row_limit.value_or(bound));
  if (Expression& limit = pending.operation.row_limit; can_exceed_bound && !is_write) {
    limit = limit.is_empty() ? Expression(bound + 1) : minimum(limit, bound + 1);
  }
  const std::uint32_t index = builder_.add_operation(std::move(pending.operation), guard);
  if (can_exceed_bound) {
    builder_.add_bailout(builder_.test_row(index, bound),
                         {fmt::format("a query finds more than {} rows of {}", kMaxRowBound,
                                      plan.target.table->get_name()),
                          &plan});
  }

  SingleProgram& program = builder_.get_result();
  program.step_sources.push_back({SingleProgram::StepSource::Kind::kStep, guard, index, &plan,
                                  pending.source, std::move(pending.arguments), query.locks_rows});
  if (const bool finds_written_row =
          query.write && plan.target.source == query.write->target.source;
      finds_written_row && !key.empty() && std::ranges::all_of(key, &SqlExpression::is_constant)) {
    SingleProgram::KnownKey known_key{&plan};
    for (const ExpressionPointer& value : key) {
      known_key.values.push_back(builder_.evaluate_value(value, guard));
    }
    program.known_keys.push_back(std::move(known_key));
  }
  if (is_write) {
    if (compilation_.handler_count == 0 && !compilation_.has_notice) {
      program.unhandled_writes.insert(index);
    }
    if (std::ranges::any_of(compilation_.writes, &TableOperation::adds_unique_entries,
                            &Compilation::Write::operation)) {
      program.writes_after_unique_entries.insert(index);
    }
    compilation_.writes.push_back({&plan, primary_key, builder_.test_row(index)});
  }

  SymbolicRows rows;
  for (std::uint32_t row_index = 0; row_index < bound; ++row_index) {
    builder_.count_work(pending.input.values.size());
    SymbolicRow& row =
        rows.emplace_back(SymbolicRow{builder_.test_row(index, row_index), pending.input.values});
    row.count = needs_only_count ? builder_.reference_result({index}) : nullptr;
    for (std::uint32_t position = 0; position < plan.result_indexes.size(); ++position) {
      // A later write of the same row is routed best by the key that found it.
      if (const std::size_t row_position = plan.result_indexes[position];
          !is_exact_key_column(plan, row_position)) {
        row.values[row_position] = builder_.reference_result({index, row_index, position},
                                                             get_result_type(plan, row_position));
      }
    }
  }
  return rows;
}

// The cluster would let the operation see writes that SQL hides from it.
void StatementCompiler::exclude_written_rows(const TableOperation& plan, const ExpressionList& key,
                                             const ExpressionPointer& guard) {
  const std::string& name = plan.target.table->get_name();
  const bool can_remove_unique_value =
      plan.kind == StatementKind::kDelete || !plan.updated_unique_columns.empty();
  for (std::size_t index = 0; index < compilation_.writes.size(); ++index) {
    const Compilation::Write& write = compilation_.writes[index];
    if (write.operation->target.table != plan.target.table) {
      continue;
    }
    builder_.add_bailout(
        conjoin(write.is_undone, guard),
        {fmt::format("a handler accesses {} after an error has undone a write of it", name)});
    // The cluster checks unique keys only after all operations.
    if (write.operation->adds_unique_entries && can_remove_unique_value &&
        index < finished_writes_.end) {
      builder_.add_bailout(
          conjoin(write.has_written, guard),
          {fmt::format("it adds a value of a unique key of {} and then removes one", name)});
    }
    // All queries of a statement see the rows as they were before it.
    if (!finished_writes_.contains(index) && !compilation_.hidden_writes.contains(index)) {
      continue;
    }
    if (write.key.empty() || key.empty()) {
      throw NotCompilable{
          fmt::format("it accesses rows of {} that the same statement may have written", name)};
    }
    ExpressionPointer is_same_row = conjoin(write.has_written, guard);
    for (std::size_t position = 0; position < key.size(); ++position) {
      is_same_row =
          conjoin(is_same_row, compare_symbols(Opcode::kEqual, key[position], write.key[position]));
    }
    builder_.add_bailout(is_same_row, {""});
  }
}

}  // namespace tessdb::gateway

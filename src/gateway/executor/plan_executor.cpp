#include "gateway/executor/plan_executor.h"

#include <set>

#include "gateway/executor/row_pipeline.h"

namespace tessdb::gateway {
namespace {

using Mode = SqlTransaction::Mode;

// For statements such as `RETURNING *, id`. Each copy takes one ValueView per row.
constexpr std::size_t kMaxFixedSizeCopyCount = 4;

// Returns true if `output` can be much larger than the reply of the cluster, which is all that a
// commit reserves memory for. Precondition: all of its values are columns.
bool can_exceed_reply_size(const OutputPlan& output) {
  std::set<std::size_t> column_indexes;
  std::size_t copy_count = 0;
  return std::ranges::any_of(output.values, [&](const auto& value) {
    return !column_indexes.insert(value->index).second &&
           (is_string_type(value->type.get_info().value_type) ||
            ++copy_count > kMaxFixedSizeCopyCount);
  });
}

// Computing a value, a very wide row or a very large output can fail.
bool has_infallible_values(const OutputPlan& output) {
  return output.values.size() <= kMaxBufferedRowBytes / kMaxRowSize &&
         std::ranges::all_of(
             output.values,
             [](const auto& value) { return value->kind == SqlExpression::Kind::kColumn; }) &&
         !can_exceed_reply_size(output);
}

// Returns true if `query` only passes on or aggregates the result of a WITH query, and cannot fail.
bool is_infallible_summary(const Query& query) {
  const OutputPlan& output = query.output;
  const auto is_infallible = [](const Aggregate& aggregate) {
    const SqlExpression& argument = *aggregate.argument;
    const bool can_overflow =
        aggregate.kind == AggregateKind::kSum && !argument.type.is_integer() &&
        (argument.type.id != SqlTypeId::kNumeric ||
         argument.type.precision.value_or(kMaxDecimalDigitCount) > kMaxDecimalDigitCount / 2);
    return !aggregate.is_distinct && !can_overflow &&
           (argument.kind == SqlExpression::Kind::kColumn ||
            argument.kind == SqlExpression::Kind::kLiteral);
  };
  return !query.write && query.filter.empty() && query.sources.size() == 1 &&
         !query.sources[0].read && query.sources[0].join_filter.empty() &&
         output.group_keys.empty() && output.group_filter.empty() && !output.is_distinct &&
         output.sort_keys.empty() && !output.limit && !output.offset &&
         has_infallible_values(output) &&
         output.aggregates.size() < kMaxBufferedRowBytes / kMaxRowSize &&
         std::ranges::all_of(output.aggregates, is_infallible);
}

// Returns true if nothing can fail after the write of `query`, so that it needs no dry run.
bool can_commit_with_write(const Plan& plan, const Query& query) {
  if (query.write->has_gateway_checks() || !has_infallible_values(query.output)) {
    return false;
  }
  // Every insert between a dry run and the commit would conflict with a range write.
  return &query == &plan.get_main_query() ||
         (&query + 1 == &plan.get_main_query() && !query.write->access.is_in_one_partition() &&
          is_infallible_summary(plan.get_main_query()));
}

class PlanExecutor {
 public:
  PlanExecutor(const Plan& plan, const ExecutionContext& context)
      : plan_(plan), context_(context) {}

  std::uint64_t run_queries(RowSink sink) {
    std::size_t result_bytes = 0;
    for (const Query& query : std::span(plan_.queries).first(plan_.queries.size() - 1)) {
      RowBuffer rows(query.output.columns.size());
      run_query(query, [&](RowView row) {
        rows.add_row(row);
        if (context_.transaction.get_commit_epoch()) {
          return;
        }
        check_buffer_size(rows.get_byte_count(), "a WITH query");
        check_buffer_size(result_bytes + rows.get_byte_count(), "the WITH clause",
                          kMaxWithQueryBytes);
      });
      result_bytes += rows.get_byte_count();
      results_.push_back(std::move(rows));
      context_.transaction.finish_query();
    }
    return run_query(plan_.get_main_query(), sink);
  }

 private:
  std::uint64_t run_query(const Query& query, RowSink sink) {
    RowPipeline pipeline(query, context_.evaluator, sink);
    RowBuffer rows(query.row_width);
    if (!pipeline.is_complete() && context_.evaluator.check_predicates(query.filter, {})) {
      rows.add_null_row();
    }
    for (const Source& source : query.sources) {
      if (&source == &query.sources.back() && !query.write) {
        join_source(query, source, rows, [&](RowView row) {
          pipeline.add_row(row);
          return !pipeline.is_complete();
        });
        return pipeline.finish_rows();
      }
      RowBuffer joined_rows(query.row_width);
      join_source(query, source, rows, [&](RowView row) {
        joined_rows.add_row(row);
        check_buffer_size(joined_rows.get_byte_count(), query.write ? "the write" : "the join");
        return true;
      });
      rows = std::move(joined_rows);
    }
    if (query.write) {
      write_rows(query, rows, pipeline);
    } else if (rows.size() > 0) {
      pipeline.add_row(rows[0]);
    }
    return pipeline.finish_rows();
  }

  // `consume` returns false if it needs no more rows.
  void join_source(const Query& query, const Source& source, const RowBuffer& inputs,
                   absl::FunctionRef<bool(RowView)> consume) {
    ExpressionEvaluator& evaluator = context_.evaluator;
    std::vector<bool> is_matched(source.is_outer ? inputs.size() : 0);
    const auto consume_joined = [&](RowView row) {
      return !evaluator.check_predicates(source.filter, row) || consume(row);
    };
    const auto consume_candidate = [&](std::size_t input_index, RowView row) {
      if (!evaluator.check_predicates(source.join_filter, row)) {
        return true;
      }
      if (source.is_outer) {
        is_matched[input_index] = true;
      }
      return consume_joined(row);
    };
    if (source.read) {
      read_table(query, source, inputs, consume_candidate);
    } else {
      read_query_result(source, inputs, consume_candidate);
    }
    for (std::size_t index = 0; index < is_matched.size(); ++index) {
      if (!is_matched[index]) {
        consume_joined(inputs[index]);
      }
    }
  }

  void read_table(const Query& query, const Source& source, const RowBuffer& inputs,
                  RowConsumer consume) {
    const bool is_only_request = is_single_read(plan_, context_);
    TableExecutor executor(*source.read, context_, inputs, consume);
    if (is_only_request && inputs.size() > 0 && source.read->access.kind == KeyKind::kScan) {
      return executor.scan_snapshot();
    }
    if (is_only_request) {
      executor.disable_tracking();
    }
    // The gateway itself retries a statement that is a whole transaction.
    if (query.locks_rows && context_.may_lock_rows && !context_.is_whole_transaction) {
      executor.enable_row_locks();
    }
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      executor.add_keyed_steps(index);
    }
    executor.flush_steps(is_only_request ? Mode::kCommit : Mode::kDryRun);
  }

  void read_query_result(const Source& source, const RowBuffer& inputs, RowConsumer consume) {
    const RowBuffer& result = results_[source.query_index];
    std::vector<ValueView> row;
    for (std::size_t input_index = 0; input_index < inputs.size(); ++input_index) {
      row.assign(inputs[input_index].begin(), inputs[input_index].end());
      for (std::size_t index = 0; index < result.size(); ++index) {
        if (!context_.transaction.get_commit_epoch()) {
          context_.task.yield_periodically();
        }
        std::ranges::copy(result[index], row.begin() + static_cast<std::ptrdiff_t>(source.offset));
        if (!consume(input_index, row)) {
          return;
        }
      }
    }
  }

  void write_rows(const Query& query, const RowBuffer& inputs, RowPipeline& pipeline) {
    const auto consume = [&](std::size_t /*input_index*/, RowView row) {
      pipeline.add_row(row);
      return true;
    };
    TableExecutor executor(*query.write, context_, inputs, consume);
    context_.evaluator.expect_rows(inputs.size() *
                                   std::max<std::size_t>(query.inserted_rows.size(), 1));
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      if (query.kind != StatementKind::kInsert) {
        executor.add_keyed_steps(index);
      }
      for (const ExpressionList& values : query.inserted_rows) {
        executor.add_insertion(index, values);
      }
    }
    if (!executor.has_added_step()) {
      query.write->operation->check_constants(context_.evaluator);
    }
    const bool commits = context_.ends_transaction && can_commit_with_write(plan_, query);
    executor.flush_steps(commits ? Mode::kCommit : Mode::kDryRun);
  }

  const Plan& plan_;
  const ExecutionContext& context_;
  std::vector<RowBuffer> results_;  // Of the queries before the main one.
};

// Returns std::nullopt if a value is invalid. The statement fails only if it uses that value.
std::optional<std::vector<Value>> compute_program_parameters(const SingleProgram& program,
                                                             ExpressionEvaluator& evaluator) {
  try {
    std::shared_ptr<OperationTemplate::DeferredError> deferred;
    std::vector<Value> values = program.parameters->compute_arguments(evaluator, {}, deferred);
    return deferred ? std::nullopt : std::optional(std::move(values));
  } catch (const SqlError& error) {
    if (!error.is_data_exception()) {
      throw;
    }
    return std::nullopt;
  }
}

// `values` are those of the program's parameters.
Footprint get_lock_key(const SingleProgram::KnownKey& key, const std::vector<Value>& values) {
  const TableOperation& write = *key.write;
  const Table& table = write.target.get_definition();
  const bool is_unique_key = write.access.kind == KeyKind::kUnique;
  const std::size_t offset = is_unique_key ? write.variable_offset : write.target.offset;
  const std::vector<std::uint16_t>& columns =
      is_unique_key ? table.unique_keys[write.access.unique_key_index].columns : table.key_columns;
  std::vector<ValueView> row(offset + table.schema.columns.size());
  for (std::size_t index = 0; index < key.parameter_indexes.size(); ++index) {
    row[offset + columns[index]] = values[key.parameter_indexes[index]];
  }
  return is_unique_key ? get_unique_value_footprint(write, write.access.unique_key_index, row)
                       : get_row_footprint(write, row);
}

std::uint64_t run_single_program(const Plan& plan, const std::vector<Value>& values,
                                 const ExecutionContext& context, RowSink sink) {
  const SingleProgram& program = *plan.single_program;
  SqlTransaction::Request request{
      program.transaction,
      {values.begin(), values.begin() + static_cast<std::ptrdiff_t>(program.parameter_count)},
      plan.has_write()};
  for (const SqlTablePointer& table : plan.tables) {
    request.tables.push_back(table.get());
  }
  for (const SingleProgram::KnownKey& key : program.known_keys) {
    request.written_keys.push_back(get_lock_key(key, values));
  }
  const TransactionResult result = context.transaction.execute_request(std::move(request));
  const OperationResult& output = result[result.size() - 1];
  if (output.has_row() && plan.get_main_query().returns_rows) {
    sink(output.get_rows()[0]);
  }
  return output.get_row_count();
}

}  // namespace

bool is_single_read(const Plan& plan, const ExecutionContext& context) {
  const Query& query = plan.get_main_query();
  return context.is_whole_transaction && plan.queries.size() == 1 && query.sources.size() == 1 &&
         !query.write;
}

std::uint64_t execute_plan(const Plan& plan, const ExecutionContext& context, RowSink sink) {
  if (plan.single_program && context.is_whole_transaction) {
    if (const auto values = compute_program_parameters(*plan.single_program, context.evaluator)) {
      return run_single_program(plan, *values, context, sink);
    }
  }
  const bool has_write = plan.has_write();
  if (has_write) {
    context.transaction.record_write_statement();
  }
  if (!has_write && !plan.locks_rows()) {
    return PlanExecutor(plan, context).run_queries(sink);
  }
  // The statement can start again as long as the client has none of its rows.
  RowBuffer rows(plan.get_main_query().output.columns.size());
  const std::uint64_t row_count = PlanExecutor(plan, context).run_queries([&](RowView row) {
    rows.add_row(row);
    if (!context.transaction.get_commit_epoch()) {
      check_buffer_size(rows.get_byte_count(), "the result");
    }
  });
  if (has_write && context.ends_transaction) {
    context.transaction.commit();
  }
  context.transaction.admit_writers();  // The client may fetch slowly.
  for (std::size_t index = 0; index < rows.size(); ++index) {
    sink(rows[index]);
  }
  return row_count;
}

std::uint64_t execute_insertions(const Plan& plan, const ExecutionContext& context,
                                 absl::FunctionRef<bool()> read_record) {
  const Query& query = plan.get_main_query();
  RowBuffer inputs(query.row_width);
  inputs.add_null_row();
  const auto ignore_row = [](std::size_t /*input_index*/, RowView /*row*/) { return true; };
  TableExecutor executor(*query.write, context, inputs, ignore_row);
  std::uint64_t row_count = 0;
  for (; read_record(); ++row_count) {
    executor.add_insertion(0, query.inserted_rows[0]);
  }
  const bool commits = context.ends_transaction && !query.write->has_gateway_checks();
  executor.flush_steps(commits ? Mode::kCommit : Mode::kDryRun);
  if (context.ends_transaction) {
    context.transaction.commit();
  }
  return row_count;
}

}  // namespace tessdb::gateway

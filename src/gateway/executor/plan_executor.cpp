#include "gateway/executor/plan_executor.h"

#include <map>
#include <set>

#include "gateway/executor/generated_rows.h"
#include "gateway/executor/hash_join.h"
#include "gateway/executor/locking_reads.h"
#include "gateway/executor/row_pipeline.h"
#include "gateway/executor/row_writer.h"
#include "gateway/executor/trigger_queue.h"
#include "gateway/stack_space.h"

namespace tessdb::gateway {
namespace {

using Mode = SqlTransaction::Mode;

constexpr std::size_t kCopyBatchBytes = 2 * kMiB;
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
         !query.sources[0].read && query.sources[0].join_filter.empty() && output.windows.empty() &&
         output.group_keys.empty() && output.group_filter.empty() && !output.is_distinct &&
         output.distinct_keys.empty() && output.sort_keys.empty() && !output.limit &&
         !output.offset && has_infallible_values(output) &&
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

bool has_nested_statements(const Plan& plan) { return plan.has_subqueries || plan.calls_routines; }

// Returns true for a subquery with an effect that runs for each input row. A routine computes all
// of its rows before the first is used, as in PostgreSQL.
bool can_stream_call(const Source& source, bool has_one_input) {
  const RowFunction& function = *source.call->row_function;
  const bool is_streamable = function.kind == RowFunction::Kind::kValues
                                 ? source.call->has_effect
                                 : function.is_volatile &&
                                       function.kind == RowFunction::Kind::kQueries &&
                                       function.set_operation == RowFunction::SetOperation::kUnion;
  return is_streamable && (source.is_lateral || has_one_input);
}

// The state of one execution of a query's joins.
struct JoinState {
  const Query& query;
  // The row of each volatile lateral call passes all later sources before the next call.
  bool separates_calls = false;
  bool repeats_sources = false;  // That has begun, so later sources get their inputs in parts.
  std::map<const Source*, HashJoin> hash_joins{};
  std::map<const Source*, RowBuffer> call_rows{};
};

// Of the queries before the main one.
struct WithResults {
  std::vector<std::optional<RowBuffer>> rows;
  std::size_t byte_count = 0;
};

// Ends a streamed query whose reader needs no more rows.
struct EndOfStream {
  const void* reader = nullptr;
};

// Passes the rows of `produce` to `consume`. Returns false as soon as that does.
bool stream_rows(absl::FunctionRef<void(RowSink)> produce,
                 absl::FunctionRef<bool(RowView)> consume) {
  try {
    produce([&](RowView row) {
      if (!consume(row)) {
        throw EndOfStream{&consume};
      }
    });
  } catch (const EndOfStream& end) {
    if (end.reader != &consume) {
      throw;
    }
    return false;
  }
  return true;
}

class PlanExecutor final : public RowFunctionRunner {
 public:
  // `parent` runs the statement of which `plan` is a subquery.
  PlanExecutor(const Plan& plan, const ExecutionContext& context,
               const PlanExecutor* parent = nullptr)
      : plan_(plan), context_(context), parent_(parent) {
    context_.evaluator.set_function_runner(this);
    // Any expression may need further requests, so none of them is known to be the last.
    if ((has_nested_statements(plan) && !plan.is_sole_call) || parent != nullptr) {
      context_.ends_transaction = context_.is_whole_transaction = context_.begins_block = false;
    }
  }
  PlanExecutor(const PlanExecutor&) = delete;
  ~PlanExecutor() override { context_.evaluator.set_function_runner(nullptr); }

  // As for RowWriter.
  void begin_second_attempt() { is_second_attempt_ = true; }

  std::uint64_t run_queries(RowSink sink, std::uint64_t row_limit = UINT64_MAX) {
    results_->rows.resize(plan_.queries.size() - 1);
    for (std::size_t index = 0; index + 1 < plan_.queries.size(); ++index) {
      if (!plan_.queries[index].is_streamed && !plan_.queries[index].is_deferred) {
        run_with_query(index);
      }
    }
    const std::uint64_t row_count = run_query(plan_.get_main_query(), sink, row_limit);
    triggers_.run_calls(context_);
    return row_count;
  }

  std::uint64_t insert_records(absl::FunctionRef<const std::vector<Value>*()> read_record) {
    const Query& query = plan_.get_main_query();
    std::uint64_t row_count = 0;
    const auto consume = [&](RowView row) {
      triggers_.add_row(query, row, context_.evaluator);
      ++row_count;
    };
    RowWriter writer(query, context_, query.writes_each_row, false, consume);
    row_writer_ = query.writes_each_row ? &writer : nullptr;
    std::vector<ValueView> input(query.row_width);
    while (const std::vector<Value>* record = read_record()) {
      std::ranges::copy(*record, input.begin() + static_cast<std::ptrdiff_t>(query.copied_offset));
      writer.add_input(input);
      writer.flush_slices(kCopyBatchBytes);
    }
    row_writer_ = nullptr;
    writer.finish_rows(choose_write_mode(query));
    triggers_.run_calls(context_);
    return row_count;
  }

  void run_function(const RowFunction& function, RowView arguments, RowSink sink) override {
    check_stack_space();
    if (function.routine) {
      const auto call = [&] {
        context_.routines->call_routine(function.routine, arguments, context_, sink);
      };
      RowWriter* writer = function.is_volatile ? find_row_writer() : nullptr;
      return writer != nullptr ? writer->run_volatile_call(call) : call();
    }
    if (function.kind != RowFunction::Kind::kQueries) {
      return generate_rows(function, arguments, sink);
    }
    context_.task.yield_if_due();
    run_subquery(function, arguments, sink);
    // The rest of the statement must not see the writes of its calls.
    if (function.is_volatile) {
      context_.transaction.finish_query();
    }
  }

 private:
  [[nodiscard]] RowWriter* find_row_writer() const {
    return row_writer_ != nullptr || parent_ == nullptr ? row_writer_ : parent_->find_row_writer();
  }

  void run_with_query(std::size_t index) {
    RowBuffer rows(plan_.queries[index].output.columns.size());
    run_query(plan_.queries[index], [&](RowView row) {
      rows.add_row(row);
      check_rows(rows, "a WITH query");
      check_buffer_size(results_->byte_count + rows.get_byte_count(), "the WITH clause",
                        std::max(kMaxWithQueryBytes, context_.transaction.get_buffer_limit()));
    });
    results_->byte_count += rows.get_byte_count();
    results_->rows[index] = std::move(rows);
    context_.transaction.finish_query();
  }

  // Runs a deferred query at its first use, with another evaluator because this one's is busy.
  const RowBuffer& get_or_compute_result(std::size_t index) const {
    if (!results_->rows[index]) {
      ExpressionEvaluator evaluator =
          context_.evaluator.make_nested(context_.evaluator.get_arguments());
      PlanExecutor executor(plan_, context_.replace_evaluator(evaluator), parent_);
      executor.results_ = results_;
      executor.row_writer_ = row_writer_;
      executor.run_with_query(index);
    }
    return results_->rows[index].value();
  }

  void run_subquery(const RowFunction& function, RowView arguments, RowSink sink) {
    // A subquery must not see the writes of its statement.
    const auto suspension = context_.transaction.suspend_statement();
    context_.transaction.finish_query();
    if (function.set_operation != RowFunction::SetOperation::kUnion) {
      return filter_first_branch(function, arguments, sink);
    }
    for (const RowFunction::Branch& branch : function.branches) {
      run_branch(branch, arguments, function.is_volatile, sink);
    }
  }

  // With `defers_rows`, `sink` may run further statements.
  void run_branch(const RowFunction::Branch& branch, RowView arguments, bool defers_rows,
                  RowSink sink) {
    ExpressionEvaluator evaluator = context_.evaluator.make_nested(arguments);
    std::vector<Value> values(branch.values.size());
    PlanExecutor executor(*branch.plan, context_.replace_evaluator(evaluator), this);
    executor.defers_rows_ |= defers_rows;
    executor.run_queries([&](RowView row) {
      for (std::size_t index = 0; index < values.size(); ++index) {
        values[index] = evaluator.evaluate_expression(*branch.values[index], row);
      }
      sink(std::vector<ValueView>(values.begin(), values.end()));
    });
  }

  // For EXCEPT and INTERSECT.
  void filter_first_branch(const RowFunction& function, RowView arguments, RowSink sink) {
    const auto encode_row = [&](RowView row) {
      Buffer key;
      for (std::size_t index = 0; index < row.size(); ++index) {
        const bool is_padded = function.columns[index].type.id == SqlTypeId::kChar;
        append_grouping_key(key, is_padded ? compute_operator(Opcode::kTrimSpaces, row[index], {})
                                           : Value(row[index]));
      }
      return std::string(key.get_view());
    };
    boost::unordered_flat_set<std::string> keys;
    std::size_t byte_count = 0;
    run_branch(function.branches[1], arguments, false, [&](RowView row) {
      const auto [key, is_new] = keys.insert(encode_row(row));
      check_buffer_size(byte_count += is_new ? sizeof(std::string) + key->size() : 0,
                        function.name);
    });
    run_branch(function.branches[0], arguments, false, [&](RowView row) {
      if (keys.contains(encode_row(row)) ==
          (function.set_operation == RowFunction::SetOperation::kIntersect)) {
        sink(row);
      }
    });
  }

  void check_rows(const RowBuffer& rows, std::string_view subject) const {
    check_buffer_size(rows.get_byte_count(), subject, context_.transaction.get_buffer_limit());
  }

  std::uint64_t run_query(const Query& query, RowSink sink, std::uint64_t row_limit = UINT64_MAX) {
    if (!query.locks_rows) {
      return produce_rows(query, sink, row_limit);
    }
    return run_locking_query(query, context_.transaction, sink, [&](RowSink consume) {
      return produce_rows(query, consume, row_limit);
    });
  }

  std::uint64_t produce_rows(const Query& query, RowSink sink, std::uint64_t row_limit) {
    RowPipeline pipeline(query, context_.evaluator, sink);
    if (!query.write) {
      pipeline.restrict_row_count(row_limit);
    }
    RowBuffer rows(query.row_width);
    if (!pipeline.is_complete() && context_.evaluator.check_predicates(query.filter, {})) {
      std::vector<ValueView> row(query.row_width);
      if (query.row_limit_index) {
        row[*query.row_limit_index] = static_cast<std::int64_t>(
            std::min<std::uint64_t>(pipeline.get_needed_row_count(), INT32_MAX));
      }
      rows.add_row(row);
    }
    if (query.lock_wait == LockWait::kSkip && rows.size() > 0) {
      read_unlocked_rows(query, context_, pipeline);
    } else if (query.write) {
      write_rows(query, std::move(rows), pipeline);
    } else {
      std::span<const Source> sources = query.sources;
      if (query.output.postpones_last_source) {
        sources = sources.first(sources.size() - 1);
        pipeline.set_row_expander([&](RowView row, absl::FunctionRef<bool(RowView)> consume) {
          RowBuffer input(query.row_width);
          input.add_row(row);
          JoinState state{query};
          join_source(state, query.sources.back(), input, consume);
        });
      }
      JoinState state{query, must_separate_calls(query) || pipeline.has_row_limit()};
      join_sources(state, sources, std::move(rows), [&](RowView row) {
        pipeline.add_row(row);
        return !pipeline.is_complete();
      });
    }
    return pipeline.finish_rows();
  }

  // Returns true if it can be observed that the calls for a batch of rows precede what follows
  // them. Otherwise the later tables are read with one request for all rows.
  [[nodiscard]] bool must_separate_calls(const Query& query) const {
    return query.has_several_effects || query.is_streamed || parent_ != nullptr;
  }

  // Only the last source passes its rows on as it finds them. Returns false as soon as `consume`
  // does.
  bool join_sources(JoinState& state, std::span<const Source> sources, RowBuffer rows,
                    absl::FunctionRef<bool(RowView)> consume) {
    if (sources.empty()) {
      return rows.size() == 0 || consume(rows[0]);
    }
    const Query& query = state.query;
    for (;; sources = sources.subspan(1)) {
      if (sources[0].is_volatile_lateral_call() && rows.size() > 0) {
        if (!read_hashed_tables(state, sources)) {
          return true;
        }
        if (state.separates_calls && rows.size() > 1) {
          return join_each_row(state, sources, rows, consume);
        }
      }
      if (sources.size() == 1) {
        return join_source(state, sources[0], rows, consume);
      }
      RowBuffer joined_rows(query.row_width);
      join_source(state, sources[0], rows, [&](RowView row) {
        joined_rows.add_row(row);
        check_rows(joined_rows, query.write ? "the write" : "the join");
        return true;
      });
      rows = std::move(joined_rows);
      if (!state.repeats_sources) {
        state.hash_joins.erase(sources.data());
        state.call_rows.clear();
      }
    }
  }

  bool join_each_row(JoinState& state, std::span<const Source> sources, const RowBuffer& rows,
                     absl::FunctionRef<bool(RowView)> consume) {
    state.repeats_sources = true;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      RowBuffer input(state.query.row_width);
      input.add_row(rows[index]);
      if (!join_sources(state, sources, std::move(input), consume)) {
        return false;
      }
    }
    return true;
  }

  // They precede the first call, whose writes they must not see. Returns false if the join is
  // empty.
  bool read_hashed_tables(JoinState& state, std::span<const Source> sources) {
    return std::ranges::all_of(sources, [&](const Source& source) {
      return !source.is_hashed || !get_hash_join(state, source).is_empty() || source.is_outer;
    });
  }

  // Reads the table only once.
  const HashJoin& get_hash_join(JoinState& state, const Source& source) {
    if (!state.hash_joins.contains(&source)) {
      RowBuffer null_row(state.query.row_width);
      RowBuffer table_rows(state.query.row_width);
      null_row.add_null_row();
      read_table(state.query, source, null_row, [&](std::size_t /*input_index*/, RowView row) {
        table_rows.add_row(row);
        check_rows(table_rows, "the join");
        return true;
      });
      state.hash_joins.try_emplace(&source, source, std::move(table_rows), context_);
    }
    return state.hash_joins.at(&source);
  }

  // `consume` returns false if it needs no more rows, and then so does this function.
  bool join_source(JoinState& state, const Source& source, const RowBuffer& inputs,
                   absl::FunctionRef<bool(RowView)> consume) {
    const Query& query = state.query;
    ExpressionEvaluator& evaluator = context_.evaluator;
    std::vector<bool> is_matched(source.is_outer ? inputs.size() : 0);
    bool needs_rows = true;
    const auto consume_joined = [&](RowView row) {
      needs_rows = needs_rows && (!evaluator.check_predicates(source.filter, row) || consume(row));
      return needs_rows;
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
    if (source.is_hashed) {
      if (inputs.size() > 0) {
        get_hash_join(state, source).join_rows(inputs, consume_candidate);
      }
    } else if (source.read) {
      defer_rows(query, consume_candidate,
                 [&](RowConsumer consumer) { read_table(query, source, inputs, consumer); });
    } else {
      read_computed_rows(state, source, inputs, consume_candidate);
    }
    for (std::size_t index = 0; index < is_matched.size(); ++index) {
      if (!is_matched[index]) {
        consume_joined(inputs[index]);
      }
    }
    return needs_rows;
  }

  // A transaction cannot start a request while it passes on the rows of another one.
  void defer_rows(const Query& query, RowConsumer consume,
                  absl::FunctionRef<void(RowConsumer)> produce) {
    if (!defers_rows_) {
      return produce(consume);
    }
    RowBuffer rows(query.row_width);
    std::vector<std::size_t> input_indexes;
    produce([&](std::size_t input_index, RowView row) {
      rows.add_row(row);
      input_indexes.push_back(input_index);
      check_rows(rows, "a statement with a subquery or a function");
      return true;
    });
    for (std::size_t index = 0; index < rows.size() && consume(input_indexes[index], rows[index]);
         ++index) {
      context_.task.yield_periodically();
    }
  }

  void read_table(const Query& query, const Source& source, const RowBuffer& inputs,
                  RowConsumer consume) {
    if (query.lock_wait == LockWait::kFail) {
      lock_rows_without_waiting(*source.read, context_, inputs);
    }
    const bool is_only_request = is_single_read(plan_, context_);
    TableExecutor executor(*source.read, context_, inputs, consume);
    if (is_only_request && inputs.size() > 0 && source.read->access.kind == KeyKind::kScan) {
      return executor.scan_snapshot();
    }
    if (is_only_request) {
      executor.disable_tracking();
    }
    if (query.output.is_presorted) {
      executor.require_order();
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

  void run_call(const SqlExpression& call, RowView input, RowSink sink) {
    const RowFunction& function = *call.row_function;
    const auto run_with_operands = [&](const ExpressionList& operands) {
      const std::vector<Value> arguments = context_.evaluator.evaluate_expressions(operands, input);
      run_function(function, std::vector<ValueView>(arguments.begin(), arguments.end()), sink);
    };
    if (function.kind != RowFunction::Kind::kValues || !call.has_effect) {
      return run_with_operands(call.operands);
    }
    const std::ptrdiff_t width = std::ssize(function.columns);
    for (auto row = call.operands.begin(); row != call.operands.end(); row += width) {
      run_with_operands({row, row + width});
    }
  }

  RowBuffer compute_call_rows(const SqlExpression& call, RowView input) {
    RowBuffer rows(call.row_function->columns.size());
    run_call(call, input, [&](RowView row) {
      rows.add_row(row);
      check_rows(rows, "a function or subquery in FROM");
    });
    return rows;
  }

  // `source` is a call or the result of a WITH query.
  void read_computed_rows(JoinState& state, const Source& source, const RowBuffer& inputs,
                          RowConsumer consume) {
    const PlanExecutor* owner = this;
    for (std::size_t depth = 0; depth < source.query_depth; ++depth) {
      owner = owner->parent_;
    }
    const bool is_streamed =
        source.call ? can_stream_call(source, inputs.size() == 1 && !state.repeats_sources)
                    : owner->plan_.queries[source.query_index].is_streamed;
    std::vector<ValueView> row;
    for (std::size_t input_index = 0; input_index < inputs.size(); ++input_index) {
      row.assign(inputs[input_index].begin(), inputs[input_index].end());
      const auto consume_values = [&](RowView values) {
        context_.task.yield_periodically();
        std::ranges::copy(values, row.begin() + static_cast<std::ptrdiff_t>(source.offset));
        return consume(input_index, row);
      };
      if (is_streamed) {
        const auto produce = [&](RowSink sink) {
          source.call ? run_call(*source.call, inputs[input_index], sink)
                      : void(run_query(plan_.queries[source.query_index], sink));
        };
        if (!stream_rows(produce, consume_values)) {
          return;
        }
        continue;
      }
      if (source.call && (source.is_lateral || !state.call_rows.contains(&source))) {
        state.call_rows.insert_or_assign(&source,
                                         compute_call_rows(*source.call, inputs[input_index]));
      }
      const RowBuffer& result = source.call ? state.call_rows.at(&source)
                                            : owner->get_or_compute_result(source.query_index);
      for (std::size_t index = 0; index < result.size(); ++index) {
        if (!consume_values(result[index])) {
          return;
        }
      }
    }
  }

  void write_rows(const Query& query, RowBuffer first_row, RowPipeline& pipeline) {
    const auto consume = [&](RowView row) {
      triggers_.add_row(query, row, context_.evaluator);
      pipeline.add_row(row);
    };
    std::optional<RowWriter> writer;
    if (query.writes_each_row) {
      row_writer_ = &writer.emplace(query, context_, defers_rows_, is_second_attempt_, consume);
    }
    RowBuffer inputs(query.row_width);
    JoinState state{query, query.writes_each_row || query.has_several_effects};
    join_sources(state, query.sources, std::move(first_row), [&](RowView row) {
      if (writer) {
        writer->add_input(row);
      } else {
        inputs.add_row(row);
        check_rows(inputs, "the write");
        context_.transaction.check_statement_size(inputs.size());
      }
      return true;
    });
    if (!writer) {
      writer.emplace(query, context_, defers_rows_, is_second_attempt_, consume)
          .add_inputs(std::move(inputs));
    }
    row_writer_ = nullptr;
    writer->finish_rows(choose_write_mode(query));
  }

  [[nodiscard]] Mode choose_write_mode(const Query& query) const {
    return context_.ends_transaction && can_commit_with_write(plan_, query) ? Mode::kCommit
                                                                            : Mode::kDryRun;
  }

  const Plan& plan_;
  ExecutionContext context_;
  const PlanExecutor* parent_;
  RowWriter* row_writer_ = nullptr;  // While a query with Query::writes_each_row adds its rows.
  bool defers_rows_ = has_nested_statements(plan_);
  bool is_second_attempt_ = false;
  TriggerQueue triggers_;
  WithResults own_results_;
  WithResults* results_ = &own_results_;  // A deferred query has those of its statement.
};

// Replaces `rows` by the result. Only the execution shows whether a write must see its earlier rows
// in a volatile call, or hide them from a read, so a failed choice is followed by the other one.
std::uint64_t buffer_result(const Plan& plan, const ExecutionContext& context,
                            std::uint64_t row_limit, RowBuffer& rows) {
  SqlTransaction& transaction = context.transaction;
  const auto keep_row = [&](RowView row) {
    rows.add_row(row);
    check_buffer_size(rows.get_byte_count(), "the result", transaction.get_buffer_limit());
  };
  const bool has_choice = std::ranges::any_of(plan.queries, &Query::writes_each_row);
  const std::size_t notice_count = has_choice ? context.routines->get_notice_count() : 0;
  try {
    return PlanExecutor(plan, context).run_queries(keep_row, row_limit);
  } catch (const RowVisibilityError&) {
    if (!has_choice || !transaction.can_discard_statement()) {
      throw;
    }
  }
  transaction.discard_statement();
  for (const SqlTablePointer& table : plan.tables) {
    transaction.add_used_table(table);
  }
  context.routines->discard_notices(notice_count);
  rows = RowBuffer(plan.get_main_query().output.columns.size());
  // The first evaluator keeps the values of subqueries whose writes are now undone.
  ExpressionEvaluator evaluator = context.evaluator.make_nested({});
  const ExecutionContext second_context = context.replace_evaluator(evaluator);
  PlanExecutor executor(plan, second_context);
  executor.begin_second_attempt();
  return executor.run_queries(keep_row, row_limit);
}

}  // namespace

bool is_single_read(const Plan& plan, const ExecutionContext& context) {
  const Query& query = plan.get_main_query();
  return context.is_whole_transaction && plan.queries.size() == 1 && query.sources.size() == 1 &&
         !query.write && !has_nested_statements(plan) && query.lock_wait == LockWait::kBlock;
}

std::uint64_t execute_plan(const Plan& plan, const ExecutionContext& context, RowSink sink) {
  return execute_limited_plan(plan, context, sink, UINT64_MAX);
}

std::uint64_t execute_limited_plan(const Plan& plan, const ExecutionContext& context, RowSink sink,
                                   std::uint64_t row_limit) {
  const bool has_write = plan.has_write();
  if (has_write) {
    context.transaction.record_write_statement();
  }
  if (context.is_whole_transaction) {
    if (const std::optional<std::uint64_t> row_count =
            context.routines->run_as_program(plan, context, sink)) {
      return *row_count;
    }
  }
  const auto size_guard = context.transaction.set_statement_size(has_write ? StatementSize::kBounded
                                                                           : StatementSize::kAny);
  if (!plan.may_write() && !plan.locks_rows() && !plan.has_subqueries) {
    return PlanExecutor(plan, context).run_queries(sink, row_limit);
  }
  // The statement can start again as long as the client has none of its rows.
  RowBuffer rows(plan.get_main_query().output.columns.size());
  const std::uint64_t row_count = buffer_result(plan, context, row_limit, rows);
  if (plan.may_write() && context.ends_transaction) {
    context.transaction.commit();
  }
  for (std::size_t index = 0; index < rows.size(); ++index) {
    sink(rows[index]);
  }
  return row_count;
}

void compute_output_values(const Plan& plan, const ExecutionContext& context,
                           const ExpressionList& values, const RowBuffer& rows, std::size_t begin,
                           std::size_t end, RowSink sink) {
  PlanExecutor function_runner(plan, context);
  std::vector<Value> results(values.size());
  for (std::size_t row_index = begin; row_index < end; ++row_index) {
    context.task.yield_periodically();
    for (std::size_t index = 0; index < values.size(); ++index) {
      results[index] = context.evaluator.evaluate_expression(*values[index], rows[row_index]);
    }
    sink(std::vector<ValueView>(results.begin(), results.end()));
  }
}

std::uint64_t execute_copy_plan(const Plan& plan, const ExecutionContext& context,
                                absl::FunctionRef<const std::vector<Value>*()> read_record) {
  const auto size_guard = context.transaction.set_statement_size(StatementSize::kBounded);
  const std::uint64_t row_count = PlanExecutor(plan, context).insert_records(read_record);
  if (context.ends_transaction) {
    context.transaction.commit();
  }
  return row_count;
}

}  // namespace tessdb::gateway

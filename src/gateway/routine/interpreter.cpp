#include "gateway/routine/interpreter.h"

#include "gateway/executor/attempt_policy.h"
#include "gateway/routine/error_conditions.h"

namespace tessdb::gateway {
namespace {

// After this many conflicts of one statement, the whole transaction starts again.
constexpr int kMaxStatementAttemptCount = 8;

// One call of a routine.
class Interpreter {
 public:
  Interpreter(const RoutineBody& body, RowView arguments, RoutineRunner& runner,
              const ExecutionContext& context, RowSink sink)
      : body_(body), runner_(runner), context_(context), sink_(sink) {
    for (Slot slot = 0; slot < types_.size(); ++slot) {
      values_.push_back(get_initial_value(body, slot));
    }
    for (std::size_t index = 0; index < arguments.size(); ++index) {
      values_[body.input_slots[index]] = arguments[index];
    }
  }

  // Returns the kExit or kContinue that has left the statements, or null.
  const RoutineStatement* run_statements(const StatementList& statements) {
    for (const RoutineStatement& statement : statements) {
      if (const RoutineStatement* jump = run_statement(statement)) {
        return jump;
      }
    }
    return nullptr;
  }

 private:
  using Kind = RoutineStatement::Kind;

  struct QueryResult {
    std::shared_ptr<const PreparedQuery> prepared;
    RowBuffer rows;
    std::uint64_t row_count = 0;  // Returned or written.
  };

  const RoutineStatement* run_statement(const RoutineStatement& statement) {
    switch (statement.kind) {
      case Kind::kQuery:
        run_query(statement.query);
        break;
      case Kind::kReset:
        values_[statement.slot] = {};
        types_[statement.slot] = body_.variables[statement.slot].type;
        break;
      case Kind::kIf:
        return is_true(statement.slot) ? run_statements(statement.body) : nullptr;
      case Kind::kBlock:
        return leave_statement(statement, statement.handlers.empty()
                                              ? run_statements(statement.body)
                                              : run_handled_block(statement));
      case Kind::kLoop:
      case Kind::kForEach:
        return leave_statement(statement, run_loop(statement));
      case Kind::kExit:
      case Kind::kContinue:
        return &statement;
      case Kind::kEmit: {
        const ValueView value = values_[statement.slot];
        sink_({&value, 1});
        break;
      }
      case Kind::kRaise:
        raise_message(statement);
        break;
    }
    return nullptr;
  }

  static const RoutineStatement* leave_statement(const RoutineStatement& statement,
                                                 const RoutineStatement* jump) {
    return jump != nullptr && jump->label == statement.label ? nullptr : jump;
  }

  [[nodiscard]] bool is_true(Slot slot) const {
    return values_[slot].get_view() == ValueView(true);
  }

  const RoutineStatement* run_loop(const RoutineStatement& loop) {
    std::optional<QueryResult> result;
    if (loop.kind == Kind::kForEach) {
      result = execute_query(loop.query);
      if (result->rows.size() == 0 && loop.resets_targets) {
        assign_row(*result, 0);
      }
    }
    const auto start_iteration = [&](std::size_t index) {
      if (!result) {
        run_statements(loop.head);
        return is_true(loop.slot);
      }
      if (index < result->rows.size()) {
        runner_.check_limits(context_.task);
        assign_row(*result, index);
      }
      return index < result->rows.size();
    };
    const RoutineStatement* jump = nullptr;
    std::size_t iteration_count = 0;
    while (jump == nullptr && start_iteration(iteration_count)) {
      ++iteration_count;
      jump = run_statements(loop.body);
      jump = jump != nullptr && jump->kind == Kind::kContinue ? leave_statement(loop, jump) : jump;
    }
    if (loop.sets_found) {
      values_[body_.found_slot] = iteration_count > 0;
    }
    return jump;
  }

  // The block is a savepoint.
  const RoutineStatement* run_handled_block(const RoutineStatement& block) {
    SqlTransaction& transaction = context_.transaction;
    const std::size_t step_count = transaction.get_steps().size();
    const std::size_t undo_count = transaction.get_undo_count();
    std::optional<SqlError> failure;
    try {
      const absl::Cleanup leave_block = [&, outer = std::exchange(has_savepoint_, true)] {
        has_savepoint_ = outer;
      };
      return run_statements(block.body);
    } catch (const SqlError& error) {
      if (!is_catchable(error) || block.find_handler(error.code) == nullptr) {
        throw;
      }
      failure = error;
    }
    transaction.run_undo_actions(undo_count);
    transaction.discard_unexecuted_steps();
    if (transaction.get_steps().size() > step_count) {
      transaction.roll_back_steps(step_count);
    }
    values_[block.slot + kErrorCode] = failure->code;
    values_[block.slot + kErrorMessage] = failure->what();
    values_[block.slot + kErrorDetail] = failure->detail;
    values_[block.slot + kErrorHint] = failure->hint;
    return run_statements(block.find_handler(failure->code)->body);
  }

  void raise_message(const RoutineStatement& statement) {
    SqlError content = make_raised_error(execute_query(statement.query).rows[0]);
    if (statement.severity == "ERROR") {
      throw std::move(content);
    }
    runner_.add_notice({statement.severity, std::move(content)});
  }

  void run_query(const RoutineQuery& query) {
    const QueryResult result = execute_query(query);
    if (std::optional<SqlError> error =
            find_row_count_error(query, *result.prepared->plan, *body_.routine, result.row_count)) {
      throw *std::move(error);
    }
    // Without a row, the result of a function in SQL stays null.
    if (result.rows.size() > 0 || !query.is_result) {
      assign_row(result, 0);
    }
  }

  // Assigns nulls if there is no such row.
  void assign_row(const QueryResult& result, std::size_t index) {
    const std::vector<ValueView> nulls(
        index < result.rows.size() ? 0
                                   : result.prepared->plan->get_main_query().output.columns.size());
    ExpressionEvaluator evaluator(context_.evaluator.get_session(), values_);
    for (const auto& [slot, expression] : result.prepared->assignments) {
      Value value = evaluator.evaluate_expression(
          *expression, index < result.rows.size() ? result.rows[index] : nulls);
      const RoutineVariable& variable = body_.variables[slot];
      if (value.is_null() && variable.is_not_null) {
        throw SqlError(sqlstate::kNullValueNotAllowed,
                       "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                       variable.name);
      }
      values_[slot] = std::move(value);
      if (variable.has_dynamic_type) {
        types_[slot] = expression->type;
      }
    }
  }

  // As for a statement of a client, a conflict or a limit can lead to another attempt.
  QueryResult execute_query(const RoutineQuery& query) {
    AttemptPolicy policy;
    const std::size_t notice_count = runner_.get_notice_count();
    for (int attempt = 1;; ++attempt) {
      runner_.check_limits(context_.task);
      context_.transaction.begin_statement(has_savepoint_);
      const auto prepare = [&](AccessPolicy access) {
        return compute_with_fresh_schema(context_.cluster, context_.task, [&] {
          return prepare_query(query,
                               {body_, types_, context_.cluster.schema,
                                context_.evaluator.get_session().get_format_context()},
                               access);
        });
      };
      std::shared_ptr<const PreparedQuery> prepared = prepare(AccessPolicy::kAny);
      while (policy.choose_next_access(*prepared->plan)) {
        prepared = prepare(policy.get_access());
      }
      const std::optional<AccessPolicy> fallback = prepared->plan->fallback;
      try {
        const auto size_guard = context_.transaction.set_statement_size(policy.get_size());
        return execute_prepared(query, prepared);
      } catch (const SqlError& error) {
        const bool has_fallback = error.code == sqlstate::kProgramLimitExceeded &&
                                  (fallback == AccessPolicy::kNoEnumeration ||
                                   (fallback == AccessPolicy::kRangeWrite && !has_savepoint_) ||
                                   (fallback == AccessPolicy::kNoIndex && !has_savepoint_ &&
                                    (policy.is_large() || context_.transaction.is_large())));
        const bool becomes_large = error.code == sqlstate::kProgramLimitExceeded &&
                                   prepared->plan->has_write() && !policy.is_large() &&
                                   context_.transaction.can_enlarge_statement();
        // The attempts of nested calls would multiply, so only the innermost one retries.
        const bool has_conflict = !prepared->plan->calls_routines &&
                                  dynamic_cast<const StatementConflict*>(&error) != nullptr;
        if ((!has_fallback && !becomes_large && !has_conflict) || error.is_raised ||
            !context_.transaction.can_discard_statement() || attempt == kMaxStatementAttemptCount) {
          throw;
        }
        policy.prepare_retry(has_fallback ? fallback : std::nullopt, becomes_large);
      }
      context_.transaction.discard_statement();
      runner_.discard_notices(notice_count);
    }
  }

  QueryResult execute_prepared(const RoutineQuery& query,
                               const std::shared_ptr<const PreparedQuery>& prepared) {
    const Plan& plan = *prepared->plan;
    runner_.check_access(plan);
    for (const SqlTablePointer& table : plan.tables) {
      context_.transaction.add_used_table(table);
    }
    QueryResult result{prepared, RowBuffer(plan.get_main_query().output.columns.size())};
    ExpressionEvaluator evaluator(context_.evaluator.get_session(), values_);
    result.row_count = execute_plan(plan, context_.replace_evaluator(evaluator), [&](RowView row) {
      if (query.kind == RoutineQuery::Kind::kAllRows || result.rows.size() == 0) {
        result.rows.add_row(row);
        check_buffer_size(result.rows.get_byte_count(), "a query of a function");
      }
    });
    if (query.sets_found) {
      const bool stops_early = query.kind == RoutineQuery::Kind::kFirstRow && result.row_count > 1;
      values_[body_.found_slot] = result.row_count > 0;
      values_[body_.row_count_slot] = static_cast<std::int64_t>(stops_early ? 1 : result.row_count);
    }
    return result;
  }

  const RoutineBody& body_;
  RoutineRunner& runner_;
  const ExecutionContext& context_;
  RowSink sink_;
  std::vector<SqlType> types_ = list_declared_types(body_);
  std::vector<Value> values_;
  bool has_savepoint_ = context_.transaction.can_outlive_error();
};

}  // namespace

void interpret_routine(const RoutineBody& body, RowView arguments, RoutineRunner& runner,
                       const ExecutionContext& context, RowSink sink) {
  Interpreter(body, arguments, runner, context, sink).run_statements(body.statements);
}

std::optional<SqlError> find_row_count_error(const RoutineQuery& query, const Plan& plan,
                                             const Routine& routine, std::uint64_t row_count) {
  using Kind = RoutineQuery::Kind;
  if (row_count == 0 && query.kind == Kind::kOnlyRow) {
    return SqlError(sqlstate::kNoDataFound, "query returned no rows");
  }
  const bool is_single_write =
      query.kind == Kind::kFirstRow && routine.is_plpgsql && plan.get_main_query().write;
  if (row_count > 1 &&
      (query.kind == Kind::kOnlyRow || query.kind == Kind::kExpression || is_single_write)) {
    return SqlError(
        query.kind == Kind::kExpression ? sqlstate::kCardinalityViolation : sqlstate::kTooManyRows,
        "query returned more than one row");
  }
  return std::nullopt;
}

}  // namespace tessdb::gateway

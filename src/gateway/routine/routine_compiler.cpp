#include "gateway/routine/routine_compiler.h"

#include "gateway/expression/scalar_functions.h"
#include "gateway/routine/interpreter.h"
#include "gateway/stack_space.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxInlinedCallDepth = 6;
constexpr std::size_t kWorkPerStatement = 50;

// The executions that are at one statement, and their variables.
struct Path {
  [[nodiscard]] bool is_dead() const { return is_literal(guard, false); }

  ExpressionPointer guard = make_boolean(false);
  ExpressionList values{};
  std::vector<SqlType> types{};
};

bool is_never_null(const ExpressionPointer& value) {
  return (value->kind == SqlExpression::Kind::kLiteral && !value->value.is_null()) ||
         (value->is_function(SqlFunction::kScalar) &&
          get_scalar_function(value->index).name == "$join_texts" &&
          is_never_null(value->operands[0]));
}

// Returns true if `plan` always has one row of expressions.
bool is_expression_list(const Plan& plan) {
  const Query& query = plan.get_main_query();
  return plan.queries.size() == 1 && query.sources.empty() && !query.write &&
         query.filter.empty() && !query.output.combines_rows() && !query.output.offset &&
         (!query.output.limit || find_integer(query.output.limit) > 0);
}

// For a step whose failure would lose a path. Only the size of an expression can cause one.
void require_success(absl::FunctionRef<void()> step) {
  try {
    step();
  } catch (const NotCompilable&) {
    throw ProgramTooLarge();
  } catch (const SqlError&) {
    throw ProgramTooLarge();
  }
}

// Follows the interpreter along all paths of one call. Loops are unrolled.
class RoutineCompiler {
 public:
  RoutineCompiler(Compilation& compilation, const RoutineBody& body,
                  const ExpressionList& arguments, const ExpressionPointer& guard)
      : compilation_(compilation), body_(body), path_{guard, {}, list_declared_types(body)} {
    for (Slot slot = 0; slot < body.variables.size(); ++slot) {
      path_.values.push_back(make_literal(get_initial_value(body, slot), path_.types[slot]));
    }
    for (std::size_t index = 0; index < arguments.size(); ++index) {
      path_.values[body.input_slots[index]] = arguments[index];
    }
  }

  SymbolicRows compile_body() && {
    compile_statements(body_.statements);
    return std::move(emitted_rows_);
  }

 private:
  using Kind = RoutineStatement::Kind;

  struct OpenBlock {
    const RoutineStatement* statement = nullptr;
    std::size_t first_write = 0;
    std::map<const ExceptionHandler*, std::vector<Path>> errors{};
  };

  struct Branch {
    ExpressionPointer parent;
    ExpressionPointer sibling;
  };

  void compile_statements(const StatementList& statements) {
    for (auto statement = statements.begin(); statement != statements.end() && !path_.is_dead();
         ++statement) {
      builder_.count_work(kWorkPerStatement + body_.variables.size() / 4);
      compilation_.environment.yield();
      attempt([&] { compile_statement(*statement); });
    }
  }

  // If the program cannot do it, the current path bails out. Its operations so far do no harm.
  void attempt(absl::FunctionRef<void()> compile) {
    std::string reason;
    try {
      return compile();
    } catch (const NotCompilable& obstacle) {
      reason = obstacle.reason;
    } catch (const SqlError& error) {
      if (error.code.starts_with("57") || error.code.starts_with("53")) {
        throw;
      }
      reason = fmt::format("a statement fails with \"{}\"", error.what());
    }
    bail_out({std::move(reason)});
  }

  void compile_statement(const RoutineStatement& statement) {
    check_stack_space();
    switch (statement.kind) {
      case Kind::kQuery:
        return compile_assignment(statement.query);
      case Kind::kReset:
        path_.types[statement.slot] = body_.variables[statement.slot].type;
        path_.values[statement.slot] = make_literal({}, path_.types[statement.slot]);
        return;
      case Kind::kIf: {
        Path other = split_path(path_.values[statement.slot]);
        compile_statements(statement.body);
        return merge_paths({std::move(other)});
      }
      case Kind::kBlock:
        return compile_block(statement);
      case Kind::kLoop:
      case Kind::kForEach:
        return compile_loop(statement);
      case Kind::kExit:
      case Kind::kContinue:
        return compile_jump(statement);
      case Kind::kEmit:
        return emitted_rows_.push_back({widen_guard(path_.guard), {path_.values[statement.slot]}});
      case Kind::kRaise:
        return compile_raise(statement);
    }
  }

  // Continues where `predicate` is true, and returns the other path.
  Path split_path(const ExpressionPointer& predicate) {
    const ExpressionPointer guard = path_.guard;
    const ExpressionPointer condition = test_truth(builder_.evaluate_in_cluster(predicate, guard));
    Path other{builder_.narrow_guard(guard, negate(condition)), path_.values, path_.types};
    path_.guard = builder_.narrow_guard(guard, condition);
    if (!path_.is_dead() && !other.is_dead() && path_.guard != guard && other.guard != guard) {
      branches_[path_.guard] = {guard, other.guard};
      branches_[other.guard] = {guard, path_.guard};
    }
    return other;
  }

  // No later operation runs on an ended path, so a guard need not exclude it.
  [[nodiscard]] ExpressionPointer widen_guard(ExpressionPointer guard) const {
    for (auto branch = branches_.find(guard);
         branch != branches_.end() && ended_guards_.contains(branch->second.sibling);
         branch = branches_.find(guard)) {
      guard = branch->second.parent;
    }
    return guard;
  }

  void end_path() {
    ended_guards_.insert(widen_guard(path_.guard));
    path_ = {};
  }

  void bail_out(Bailout bailout) {
    require_success([&] { builder_.add_bailout(path_.guard, std::move(bailout)); });
    end_path();
  }

  // Two branches of one split have the guard from before it.
  ExpressionPointer merge_guards(const std::vector<Path>& paths) {
    ExpressionList guards;
    for (const Path& path : paths) {
      guards.push_back(widen_guard(path.guard));
      for (auto branch = branches_.find(guards.back()); branch != branches_.end();
           branch = branches_.find(guards.back())) {
        if (std::erase(guards, branch->second.sibling) == 0) {
          break;
        }
        guards.back() = widen_guard(branch->second.parent);
      }
    }
    return guards.size() == 1 ? guards[0] : builder_.shorten_value(disjoin(guards));
  }

  // Continues with the current path and `paths`.
  void merge_paths(std::vector<Path> paths) {
    paths.push_back(std::exchange(path_, {}));
    require_success([&] { continue_paths(paths); });
  }

  void continue_paths(std::vector<Path>& paths) {
    std::erase_if(paths, std::mem_fn(&Path::is_dead));
    if (paths.empty()) {
      return;
    }
    const ExpressionPointer guard = merge_guards(paths);
    path_ = std::move(paths.back());
    path_.guard = guard;
    paths.pop_back();
    for (const Path& other : paths) {
      builder_.count_work(path_.values.size() / 4);
      for (Slot slot = 0; slot < path_.values.size(); ++slot) {
        merge_variable(slot, other);
      }
    }
  }

  void merge_variable(Slot slot, const Path& other) {
    constexpr std::size_t kMaxMergedNodeCount = 10'000;
    ExpressionPointer& value = path_.values[slot];
    const ExpressionPointer& other_value = other.values[slot];
    if (value == other_value) {
      return;
    }
    // The use of such a variable bails out.
    if (!value || !other_value || path_.types[slot] != other.types[slot] ||
        value->node_count + other_value->node_count > kMaxMergedNodeCount) {
      path_.types[slot] = path_.types[slot].row_type ? path_.types[slot] : other.types[slot];
      value = nullptr;
    } else {
      value = choose_value(other.guard, relabel_type(other_value, path_.types[slot]), value);
    }
  }

  void compile_block(const RoutineStatement& block) {
    if (block.handlers.empty()) {
      compile_statements(block.body);
    } else {
      open_blocks_.push_back({&block, compilation_.writes.size()});
      ++compilation_.handler_count;
      compile_statements(block.body);
      --compilation_.handler_count;
      OpenBlock closed = std::move(open_blocks_.back());
      open_blocks_.pop_back();
      for (auto& [handler, paths] : closed.errors) {
        exits_[block.label].push_back(std::exchange(path_, {}));
        merge_paths(std::move(paths));
        compile_statements(handler->body);
      }
    }
    merge_paths(std::exchange(exits_[block.label], {}));
  }

  void compile_loop(const RoutineStatement& loop) {
    open_loops_.push_back(&loop);
    attempt([&] { loop.kind == Kind::kLoop ? unroll_loop(loop) : unroll_rows(loop); });
    open_loops_.pop_back();
    merge_paths(std::exchange(exits_[loop.label], {}));
  }

  void compile_iteration(const RoutineStatement& loop) {
    compile_statements(loop.body);
    merge_paths(std::exchange(continuations_[loop.label], {}));
  }

  void unroll_loop(const RoutineStatement& loop) {
    const ExpressionPointer entry_guard = path_.guard;
    for (std::uint32_t iteration = 0; !path_.is_dead(); ++iteration) {
      compile_statements(loop.head);
      if (path_.is_dead()) {
        return;
      }
      Path& finished = exits_[loop.label].emplace_back(split_path(path_.values[loop.slot]));
      finished.values[body_.found_slot] =
          loop.sets_found ? make_boolean(iteration > 0) : finished.values[body_.found_slot];
      // A loop with a literal range needs no bound.
      if (!path_.is_dead() && path_.guard != entry_guard &&
          iteration >= builder_.get_bound(&loop)) {
        return bail_out({fmt::format("a loop has more than {} iterations", kMaxRowBound), &loop});
      }
      compile_iteration(loop);
    }
  }

  void unroll_rows(const RoutineStatement& loop) {
    const std::shared_ptr<const PreparedQuery> prepared = prepare(loop.query);
    const ExpressionPointer guard = path_.guard;
    const SymbolicRows rows = compile_rows(loop.query, *prepared);
    if (loop.resets_targets) {
      assign_row(
          *prepared,
          builder_.select_first_row({}, prepared->plan->get_main_query().output.columns, guard)
              .values);
    }
    for (auto row = rows.begin(); row != rows.end() && !path_.is_dead(); ++row) {
      Path absent = split_path(row->presence == guard ? make_boolean(true) : row->presence);
      if (!path_.is_dead()) {
        attempt([&] { assign_row(*prepared, row->values); });
        compile_iteration(loop);
      }
      merge_paths({std::move(absent)});
    }
    if (loop.sets_found && !path_.is_dead()) {
      path_.values[body_.found_slot] = test_any_row(rows);
    }
  }

  // The labels of nested statements increase.
  void compile_jump(const RoutineStatement& jump) {
    for (const RoutineStatement* loop : open_loops_) {
      if (loop->sets_found && loop->label >= jump.label + (jump.kind == Kind::kContinue ? 1 : 0)) {
        path_.values[body_.found_slot] = make_boolean(true);
      }
    }
    (jump.kind == Kind::kExit ? exits_ : continuations_)[jump.label].push_back(
        std::exchange(path_, {}));
  }

  std::shared_ptr<const PreparedQuery> prepare(const RoutineQuery& query) {
    const CompilerEnvironment& environment = compilation_.environment;
    std::shared_ptr<const PreparedQuery> prepared =
        prepare_query(query, {body_, path_.types, environment.schema, environment.time});
    if (prepared->plan->has_current_time_literal) {
      throw NotCompilable{"a literal has the time of the current transaction"};
    }
    // A record whose type depends on the path could give another plan.
    for (const auto& [slot, type] : prepared->dynamic_types) {
      if (!path_.values[slot]) {
        throw NotCompilable{"the fields of a record depend on a branch"};
      }
    }
    SingleProgram& program = builder_.get_result();
    if (std::ranges::count(program.plans, prepared->plan) == 0) {
      const Plan& plan = *program.plans.emplace_back(prepared->plan);
      std::ranges::copy(plan.tables, std::back_inserter(program.tables));
      if (plan.has_write() || plan.locks_rows()) {
        program.restricted_plans.push_back(&plan);
      }
    }
    return prepared;
  }

  // Returns the values of a plan for which is_expression_list holds. They are not evaluated yet.
  ExpressionList bind_expressions(const Plan& plan) {
    const OutputPlan& output = plan.get_main_query().output;
    StatementCompiler compiler(compilation_, plan, path_.values);
    ExpressionList values;
    for (const ExpressionPointer& value : std::span(output.values).first(output.columns.size())) {
      values.push_back(compiler.bind_value(value, {}, path_.guard));
    }
    return values;
  }

  // A duplicate key may end a part of the path.
  SymbolicRows compile_rows(const RoutineQuery& query, const PreparedQuery& prepared) {
    const ExpressionList variables = path_.values;
    StatementCompiler compiler(compilation_, *prepared.plan, variables);
    if (find_handling_block(sqlstate::kUniqueViolation) != nullptr) {
      compiler.detect_duplicates();
    }
    const ExpressionPointer guard = path_.guard;
    SymbolicRows rows = compiler.compile_plan(guard);
    const ExpressionPointer empty = make_literal("", SqlTypeId::kText);
    raise_if(compiler.get_duplicate_test(), sqlstate::kUniqueViolation,
             {make_literal(sqlstate::kUniqueViolation, SqlTypeId::kText), nullptr, nullptr, empty});
    if (query.sets_found && !path_.is_dead()) {
      path_.values[body_.found_slot] = test_any_row(rows);
      // A count of rows cannot overflow.
      path_.values[body_.row_count_slot] = assume_infallible(
          query.kind == RoutineQuery::Kind::kFirstRow ? count_rows({{test_any_row(rows)}})
                                                      : count_rows(rows));
    }
    return rows;
  }

  void compile_assignment(const RoutineQuery& query) {
    const std::shared_ptr<const PreparedQuery> prepared = prepare(query);
    const Plan& plan = *prepared->plan;
    if (query.kind == RoutineQuery::Kind::kExpression && is_expression_list(plan)) {
      return assign_row(*prepared, bind_expressions(plan));
    }
    const ExpressionPointer guard = path_.guard;
    const SymbolicRows rows = compile_rows(query, *prepared);
    for (const std::uint64_t row_count : {0, 2}) {
      const std::optional<SqlError> error =
          find_row_count_error(query, plan, *body_.routine, row_count);
      if (error && !path_.is_dead() && (row_count == 0 || rows.size() > 1)) {
        const auto make_text = [](std::string_view text) {
          return make_literal(text, SqlTypeId::kText);
        };
        raise_if(row_count == 0
                     ? negate(test_any_row(rows))
                     : compare_symbols(Opcode::kGreater, count_rows(rows), make_integer(1)),
                 error->code,
                 {make_text(error->code), make_text(error->what()), make_text(""), make_text("")});
      }
    }
    if (path_.is_dead() || prepared->assignments.empty()) {
      return;
    }
    const SymbolicRow first =
        builder_.select_first_row(rows, plan.get_main_query().output.columns, guard);
    assign_row(*prepared, first.values);
    if (ExpressionPointer& result = path_.values[prepared->assignments[0].slot];
        query.is_result && result->type.row_type && first.presence != guard) {
      result = builder_.mask_value(first.presence, result);
    }
  }

  void assign_row(const PreparedQuery& prepared, const ExpressionList& row) {
    for (const auto& [slot, expression] : prepared.assignments) {
      const ExpressionPointer bound = StatementCompiler(compilation_, *prepared.plan, path_.values)
                                          .bind_value(expression, row, path_.guard);
      const ExpressionPointer value = builder_.evaluate_value(bound, path_.guard);
      if (body_.variables[slot].is_not_null) {
        builder_.add_bailout(conjoin(path_.guard, test_null(value)), {""});
      }
      path_.values[slot] = value;
      path_.types[slot] =
          body_.variables[slot].has_dynamic_type ? expression->type : path_.types[slot];
    }
  }

  void compile_raise(const RoutineStatement& statement) {
    const std::shared_ptr<const Plan> plan = prepare(statement.query)->plan;
    if (!is_expression_list(*plan)) {
      throw NotCompilable{"an argument of RAISE has an aggregate"};
    }
    const ExpressionList fields = bind_expressions(*plan);
    const bool is_handled = statement.code.empty() ? compilation_.handler_count > 0
                                                   : find_handling_block(statement.code) != nullptr;
    // The gateway evaluates the fields of an error, which can only lead to another error.
    if (statement.severity == "ERROR" && !is_handled) {
      return raise_error(statement.code, fields);
    }
    if (statement.code.empty() || !std::ranges::all_of(fields, is_never_null) ||
        compilation_.is_speculative) {
      throw NotCompilable{"the code of a RAISE is computed, or one of its options can be null"};
    }
    ExpressionList values;
    for (const ExpressionPointer& field : fields) {
      values.push_back(builder_.evaluate_value(field, path_.guard));
    }
    if (statement.severity == "ERROR") {
      return raise_error(statement.code, values);
    }
    compilation_.has_notice = true;
    builder_.add_effect(
        {SingleProgram::Effect::Kind::kRaise, path_.guard, std::move(values), statement.severity});
  }

  OpenBlock* find_handling_block(std::string_view code) {
    const auto block = std::find_if(
        open_blocks_.rbegin(), open_blocks_.rend(),
        [&](const OpenBlock& open) { return open.statement->find_handler(code) != nullptr; });
    return block == open_blocks_.rend() ? nullptr : &*block;
  }

  void raise_if(const ExpressionPointer& condition, std::string_view code,
                const ExpressionList& fields) {
    Path other = split_path(condition);
    if (!path_.is_dead()) {
      attempt([&] { raise_error(code, fields); });
    }
    merge_paths({std::move(other)});
  }

  // The program cannot undo a write. It then runs again as a dry run, which makes none.
  void raise_error(std::string_view code, const ExpressionList& fields) {
    OpenBlock* block = code.empty() ? nullptr : find_handling_block(code);
    if (compilation_.is_speculative ||
        (block == nullptr && compilation_.handler_count > open_blocks_.size())) {
      throw NotCompilable{
          "an error leaves a function that is called in a subquery, for several rows, or within a "
          "handler's block"};
    }
    const std::size_t first_write = block != nullptr ? block->first_write : 0;
    builder_.add_bailout(conjoin(conjoin(path_.guard, compilation_.test_writes(first_write)),
                                 negate(builder_.test_dry_run())),
                         {.reason = "an error undoes a write", .needs_dry_run = true});
    if (block == nullptr) {
      builder_.add_effect({SingleProgram::Effect::Kind::kRaise, path_.guard, fields, "ERROR"});
      builder_.add_return(path_.guard);
      return end_path();
    }
    for (Compilation::Write& write : std::span(compilation_.writes).subspan(first_write)) {
      write.is_undone = disjoin({write.is_undone, conjoin(write.has_written, path_.guard)});
    }
    std::ranges::copy(fields, path_.values.begin() + block->statement->slot);
    block->errors[block->statement->find_handler(code)].push_back(std::exchange(path_, {}));
  }

  Compilation& compilation_;
  ProgramBuilder& builder_ = compilation_.builder;
  const RoutineBody& body_;
  Path path_;
  std::map<Label, std::vector<Path>> exits_;
  std::map<Label, std::vector<Path>> continuations_;
  std::vector<OpenBlock> open_blocks_;
  std::vector<const RoutineStatement*> open_loops_;
  std::map<ExpressionPointer, Branch> branches_;
  std::set<ExpressionPointer> ended_guards_;
  SymbolicRows emitted_rows_;
};

// `compile` returns the rows. The parameters of the program have `types`.
void compile_program(const std::vector<SqlType>& types, const CompilerEnvironment& environment,
                     bool is_routine, ProgramCache& cache,
                     absl::FunctionRef<SymbolicRows(Compilation&, const ExpressionList&)> compile) {
  const SchemaVersion version = environment.schema.get_version();
  Compilation compilation{
      environment, ProgramBuilder(types.size(), cache, environment.time.is_utc(), is_routine)};
  ExpressionList parameters;
  for (const SqlType& type : types) {
    parameters.push_back(make_parameter(parameters.size(), type));
  }
  std::shared_ptr<const SingleProgram> program;
  std::string obstacle;
  try {
    const SymbolicRows rows = compile(compilation, parameters);
    SingleProgram& result = compilation.builder.get_result();
    ExpressionList lasting_writes;
    for (const Compilation::Write& write : compilation.writes) {
      lasting_writes.push_back(conjoin(write.has_written, negate(write.is_undone)));
    }
    result.has_lasting_write = disjoin(lasting_writes);
    result.row_count = count_rows(rows);
    for (const SymbolicRow& row : rows) {
      result.effects.push_back({SingleProgram::Effect::Kind::kRow, row.presence, row.values});
    }
    for (const auto& [condition, bailout] : result.input_bailouts) {
      obstacle =
          is_literal(condition, true) && bailout.bound_key == nullptr ? bailout.reason : obstacle;
    }
    if (obstacle.empty() && compilation.builder.get_table_operation_count() > 0) {
      program = std::make_shared<const SingleProgram>(
          std::move(compilation.builder).finish_program(compilation.test_writes(0)));
    }
  } catch (const NotCompilable& failure) {
    obstacle = failure.reason;
  } catch (const ProgramTooLarge&) {
    obstacle = "its program would be too large";
  } catch (const SqlError& error) {
    if (error.code.starts_with("57") || error.code.starts_with("53")) {
      throw;
    }
    obstacle = error.what();
  }
  cache.version = version;
  cache.program = std::move(program);
  cache.obstacle = std::move(obstacle);
}

}  // namespace

SymbolicRows compile_routine_call(Compilation& compilation, const RoutinePointer& routine,
                                  const ExpressionList& arguments, const ExpressionPointer& guard) {
  if (compilation.call_depth == kMaxInlinedCallDepth) {
    throw NotCompilable{fmt::format("calls are nested more than {} deep", kMaxInlinedCallDepth)};
  }
  const CompilerEnvironment& environment = compilation.environment;
  const std::shared_ptr<const RoutineBody> body =
      environment.routines.get_body(routine, environment.schema);
  std::ranges::copy(body->tables, std::back_inserter(compilation.builder.get_result().tables));
  compilation.builder.get_result().routines.push_back(routine);
  ExpressionPointer call_guard = guard;
  for (std::size_t index = 0; routine->is_strict && index < arguments.size(); ++index) {
    call_guard = compilation.builder.narrow_guard(call_guard, negate(test_null(arguments[index])));
  }
  const absl::Cleanup leave_call = [&, depth = compilation.call_depth++] {
    compilation.call_depth = depth;
  };
  SymbolicRows rows = RoutineCompiler(compilation, *body, arguments, call_guard).compile_body();
  if (std::ranges::any_of(rows, [](const SymbolicRow& row) { return !row.values[0]; })) {
    throw NotCompilable{"the result is too complex"};
  }
  if (routine->returns_set) {
    return rows;
  }
  // Each path that does not reach the result has ended the program.
  const ExpressionPointer result = rows.empty()
                                       ? make_literal({}, routine->result_type)
                                       : relabel_type(rows[0].values[0], routine->result_type);
  return {
      {guard, {call_guard == guard ? result : compilation.builder.mask_value(call_guard, result)}}};
}

void compile_plan_program(const Plan& plan, const CompilerEnvironment& environment,
                          ProgramCache& cache) {
  compile_program(
      plan.parameter_types, environment, false, cache,
      [&](Compilation& compilation, const ExpressionList& parameters) {
        compilation.builder.get_result().tables = plan.tables;
        SymbolicRows rows =
            StatementCompiler(compilation, plan, parameters).compile_plan(make_boolean(true));
        for (SymbolicRow& row : rows) {
          row.values.resize(plan.get_main_query().output.columns.size());
        }
        return rows;
      });
}

void compile_routine_program(const RoutinePointer& routine, const CompilerEnvironment& environment,
                             ProgramCache& cache) {
  compile_program(routine->list_input_types(), environment, true, cache,
                  [&](Compilation& compilation, const ExpressionList& arguments) {
                    return compile_routine_call(compilation, routine, arguments,
                                                make_boolean(true));
                  });
}

}  // namespace tessdb::gateway

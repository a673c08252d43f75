#include "gateway/routine/routine_runner.h"

#include <absl/cleanup/cleanup.h>

#include "gateway/routine/interpreter.h"
#include "gateway/routine/program_execution.h"
#include "gateway/routine/single_program.h"
#include "gateway/stack_space.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

// For the parser and the planner. It leaves 1 MiB of a session's stack for nested calls.
constexpr std::size_t kStatementStackSize = ParseTree::kParserStackSize + kMiB;
// It ends an endless loop whose client has gone, unless the session has a statement_timeout.
constexpr auto kDefaultRoutineTimeout = 60s;
constexpr std::size_t kMaxNoticeBytes = 16 * kMiB;

std::size_t count_notice_bytes(const RoutineNotice& notice) {
  return sizeof(notice) + std::strlen(notice.content.what()) + notice.content.detail.size() +
         notice.content.hint.size();
}

// A privilege names all functions of a name, or one of them.
bool is_granted(const Routine& routine, const Grants& grants) {
  return grants.contains({Privilege::kExecute, routine.name}) ||
         grants.contains({Privilege::kExecute, routine.get_object_name()});
}

}  // namespace

void RoutineRunner::check_grant(const Grant& required) const {
  if (!has_privilege(role_, grants_, required)) {
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "permission denied for {} {}: the user lacks the privilege {}",
                   required.privilege == Privilege::kExecute ? "function" : "table",
                   required.object, to_string(required.privilege));
  }
}

void RoutineRunner::check_call(const Routine& routine) const {
  if (needs_grants() && !routine.name.empty() && !routine.is_internal && !routine.is_trigger &&
      !is_granted(routine, grants_)) {
    check_grant({Privilege::kExecute, routine.name});
  }
}

void RoutineRunner::check_privileges(const Plan& plan) const {
  if (needs_grants()) {
    std::ranges::for_each(plan.required_grants, [&](const Grant& grant) { check_grant(grant); });
  }
}

void RoutineRunner::check_access(const Plan& plan) const {
  check_privileges(plan);
  if (plan.has_write() || (plan.locks_rows() && !plan.tables.empty())) {
    check_writable_();
  }
}

void RoutineRunner::check_program_access(const SingleProgram& program) const {
  std::ranges::for_each(program.restricted_plans, [&](const Plan* plan) { check_access(*plan); });
  if (needs_grants()) {
    std::ranges::for_each(program.plans, [&](const auto& plan) { check_access(*plan); });
    std::ranges::for_each(program.routines, [&](const auto& routine) { check_call(*routine); });
  }
}

// As in PostgreSQL, an AFTER trigger of a cascade has the rights of the statement that has caused
// the cascade. SECURITY DEFINER needs an explicit grant.
RoutineRunner::Rights RoutineRunner::choose_rights(const Routine& routine,
                                                   RowView arguments) const {
  constexpr std::size_t kTimingIndex = 4;  // Of TG_WHEN.
  if (rights_ == Rights::kDefiner ||
      (routine.is_security_definer && (routine.is_trigger || is_granted(routine, grants_)))) {
    return Rights::kDefiner;
  }
  if (routine.is_internal) {
    return Rights::kConstraint;
  }
  return rights_ == Rights::kSession ||
                 (routine.is_trigger && arguments[kTimingIndex] == ValueView("AFTER"))
             ? Rights::kSession
             : Rights::kDefiner;
}

void RoutineRunner::call_routine(const RoutinePointer& routine, RowView arguments,
                                 const ExecutionContext& context, RowSink sink) {
  check_call(*routine);
  const Rights caller_rights = rights_;
  const Rights rights = role_ < Role::kWrite ? choose_rights(*routine, arguments) : rights_;
  if (rights == caller_rights) {
    return run_routine(routine, arguments, context, sink);
  }
  rights_ = rights;
  const absl::Cleanup end_rights = [&] { rights_ = caller_rights; };
  run_routine(routine, arguments, context, [&](RowView row) {
    rights_ = caller_rights;  // The caller's statement continues.
    const absl::Cleanup resume_rights = [&] { rights_ = rights; };
    sink(row);
  });
}

void RoutineRunner::run_routine(const RoutinePointer& routine, RowView arguments,
                                const ExecutionContext& context, RowSink sink) {
  if (routine->is_strict && std::ranges::any_of(arguments, &ValueView::is_null)) {
    const ValueView null{};
    return routine->returns_set ? void() : sink({&null, 1});
  }
  const std::shared_ptr<const RoutineBody> body = compute_with_fresh_schema(
      context.cluster, context.task,
      [&] { return context.cluster.routines->get_body(routine, context.cluster.schema); });
  if ((context.is_whole_transaction || context.begins_block) && !routine->name.empty() &&
      ProgramSource(*body, context.evaluator.get_format_context())
          .run_program({arguments.begin(), arguments.end()}, *this, context, sink)) {
    return;
  }
  {
    const auto suspension = context.transaction.suspend_statement();
    context.transaction.hide_statement_writes(!routine->is_volatile);
    interpret_routine(*body, arguments, *this, context, sink);
  }
  // The rest of the statement must not see the writes of the call.
  if (routine->is_volatile) {
    context.transaction.finish_query();
  }
}

std::optional<std::uint64_t> RoutineRunner::run_as_program(const Plan& plan,
                                                           const ExecutionContext& context,
                                                           RowSink sink) {
  std::optional<ProgramSource> source =
      ProgramSource::from_plan(plan, context.evaluator.get_format_context());
  const std::span<const Value> parameters =
      context.evaluator.get_parameters().first(plan.parameter_types.size());
  return source ? source->run_program({parameters.begin(), parameters.end()}, *this, context, sink)
                : std::nullopt;
}

void RoutineRunner::add_notice(RoutineNotice notice) {
  notice_bytes_ += count_notice_bytes(notice);
  check_buffer_size(notice_bytes_, "the list of notices", kMaxNoticeBytes);
  notices_.push_back(std::move(notice));
}

void RoutineRunner::discard_notices(std::size_t count) {
  for (; notices_.size() > count; notices_.pop_back()) {
    notice_bytes_ -= count_notice_bytes(notices_.back());
  }
}

std::vector<RoutineNotice> RoutineRunner::take_notices() {
  notice_bytes_ = 0;
  return std::exchange(notices_, {});
}

void RoutineRunner::check_limits(SessionTask& task) {
  check_stack_space(kStatementStackSize);
  task.yield_if_due();
  if (const TimePoint now = read_clock(); deadline_ == kNever) {
    deadline_ = now + kDefaultRoutineTimeout;
  } else if (now >= deadline_ && task.get_remaining_time() == Duration::zero()) {
    throw SqlError(sqlstate::kQueryCanceled, "canceling statement after {} s in functions",
                   kDefaultRoutineTimeout.count())
        .with_hint("Set statement_timeout to allow more.");
  }
}

}  // namespace tessdb::gateway

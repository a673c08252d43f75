#pragma once

#include "gateway/executor/plan_executor.h"
#include "gateway/routine/prepared_query.h"

namespace tessdb::gateway {

struct SingleProgram;

struct RoutineNotice {
  std::string_view severity;
  SqlError content;
};

// Runs the routines that one statement of a client calls. Errors throw SqlError.
class RoutineRunner final : public RoutineCaller {
 public:
  // `check_writable` throws in a read-only transaction. `grants` outlive the runner.
  RoutineRunner(Role role, const Grants& grants, absl::FunctionRef<void()> check_writable)
      : role_(role), grants_(grants), check_writable_(check_writable) {}

  // Both throw unless the session may run it here. The second one is stricter than the interpreter,
  // because a program does not say which statements belong to a SECURITY DEFINER function.
  void check_access(const Plan& plan) const;
  void check_program_access(const SingleProgram& program) const;

  // Both check only privileges, so they accept a write in a read-only transaction.
  void check_privileges(const Plan& plan) const;
  void check_call(const Routine& routine) const;

  void call_routine(const RoutinePointer& routine, RowView arguments,
                    const ExecutionContext& context, RowSink sink) override;
  std::optional<std::uint64_t> run_as_program(const Plan& plan, const ExecutionContext& context,
                                              RowSink sink) override;

  // They wait for the end of the statement, because an attempt that has a conflict leaves none.
  void add_notice(RoutineNotice notice);
  std::vector<RoutineNotice> take_notices();
  [[nodiscard]] std::size_t get_notice_count() const override { return notices_.size(); }
  void discard_notices(std::size_t count) override;

  // Call it before each statement of a routine. It lets the other sessions run, and throws if the
  // calls are too deep, have taken too long, or are cancelled.
  void check_limits(SessionTask& task);

 private:
  // Only an admin defines functions and constraints, so the last two may access every table.
  enum class Rights : std::uint8_t { kSession, kConstraint, kDefiner };

  [[nodiscard]] bool needs_grants() const {
    return role_ < Role::kWrite && rights_ == Rights::kSession;
  }
  [[nodiscard]] Rights choose_rights(const Routine& routine, RowView arguments) const;
  void check_grant(const Grant& required) const;
  void run_routine(const RoutinePointer& routine, RowView arguments,
                   const ExecutionContext& context, RowSink sink);

  Role role_;
  const Grants& grants_;
  absl::FunctionRef<void()> check_writable_;
  Rights rights_ = Rights::kSession;
  TimePoint deadline_ = kNever;
  std::vector<RoutineNotice> notices_;
  std::size_t notice_bytes_ = 0;
};

// Returns the result of `compute`. After an error it refreshes the cached schema and tries again.
template <typename Compute>
auto compute_with_fresh_schema(ClusterContext& cluster, SessionTask& task, Compute compute) {
  const SchemaVersion version = cluster.schema.get_version();
  std::exception_ptr failure;
  try {
    return compute();
  } catch (const SqlError&) {
    failure = std::current_exception();
  }
  cluster.confirm_schema(task);
  if (cluster.schema.get_version() == version) {
    std::rethrow_exception(failure);
  }
  return compute();
}

}  // namespace tessdb::gateway

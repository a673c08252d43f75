#pragma once

#include "gateway/routine/routine_runner.h"
#include "gateway/routine/single_program.h"

namespace tessdb::gateway {

// A plan or a routine that may run as one program. Errors throw SqlError.
class ProgramSource {
 public:
  // Returns std::nullopt for a plan that the executor runs as well.
  static std::optional<ProgramSource> from_plan(const Plan& plan, const FormatContext& time);
  ProgramSource(const RoutineBody& body, const FormatContext& time);

  // Compiles it unless its cache is current.
  const ProgramCache& get_program(ClusterContext& cluster, SessionTask& task);
  // Runs it as the whole transaction of `context`, and returns the number of rows. Returns
  // std::nullopt if it has done nothing, so that the general path must run.
  std::optional<std::uint64_t> run_program(const std::vector<Value>& arguments,
                                           RoutineRunner& runner, const ExecutionContext& context,
                                           RowSink sink);

 private:
  ProgramSource(const Plan& plan, const FormatContext& time);

  // Returns false if the program cannot handle more at the place of `bailout`.
  bool raise_bound(const Bailout& bailout, ClusterContext& cluster, SessionTask& task);
  void compile_program(ProgramCache& cache, ClusterContext& cluster, SessionTask& task) const;

  const Plan* plan_ = nullptr;
  RoutinePointer routine_;
  FormatContext time_;
  std::shared_ptr<ProgramCache> cache_;
};

// Returns the lines of EXPLAIN that tell how many requests `plan` takes, and why.
std::vector<std::string> describe_requests(const Plan& plan, const FormatContext& time,
                                           ClusterContext& cluster, SessionTask& task);

// Precondition: `plan` has is_sole_call.
RoutinePointer get_sole_routine(const Plan& plan);

}  // namespace tessdb::gateway

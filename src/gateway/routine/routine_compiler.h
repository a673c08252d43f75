#pragma once

#include "gateway/routine/statement_compiler.h"

namespace tessdb::gateway {

// Inlines a call. Each of the rows has one value. Throws NotCompilable.
SymbolicRows compile_routine_call(Compilation& compilation, const RoutinePointer& routine,
                                  const ExpressionList& arguments, const ExpressionPointer& guard);

// Both set `cache.program` or `cache.obstacle`, for the bounds of `cache`. The arguments of the
// program are the parameters of the plan, or those of the routine.
void compile_plan_program(const Plan& plan, const CompilerEnvironment& environment,
                          ProgramCache& cache);
void compile_routine_program(const RoutinePointer& routine, const CompilerEnvironment& environment,
                             ProgramCache& cache);

}  // namespace tessdb::gateway

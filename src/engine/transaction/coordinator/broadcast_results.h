#pragma once

#include "engine/program/bound_program.h"
#include "engine/transaction/transaction_messages.h"

namespace tessdb {

// `results` and `failure` are those of all participants. Replaces the results of each broadcast
// operation by their sum. Replaces `failure` if a sum differs from its expect_result.
void merge_broadcast_results(const BoundProgram& program, Buffer& results, Failure& failure);

}  // namespace tessdb

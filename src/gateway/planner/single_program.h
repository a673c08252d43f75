#pragma once

#include "gateway/planner/table_operation.h"
#include "tessdb/transaction.h"

namespace tessdb::gateway {

struct Plan;

// A whole statement with joins or WITH as one request. It cannot conflict, because the gateway
// validates nothing. The last operation has the statement's only row, if there is one.
struct SingleProgram {
  // A write whose primary or unique key consists of parameters.
  struct KnownKey {
    const TableOperation* write = nullptr;
    std::vector<std::uint32_t> parameter_indexes;
  };

  PreparedTransaction transaction;
  TemplatePointer parameters;       // Only its arguments are used.
  std::size_t parameter_count = 0;  // The program uses only the first of them.
  std::vector<KnownKey> known_keys;
};

// Returns std::nullopt unless `plan` has several operations, each of which has at most one row, and
// the cluster can compute all values that depend on a row. The result refers to `plan`. The program
// fails with kConditionFailed if a query accesses a row that an earlier one has written.
std::optional<SingleProgram> build_single_program(const Plan& plan);

}  // namespace tessdb::gateway

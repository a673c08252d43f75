#pragma once

// The statements of an optimistic transaction, and their combination into one program.

#include <span>
#include <vector>

#include "storage/catalog.h"
#include "tessdb/transaction.h"

namespace tessdb {

// A program with its own copy of the parameters.
struct OptimisticStatement {
  // Fails unless the program uses exactly as many parameters as are given.
  static Result<OptimisticStatement> create(const PreparedTransaction& transaction,
                                            Parameters parameters);

  [[nodiscard]] bool has_write() const;
  [[nodiscard]] bool has_only_known_tables(const Catalog& catalog) const;
  // Appends the operations and parameters of `other`, and renumbers its references to them.
  void append(const OptimisticStatement& other);
  void replace_parameters_with_literals();

  Program program;
  std::vector<Value> parameters;
};

// Returns the concatenation of those `buffered` statements that can affect the result of `next`.
// Leaving the others out keeps their rows out of the transaction's read set.
OptimisticStatement combine_dependencies(std::span<const OptimisticStatement> buffered,
                                         const OptimisticStatement& next, const Catalog& catalog);

}  // namespace tessdb

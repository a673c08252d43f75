#pragma once

// The checks of a row that need SQL's parser and functions: the types that the nodes store as bytes
// or text, and each CHECK that is not in the table's schema. The gateway's code implements them.

#include <map>
#include <memory>

#include "engine/program/evaluator.h"

namespace tessdb {

// Not thread-safe.
class RowValidator {
 public:
  virtual ~RowValidator() = default;

  // Applies the rules that use one of `assigned_columns`, so a row that violates another one can
  // still be written. Reports a violation, and its work, to `evaluator`.
  virtual void validate_row(const RowImage& row, ColumnMask assigned_columns,
                            bool skips_time_zone_checks, Evaluator& evaluator) = 0;
};

using RowValidatorFactory = std::unique_ptr<RowValidator> (*)(const Catalog&, const Table&);

// A server calls this before it starts a thread. Without a factory, no row is validated.
void set_row_validator_factory(RowValidatorFactory factory);

// The validators for the tables of one catalog. Each is created at its first use.
class RowValidatorCache {
 public:
  // Returns null if there is no factory.
  RowValidator* find_validator(const Catalog& catalog, const Table& table);

 private:
  std::uint64_t catalog_fingerprint_ = 0;
  std::map<TableId, std::unique_ptr<RowValidator>> validators_;
};

}  // namespace tessdb

#pragma once

#include <absl/time/time.h>

#include <span>
#include <vector>

#include "engine/program/evaluator.h"
#include "tessdb/schema.h"

namespace tessdb::transfer {

// Lets the cluster, which computes in UTC, evaluate the checks of a table in the zone of a SQL
// session that may have written a row. Each conversion becomes the addition of a shift.
class ZoneConditions {
 public:
  // Each row has values for `columns`. The shifts are the parameters from `first_parameter` on.
  ZoneConditions(const TableSchema& table, const std::vector<std::string>& columns,
                 std::uint32_t first_parameter);

  // Returns, for each check that depends on the zone, conditions on the new row of which one must
  // hold. One uses the parameters; the fixed offsets serve columns with a computed default.
  [[nodiscard]] const std::vector<std::vector<Expression>>& get_alternatives() const {
    return alternatives_;
  }
  // Returns the parameters for a zone in which `row` passes all checks, or else for any zone.
  std::span<const ValueView> find_shifts(std::span<const ValueView> row);

 private:
  struct Conversion {
    ExpressionId operand = 0;
    bool is_to_local_time = false;
  };

  void add_local_check(const Expression& check, const TableSchema& table,
                       const std::vector<std::string>& columns);
  bool passes_checks(absl::TimeZone zone);

  std::vector<std::vector<Expression>> alternatives_;
  std::vector<absl::TimeZone> zones_;  // The one that has matched last comes first.
  ExpressionPool expressions_;
  std::vector<ExpressionId> checks_;
  std::vector<Conversion> conversions_;  // Each follows those within its operand.
  std::vector<ValueView> parameters_;    // Of `expressions_`: the row, and then the shifts.
  Evaluator evaluator_;
};

}  // namespace tessdb::transfer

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
  // Each row has values for `columns`. Without `zone`, a row may be valid in any.
  ZoneConditions(const TableSchema& table, const std::vector<std::string>& columns,
                 std::optional<absl::TimeZone> zone);

  // Returns, for each check that depends on the zone, conditions on the new row of which one must
  // hold. One has the shifts as the parameters from `first_parameter` on. For any zone, the others
  // have fixed offsets, which serve columns with a computed default.
  [[nodiscard]] std::vector<std::vector<Expression>> list_alternatives(
      std::uint32_t first_parameter) const;
  [[nodiscard]] std::size_t get_shift_count() const { return conversions_.size(); }
  // Returns the parameters for a zone in which `row` passes all checks, or else for any zone.
  std::span<const ValueView> find_shifts(std::span<const ValueView> row);
  // Returns the check that `row` violates with those shifts, or null.
  const CheckSchema* find_violated_check(std::span<const ValueView> row);

 private:
  struct Conversion {
    ExpressionId operand = 0;
    bool is_to_local_time = false;
  };

  void add_local_check(const Expression& check, const TableSchema& table,
                       const std::vector<std::string>& columns);
  const CheckSchema* evaluate_checks(absl::TimeZone zone);

  std::vector<CheckSchema> definitions_;  // Parallel to `checks_`.
  std::vector<absl::TimeZone> zones_;     // The one that has matched last comes first.
  ExpressionPool expressions_;
  std::vector<ExpressionId> checks_;
  std::vector<Conversion> conversions_;  // Each follows those within its operand.
  std::vector<ValueView> parameters_;    // Of `expressions_`: the row, and then the shifts.
  Evaluator evaluator_;
};

}  // namespace tessdb::transfer

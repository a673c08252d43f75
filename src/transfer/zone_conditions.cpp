#include "transfer/zone_conditions.h"

#include <absl/functional/function_ref.h>

#include "common/errors.h"
#include "common/time.h"
#include "engine/program/time_zone_marker.h"
#include "text/zone_database.h"

namespace tessdb::transfer {
namespace {

// `make_shift` and `replace_column` return leaves.
Expression replace_conversions(
    const Expression& check, absl::FunctionRef<Expression(bool is_to_local_time)> make_shift,
    absl::FunctionRef<Expression(std::string_view name)> replace_column = new_column) {
  std::vector<ExpressionNode> nodes;
  for (ExpressionNode node : check.get_nodes()) {
    if (node.opcode == kTimeZoneMarker) {
      const bool is_to_local_time =
          nodes.back().value.get_int64() == get_time_zone_marker_operand(true);
      nodes.back() = make_shift(is_to_local_time).get_nodes().front();
      node.opcode = Opcode::kAdd;
    } else if (node.opcode == Opcode::kColumn) {
      node = replace_column(node.value.get_string()).get_nodes().front();
    }
    nodes.push_back(std::move(node));
  }
  return Expression(std::move(nodes));
}

std::vector<absl::TimeZone> list_session_zones() {
  std::vector<absl::TimeZone> zones;
  for (const auto& [key, named] : text::get_zones()) {
    zones.push_back(named.zone);
  }
  constexpr int kMaxMinutes = text::kMaxOffsetHours * 60 + 59;
  for (int minutes = -kMaxMinutes; minutes <= kMaxMinutes; ++minutes) {
    zones.push_back(absl::FixedTimeZone(minutes * 60));
  }
  return zones;
}

}  // namespace

ZoneConditions::ZoneConditions(const TableSchema& table, const std::vector<std::string>& columns,
                               std::uint32_t first_parameter)
    : zones_(list_session_zones()), parameters_(columns.size()) {
  for (const CheckSchema& check : table.checks) {
    if (!depends_on_time_zone(check.condition)) {
      continue;
    }
    add_local_check(check.condition, table, columns);
    std::vector<Expression>& alternatives = alternatives_.emplace_back();
    alternatives.push_back(replace_conversions(
        check.condition, [&](bool /*is_to_local_time*/) { return parameter(first_parameter++); }));
    for (std::chrono::microseconds offset = -12h; offset <= 14h; offset += 15min) {
      alternatives.push_back(replace_conversions(check.condition, [&](bool is_to_local_time) {
        return Expression((is_to_local_time ? offset : -offset).count());
      }));
    }
  }
}

void ZoneConditions::add_local_check(const Expression& check, const TableSchema& table,
                                     const std::vector<std::string>& columns) {
  const auto make_shift = [&](bool is_to_local_time) {
    conversions_.push_back({.is_to_local_time = is_to_local_time});
    parameters_.emplace_back();
    return parameter(parameters_.size() - 1);
  };
  const auto replace_column = [&](std::string_view name) {
    const auto position = std::ranges::find(columns, name);
    return position != columns.end()
               ? parameter(position - columns.begin())
               : Expression(
                     std::ranges::find(table.columns, name, &ColumnSchema::name)->default_value);
  };
  const Result<ExpressionId> root = expressions_.add_expression(
      replace_conversions(check, make_shift, replace_column), {}, ExpressionScope::kParameters);
  TESSDB_CHECK(root.is_ok(), "the cluster has compiled the same check");
  checks_.push_back(*root);
  const std::vector<CompiledNode>& nodes = expressions_.get_nodes();
  for (const CompiledNode& node : nodes) {
    if (node.opcode != Opcode::kAdd) {
      continue;
    }
    if (const CompiledNode& shift = nodes[node.operands[1]];
        shift.opcode == Opcode::kParameter && shift.operands[0] >= columns.size()) {
      conversions_[shift.operands[0] - columns.size()].operand = node.operands[0];
    }
  }
}

std::span<const ValueView> ZoneConditions::find_shifts(std::span<const ValueView> row) {
  std::ranges::copy(row, parameters_.begin());
  const auto zone = std::ranges::find_if(
      zones_, [this](absl::TimeZone candidate) { return passes_checks(candidate); });
  if (zone != zones_.end()) {
    std::swap(*zone, zones_.front());
  }
  return std::span(parameters_).last(conversions_.size());
}

bool ZoneConditions::passes_checks(absl::TimeZone zone) {
  ValueView* shift = &parameters_[parameters_.size() - conversions_.size()];
  for (const auto& [operand, is_to_local_time] : conversions_) {
    evaluator_.reset(&expressions_, parameters_);
    // An operand in a branch that is not taken may fail.
    const ValueView time = evaluator_.evaluate_expression(operand);
    *shift++ = evaluator_.has_failed() || time.get_type() != ValueType::kTimestamp ? 0
               : is_to_local_time ? text::get_shift_to_local_time(time.get_timestamp(), zone)
                                  : text::get_shift_from_local_time(time.get_timestamp(), zone);
  }
  evaluator_.reset(&expressions_, parameters_);
  return std::ranges::none_of(checks_, [&](ExpressionId check) {
    return evaluator_.evaluate_expression(check) == ValueView(false) || evaluator_.has_failed();
  });
}

}  // namespace tessdb::transfer

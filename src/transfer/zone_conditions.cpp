#include "transfer/zone_conditions.h"

#include <absl/functional/function_ref.h>
#include <absl/time/clock.h>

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

}  // namespace

ZoneConditions::ZoneConditions(const TableSchema& table, const std::vector<std::string>& columns,
                               std::optional<absl::TimeZone> zone)
    : zones_(zone ? std::vector{*zone} : text::list_session_zones()), parameters_(columns.size()) {
  for (const CheckSchema& check : table.checks) {
    if (depends_on_time_zone(check.condition)) {
      definitions_.push_back(check);
      add_local_check(check.condition, table, columns);
    }
  }
}

std::vector<std::vector<Expression>> ZoneConditions::list_alternatives(
    std::uint32_t first_parameter) const {
  std::vector<std::vector<Expression>> lists;
  for (const CheckSchema& check : definitions_) {
    std::vector<Expression>& alternatives = lists.emplace_back();
    alternatives.push_back(replace_conversions(
        check.condition, [&](bool /*is_to_local_time*/) { return parameter(first_parameter++); }));
    for (std::chrono::microseconds offset = -12h; zones_.size() > 1 && offset <= 14h;
         offset += 15min) {
      alternatives.push_back(replace_conversions(check.condition, [&](bool is_to_local_time) {
        return Expression((is_to_local_time ? offset : -offset).count());
      }));
    }
  }
  return lists;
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
      zones_, [this](absl::TimeZone candidate) { return evaluate_checks(candidate) == nullptr; });
  if (zone != zones_.end()) {
    std::swap(*zone, zones_.front());
  }
  return std::span(parameters_).last(conversions_.size());
}

const CheckSchema* ZoneConditions::find_violated_check(std::span<const ValueView> row) {
  find_shifts(row);
  return evaluate_checks(zones_.front());
}

const CheckSchema* ZoneConditions::evaluate_checks(absl::TimeZone zone) {
  ValueView* shift = &parameters_[parameters_.size() - conversions_.size()];
  for (const auto& [operand, is_to_local_time] : conversions_) {
    evaluator_.reset(&expressions_, parameters_);
    // An operand in a branch that is not taken may fail. A computed default is the current time.
    const ValueView value = evaluator_.evaluate_expression(operand);
    const Timestamp time =
        evaluator_.has_failed() || value.get_type() != ValueType::kTimestamp
            ? Timestamp(std::chrono::microseconds(absl::ToUnixMicros(absl::Now())))
            : value.get_timestamp();
    *shift++ = is_to_local_time ? text::get_shift_to_local_time(time, zone)
                                : text::get_shift_from_local_time(time, zone);
  }
  evaluator_.reset(&expressions_, parameters_);
  const auto violated = std::ranges::find_if(checks_, [&](ExpressionId check) {
    return evaluator_.evaluate_expression(check) == ValueView(false) || evaluator_.has_failed();
  });
  return violated == checks_.end() ? nullptr : &definitions_[violated - checks_.begin()];
}

}  // namespace tessdb::transfer

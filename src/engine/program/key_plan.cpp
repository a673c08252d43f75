#include "engine/program/key_plan.h"

#include <algorithm>

namespace tessdb {
namespace {

std::optional<std::uint32_t> find_parameter_index(const CompiledProgram& program,
                                                  ExpressionId root) {
  const CompiledNode& node = program.expressions.get_nodes()[root];
  return node.opcode == Opcode::kParameter ? std::optional(node.operands[0]) : std::nullopt;
}

RoutePlan make_route_plan(const CompiledProgram& program, const CompiledOperation& operation) {
  const Table& table = *operation.table;
  RoutePlan plan{.table = table.id,
                 .is_known = !operation.has_derived_key && operation.has_table() &&
                             !operation.spans_partitions,
                 .is_write = operation.is_write(),
                 .is_reference = table.schema.is_reference,
                 .has_hint = operation.has_hint};
  if (!plan.is_known || plan.is_reference || program.is_scan) {
    return plan;
  }
  plan.row_use = operation.row_use;
  const Table& keyed = operation.unique_key != nullptr ? *operation.unique_key->index : table;
  if (keyed.partition_key_length == 1 && table.hash_seed == 0) {
    if (const auto parameter_index = find_parameter_index(program, operation.key.front())) {
      plan.parameter_index = *parameter_index;
      plan.key_type = keyed.key_types.front();
    }
  }
  return plan;
}

void share_routing_key(RoutePlan& plan, std::span<RoutePlan> earlier_plans) {
  for (std::size_t index = 0; index < earlier_plans.size(); ++index) {
    RoutePlan& earlier = earlier_plans[index];
    if (earlier.has_hint || earlier.key_type != plan.key_type ||
        earlier.parameter_index != plan.parameter_index) {
      continue;
    }
    plan.same_key_operation = index;
    if (earlier.table == plan.table && earlier.row_use && plan.row_use &&
        (earlier.row_use == RowUse::kInsert) == (plan.row_use == RowUse::kInsert)) {
      earlier.row_use = std::max(earlier.row_use, plan.row_use);
      plan.row_use.reset();
    }
  }
}

// Returns true if the keys are the same parameters, and so have the same encoding and hash.
bool has_same_key(const CompiledProgram& program, const CompiledOperation& first,
                  const CompiledOperation& second) {
  const auto is_same_parameter = [&](ExpressionId left, ExpressionId right) {
    const std::optional<std::uint32_t> index = find_parameter_index(program, left);
    return index && index == find_parameter_index(program, right);
  };
  return std::ranges::equal(first.key, second.key, is_same_parameter) &&
         first.table->key_types == second.table->key_types &&
         first.table->partition_key_length == second.table->partition_key_length &&
         first.table->hash_seed == second.table->hash_seed;
}

void share_primary_keys(CompiledProgram& program) {
  std::vector<const CompiledOperation*> first_users;
  for (CompiledOperation& operation : program.operations) {
    if (operation.key_kind != KeyKind::kPrimary || !has_same_key(program, operation, operation)) {
      continue;
    }
    const auto user = std::ranges::find_if(first_users, [&](const CompiledOperation* earlier) {
      return has_same_key(program, *earlier, operation);
    });
    operation.shared_key_index = user - first_users.begin();
    if (user == first_users.end() && first_users.size() < kSharedKeyCount) {
      first_users.push_back(&operation);
    }
  }
}

}  // namespace

void plan_keys(CompiledProgram& program) {
  std::vector<RoutePlan>& plans = program.route_plans;
  plans.reserve(program.operations.size());
  for (const CompiledOperation& operation : program.operations) {
    RoutePlan plan = make_route_plan(program, operation);
    if (plan.key_type != ValueType::kNull && !plan.has_hint) {
      share_routing_key(plan, {plans.data(), std::min<std::size_t>(plans.size(), kSharedKeyCount)});
    }
    plans.push_back(plan);
  }
  share_primary_keys(program);
}

}  // namespace tessdb

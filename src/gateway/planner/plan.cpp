#include "gateway/planner/plan.h"

#include "gateway/planner/planner.h"
#include "gateway/sql_error.h"
#include "program/codecs.h"
#include "program/expression_rewriting.h"

namespace tessdb::gateway {
namespace {

using PlanFunction = void (Planner::*)(const ParseNode&);

PlanFunction find_plan_function(const ParseNode& statement) {
  constexpr std::pair<std::string_view, PlanFunction> kFunctions[] = {
      {"SelectStmt", &Planner::plan_select},
      {"InsertStmt", &Planner::plan_insert},
      {"UpdateStmt", &Planner::plan_update},
      {"DeleteStmt", &Planner::plan_delete}};
  for (const auto& [type, function] : kFunctions) {
    if (type == statement.get_type()) {
      return function;
    }
  }
  return nullptr;
}

std::shared_ptr<const Plan> build_plan(PlanFunction function, const ParseNode& statement,
                                       const SchemaCache& schema,
                                       std::vector<SqlType> parameter_types) {
  auto plan = std::make_shared<Plan>();
  std::vector<SqlType>& types = plan->slots.parameter_types;
  types = std::move(parameter_types);
  Planner planner(schema, *plan);
  (planner.*function)(statement);
  if (const auto unknown = std::find(types.begin(), types.end(), SqlType());
      unknown != types.end()) {
    throw SqlError(sqlstate::kIndeterminateDatatype,
                   "could not determine data type of parameter ${}", unknown - types.begin() + 1);
  }
  return plan;
}

}  // namespace

OperationTemplate::OperationTemplate(Operation source) : operation(std::move(source)) {
  std::map<SlotIndex, std::uint32_t> parameter_by_slot;
  rewrite_nodes(operation, [&](ExpressionNode& node) {
    if (node.opcode != Opcode::kParameter) {
      return;
    }
    const auto [entry, is_new] = parameter_by_slot.emplace(node.index, slots.size());
    if (is_new) {
      slots.push_back(node.index);
    }
    node.index = entry->second;
  });
  encoding = encode_to_string(Program{{operation}});
}

void OperationTemplate::append_to_program(Program& program, std::uint32_t first_parameter) const {
  rewrite_nodes(program.operations.emplace_back(operation), [&](ExpressionNode& node) {
    node.index += node.opcode == Opcode::kParameter ? first_parameter : 0;
  });
}

std::vector<Value> OperationTemplate::gather_values(const SlotValues& slot_values) const {
  std::vector<Value> values;
  values.reserve(slots.size());
  for (const SlotIndex slot : slots) {
    values.push_back(slot_values[slot]);
  }
  return values;
}

bool is_plannable(const ParseNode& statement) { return find_plan_function(statement) != nullptr; }

std::shared_ptr<const Plan> plan_statement(const ParseNode& statement, const SchemaCache& schema,
                                           std::vector<SqlType> parameter_types) {
  if (!is_plannable(statement)) {
    statement.reject_node();
  }
  return build_plan(find_plan_function(statement), statement, schema, std::move(parameter_types));
}

std::shared_ptr<const Plan> plan_copy(const ParseNode& statement, const SchemaCache& schema) {
  statement.allow_fields({"relation", "query", "attlist", "is_from", "options"});
  if (statement["query"]) {
    return plan_statement(statement["query"], schema, {});
  }
  return build_plan(statement["is_from"] ? &Planner::plan_copy_from : &Planner::plan_copy_to,
                    statement, schema, {});
}

}  // namespace tessdb::gateway

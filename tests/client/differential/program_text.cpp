#include "program_text.h"

#include <fmt/format.h>

#include <array>

namespace tessdb::differential {
namespace {

struct CellFormatter {
  std::string operator()(Null /*null*/) const { return "null"; }
  std::string operator()(const std::string& text) const { return fmt::format("'{:.200}'", text); }
  std::string operator()(const auto& value) const { return fmt::to_string(value); }
};

std::string format_node(const ExpressionNode& node, const std::vector<Argument>& arguments) {
  switch (node.opcode) {
    case Opcode::kLiteral:
      return std::visit(CellFormatter(), convert_to_cell(node.value));
    case Opcode::kParameter: {
      const auto* cell = std::get_if<Cell>(&arguments.at(node.index));
      return cell != nullptr ? std::visit(CellFormatter(), *cell)
                             : format_cells(std::get<Cells>(arguments[node.index]));
    }
    case Opcode::kColumn:
      return std::string(node.value.get_string());
    case Opcode::kNewColumn:
      return fmt::format("new.{}", node.value.get_string());
    case Opcode::kResult:
      return fmt::format("result({},{})", node.index, to_string(node.value));
    case Opcode::kResultRowCount:
      return fmt::format("row_count({})", node.index);
    default:
      return fmt::format("#{}", static_cast<int>(node.opcode));
  }
}

std::string format_operation(const Operation& operation, const std::vector<Argument>& arguments) {
  constexpr std::array kKinds{"read", "insert", "upsert", "update", "erase"};
  constexpr std::array kKeyKinds{"primary", "prefix",     "unique", "scan",
                                 "values",  "assignment", "list",   "range"};
  std::string text =
      fmt::format("{} {} {} {}{}", kKinds.at(static_cast<int>(operation.kind)), operation.table,
                  kKeyKinds.at(static_cast<int>(operation.key.kind)), operation.key.unique_key,
                  operation.is_descending ? " descending" : "");
  const auto add_clause = [&](std::string_view name, const std::vector<Expression>& expressions) {
    for (const Expression& expression : expressions) {
      std::vector<std::string> nodes;
      for (const ExpressionNode& node : expression.get_nodes()) {
        nodes.push_back(format_node(node, arguments));
      }
      text += nodes.empty() ? "" : fmt::format(" {}[{}]", name, fmt::join(nodes, " "));
    }
  };
  add_clause("key", operation.key.values);
  add_clause(operation.is_start_exclusive ? "start_after" : "start_at", operation.start_key);
  add_clause(operation.is_end_exclusive ? "end_before" : "end_at", operation.end_key);
  add_clause("limit", {operation.row_limit});
  add_clause(operation.skipped_operation_count ? "return_if" : "only_if", {operation.guard});
  for (const auto& [predicate, action] : operation.conditions) {
    add_clause(action == ConditionAction::kSkip ? "skip_unless" : "abort_unless", {predicate});
  }
  for (const auto& [name, value] : operation.assignments) {
    add_clause("set." + name, {value});
  }
  for (const auto& [name, value] : operation.conflict_assignments) {
    add_clause("set_on_conflict." + name, {value});
  }
  add_clause("returning", operation.returned_values);
  return text;
}

}  // namespace

std::string format_cells(const Cells& cells) {
  std::vector<std::string> texts;
  for (const Cell& cell : cells) {
    texts.push_back(std::visit(CellFormatter(), cell));
  }
  return fmt::format("({})", fmt::join(texts, ", "));
}

std::string format_program(const Program& program, const std::vector<Argument>& arguments) {
  std::string text;
  for (std::size_t index = 0; index < program.operations.size(); ++index) {
    text +=
        fmt::format("  {}: {}{}\n", index, format_operation(program.operations[index], arguments),
                    program.home_operation == index ? " home" : "");
  }
  return text;
}

std::string format_outcome(const ProgramOutcome& outcome) {
  std::string text(to_string(outcome.code));
  text += outcome.failed_operation ? fmt::format(" in operation {}\n", *outcome.failed_operation)
                                   : "\n";
  for (std::size_t index = 0; const auto& [rows, is_skipped, is_return] : outcome.operations) {
    text +=
        fmt::format("  {}:{}{}", index++, is_skipped ? " skipped" : "", is_return ? " return" : "");
    for (const Cells& row : rows) {
      text += " " + format_cells(row);
    }
    text += '\n';
  }
  return text;
}

}  // namespace tessdb::differential

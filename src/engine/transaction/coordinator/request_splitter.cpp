#include "engine/transaction/coordinator/request_splitter.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "common/errors.h"
#include "engine/program/codecs.h"
#include "engine/program/encoded_operations.h"
#include "engine/program/expression_rewriting.h"
#include "engine/program/read_set.h"

namespace tessdb {
namespace {

std::optional<std::uint32_t> find_position(std::span<const std::uint32_t> sorted_indexes,
                                           std::uint32_t index) {
  const auto found = std::ranges::lower_bound(sorted_indexes, index);
  if (found == sorted_indexes.end() || *found != index) {
    return std::nullopt;
  }
  return found - sorted_indexes.begin();
}

// The compiler ignores these predicates, so their indexes are not validated.
void clear_ignored_predicates(Operation& operation) {
  for (Condition& condition : operation.conditions) {
    if (condition.action >= ConditionAction::kSkipTimeZoneChecks) {
      condition.predicate = {};
    }
  }
}

}  // namespace

RequestSplitter::RequestSplitter(const BoundProgram* program, ByteView encoded_program,
                                 ByteView read_set)
    : program_(program) {
  visit_encoded<ReadSetEntry>(read_set, [&](const ReadSetEntry& entry) {
    encode(parts_[entry.partition].read_set, entry);
  });
  if (program == nullptr) {
    return;
  }
  encoded_operations_ = split_encoded_operations(encoded_program);
  const std::span<const OperationRoute> routes = program->get_routes();
  TESSDB_CHECK(routes.size() == encoded_operations_.size());
  for (std::uint32_t index = 0; index < routes.size(); ++index) {
    if (routes[index].is_reference) {
      reference_operation_indexes_.push_back(index);
    } else if (routes[index].is_known) {
      parts_[routes[index].partition].operation_indexes.push_back(index);
    }
  }
}

void RequestSplitter::describe_step(ParticipantRequest& step) {
  const Part& part = parts_[step.partition];
  step.read_set = part.read_set.get_view();
  if (program_ == nullptr) {
    return;
  }
  // The home of the program reports the results of reference tables. It need not be the
  // coordinator.
  const bool is_home = step.partition == program_->get_home();
  const ProgramPart description{
      list_operations(part, is_home || program_->get_program().writes_reference_table), !is_home};
  if (!description.operation_indexes.empty()) {
    encode_operations(description.operation_indexes);
    encode(encoded_part_.description, description);
    step.program = encoded_part_.program.get_view();
    step.program_part = encoded_part_.description.get_view();
    step.hints = encoded_part_.hints.get_view();
    step.parameters = encoded_part_.parameters.get_view();
  }
}

std::vector<std::uint32_t> RequestSplitter::list_operations(const Part& part,
                                                            bool has_all_references) const {
  std::vector<std::uint32_t> indexes =
      has_all_references ? reference_operation_indexes_ : std::vector<std::uint32_t>();
  std::set<std::uint32_t> reference_indexes(indexes.begin(), indexes.end());
  indexes.insert(indexes.end(), part.operation_indexes.begin(), part.operation_indexes.end());
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    const CompiledOperation& operation = program_->get_program().operations[indexes[position]];
    for (const std::uint32_t dependency : operation.dependencies) {
      if (program_->get_routes()[dependency].is_reference &&
          reference_indexes.insert(dependency).second) {
        indexes.push_back(dependency);
      }
    }
  }
  std::ranges::copy(program_->get_program().broadcast_operations, std::back_inserter(indexes));
  std::ranges::sort(indexes);
  return indexes;
}

void RequestSplitter::encode_operations(std::span<const std::uint32_t> operation_indexes) {
  encoded_part_ = {};
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> parameter_positions;
  const auto renumber_node = [&](ExpressionNode& node) {
    if (node.opcode == Opcode::kParameter) {
      const auto next_position = static_cast<std::uint32_t>(parameter_positions.size());
      const auto [entry, is_new] = parameter_positions.try_emplace(node.index, next_position);
      if (is_new) {
        TESSDB_CHECK(node.index < program_->get_parameters().size());
        encode(encoded_part_.parameters, program_->get_parameters()[node.index]);
      }
      node.index = entry->second;
    } else if (node.opcode == Opcode::kResult || node.opcode == Opcode::kResultRowCount) {
      node.index = find_position(operation_indexes, node.index).value();
    }
  };
  const CompiledProgram& compiled = program_->get_program();
  Program part;
  part.home_operation = find_position(operation_indexes, compiled.home_operation);
  part.operations.reserve(operation_indexes.size());
  for (const std::uint32_t index : operation_indexes) {
    Operation& operation =
        part.operations.emplace_back(decode_operation(encoded_operations_[index]));
    clear_ignored_predicates(operation);
    rewrite_nodes(operation, renumber_node);
    if (compiled.operations[index].has_hint) {
      encode(encoded_part_.hints, program_->get_routes()[index].hint);
    }
  }
  encode(encoded_part_.program, part);
}

}  // namespace tessdb

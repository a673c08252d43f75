#include "engine/transaction/required_grants.h"

#include "engine/program/codecs.h"
#include "engine/program/expression_rewriting.h"
#include "engine/program/opcode_table.h"
#include "engine/program/sequences.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

// An expression reveals its inputs even if its value is not returned, because it can fail.
bool can_reveal_row(Operation& operation) {
  bool reads_row = false;
  visit_expressions(operation, [&](const Expression& expression) {
    for (const ExpressionNode& node : expression.get_nodes()) {
      const OpcodeInput input = get_opcode_info(node.opcode).input;
      reads_row |= input == OpcodeInput::kRow || input == OpcodeInput::kNewRow;
    }
  });
  return reads_row || operation.kind != OperationKind::kInsert || !operation.conditions.empty() ||
         operation.returns_all_columns || operation.returns_version ||
         !operation.expected_version.is_empty();
}

std::string get_sequence_owner(const std::string& hidden_table) {
  return hidden_table.substr(0, hidden_table.size() - kSequencesSuffix.size());
}

// Nobody has a grant on a hidden table, so only a role permits other writes of sequences.
void add_required_grants(Operation& operation, Grants& grants) {
  using enum Privilege;
  const OperationKind kind = operation.kind;
  const std::string table =
      kind == OperationKind::kRead && operation.table.ends_with(kSequencesSuffix)
          ? get_sequence_owner(operation.table)
          : operation.table;
  if (kind == OperationKind::kInsert || kind == OperationKind::kUpsert) {
    grants.insert({kInsert, table});
  }
  if (kind == OperationKind::kUpdate || kind == OperationKind::kUpsert ||
      !operation.conflict_assignments.empty()) {
    grants.insert({kUpdate, table});
  }
  if (kind == OperationKind::kErase) {
    grants.insert({kDelete, table});
  }
  if (can_reveal_row(operation)) {
    grants.insert({kSelect, table});
  }
}

bool is_sequence_reservation(const Program& program, ByteView encoded_program) {
  if (program.operations.size() != 1) {
    return false;
  }
  const Operation& operation = program.operations.front();
  if (!operation.table.ends_with(kSequencesSuffix) || operation.key.values.size() != 1 ||
      operation.key.values.front().get_nodes().size() != 1) {
    return false;
  }
  const ValueView column = operation.key.values.front().get_nodes().front().value.get_view();
  return column.get_type() == ValueType::kText &&
         std::ranges::any_of(kSequenceMargins, [&](std::int64_t margin) {
           const auto is_match = [&](ReservationVersion version) {
             return encoded_program == encode_to_string(build_sequence_reservation(
                                           get_sequence_owner(operation.table),
                                           std::string(column.get_string()), margin, version));
           };
           return is_match(ReservationVersion::kProtocol6) ||
                  is_match(ReservationVersion::kProtocol5);
         });
}

}  // namespace

RequiredGrants derive_required_grants(ByteView encoded_program) {
  Decoder decoder(encoded_program);
  decoder.set_memory_limit(kMaxProgramMemory);
  auto program = decoder.read<Program>();
  if (is_sequence_reservation(program, encoded_program)) {
    return {{{Privilege::kInsert, get_sequence_owner(program.operations.front().table)}}, true};
  }
  Grants grants;
  for (Operation& operation : program.operations) {
    if (!operation.table.empty()) {
      add_required_grants(operation, grants);
    }
  }
  return {{grants.begin(), grants.end()}};
}

bool is_ordinary_reservation(ByteView parameters, std::uint32_t generation) {
  Decoder decoder(parameters);
  const auto read_in_range = [&](std::int64_t maximum) {
    const auto value = decoder.read<ValueView>();
    return value.get_type() == ValueType::kInt64 && value.get_int64() >= 0 &&
           value.get_int64() <= maximum;
  };
  // A client can learn of the next generation before this worker does.
  return read_in_range(kMaxParameterCount) && read_in_range(std::int64_t{generation} + 1);
}

}  // namespace tessdb

#include "engine/transaction/required_grants.h"

#include "common/errors.h"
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

// Recognizes the two programs with which libraries write a sequence.
std::optional<RequiredGrants> derive_sequence_grants(const Program& program,
                                                     ByteView encoded_program) {
  if (program.operations.size() != 1) {
    return std::nullopt;
  }
  const Operation& operation = program.operations.front();
  if (!operation.table.ends_with(kSequencesSuffix) || operation.key.values.size() != 1 ||
      operation.key.values.front().get_nodes().size() != 1) {
    return std::nullopt;
  }
  const ValueView key = operation.key.values.front().get_nodes().front().value.get_view();
  if (key.get_type() != ValueType::kText) {
    return std::nullopt;
  }
  const std::string table = get_sequence_owner(operation.table);
  const std::string column(key.get_string());
  if (encoded_program == encode_to_string(build_sequence_advance(table, column))) {
    return RequiredGrants{{{Privilege::kUpdate, table}}};  // As for setval.
  }
  for (const std::int64_t margin : kSequenceMargins) {
    for (const auto version : {ReservationVersion::kProtocol5, ReservationVersion::kProtocol6}) {
      if (encoded_program ==
          encode_to_string(build_sequence_reservation(table, column, margin, version))) {
        return RequiredGrants{{{Privilege::kInsert, table}}, true};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

RequiredGrants derive_required_grants(ByteView encoded_program) {
  Decoder decoder(encoded_program);
  decoder.set_memory_limit(kMaxProgramMemory);
  auto program = decoder.read<Program>();
  if (std::optional<RequiredGrants> required = derive_sequence_grants(program, encoded_program)) {
    return *std::move(required);
  }
  Grants grants;
  for (Operation& operation : program.operations) {
    if (!operation.table.empty()) {
      add_required_grants(operation, grants);
    }
  }
  return {{grants.begin(), grants.end()}};
}

Status check_reservation_parameters(ByteView parameters, std::uint32_t generation) {
  Decoder decoder(parameters);
  const auto value_count = decoder.read<ValueView>();
  const auto named_generation = decoder.read<ValueView>();
  if (value_count.get_type() != ValueType::kInt64 ||
      named_generation.get_type() != ValueType::kInt64 || value_count.get_int64() < 0 ||
      value_count.get_int64() > std::int64_t{kMaxParameterCount}) {
    return make_error(ErrorCode::kPermissionDenied,
                      "anything but a reservation of up to {} sequence values needs the role write",
                      kMaxParameterCount);
  }
  // A client can learn of the next generation before this worker does.
  if (named_generation.get_int64() > generation) {
    return make_error(ErrorCode::kUnavailable, "the reservation names generation {}; expected {}",
                      named_generation.get_int64(), generation);
  }
  return {};
}

}  // namespace tessdb

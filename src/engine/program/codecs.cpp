#include "engine/program/codecs.h"

#include "engine/program/encoded_operations.h"

namespace tessdb {
namespace {

bool has_index(Opcode opcode) {
  return opcode == Opcode::kParameter || opcode == Opcode::kResult ||
         opcode == Opcode::kResultRowCount;
}

bool has_value(Opcode opcode) {
  return opcode == Opcode::kLiteral || opcode == Opcode::kColumn || opcode == Opcode::kNewColumn ||
         opcode == Opcode::kResult;
}

}  // namespace

template <>
struct Codec<ExpressionNode> {
  static void write(Buffer& output, const ExpressionNode& node) {
    encode(output, node.opcode);
    if (has_index(node.opcode)) {
      encode(output, node.index);
    }
    if (has_value(node.opcode)) {
      encode(output, node.value);
    }
  }
  static void read(Decoder& input, ExpressionNode& node) {
    input.read_into(node.opcode);
    if (has_index(node.opcode)) {
      input.read_into(node.index);
    }
    if (has_value(node.opcode)) {
      input.read_into(node.value);
    }
  }
};

template <>
struct Codec<KeySelector> {
  static void write(Buffer& output, const KeySelector& key) {
    encode(output, key.kind, key.unique_key, key.values);
  }
  static void read(Decoder& input, KeySelector& key) {
    input.read_into(key.kind, key.unique_key, key.values);
  }
};

void Codec<Expression>::write(Buffer& output, const Expression& expression) {
  encode(output, expression.get_nodes());
}

void Codec<Expression>::read(Decoder& input, Expression& expression) {
  expression = Expression(input.read<std::vector<ExpressionNode>>());
}

void Codec<Program>::write(Buffer& output, const Program& program) {
  encode(output, program.operations, program.home_operation);
}

void Codec<Program>::read(Decoder& input, Program& program) {
  input.read_into(program.operations, program.home_operation);
}

std::vector<ByteView> split_encoded_operations(ByteView encoded_program) {
  Decoder decoder(encoded_program);
  std::vector<ByteView> operations(decoder.read_varint());
  Operation decoded;
  for (ByteView& operation : operations) {
    operation = decoder.get_remainder();
    decoder.read_into(decoded);
    operation.remove_suffix(decoder.get_remainder().size());
  }
  return operations;
}

Operation decode_operation(ByteView encoded) { return decode<Operation>(encoded).value(); }

}  // namespace tessdb

#include "client/prepared_program.h"

#include "engine/program/codecs.h"
#include "engine/program/expression_rewriting.h"

namespace tessdb {
namespace {

std::size_t count_parameters(Program& program) {
  std::size_t parameter_count = 0;
  for (Operation& operation : program.operations) {
    rewrite_nodes(operation, [&](const ExpressionNode& node) {
      if (node.opcode == Opcode::kParameter) {
        parameter_count = std::max(parameter_count, std::size_t{node.index} + 1);
      }
    });
  }
  return parameter_count;
}

}  // namespace

PreparedProgram::PreparedProgram(const Program& program) : encoding_(encode_to_string(program)) {}

const std::optional<PreparedProgram::Decoded>& PreparedProgram::get_decoded() const {
  std::call_once(decode_flag_, [this] {
    if (std::optional<Program> program = decode<Program>(encoding_)) {
      const std::size_t parameter_count = count_parameters(*program);
      decoded_ = Decoded{std::move(*program), parameter_count};
    }
  });
  return decoded_;
}

}  // namespace tessdb

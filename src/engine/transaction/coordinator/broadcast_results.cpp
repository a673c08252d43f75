#include "engine/transaction/coordinator/broadcast_results.h"

#include <map>

#include "engine/program/program_errors.h"
#include "engine/program/result_codec.h"
#include "engine/storage/operation_runner.h"

namespace tessdb {
namespace {

struct ResultSum {
  ResultHeader header;
  std::size_t partition_count = 0;
};

// Removes the results of the broadcast operations, and returns their sums by operation index.
std::map<std::uint32_t, ResultSum> extract_sums(const CompiledProgram& program, Buffer& results) {
  std::map<std::uint32_t, ResultSum> sums;
  Buffer other_results;
  for (Decoder decoder(results.get_view()); !decoder.get_remainder().empty();) {
    const ByteView encoded = decoder.get_remainder();
    const std::uint32_t index = decoder.read_varint();
    OperationResult result;
    TESSDB_CHECK(ResultCodec::parse_result(decoder, result) && index < program.operations.size());
    if (!program.operations[index].can_broadcast()) {
      other_results.append(encoded.substr(0, encoded.size() - decoder.get_remainder().size()));
      continue;
    }
    ResultSum& sum = sums.try_emplace(index, ResultSum{{index}}).first->second;
    sum.header.row_count += result.get_row_count();
    sum.header.is_skipped |= result.is_skipped();
    ++sum.partition_count;
  }
  results = std::move(other_results);
  return sums;
}

}  // namespace

void merge_broadcast_results(const BoundProgram& program, Buffer& results, Failure& failure) {
  const CompiledProgram& compiled = program.get_program();
  Evaluator evaluator;
  evaluator.reset(&compiled.expressions, program.get_parameters());
  for (const auto& [index, sum] : extract_sums(compiled, results)) {
    if (sum.partition_count < program.get_partitions().size()) {
      return;  // A partition has failed at or before this operation.
    }
    ResultCodec::append_result(results, sum.header, {});
    const CompiledOperation& operation = compiled.operations[index];
    check_expected_result(operation,
                          results.get_view().substr(
                              results.size() - ResultCodec::get_fingerprint_size(sum.header, 0)),
                          evaluator);
    if (evaluator.has_failed()) {
      failure = {add_operation_context(evaluator.get_error(), index, operation.table->schema.name),
                 index};
      return;
    }
  }
}

}  // namespace tessdb

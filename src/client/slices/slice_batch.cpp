#include "client/slices/slice_batch.h"

#include "engine/program/codecs.h"
#include "engine/program/index_change.h"
#include "engine/program/result_codec.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

// A primary rarely does more in one slice, and the rest is sent again.
constexpr std::size_t kMaxRequestItemCount = 512;
constexpr std::size_t kMaxRequestBytes = 40 * kKiB;

// Returns the size of the first `count` changes, or of as many as fit into a request.
std::size_t measure_changes(ByteView changes, std::size_t count) {
  Decoder decoder(changes);
  const auto get_size = [&] { return changes.size() - decoder.get_remainder().size(); };
  for (; count > 0 && !decoder.get_remainder().empty() && get_size() < kMaxRequestBytes; --count) {
    decoder.read<IndexChange>();
  }
  return get_size();
}

bool parse_result(ByteView encoded, OperationResult& result) {
  Decoder decoder(encoded);
  decoder.read_varint();
  return ResultCodec::parse_result(decoder, result);
}

}  // namespace

Result<std::shared_ptr<const SliceProgram>> SliceProgram::compile(const Program& program,
                                                                  const Catalog& catalog) {
  Result<std::shared_ptr<const CompiledProgram>> compiled = compile_program(program, catalog);
  if (!compiled.is_ok()) {
    return compiled.get_status();
  }
  return std::make_shared<const SliceProgram>(
      SliceProgram{encode_to_string(program), *std::move(compiled)});
}

Status SliceBatch::add_operation(const ProgramPointer& program, Parameters parameters) {
  const auto operation_index = static_cast<std::uint32_t>(results_.size());
  const CompiledOperation& operation = program->get_operation();
  results_.emplace_back();
  parameters_.clear();
  for (std::size_t index = 0; index < program->compiled->parameter_count; ++index) {
    encode(parameters_, index < parameters.size() ? parameters[index] : ValueView());
  }
  byte_count_ += sizeof(QueuedOperation) + sizeof(ByteView) + parameters_.size();
  if (operation.key_kind == KeyKind::kRange) {
    ranges_.emplace(operation_index, Range{program, std::string(parameters_.get_view())});
    return {};
  }
  const std::string hints = operation.has_hint ? encode_to_string(UniqueKeyHint()) : "";
  if (Status status = bound_.bind(*program->compiled, parameters_.get_view(), hints, topology_);
      !status.is_ok()) {
    return status;
  }
  if (bound_.is_dependent()) {
    return operation.can_insert()
               ? Status(ErrorCode::kNullViolation, "a primary key value is null or too large")
               : Status();
  }
  auto entry = std::find(programs_.rbegin(), programs_.rend(), program);
  if (entry == programs_.rend()) {
    programs_.push_back(program);
    entry = programs_.rbegin();
  }
  queue_operation(operation_index, programs_.rend() - entry - 1, bound_.get_home(),
                  {hints, parameters_.get_view()});
  return {};
}

void SliceBatch::queue_operation(std::uint32_t operation_index, std::uint32_t program_index,
                                 PartitionId partition, const SliceOperation& operation) {
  Queue& queue = queues_[partition.value];
  encode(queue.encoded, operation);
  queue.operations.push_back({operation_index, program_index, queue.encoded.size()});
}

bool SliceBatch::describe_operations(PartitionId partition, SliceRequest& request) const {
  const Queue& queue = queues_[partition.value];
  const std::size_t first = queue.done_count;
  if (first == queue.operations.size()) {
    return false;
  }
  const std::uint32_t program_index = queue.operations[first].program_index;
  const std::size_t offset = queue.get_offset(first);
  std::size_t end = first + 1;
  while (end < std::min(queue.operations.size(), first + kMaxRequestItemCount) &&
         queue.operations[end].program_index == program_index &&
         queue.get_offset(end) - offset < kMaxRequestBytes) {
    ++end;
  }
  request.kind = SliceKind::kOperations;
  request.table_hash = programs_[program_index]->get_operation().table->encoding_hash;
  request.program = programs_[program_index]->encoding;
  request.items = {queue.encoded.get_view().substr(offset, queue.get_offset(end) - offset)};
  return true;
}

bool SliceBatch::record_operations(PartitionId partition, const SliceReply& reply) {
  Queue& queue = queues_[partition.value];
  Decoder decoder(retain_bytes(reply.items));
  for (std::uint32_t count = 0; count < reply.item_count; ++count) {
    const auto [kind, content] = decoder.read<SliceItem>();
    if (!decoder.is_ok() || queue.done_count == queue.operations.size()) {
      return false;
    }
    const std::size_t offset = queue.get_offset(queue.done_count);
    const QueuedOperation operation = queue.operations[queue.done_count++];
    if (kind == SliceItemKind::kResult) {
      results_[operation.operation_index] = content;
      continue;
    }
    const ProgramPointer& program = programs_[operation.program_index];
    std::string parameters(
        Decoder(queue.encoded.get_view().substr(offset)).read<SliceOperation>().parameters);
    if (kind == SliceItemKind::kHint) {
      queue_operation(operation.operation_index, operation.program_index,
                      topology_.get_partition(program->get_operation().table->hash_key(content)),
                      {encode_to_string(UniqueKeyHint(content)), parameters});
    } else {
      ranges_.emplace(operation.operation_index, Range{program, std::move(parameters), partition});
    }
  }
  return queue_index_changes(reply.index_changes.bytes);
}

void SliceBatch::record_failure(PartitionId partition, const SliceReply& reply) {
  const Queue& queue = queues_[partition.value];
  if (const std::size_t index = queue.done_count + reply.item_count;
      index < queue.operations.size() && !failed_operation_) {
    failed_operation_ = queue.operations[index].operation_index;
  }
}

bool SliceBatch::record_rows(Range& range, const SliceReply& reply) {
  range.row_count += reply.item_count;
  ByteView entry;
  return visit_encoded<SliceItem>(retain_bytes(reply.items),
                                  [&](const SliceItem& item) {
                                    if (item.kind == SliceItemKind::kEntry) {
                                      entry = item.content;
                                    } else {
                                      range.rows.push_back({entry, item.content});
                                      byte_count_ += sizeof(RangeRow);
                                    }
                                  }) &&
         queue_index_changes(reply.index_changes.bytes);
}

bool SliceBatch::queue_index_changes(ByteView changes) {
  byte_count_ += changes.size();
  return visit_encoded<IndexChange>(changes, [&](const IndexChange& change) {
    Queue& queue = queues_[topology_.get_partition(change.entry.get_hash()).value];
    encode(change.is_insert ? queue.insertions : queue.erasures, change);
  });
}

bool SliceBatch::describe_index_changes(PartitionId partition, SliceRequest& request) {
  Queue& queue = queues_[partition.value];
  if (queue.sent_change_bytes == queue.erasures.size()) {
    queue.erasures = std::exchange(queue.insertions, {});
    queue.sent_change_bytes = 0;
  }
  const ByteView changes = queue.erasures.get_view().substr(queue.sent_change_bytes);
  request.kind = SliceKind::kIndexChanges;
  request.items = {changes.substr(0, measure_changes(changes, kMaxRequestItemCount))};
  return !changes.empty();
}

bool SliceBatch::record_index_changes(PartitionId partition, const SliceReply& reply) {
  Queue& queue = queues_[partition.value];
  queue.sent_change_bytes +=
      measure_changes(queue.erasures.get_view().substr(queue.sent_change_bytes), reply.item_count);
  return true;
}

bool SliceBatch::needs_order(const Range& range) const {
  const CompiledOperation& operation = range.program->get_operation();
  return !operation.is_write() && (requires_order_ || operation.row_limit != kNoExpression);
}

void SliceBatch::finish_range(Range& range) {
  const CompiledProgram& compiled = *range.program->compiled;
  const CompiledOperation& operation = range.program->get_operation();
  if (operation.row_limit != kNoExpression &&
      bound_.set_parameters(compiled, range.parameters).is_ok()) {
    Evaluator evaluator;
    evaluator.reset(&compiled.expressions, bound_.get_parameters());
    if (const ValueView limit = evaluator.evaluate_expression(operation.row_limit);
        !limit.is_null()) {
      range.row_count = std::min<std::uint64_t>(range.row_count, limit.get_bits());
    }
  }
  if (needs_order(range) && !range.rows.empty()) {
    const auto precedes = [&](const RangeRow& first, const RangeRow& second) {
      return operation.is_descending ? second.entry < first.entry : first.entry < second.entry;
    };
    const auto end =
        range.rows.begin() + std::min<std::ptrdiff_t>(range.row_count, std::ssize(range.rows));
    std::nth_element(range.rows.begin(), end, range.rows.end(), precedes);
    range.rows.erase(end, range.rows.end());
    std::ranges::sort(range.rows, precedes);
  }
}

void SliceBatch::visit_results(ResultVisitor visit) const {
  OperationResult result;
  const auto visit_encoded_result = [&](std::size_t index, ByteView encoded) {
    return encoded.empty() || !parse_result(encoded, result) || visit(index, result);
  };
  auto next_range = ranges_.begin();
  for (std::size_t index = 0; index < results_.size(); ++index) {
    if (next_range == ranges_.end() || next_range->first != index) {
      if (!visit_encoded_result(index, results_[index])) {
        return;
      }
      continue;
    }
    const Range& range = (next_range++)->second;
    for (const RangeRow& row : range.rows) {
      if (!visit_encoded_result(index, row.result)) {
        return;
      }
    }
    constexpr std::uint64_t kMaxCountedRowCount = 1024;
    Buffer counted;
    for (std::uint64_t count = range.rows.size(); count < range.row_count;
         count += kMaxCountedRowCount) {
      counted.clear();
      ResultCodec::append_result(counted,
                                 {.row_count = static_cast<std::uint32_t>(
                                      std::min(range.row_count - count, kMaxCountedRowCount))},
                                 {});
      if (!visit_encoded_result(index, counted.get_view())) {
        return;
      }
    }
  }
}

ByteView SliceBatch::retain_bytes(ByteView bytes) {
  byte_count_ += bytes.size();
  return bytes.empty() ? ByteView() : ByteView(retained_.emplace_back(bytes));
}

}  // namespace tessdb

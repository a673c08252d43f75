#include "gateway/session/copy_inserter.h"

namespace tessdb::gateway {
namespace {

// A batch may be a transaction, and other requests wait for its locks and its execution.
constexpr std::size_t kBatchRowCount = 512;
constexpr std::size_t kBatchByteCount = kMiB;

}  // namespace

std::uint64_t CopyInserter::insert_records(const ExecutionContext& context,
                                           std::size_t byte_limit) {
  std::size_t index = batch_.size();
  std::size_t byte_count = 0;
  return execute_copy_plan(plan_, context, [&]() -> const std::vector<Value>* {
    if (index == batch_.size()) {
      if (byte_count >= byte_limit) {
        return nullptr;
      }
      byte_count += read_batch();
      index = 0;
      context.evaluator.expect_rows(batch_.size());
    }
    if (batch_.empty()) {
      advance_sequences(context);
      return nullptr;
    }
    return &batch_[index++];
  });
}

std::size_t CopyInserter::read_batch() {
  batch_.clear();
  std::size_t byte_count = 0;
  while (!is_at_end_ && batch_.size() < kBatchRowCount && byte_count < kBatchByteCount) {
    std::vector<Value> values;
    is_at_end_ = !reader_.read_record(plan_.parameter_types, format_, values);
    if (is_at_end_) {
      break;
    }
    for (const Value& value : values) {
      byte_count += sizeof(std::int64_t) + value.get_view().get_string_size();
    }
    for (std::size_t index = 0; index < max_values_.size(); ++index) {
      if (const Value& value = values[plan_.copied_sequences[index].field_index];
          !value.is_null()) {
        max_values_[index] = std::max(max_values_[index], value.get_int64());
      }
    }
    batch_.push_back(std::move(values));
  }
  return byte_count;
}

void CopyInserter::advance_sequences(const ExecutionContext& context) {
  for (std::size_t index = 0; index < max_values_.size(); ++index) {
    context.cluster.advance_sequence(context.task, plan_.tables[0]->get_real_name(),
                                     plan_.copied_sequences[index].column, max_values_[index]);
  }
}

}  // namespace tessdb::gateway

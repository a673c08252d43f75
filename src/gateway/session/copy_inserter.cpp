#include "gateway/session/copy_inserter.h"

#include "engine/program/sequences.h"
#include "gateway/catalog/sequence_mapping.h"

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
        max_values_[index] = std::max(max_values_[index].value_or(INT64_MIN), value.get_int64());
      }
    }
    batch_.push_back(std::move(values));
  }
  return byte_count;
}

void CopyInserter::advance_sequences(const ExecutionContext& context) {
  for (std::size_t index = 0; index < max_values_.size(); ++index) {
    const SqlTable& table = *plan_.tables[0];
    const std::optional<SequenceMapping> sequence = find_column_sequence(
        table, table.resolve_column(plan_.copied_sequences[index].column), context.cluster.schema);
    if (const std::optional<std::int64_t> value = max_values_[index];
        value && sequence && has_privilege(role_, grants_, {Privilege::kUpdate, sequence->table})) {
      context.cluster.write_sequence(
          context.task, build_sequence_advance(sequence->table, sequence->column), sequence->column,
          sequence->get_counter_before(__int128{*value} + 1));
    }
  }
}

}  // namespace tessdb::gateway

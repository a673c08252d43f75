#include "gateway/executor/unordered_reads.h"

#include "engine/program/codecs.h"
#include "engine/program/index_key.h"
#include "engine/program/key_encoding.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

// Of all reads by key that replace one range.
constexpr std::size_t kMaxKeyedReadBytes = 4 * kMiB;

// The rows of an unordered range end with their primary keys.
RowView get_returned_key(const Step& range, const ResultRow& row) {
  return RowView(row).last(range.table->definition->key_columns.size());
}

void set_expected_rows(Step& step, std::span<const ResultRow> rows) {
  Buffer fingerprint;
  encode_varint(fingerprint, rows.size());
  encode_varint(fingerprint, rows.front().size());
  for (const ResultRow& row : rows) {
    for (const ValueView value : row) {
      encode(fingerprint, value);
    }
  }
  step.fingerprint = fingerprint.get_view();
  step.row_count = rows.size();
}

// A range that has not reached its limit has examined the whole table.
Step make_ordered_read(Step range, std::vector<ResultRow> rows) {
  std::map<std::string, ResultRow> rows_by_key;
  for (ResultRow& row : rows) {
    Buffer key;
    for (const ValueView value : get_returned_key(range, row)) {
      append_key_value(key, value);
    }
    rows_by_key.emplace(key.get_view(), std::move(row));
  }
  rows.clear();
  for (auto& [key, row] : rows_by_key) {
    rows.push_back(std::move(row));
  }
  range.operation = make_ordered_template(range);
  set_expected_rows(range, rows);
  return range;
}

// Any rows that pass the conditions satisfy the limit.
std::vector<Step> make_keyed_reads(const Step& range, const std::vector<ResultRow>& rows) {
  Operation read = range.operation->operation;
  read.row_limit = {};
  read.key = {};
  for (std::size_t index = 0; index < range.table->definition->key_columns.size(); ++index) {
    read.key.values.push_back(parameter(range.values.size() + index));
  }
  const TemplatePointer source = range.operation->replace_operation(std::move(read));
  std::vector<Step> reads;
  for (const ResultRow& row : rows) {
    const RowView key = get_returned_key(range, row);
    std::vector<Value> values = range.values;
    values.insert(values.end(), key.begin(), key.end());
    set_expected_rows(reads.emplace_back(range.table, source, std::move(values)), {&row, 1});
  }
  return reads;
}

bool is_unordered_range(const Step& step) {
  return step.is_range() && step.operation->operation.key.unique_key == kUnorderedIndexName;
}

bool has_reached_limit(const Step& range, const OperationResult& result) {
  const Value& row_limit =
      range.values[range.operation->operation.row_limit.get_nodes().front().index];
  return std::cmp_greater_equal(result.get_row_count(), row_limit.get_int64());
}

}  // namespace

TemplatePointer make_ordered_template(const Step& range) {
  Operation read = range.operation->operation;
  read.key = by_key_range();
  return range.operation->replace_operation(std::move(read));
}

bool is_large_unordered_read(const StepList& steps, const OperationResult& result) {
  const Step& range = steps.get_steps_from(0).back();
  if (!is_unordered_range(range) || !has_reached_limit(range, result)) {
    return false;
  }
  const std::size_t read_size =
      range.operation->encoding.size() + range.get_byte_count() - range.fingerprint.size();
  return result.get_row_count() * read_size > kMaxKeyedReadBytes ||
         result.get_row_count() + steps.get_validation_count() > kMaxOperationCount;
}

void replace_unordered_read(StepList& steps, const OperationResult& result) {
  const std::size_t index = steps.size() - 1;
  const Step& range = steps.get_steps_from(index).front();
  if (!is_unordered_range(range) || !result.has_row()) {
    return;
  }
  if (!has_reached_limit(range, result)) {
    steps.add_step(make_ordered_read(steps.remove_steps(index).front(), result.get_rows()));
  } else if (!is_large_unordered_read(steps, result)) {
    for (Step& read : make_keyed_reads(steps.remove_steps(index).front(), result.get_rows())) {
      steps.add_step(std::move(read));
    }
  }
}

}  // namespace tessdb::gateway

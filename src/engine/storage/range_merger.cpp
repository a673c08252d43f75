#include "engine/storage/range_merger.h"

#include <algorithm>

#include "engine/program/index_key.h"
#include "engine/storage/table_range.h"

namespace tessdb {
namespace {

// Spares a round trip if conditions skip a few rows.
constexpr std::size_t kExtraRowsForConditions = 8;
constexpr std::size_t kRowLimitGrowthFactor = 8;
constexpr std::size_t kMaxRowLimit = kMaxExaminedRowCount + 1;

}  // namespace

RangeMerger::RangeMerger(const TableStore& table, const CompiledOperation& operation,
                         KeyRange bounds, std::optional<std::uint64_t> key_hash,
                         ExecutionState& state)
    : table_(table), operation_(operation), bounds_(std::move(bounds)), state_(state) {
  if (key_hash) {
    sources_.push_back({state.locator.get_partition(table.get_table(), *key_hash)});
    return;
  }
  const std::uint32_t partition_count = state.locator.get_inputs().topology->get_partition_count();
  for (PartitionId partition; partition.value < partition_count; ++partition.value) {
    sources_.push_back({partition});
  }
}

bool RangeMerger::visit_rows(std::int64_t expected_row_count,
                             absl::FunctionRef<bool(const RowState&)> visit) {
  std::size_t row_limit = std::min<std::size_t>(expected_row_count, kMaxRowLimit) +
                          (operation_.conditions.empty() ? 0 : kExtraRowsForConditions);
  if (!open_sources(row_limit)) {
    return false;
  }
  const std::size_t written_count = state_.overlay.get_written_rows().size();
  const std::vector<WrittenRow> written_rows = list_written_rows();
  auto written = written_rows.begin();
  for (bool needs_row = expected_row_count > 0; needs_row;) {
    Source* source = find_next_source();
    if (source != nullptr && source->rows.empty()) {
      if (!open_sources(row_limit *= kRowLimitGrowthFactor)) {
        return false;
      }
    } else if (source == nullptr && written == written_rows.end()) {
      break;
    } else if (!count_examined_row(state_)) {
      return false;
    } else if (written != written_rows.end() &&
               (source == nullptr || precedes(written->entry, source->entry))) {
      needs_row = visit((written++)->row);
    } else {
      const Row* stored = source->rows.front();
      last_entry_ = source->entry;
      remove_first_row(*source);
      const RowState row = state_.overlay.find_row(table_.get_table(), stored->get_key(), stored);
      needs_row = row.overlay_index < written_count || visit(row);
    }
  }
  return true;
}

ByteView RangeMerger::compute_entry(const Row& row) {
  if (is_key_order(operation_.index)) {
    return row.get_key();
  }
  const Table& table = table_.get_table();
  encode_index_entry(table, operation_.index, {&table.layout, row.get_body().data()}, row.get_key(),
                     entry_);
  state_.evaluator.consume_steps(entry_.size() / 8);
  return state_.evaluator.get_arena().copy_bytes(entry_.get_view());
}

std::vector<RangeMerger::WrittenRow> RangeMerger::list_written_rows() {
  std::vector<WrittenRow> rows;
  for (const RowState& row : state_.overlay.get_written_rows()) {
    if (state_.evaluator.consume_steps(1) && row.table->id == table_.get_id() &&
        encode_index_entry(*row.table, operation_.index, row.get_image(), row.key, entry_) &&
        state_.evaluator.consume_steps(entry_.size() / 8) && bounds_.contains(entry_.get_view())) {
      rows.push_back({state_.evaluator.get_arena().copy_bytes(entry_.get_view()), row});
    }
  }
  std::ranges::sort(rows, std::bind_front(&RangeMerger::precedes, this), &WrittenRow::entry);
  return rows;
}

bool RangeMerger::open_sources(std::size_t row_limit) {
  const RangeRead range{operation_.index != nullptr ? operation_.index->id : TableId(),
                        bounds_.lower, bounds_.upper, bounds_.is_descending,
                        static_cast<std::uint32_t>(std::min(row_limit, kMaxRowLimit))};
  const ByteView key = state_.evaluator.get_arena().copy_bytes(encode_to_string(range));
  // The lock of a range is only something to wait for: conflicts are found by comparing ranges with
  // writes. All reference tables have one ordinary lock.
  const std::uint64_t key_hash = table_.get_table().schema.is_reference
                                     ? hash_partition_key({})
                                     : hash_partition_key(key) + table_.get_id().value;
  const RowRead read{.table = table_.get_id(),
                     .is_prefix = true,
                     .columns = operation_.range_columns,
                     .key_hash = key_hash,
                     .key = key,
                     .is_range = true};
  bool is_complete = true;
  for (Source& source : sources_) {
    if (!source.is_truncated) {
      continue;
    }
    const auto rows = open_rows(source.partition, read, range.row_limit);
    is_complete &= rows.has_value();
    if (rows) {
      const auto first = std::ranges::partition_point(*rows, [&](const Row* row) {
        return last_entry_ && !precedes(*last_entry_, compute_entry(*row));
      });
      source = {source.partition, {first, rows->end()}, rows->size() == range.row_limit};
      source.entry = source.rows.empty() ? ByteView() : compute_entry(*source.rows.front());
    }
  }
  return is_complete && state_.evaluator.consume_steps(sources_.size());
}

std::optional<std::span<const Row* const>> RangeMerger::open_rows(PartitionId partition,
                                                                  const RowRead& read,
                                                                  std::uint32_t row_limit) {
  const std::optional<RowSource> source =
      state_.locator.open_rows(table_, {.partition = partition,
                                        .is_reference = table_.get_table().schema.is_reference,
                                        .read = read,
                                        .range = RangeAccess{.row_limit = row_limit}});
  if (!source) {
    return std::nullopt;
  }
  if (partition != state_.locator.get_inputs().partition) {
    return source->get_fetched_rows();
  }
  const TableRange range(table_, read.key);
  if (const Status status = range.check_range(); !status.is_ok()) {
    state_.evaluator.set_error(status);
    return std::nullopt;
  }
  std::vector<const Row*> rows;
  range.visit_rows([&](const Row& row) { rows.push_back(&row); });
  state_.evaluator.consume_steps(range.count_examined_rows(rows.size()));
  const std::span<const Row*> copy =
      state_.evaluator.get_arena().allocate_array<const Row*>(rows.size());
  std::ranges::copy(rows, copy.begin());
  return copy;
}

void RangeMerger::remove_first_row(Source& source) {
  source.rows = source.rows.subspan(1);
  if (!source.rows.empty()) {
    source.entry = compute_entry(*source.rows.front());
  }
}

RangeMerger::Source* RangeMerger::find_next_source() {
  Source* next = nullptr;
  for (Source& source : sources_) {
    if (source.rows.empty() && source.is_truncated) {
      return &source;
    }
    if (!source.rows.empty() && (next == nullptr || precedes(source.entry, next->entry))) {
      next = &source;
    }
  }
  return next;
}

}  // namespace tessdb

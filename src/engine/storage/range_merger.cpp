#include "engine/storage/range_merger.h"

#include <algorithm>
#include <cmath>

#include "engine/program/index_key.h"
#include "engine/program/program_errors.h"
#include "engine/storage/table_range.h"

namespace tessdb {
namespace {

// A page has the expected number of rows, plus these many standard deviations and rows.
constexpr double kExtraDeviationCount = 4;
constexpr std::size_t kExtraRowCount = 8;
// While rows are skipped, each round fetches this many times the rows visited so far.
constexpr std::size_t kGrowthFactor = 7;
constexpr std::size_t kMaxRowLimit = kMaxExaminedRowCount + 1;
constexpr std::size_t kStepsPerPage = 32;
// More rows of an unordered range cost more to validate than the version of their table.
constexpr std::size_t kMaxRowAccessCount = 1024;

}  // namespace

RangeMerger::RangeMerger(const TableStore& table, const CompiledOperation& operation,
                         KeyRange bounds, std::optional<std::uint64_t> key_hash,
                         ExecutionState& state)
    : table_(table), operation_(operation), bounds_(std::move(bounds)), state_(state) {
  if (!state.is_dependent) {
    sources_.push_back({state.locator.get_inputs().partition});
    return;
  }
  if (key_hash) {
    sources_.push_back({state.locator.get_partition(table.get_table(), *key_hash)});
    return;
  }
  const std::uint32_t partition_count = state.locator.get_inputs().topology->get_partition_count();
  for (PartitionId partition; partition.value < partition_count; ++partition.value) {
    sources_.push_back({partition});
  }
}

bool RangeMerger::visit_rows(std::int64_t row_limit,
                             absl::FunctionRef<bool(const RowState&)> visit) {
  row_limit_ = std::min<std::size_t>(row_limit, kMaxRowLimit);
  const std::size_t earlier_access_count = state_.locator.get_accesses().size();
  bool has_first_pages = true;
  for (Source& source : sources_) {
    has_first_pages &= push_source(source);
  }
  bool needs_row = row_limit > 0;
  if (!has_first_pages ||
      (needs_row && !merge_rows([&](const RowState& row) { return needs_row = visit(row); })) ||
      state_.evaluator.has_failed()) {
    return false;
  }
  // Any rows satisfy the limit of an unordered range, so its result depends on no other row.
  if (operation_.is_unordered && !needs_row && row_accesses_.size() == visited_row_count_) {
    state_.locator.truncate_accesses(earlier_access_count);
    for (const RowAccess& access : row_accesses_) {
      state_.locator.add_access(access);
    }
  }
  return true;
}

bool RangeMerger::merge_rows(absl::FunctionRef<bool(const RowState&)> visit) {
  const std::size_t written_count = state_.overlay.get_written_rows().size();
  const std::vector<WrittenRow> written_rows = list_written_rows();
  auto written = written_rows.begin();
  for (bool needs_row = true; needs_row && (!heap_.empty() || written != written_rows.end());) {
    if (!count_examined_row(state_)) {
      return false;
    }
    if (written != written_rows.end() && (heap_.empty() || operation_.is_unordered ||
                                          precedes(written->entry, heap_.front()->entry))) {
      needs_row = visit((written++)->row);
      continue;
    }
    const auto [source, stored] = pop_next_row();
    const RowState row = state_.overlay.find_row(table_.get_table(), stored->get_key(), stored);
    needs_row = row.overlay_index < written_count || visit(row);
    if (needs_row && !push_source(*source)) {
      request_further_pages();
      return false;
    }
  }
  return true;
}

bool RangeMerger::is_visited_later(const Source* left, const Source* right) const {
  return operation_.is_unordered ? std::tie(right->visited_row_count, right->partition) <
                                       std::tie(left->visited_row_count, left->partition)
                                 : precedes(right->entry, left->entry);
}

std::pair<RangeMerger::Source*, const Row*> RangeMerger::pop_next_row() {
  std::ranges::pop_heap(heap_, std::bind_front(&RangeMerger::is_visited_later, this));
  Source* source = heap_.back();
  heap_.pop_back();
  const Row* row = source->rows.front();
  source->rows = source->rows.subspan(1);
  ++source->visited_row_count;
  if (++visited_row_count_ <= kMaxRowAccessCount && operation_.is_unordered) {
    row_accesses_.push_back(
        {.partition = source->partition,
         .is_reference = table_.get_table().schema.is_reference,
         .partition_version = source->partition_version,
         .read = {.table = table_.get_id(),
                  .columns = operation_.range_columns,
                  .key_hash = table_.get_table().hash_key(row->get_key()),
                  .version = row->version,
                  .key = state_.evaluator.get_arena().copy_bytes(row->get_key())}});
  }
  return {source, row};
}

bool RangeMerger::push_source(Source& source) {
  if (source.rows.empty() && source.is_truncated &&
      !open_next_page(source, estimate_needed_rows(source))) {
    return false;
  }
  if (!source.rows.empty()) {
    source.entry = compute_entry(*source.rows.front());
    heap_.push_back(&source);
    std::ranges::push_heap(heap_, std::bind_front(&RangeMerger::is_visited_later, this));
  }
  return true;
}

bool RangeMerger::encode_entry(const RowImage& row, ByteView key) {
  std::size_t step_count = 0;
  const bool has_entry =
      encode_index_entry(table_.get_table(), operation_.index, row, key, buffer_, &step_count);
  return state_.evaluator.consume_steps(step_count + buffer_.size() / 8) && has_entry;
}

ByteView RangeMerger::compute_entry(const Row& row) {
  if (is_key_order(operation_.index)) {
    return row.get_key();
  }
  const Table& table = table_.get_table();
  encode_entry({&table.layout, row.get_body().data()}, row.get_key());
  return state_.evaluator.get_arena().copy_bytes(buffer_.get_view());
}

std::vector<RangeMerger::WrittenRow> RangeMerger::list_written_rows() {
  std::vector<WrittenRow> rows;
  for (const RowState& row : state_.overlay.get_written_rows()) {
    if (state_.evaluator.consume_steps(1) && row.table->id == table_.get_id() &&
        encode_entry(row.get_image(), row.key) && bounds_.contains(buffer_.get_view())) {
      rows.push_back({state_.evaluator.get_arena().copy_bytes(buffer_.get_view()), row});
    }
  }
  std::ranges::sort(rows, std::bind_front(&RangeMerger::precedes, this), &WrittenRow::entry);
  return rows;
}

std::size_t RangeMerger::estimate_needed_rows(const Source& source) const {
  std::size_t total_count = row_limit_ - std::min(row_limit_, visited_row_count_);
  // Conditions skip rows, and so do the transaction's own writes.
  if (row_limit_ > 0 && (total_count == 0 || !operation_.conditions.empty())) {
    total_count = std::max(total_count + kExtraRowCount, kGrowthFactor * visited_row_count_);
  }
  total_count = std::min(total_count, kMaxRowLimit - state_.examined_row_count);
  const double mean = static_cast<double>(total_count * (source.visited_row_count + 1)) /
                      static_cast<double>(visited_row_count_ + sources_.size());
  const auto count = static_cast<std::size_t>(mean + kExtraDeviationCount * std::sqrt(mean));
  return std::min(total_count, count + kExtraRowCount);
}

void RangeMerger::request_further_pages() {
  for (Source* source : heap_) {
    const std::size_t needed_count = estimate_needed_rows(*source);
    std::size_t row_count = source->rows.size();
    while (row_count < needed_count && source->is_truncated &&
           source->partition != state_.locator.get_inputs().partition &&
           open_next_page(*source, needed_count - row_count)) {
      row_count += source->rows.size();
    }
  }
}

bool RangeMerger::open_next_page(Source& source, std::size_t row_count) {
  if (!state_.evaluator.consume_steps(kStepsPerPage)) {
    return false;
  }
  if (++state_.range_page_count > kMaxRangePageCount) {
    state_.evaluator.set_work_limit_error(make_error(
        ErrorCode::kLimitExceeded,
        "the request has too many ranges or index lookups: this one reads a page from each of {} "
        "partitions; expected at most {} pages in all",
        sources_.size(), kMaxRangePageCount));
    return false;
  }
  // Each replica has its own order, so a page of an unordered range repeats the earlier ones.
  const std::size_t repeated_count = operation_.is_unordered ? source.opened_row_count : 0;
  const RowAccess access = describe_next_page(source, repeated_count + row_count);
  const std::optional<RowSource> page =
      source.partition == state_.locator.get_inputs().partition
          ? read_local_page(access)
          : state_.locator.open_rows(table_, access, row_count > 0 ? repeated_count + 1 : 0);
  if (!page) {
    return false;
  }
  TESSDB_CHECK(page->get_fetched_rows().size() >= repeated_count);
  source.partition_version = state_.locator.get_accesses().back().partition_version;
  source.rows = page->get_fetched_rows().subspan(repeated_count);
  source.last_row = source.rows.empty() ? nullptr : source.rows.back();
  source.is_truncated = page->is_truncated();
  source.opened_row_count += source.rows.size();
  return true;
}

RowAccess RangeMerger::describe_next_page(const Source& source, std::size_t row_count) {
  KeyRange later_bounds;
  const KeyRange* bounds = &bounds_;
  if (source.last_row != nullptr && !operation_.is_unordered) {
    bounds = &(later_bounds = bounds_);
    later_bounds.advance_past(compute_entry(*source.last_row));
  }
  const RangeRead range{operation_.is_unordered       ? kUnorderedIndexId
                        : operation_.index != nullptr ? operation_.index->id
                                                      : TableId(),
                        bounds->lower, bounds->upper, bounds->is_descending,
                        static_cast<std::uint32_t>(std::min(row_count, kMaxRowLimit))};
  buffer_.clear();
  encode(buffer_, range);
  state_.evaluator.consume_steps(buffer_.size() / 2);
  const ByteView key = state_.evaluator.get_arena().copy_bytes(buffer_.get_view());
  // The lock of a range is only something to wait for: conflicts are found by comparing ranges with
  // writes. All reference tables have one ordinary lock.
  const bool is_reference = table_.get_table().schema.is_reference;
  const std::uint64_t key_hash =
      is_reference ? hash_partition_key({})
                   : hash_partition_key(remove_row_limit(key)) + table_.get_id().value;
  return {.partition = source.partition,
          .is_reference = is_reference,
          .read = {.table = table_.get_id(),
                   .is_prefix = true,
                   .columns = operation_.range_columns,
                   .key_hash = key_hash,
                   .key = key,
                   .is_range = true},
          .range = RangeAccess{.row_limit = range.row_limit}};
}

std::optional<RowSource> RangeMerger::read_local_page(RowAccess access) {
  const TableRange range(table_, access.read.key);
  if (const Status status = range.check_range(); !status.is_ok()) {
    state_.evaluator.set_error(status);
  }
  if (!state_.evaluator.consume_steps(range.count_search_steps())) {
    return std::nullopt;
  }
  std::vector<const Row*> rows;
  access.read.version = range.visit_rows([&](const Row& row) {
    rows.push_back(&row);
    return count_stored_row(state_);
  });
  if (state_.evaluator.has_failed()) {
    return std::nullopt;
  }
  access.partition_version = state_.locator.get_inputs().partition_version;
  state_.locator.add_access(access);
  const std::span<const Row*> copy =
      state_.evaluator.get_arena().allocate_array<const Row*>(rows.size());
  std::ranges::copy(rows, copy.begin());
  return RowSource({.access = access, .is_truncated = rows.size() == range.get_row_limit()}, copy);
}

}  // namespace tessdb

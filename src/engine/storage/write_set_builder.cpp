#include "engine/storage/write_set_builder.h"

#include <boost/container/static_vector.hpp>
#include <tuple>

#include "engine/program/program_errors.h"

namespace tessdb {
namespace {

// Erasing or resizing a row copies all of it, however small the write is.
constexpr std::size_t kCopiedBytesPerStep = 16;

// Encodes a kPut RowWrite with its body in place. Returns the row's logical size.
std::int64_t append_put(const Table& table, ByteView key, std::span<const ValueView> values,
                        Buffer& write_set) {
  std::size_t body_size = table.layout.compute_body_size(values);
  // A restored row takes no more memory than its original, which may predate some columns.
  if (table.schema.restore_id != 0 || body_size > kMaxRowSize) [[unlikely]] {
    values = table.layout.omit_defaults(values);
    body_size = table.layout.compute_body_size(values);
  }
  table.layout.write_body(values,
                          begin_row_write(write_set, WriteKind::kPut, table.id, key, body_size));
  return get_logical_row_size(table, key.size(), body_size);
}

// Returns the size of `row` if it stores its first `column_count` columns.
[[gnu::cold]] std::size_t compute_extended_body_size(const RowState& row,
                                                     std::size_t column_count) {
  std::vector<ValueView> values;
  while (values.size() < column_count) {
    values.push_back(row.get_image().get_column(values.size()));
  }
  return row.table->layout.compute_body_size(values);
}

// Encodes the assigned columns, except for unchanged ones among `known_columns`, whose stored
// contents are available. Returns the row's new logical size.
std::int64_t append_update(const RowState& row, ColumnMask known_columns, ExecutionState& state,
                           Buffer& write_set) {
  const RowLayout& layout = row.table->layout;
  const char* body = row.stored->get_body().data();
  boost::container::static_vector<std::uint16_t, kMaxColumnCount> changed_columns;
  std::size_t payload_size = 0;
  std::size_t body_size = row.stored->body_size;
  bool is_resized = false;
  visit_columns(row.assigned_columns, layout.get_column_count(), [&](std::size_t index) {
    const ValueView value = row.values[index];
    const ValueView stored = layout.read_column(body, index);
    if ((known_columns & get_column_bit(index)) == 0 || value.get_type() != stored.get_type() ||
        (is_string_type(value.get_type()) ? value != stored
                                          : value.get_bits() != stored.get_bits())) {
      changed_columns.push_back(index);
      payload_size += sizeof(ColumnWrite::column_index) + get_encoded_size(value);
      body_size += value.get_string_size() - stored.get_string_size();
      is_resized |= value.get_string_size() != stored.get_string_size();
    }
  });
  char* payload =
      begin_row_write(write_set, WriteKind::kUpdate, row.table->id, row.key, payload_size);
  for (const std::uint16_t index : changed_columns) {
    payload = store_column_write(payload, {static_cast<std::uint8_t>(index), row.values[index]});
  }
  if (!changed_columns.empty() &&
      changed_columns.back() >= RowLayout::get_stored_column_count(body)) [[unlikely]] {
    body_size = compute_extended_body_size(row, changed_columns.back() + 1);
    is_resized = true;
  }
  if (is_resized) {
    state.evaluator.consume_steps(row.stored->body_size / kCopiedBytesPerStep);
  }
  return get_logical_row_size(*row.table, row.key.size(), body_size);
}

// Returns what the write of `row` adds to its table's indexes. It also charges the predicates,
// which every replica evaluates.
[[gnu::noinline]] std::int64_t compute_index_growth(const RowState& row, ExecutionState& state) {
  std::bitset<kMaxColumnCount> changed_columns;
  if (row.stored != nullptr && row.values != nullptr) {
    visit_columns(row.assigned_columns, row.table->layout.get_column_count(),
                  [&](std::size_t index) { changed_columns[index] = true; });
  } else {
    changed_columns.set();
  }
  // An earlier release may have stored a row whose predicates exceed the limit. It can be erased.
  std::size_t max_step_count = row.values == nullptr ? kMaxEvaluationStepCount / 4 * 3 : SIZE_MAX;
  const auto get_entry_bytes = [&](const Index& index, const RowImage& image) {
    std::size_t step_count = 0;
    const bool has_entry =
        !state.evaluator.has_failed() &&
        encode_index_entry(*row.table, &index, image, row.key, state.key, &step_count);
    step_count = std::min(step_count, max_step_count);
    max_step_count -= step_count;
    state.evaluator.consume_steps(step_count);
    return static_cast<std::int64_t>(
        has_entry ? SecondaryIndex::estimate_entry_bytes(state.key.get_view()) : 0);
  };
  std::int64_t growth = 0;
  for (const Index& index : row.table->indexes) {
    if ((index.used_columns & changed_columns).any()) {
      growth += get_entry_bytes(index, row.get_image());
      growth -= get_entry_bytes(index, row.get_stored_image());
    }
  }
  return growth;
}

// Adds the difference between the stored and the final state of `row` to the write set.
void add_write(const RowState& row, ColumnMask known_columns, ExecutionState& state,
               ExecutionOutput& output) {
  if (row.stored != nullptr) {
    output.memory_growth -= get_logical_row_size(*row.table, row.key.size(), row.stored->body_size);
  }
  if (row.values != nullptr) {
    const std::span values(row.values, row.table->layout.get_column_count());
    output.memory_growth += row.stored != nullptr
                                ? append_update(row, known_columns, state, output.write_set)
                                : append_put(*row.table, row.key, values, output.write_set);
  } else if (row.stored != nullptr) {
    state.evaluator.consume_steps(row.stored->body_size / kCopiedBytesPerStep);
    begin_row_write(output.write_set, WriteKind::kErase, row.table->id, row.key, 0);
  }
  if (!row.table->indexes.empty()) {
    output.memory_growth += compute_index_growth(row, state);
  }
}

// Adds the size of the changes to `byte_count`.
void add_index_changes(const CompiledProgram& program, const RowState& row, ExecutionState& state,
                       ExecutionOutput& output, std::size_t& byte_count) {
  ScratchArena& arena = state.evaluator.get_arena();
  const RowImage old_image = row.get_stored_image();
  const RowImage new_image = row.get_image();
  for (const UniqueKey& unique_key : row.table->unique_keys) {
    // An update without assignments rewrites the entry, which is how a key is built.
    const bool is_backfill = !unique_key.is_ready && row.assigned_columns == 0 &&
                             program.operations[row.operation_index].backfilled_key.value_or(
                                 unique_key.index->id) == unique_key.index->id;
    const std::optional<std::uint32_t> operation_index =
        is_backfill ? row.operation_index : state.overlay.find_key_change(row, unique_key);
    if (!operation_index) {
      continue;
    }
    for (const bool is_insert : {false, true}) {
      if (!encode_index_key(unique_key, is_insert ? new_image : old_image, state.key)) {
        continue;
      }
      if (state.key.size() > kMaxKeySize) {
        state.evaluator.set_error(
            make_limit_error("unique key size", state.key.size(), kMaxKeySize));
        return;
      }
      byte_count += state.key.size() + row.key.size();
      if (byte_count > state.budget.byte_count) {
        state.evaluator.set_work_limit_error(
            make_limit_error("size of the changed unique keys", byte_count, kMaxWriteSetSize));
        return;
      }
      state.evaluator.consume_steps((state.key.size() + row.key.size()) / 4);
      output.index_changes.push_back(
          {{unique_key.index->id, arena.copy_bytes(state.key.get_view())},
           is_insert,
           arena.copy_bytes(row.key),
           *operation_index,
           program.operations[*operation_index].defers_unique_checks});
    }
  }
}

}  // namespace

std::optional<std::uint32_t> WriteSetBuilder::add_written_rows(const CompiledProgram& program,
                                                               ExecutionState& state,
                                                               ExecutionOutput& output) {
  std::size_t index_change_bytes = 0;
  for (const RowState& row : state.overlay.get_written_rows()) {
    add_row(row, program.operations[row.operation_index].fetched_columns, state, output);
    if (program.can_change_unique_keys) {
      add_index_changes(program, row, state, output, index_change_bytes);
    }
    if (state.evaluator.has_failed()) {
      return row.operation_index;
    }
  }
  return std::nullopt;
}

void WriteSetBuilder::add_row(const RowState& row, ColumnMask fetched_columns,
                              ExecutionState& state, ExecutionOutput& output) {
  const std::size_t offset = output.write_set.size();
  const std::int64_t earlier_growth = output.memory_growth;
  if (!state.is_dependent) {
    add_write(row, ~ColumnMask{0}, state, output);
  } else {
    const RowLocator::Inputs& inputs = state.locator.get_inputs();
    const std::uint64_t key_hash = row.key_hash;
    const PartitionId partition = state.locator.get_partition(*row.table, key_hash);
    add_write(row, partition == inputs.partition ? ~ColumnMask{0} : fetched_columns, state, output);
    const ByteView write = output.write_set.get_view().substr(offset);
    const std::int64_t growth = output.memory_growth - earlier_growth;
    if (row.table->schema.is_reference) {
      encode(output.remote_writes, RemoteWrite{std::nullopt, write});
      for (PartitionId other; other.value < inputs.topology->get_partition_count(); ++other.value) {
        add_remote_growth({other, key_hash, other == inputs.partition ? 0 : growth});
      }
    } else if (partition != inputs.partition) {
      encode(output.remote_writes, RemoteWrite{partition, write});
      add_remote_growth({partition, key_hash, growth});
      output.write_set.truncate(offset);
      output.memory_growth = earlier_growth;
    }
  }
  if (const std::size_t size = output.write_set.size() + output.remote_writes.size();
      size > state.budget.byte_count) {
    state.evaluator.set_work_limit_error(
        make_limit_error("size of the written data", size, kMaxWriteSetSize));
  }
}

void WriteSetBuilder::add_remote_growth(const RemoteGrowth& growth) {
  const auto entry =
      std::ranges::lower_bound(remote_growths_, growth.partition, {}, &RemoteGrowth::partition);
  if (entry != remote_growths_.end() && entry->partition == growth.partition) {
    entry->byte_count += growth.byte_count;
  } else {
    remote_growths_.insert(entry, growth);
  }
}

Status WriteSetBuilder::reserve_remote_growth(RowLocator& locator) const {
  for (const RemoteGrowth& growth : remote_growths_) {
    if (growth.byte_count <= 0) {
      continue;
    }
    const RowLocator::Reservation reservation = locator.get_reservation(growth.partition);
    if (std::cmp_less_equal(growth.byte_count, reservation.byte_count)) {
      continue;
    }
    if (reservation.is_memory_exhausted) {
      return make_error(ErrorCode::kOutOfMemory,
                        "the write adds {} bytes to partition {}, which has {} below its memory "
                        "limit",
                        growth.byte_count, growth.partition, reservation.byte_count);
    }
    locator.add_missing_access(
        {.partition = growth.partition,
         .is_exclusive = true,
         .reserved_bytes = static_cast<std::uint32_t>(growth.byte_count - reservation.byte_count),
         .read = {.table = kLockOnlyTableId, .key_hash = growth.key_hash}});
  }
  return {};
}

Status WriteSetBuilder::add_index_entries(const RowStore& store,
                                          std::span<const IndexChange> changes,
                                          ExecutionState& state, ExecutionOutput& output) {
  std::vector<IndexChange>& sorted = sorted_changes_;
  sorted.assign(changes.begin(), changes.end());
  const auto get_sort_key = [](const IndexChange& change) {
    return std::tie(change.entry.index, change.entry.key, change.is_insert, change.operation_index);
  };
  std::sort(sorted.begin(), sorted.end(), [&](const IndexChange& left, const IndexChange& right) {
    return get_sort_key(left) < get_sort_key(right);
  });
  Status violation;  // That of the first operation.
  for (auto first = sorted.begin(); first != sorted.end();) {
    const auto last = std::find_if(first, sorted.end(), [&](const IndexChange& change) {
      return change.entry.index != first->entry.index || change.entry.key != first->entry.key;
    });
    const std::optional<std::uint32_t> earlier_index = std::exchange(output.failed_operation, {});
    Status status = change_index_entry(store, {first, last}, state, output);
    if (status.get_code() != ErrorCode::kDuplicateKey) {
      TESSDB_RETURN_IF_ERROR(status);
    }
    if (!status.is_ok() && (!earlier_index || output.failed_operation < earlier_index)) {
      violation = std::move(status);
    } else {
      output.failed_operation = earlier_index;
    }
    first = last;
  }
  return violation;
}

// `changes` concern one entry, and an erasure comes first.
Status WriteSetBuilder::change_index_entry(const RowStore& store,
                                           std::span<const IndexChange> changes,
                                           ExecutionState& state, ExecutionOutput& output) {
  const IndexKey& entry = changes.front().entry;
  const TableStore* index = store.find_table(entry.index);
  if (index == nullptr || !index->get_table().key_columns.empty()) {
    return make_error(ErrorCode::kSchemaChanged, "unique key {} does not exist", entry.index);
  }
  const ByteView key = state.evaluator.get_arena().copy_bytes(entry.key);
  const std::uint64_t key_hash = entry.get_hash();
  const std::optional<RowSource> source =
      open_rows(*index, {entry.index, false, false, ~ColumnMask{0}, key_hash, 0, key}, true,
                nullptr, state, output);
  if (!source) {
    state.evaluator.clear_error();  // The other entries are fetched in the same round.
    return {};
  }
  RowState row{
      .table = &index->get_table(), .key = key, .stored = source->get_row(), .key_hash = key_hash};
  ValueView primary_key = row.get_stored_image().get_column(0);
  for (const IndexChange& change : changes) {
    if (!change.is_insert) {
      // While a key is being built, the entry may belong to another row with the same values.
      primary_key = primary_key == Bytes{change.primary_key} ? ValueView() : primary_key;
    } else if (!std::exchange(primary_key, Bytes{change.primary_key}).is_null() &&
               !change.allows_duplicate) {
      output.failed_operation = change.operation_index;
      return add_operation_context(
          {ErrorCode::kDuplicateKey, "a row with this unique key already exists"},
          change.operation_index, row.table->schema.name);
    }
  }
  row.values = primary_key.is_null() ? nullptr : &primary_key;
  row.assigned_columns = get_column_bit(0);
  add_row(row, ~ColumnMask{0}, state, output);
  return state.evaluator.has_failed() ? state.evaluator.get_error() : Status();
}

Status make_memory_limit_error(const RowStore& store, std::int64_t growth,
                               std::uint64_t memory_limit) {
  return make_error(
      ErrorCode::kOutOfMemory,
      "the write adds {} bytes; the memory limit (transaction.memory_limit_bytes) leaves {}",
      growth, memory_limit - std::min(memory_limit, store.get_used_bytes()));
}

}  // namespace tessdb

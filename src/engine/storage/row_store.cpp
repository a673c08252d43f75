#include "engine/storage/row_store.h"

#include "common/errors.h"
#include "engine/storage/row_memory.h"
#include "engine/storage/snapshot_piece.h"
#include "engine/storage/table_range.h"
#include "engine/storage/table_store.h"

namespace tessdb {
namespace {

Status make_malformed_piece_error(TableId table) {
  return make_error(ErrorCode::kCorruption, "snapshot piece of table {} is malformed", table);
}

}  // namespace

RowStore::RowStore(std::uint64_t hash_seed, std::shared_ptr<RowMemory> memory)
    : hash_seed_(hash_seed), memory_(memory ? std::move(memory) : std::make_shared<RowMemory>()) {}

RowStore::~RowStore() = default;

void RowStore::set_catalog(Catalog catalog) {
  catalog_ = std::move(catalog);
  // An undone creation leaves its ID to the next table.
  while (!tables_.empty() && tables_.back()->get_id() >= catalog_.get_next_table_id()) {
    garbage_.push_back(std::move(tables_.back()));
    tables_.pop_back();
  }
  for (const auto& table : tables_) {
    table->set_dropped();
  }
  logical_bytes_ = 0;
  for (const auto& [name, table] : catalog_.get_tables()) {
    attach_table(table);
    for (const UniqueKey& unique_key : table->unique_keys) {
      attach_table(unique_key.index);
    }
    if (table->sequences != nullptr) {
      attach_table(table->sequences);
    }
  }
  table_cache_ = {};
  changed_tables_.clear();
  for (const auto& table : tables_) {
    if (!table->is_dropped()) {
      if (table->get_indexes().has_background_work()) {
        changed_tables_.push_back(table->get_id());
      }
      table_cache_[table->get_id().value % table_cache_.size()] = {table->get_id(), table.get()};
    }
  }
}

void RowStore::attach_table(const std::shared_ptr<const Table>& table) {
  const std::size_t index = find_table_index(table->id);
  if (index < tables_.size() && tables_[index]->get_id() == table->id) {
    if (tables_[index]->get_table().schema.name != table->schema.name) {
      tables_[index]->set_write_schema_version(catalog_.get_version());
    }
    tables_[index]->set_table(table);
    logical_bytes_ += tables_[index]->get_logical_bytes();
    return;
  }
  tables_.insert(tables_.begin() + index,
                 std::make_shared<TableStore>(table, *memory_, hash_seed_, index_bytes_));
}

void RowStore::release_dropped_tables() {
  for (auto& table : tables_) {
    if (table->is_dropped()) {
      auto& destination = table.use_count() > 1 ? pinned_garbage_ : garbage_;
      destination.push_back(std::move(table));
    }
  }
  std::erase(tables_, nullptr);
}

bool RowStore::apply(ByteView write_set, RowVersion version, Buffer* undo) {
  const std::uint64_t initial_bytes = logical_bytes_;
  const std::uint64_t initial_used_bytes = get_used_bytes();
  bool are_writes_valid = true;
  const bool is_complete = visit_writes(write_set, [&](const RowWrite& write) {
    if (TableStore* table = find_mutable_table(write.table)) {
      logical_bytes_ -= table->get_logical_bytes();
      are_writes_valid &= table->apply_write(write, version, undo);
      logical_bytes_ += table->get_logical_bytes();
      if (write.kind != WriteKind::kErase) {
        table->set_write_schema_version(catalog_.get_version());
      }
    }
  });
  memory_->record_growth(static_cast<std::int64_t>(get_used_bytes() - initial_used_bytes));
  compensate_growth(initial_bytes);
  return is_complete && are_writes_valid;
}

void RowStore::revert(ByteView undo) {
  while (!undo.empty()) {
    const auto take_suffix = [&](std::size_t size) {
      TESSDB_CHECK(size <= undo.size());
      undo.remove_suffix(size);
      return ByteView(undo.data() + undo.size(), size);
    };
    using Trailer = TableStore::UndoTrailer;
    const auto trailer = Decoder(take_suffix(Codec<Trailer>::get_fixed_size())).read<Trailer>();
    const RowWrite inverse{trailer.kind, trailer.table, take_suffix(trailer.key_size),
                           take_suffix(trailer.payload_size)};
    TableStore* table = find_mutable_table(inverse.table);
    TESSDB_CHECK(table != nullptr);
    logical_bytes_ -= table->get_logical_bytes();
    table->revert_write(inverse, trailer);
    logical_bytes_ += table->get_logical_bytes();
  }
}

void RowStore::clear() {
  set_catalog({});
  release_dropped_tables();
}

bool RowStore::free_garbage(std::size_t row_limit) {
  if (!pinned_garbage_.empty()) [[unlikely]] {
    for (auto& table : pinned_garbage_) {
      if (table.use_count() == 1) {
        garbage_.push_back(std::move(table));
      }
    }
    std::erase(pinned_garbage_, nullptr);
  }
  if (!garbage_.empty()) {
    free_garbage_rows(row_limit);
  }
  return !garbage_.empty();
}

bool RowStore::update_indexes(std::size_t row_limit, bool has_memory) {
  for (auto id = changed_tables_.begin(); id != changed_tables_.end();) {
    TableIndexes& indexes = find_mutable_table(*id)->get_indexes();
    if (indexes.free_entries(row_limit) || indexes.continue_build(row_limit, has_memory)) {
      return true;
    }
    id = indexes.is_out_of_memory() ? id + 1 : changed_tables_.erase(id);
  }
  return false;
}

std::uint64_t RowStore::free_garbage_rows(std::size_t row_limit) {
  TableStore& table = *garbage_.back();
  const std::uint64_t initial_bytes = table.get_logical_bytes();
  const bool has_remainder = table.free_rows(row_limit);
  const std::uint64_t freed_bytes = initial_bytes - table.get_logical_bytes();
  if (!has_remainder) {
    garbage_.pop_back();
  }
  return freed_bytes;
}

// Frees garbage at least as fast as rows are added, so that the two do not add up in memory.
inline void RowStore::compensate_growth(std::uint64_t initial_bytes) {
  while (!garbage_.empty() && initial_bytes < logical_bytes_) {
    initial_bytes += free_garbage_rows(64);
  }
}

UniqueKeyHint RowStore::find_hint(const IndexKey& index_key) const {
  const TableStore* index = find_table(index_key.index);
  const bool is_hidden_table = index != nullptr && index->get_table().key_columns.empty();
  const Row* entry = is_hidden_table ? index->find_row(index_key.key) : nullptr;
  if (entry == nullptr) {
    return std::nullopt;
  }
  const ValueView primary_key = index->get_table().layout.read_column(entry->get_body().data(), 0);
  return primary_key.is_null() ? ByteView() : primary_key.get_string();
}

std::optional<RowVersion> RowStore::get_current_version(const RowRead& read,
                                                        std::int64_t& row_budget) const {
  const TableStore* table = find_table(read.table);
  if (table == nullptr) {
    return std::nullopt;
  }
  if (read.is_range) [[unlikely]] {
    return TableRange(*table, read.key).compute_version(row_budget);
  }
  const Row* row = read.is_prefix ? nullptr : table->find_row(read.key);
  return row != nullptr ? row->version : table->get_stripe_version(read.key_hash);
}

std::uint64_t RowStore::get_garbage_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& table : garbage_) {
    bytes += table->get_logical_bytes();
  }
  return bytes;
}

std::uint64_t RowStore::get_pinned_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& table : pinned_garbage_) {
    bytes += table->get_logical_bytes();
  }
  return bytes;
}

std::uint64_t RowStore::get_row_count() const {
  std::uint64_t row_count = 0;
  for (const auto& table : tables_) {
    row_count += table->is_dropped() ? 0 : table->get_row_count();
  }
  return row_count;
}

std::shared_ptr<const TableStore> RowStore::pin_table(TableId id) const {
  TESSDB_CHECK(find_table(id) != nullptr, "the catalog has no table with ID {}", id);
  return tables_[find_table_index(id)];
}

const TableStore* RowStore::find_next_table(TableId id) const {
  const std::size_t index = find_table_index(id);
  return index < tables_.size() ? tables_[index].get() : nullptr;
}

std::vector<std::pair<TableId, Timestamp>> RowStore::list_due_tables(Timestamp now) const {
  std::vector<std::pair<TableId, Timestamp>> due_tables;
  for (const auto& table : tables_) {
    const ExpiryIndex* index = table->find_expiry_index();
    if (const auto time = index != nullptr ? index->find_oldest_due_time(now) : std::nullopt) {
      due_tables.emplace_back(table->get_id(), *time);
    }
  }
  return due_tables;
}

std::size_t RowStore::find_table_index(TableId id) const {
  return std::partition_point(tables_.begin(), tables_.end(),
                              [&](const auto& table) { return table->get_id() < id; }) -
         tables_.begin();
}

TableStore* RowStore::search_table(TableId id) const {
  const std::size_t index = find_table_index(id);
  TableStore* table = index < tables_.size() ? tables_[index].get() : nullptr;
  return table != nullptr && table->get_id() == id && !table->is_dropped() ? table : nullptr;
}

RowStore::WriteSchemaVersions RowStore::list_write_schema_versions() const {
  WriteSchemaVersions versions;
  for (const auto& table : tables_) {
    versions[table->get_id()] = table->get_write_schema_version();
  }
  return versions;
}

void RowStore::install_write_schema_versions(const WriteSchemaVersions& versions) {
  for (const auto& table : tables_) {
    const auto entry = versions.find(table->get_id());
    table->set_write_schema_version(entry != versions.end() ? entry->second
                                                            : catalog_.get_version());
  }
}

Status RowStore::install_piece(ByteView piece) {
  Decoder decoder(piece);
  const auto header = decoder.read<PieceHeader>();
  bool is_valid = decoder.is_ok();
  if (TableStore* table = is_valid ? find_mutable_table(header.table) : nullptr) {
    const std::uint64_t initial_bytes = logical_bytes_;
    logical_bytes_ -= table->get_logical_bytes();
    is_valid = install_piece_rows(header, decoder, *table);
    logical_bytes_ += table->get_logical_bytes();
    compensate_growth(initial_bytes);
  }
  return is_valid ? Status() : make_malformed_piece_error(header.table);
}

Status RowStore::verify_piece(ByteView piece) const {
  Decoder decoder(piece);
  const auto header = decoder.read<PieceHeader>();
  const TableStore* table = find_next_table(header.table);
  const bool is_valid = decoder.is_ok() && table != nullptr && table->get_id() == header.table &&
                        verify_piece_rows(header, decoder.get_remainder(), *table);
  return is_valid ? Status() : make_malformed_piece_error(header.table);
}

}  // namespace tessdb

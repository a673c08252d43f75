#include "engine/storage/table_store.h"

#include "common/errors.h"
#include "common/topology.h"

namespace tessdb {
namespace {

constexpr std::size_t kStripeCount = 4096;

std::size_t get_stripe_index(std::uint64_t key_hash) {
  return key_hash / kSlotCount % kStripeCount;
}

std::size_t get_stored_column_count(const Row& row) {
  return RowLayout::get_stored_column_count(row.get_body().data());
}

template <typename IndexType, typename... Arguments>
std::optional<IndexType> create_index_if(bool is_needed, Arguments&&... arguments) {
  if (!is_needed) {
    return std::nullopt;
  }
  return std::optional<IndexType>(std::in_place, std::forward<Arguments>(arguments)...);
}

RowIndex& choose_index(auto& preferred, auto& other) {
  return preferred ? static_cast<RowIndex&>(*preferred) : *other;
}

}  // namespace

TableStore::TableStore(std::shared_ptr<const Table> table, StoreAllocators& allocators,
                       std::uint64_t hash_seed, std::uint64_t& index_bytes)
    : BlockOwner(allocators.movable),
      id_(table->id),
      // Seed 0 would give hash_partition_key, whose low bits are not uniform within a partition.
      hash_index_(create_index_if<HashIndex>(!table->is_ordered() || table->schema.is_reference,
                                             allocators.movable, hash_seed | 1)),
      ordered_index_(create_index_if<OrderedIndex>(table->is_ordered(), allocators.pinned)),
      index_(choose_index(ordered_index_, hash_index_)),
      lookup_index_(choose_index(hash_index_, ordered_index_)),
      indexes_(index_, index_bytes) {
  set_table(std::move(table));
}

void TableStore::set_table(std::shared_ptr<const Table> table) {
  table_ = std::move(table);
  indexes_.set_table(*table_);
  is_dropped_ = false;
}

bool TableStore::visit_range(const KeyRange& range, RowVisitor visit) const {
  if (ordered_index_) {
    return ordered_index_->visit_range(range, visit);
  }
  const Row* row = find_row(range.lower);
  return row == nullptr || visit(*row);
}

const RowVersion* TableStore::find_stripe(std::uint64_t key_hash) const {
  return stripe_versions_.empty() ? nullptr : &stripe_versions_[get_stripe_index(key_hash)];
}

RowVersion TableStore::get_stripe_version(std::uint64_t key_hash) const {
  const RowVersion* stripe = find_stripe(key_hash);
  return stripe == nullptr ? 0 : *stripe;
}

RowVersion& TableStore::get_stripe(ByteView key) {
  stripe_versions_.resize(kStripeCount);
  return stripe_versions_[get_stripe_index(table_->hash_key(key))];
}

bool TableStore::apply_write(const RowWrite& write, RowVersion version, Buffer* undo) {
  const std::size_t undo_offset = undo != nullptr ? undo->size() : 0;
  const std::optional<RowVersion> previous_version = change_indexed_row(write, version, undo);
  if (!previous_version) {
    return false;
  }
  last_write_version_ = version;
  if (*previous_version == 0 && write.kind != WriteKind::kPut) [[unlikely]] {
    untracked_version_ = std::max(untracked_version_, version);
  }
  UndoState state{*previous_version};
  // The stripe changes even if the row is absent, so replay over a fuzzy snapshot converges.
  if (write.kind == WriteKind::kErase || table_->is_ordered()) {
    state.stripe_version = std::exchange(get_stripe(write.key), version);
  }
  if (undo != nullptr) {
    encode(*undo, state);
    encode(*undo, static_cast<std::uint32_t>(undo->size() - undo_offset));
  }
  return true;
}

void TableStore::revert_write(const RowWrite& inverse, const UndoState& state) {
  TESSDB_CHECK(change_indexed_row(inverse, state.row_version, nullptr).has_value());
  if (state.stripe_version) {
    get_stripe(inverse.key) = *state.stripe_version;
  }
}

bool TableStore::install_row(ByteView key, ByteView body, RowVersion version) {
  untracked_version_ = std::max(untracked_version_, version);
  return change_indexed_row({WriteKind::kPut, id_, key, body}, version, nullptr).has_value();
}

TableStore::StripeVersions TableStore::list_stripe_versions() const {
  StripeVersions versions;
  for (std::size_t index = 0; index < stripe_versions_.size(); ++index) {
    if (stripe_versions_[index] != 0) {
      versions.emplace_back(index, stripe_versions_[index]);
    }
  }
  return versions;
}

bool TableStore::install_stripe_versions(const StripeVersions& versions) {
  for (const auto& [index, version] : versions) {
    if (index >= kStripeCount) {
      return false;
    }
    stripe_versions_.resize(kStripeCount);
    stripe_versions_[index] = version;
    untracked_version_ = std::max(untracked_version_, version);
  }
  return true;
}

bool TableStore::free_rows(std::size_t row_limit) {
  indexes_.drop_all();
  const bool has_entries = indexes_.free_entries(row_limit);
  std::vector<const Row*> rows;
  index_.visit_rows(free_cursor_, [&](const Row& row) {
    rows.push_back(&row);
    return rows.size() < row_limit;
  });
  for (const Row* row : rows) {
    destroy_row(remove_row(row->get_key()));
  }
  return has_entries || row_count_ > 0;
}

void TableStore::replace_block(const void* old_address, void* new_address) {
  auto* row = static_cast<Row*>(new_address);
  TESSDB_CHECK(put_row(row) == old_address);
}

Row* TableStore::put_row(Row* row) {
  if (&lookup_index_ != &index_) {
    lookup_index_.put_row(row);
  }
  return index_.put_row(row);
}

Row* TableStore::remove_row(ByteView key) {
  if (&lookup_index_ != &index_) {
    lookup_index_.remove_row(key);
  }
  return index_.remove_row(key);
}

Row* TableStore::create_row(ByteView key, std::size_t body_size) {
  Row* row = new (allocator_.allocate(sizeof(Row) + key.size() + body_size, this))
      Row{0, static_cast<std::uint32_t>(key.size()), static_cast<std::uint32_t>(body_size)};
  std::copy_n(key.data(), key.size(), reinterpret_cast<char*>(row + 1));
  ++row_count_;
  logical_bytes_ += get_logical_row_size(key.size(), body_size);
  return row;
}

void TableStore::destroy_row(Row* row) {
  --row_count_;
  logical_bytes_ -= get_logical_row_size(row->key_size, row->body_size);
  allocator_.deallocate(row);
}

std::optional<RowVersion> TableStore::change_indexed_row(const RowWrite& write, RowVersion version,
                                                         Buffer* undo) {
  const bool changes_entries = !indexes_.empty() && indexes_.begin_write(write);
  const std::optional<RowVersion> previous_version = change_row(write, version, undo);
  if (changes_entries) {
    indexes_.finish_write(write.key, version);
  }
  return previous_version;
}

std::optional<RowVersion> TableStore::change_row(const RowWrite& write, RowVersion version,
                                                 Buffer* undo) {
  if (write.kind == WriteKind::kUpdate) {
    return update_row(write, version, undo);
  }
  Row* old_row = nullptr;
  if (write.kind == WriteKind::kErase) {
    old_row = remove_row(write.key);
  } else if (table_->layout.is_valid_body(write.payload)) {
    Row* row = create_row(write.key, write.payload.size());
    row->version = version;
    std::memcpy(row->get_mutable_body(), write.payload.data(), write.payload.size());
    old_row = put_row(row);
  } else {
    return std::nullopt;
  }
  if (undo != nullptr) {
    encode(*undo, old_row != nullptr
                      ? RowWrite{WriteKind::kPut, id_, write.key, old_row->get_body()}
                      : RowWrite{WriteKind::kErase, id_, write.key});
  }
  if (old_row == nullptr) {
    return 0;
  }
  const RowVersion previous_version = old_row->version;
  destroy_row(old_row);
  return previous_version;
}

std::optional<RowVersion> TableStore::update_row(const RowWrite& write, RowVersion version,
                                                 Buffer* undo) {
  if (!decode_column_writes(write.payload)) {
    return std::nullopt;
  }
  Row* stored = lookup_index_.find_row(write.key);
  if (stored == nullptr) {
    return change_row({WriteKind::kErase, id_, write.key}, version, undo);
  }
  const RowLayout& layout = table_->layout;
  Row& row = *stored;
  const RowVersion previous_version = row.version;
  if (undo != nullptr) {
    append_inverse_update(row, *undo);
  }
  const auto keeps_size = [&](const ColumnWrite& column) {
    return column.column_index < get_stored_column_count(row) &&
           (!is_string_type(layout.get_type(column.column_index)) ||
            layout.read_column(row.get_body().data(), column.column_index).get_string_size() ==
                column.value.get_string_size());
  };
  if (std::all_of(column_writes_.begin(), column_writes_.end(), keeps_size)) {
    for (const ColumnWrite& column : column_writes_) {
      layout.overwrite_column(row.get_mutable_body(), column.column_index, column.value);
    }
  } else {
    stored = build_updated_row(row);
    destroy_row(put_row(stored));
  }
  stored->version = version;
  return previous_version;
}

bool TableStore::decode_column_writes(ByteView payload) {
  const RowLayout& layout = table_->layout;
  column_writes_.clear();
  Decoder decoder(payload);
  for (std::size_t min_index = 0; !decoder.get_remainder().empty();) {
    ColumnWrite& column = column_writes_.emplace_back();
    decoder.read_into(column);
    if (column.column_index < min_index || column.column_index >= layout.get_column_count() ||
        (!column.value.is_null() &&
         column.value.get_type() != layout.get_type(column.column_index))) {
      return false;
    }
    min_index = column.column_index + 1;
  }
  return decoder.is_ok();
}

void TableStore::append_inverse_update(const Row& row, Buffer& undo) {
  // Only a whole row can undo the addition of stored columns.
  if (!column_writes_.empty() &&
      column_writes_.back().column_index >= get_stored_column_count(row)) {
    encode(undo, RowWrite{WriteKind::kPut, id_, row.get_key(), row.get_body()});
    return;
  }
  inverse_payload_.clear();
  for (const ColumnWrite& column : column_writes_) {
    encode(inverse_payload_, column.column_index,
           table_->layout.read_column(row.get_body().data(), column.column_index));
  }
  encode(undo, RowWrite{WriteKind::kUpdate, id_, row.get_key(), inverse_payload_.get_view()});
}

// The row is extended only to the last written column. Its size then depends on its writes alone,
// and not on the catalog under which they were replayed.
Row* TableStore::build_updated_row(const Row& row) {
  const RowLayout& layout = table_->layout;
  values_.resize(
      std::max<std::size_t>(get_stored_column_count(row), column_writes_.back().column_index + 1));
  layout.read_columns(row.get_body().data(), values_);
  for (const ColumnWrite& column : column_writes_) {
    values_[column.column_index] = column.value;
  }
  Row* updated_row = create_row(row.get_key(), layout.compute_body_size(values_));
  layout.write_body(values_, updated_row->get_mutable_body());
  return updated_row;
}

}  // namespace tessdb

#include "engine/storage/table_store.h"

#include <boost/container/static_vector.hpp>

#include "common/errors.h"
#include "common/topology.h"

namespace tessdb {
namespace {

using ColumnWrites = boost::container::static_vector<ColumnWrite, kMaxColumnCount>;

// Returns false unless the columns ascend, exist and have their types.
bool decode_column_writes(ByteView payload, const RowLayout& layout, ColumnWrites& columns) {
  Decoder decoder(payload);
  for (std::size_t min_index = 0; !decoder.get_remainder().empty();) {
    const auto [index, value] = decoder.read<ColumnWrite>();
    if (index < min_index || index >= layout.get_column_count() ||
        (value.get_type() != layout.get_type(index) && !value.is_null())) {
      return false;
    }
    columns.push_back({index, value});
    min_index = index + 1;
  }
  return decoder.is_ok();
}

// Applies the usual update, which changes no size, no null flag and no expiry time, without
// decoding its values. Returns false, without an effect, for any other or a malformed `payload`.
[[gnu::flatten]] bool replace_column_bytes(const Table& table, char* body, ByteView payload,
                                           Buffer* undo) {
  struct Replacement {
    char* stored;
    const char* source;
    std::size_t size;
  };
  std::array<Replacement, 16> replacements;
  std::size_t count = 0;
  const std::size_t column_count =
      std::min(RowLayout::get_stored_column_count(body), table.layout.get_column_count());
  Decoder decoder(payload);
  for (std::size_t min_index = 0; !decoder.get_remainder().empty(); ++count) {
    const auto index = decoder.read<std::uint8_t>();
    const auto type = decoder.read<ValueType>();
    if (index < min_index || index >= column_count || index == table.expiry_column ||
        count == replacements.size()) {
      return false;
    }
    const std::span<char> stored = table.layout.find_replaceable_bytes(body, index, type);
    const ByteView bytes =
        decoder.read_bytes(is_word_type(type) ? sizeof(std::int64_t) : decoder.read_varint());
    if (stored.empty() || stored.size() != bytes.size()) {
      return false;
    }
    replacements[count] = {stored.data(), bytes.data(), bytes.size()};
    min_index = index + 1;
  }
  if (undo != nullptr) {
    char* inverse = undo->extend(payload.size());
    store_bytes(inverse, payload);
    for (const auto& [stored, source, size] : std::span(replacements).first(count)) {
      store_bytes(inverse + (source - payload.data()), {stored, size});
    }
  }
  for (const auto& [stored, source, size] : std::span(replacements).first(count)) {
    store_bytes(stored, {source, size});
  }
  return true;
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

TableStore::TableStore(std::shared_ptr<const Table> table, RowMemory& memory,
                       std::uint64_t hash_seed, std::uint64_t& index_bytes)
    : BlockOwner(memory.get_allocators().movable),
      id_(table->id),
      // Seed 0 would give hash_partition_key, whose low bits are not uniform within a partition.
      hash_index_(create_index_if<HashIndex>(!table->is_ordered() || table->schema.is_reference,
                                             memory.get_allocators().movable, hash_seed | 1)),
      ordered_index_(
          create_index_if<OrderedIndex>(table->is_ordered(), memory.get_allocators().pinned)),
      index_(choose_index(ordered_index_, hash_index_)),
      lookup_index_(choose_index(hash_index_, ordered_index_)),
      expiry_index_(table->expiry_column
                        ? std::make_unique<ExpiryIndex>(*table, memory.get_allocators().pinned)
                        : nullptr),
      indexes_(index_, memory.get_index_blocks(), index_bytes),
      stripes_(memory.get_stripe_bytes()) {
  set_table(std::move(table));
}

void TableStore::set_table(std::shared_ptr<const Table> table) {
  TESSDB_CHECK(table_ == nullptr || table_->expiry_column == table->expiry_column);
  table_ = std::move(table);
  if (expiry_index_ != nullptr) {
    expiry_index_->set_table(*table_);
  }
  indexes_.set_table(*table_, row_count_ > 0);
  is_dropped_ = false;
}

bool TableStore::visit_range(const KeyRange& range, RowVisitor visit) const {
  if (ordered_index_) {
    return ordered_index_->visit_range(range, visit);
  }
  const Row* row = find_row(range.lower);
  return row == nullptr || visit(*row);
}

inline RowVersion& TableStore::get_stripe(ByteView key) {
  return stripes_.find_or_add_version(get_stripe_index(table_->hash_key(key)));
}

inline TableStore::RowChange TableStore::change_row(const RowWrite& write, RowVersion version,
                                                    Buffer* undo) {
  const bool changes_entries = !indexes_.empty() && indexes_.begin_write(write);
  const RowChange change = write.kind == WriteKind::kUpdate ? update_row(write, version, undo)
                                                            : replace_row(write, version, undo);
  if (changes_entries) {
    indexes_.finish_write(write.key, version);
  }
  return change;
}

bool TableStore::apply_write(const RowWrite& write, RowVersion version, Buffer* undo) {
  const std::size_t undo_offset = undo != nullptr ? undo->size() : 0;
  const RowChange change = change_row(write, version, undo);
  if (change.is_malformed) {
    return false;
  }
  last_write_version_ = version;
  if (change.previous_version == 0 && write.kind != WriteKind::kPut) [[unlikely]] {
    untracked_version_ = std::max(untracked_version_, version);
  }
  // The stripe changes even if the row is absent, so replay over a fuzzy snapshot converges.
  const bool changes_stripe = write.kind == WriteKind::kErase || ordered_index_;
  const RowVersion stripe_version =
      changes_stripe ? std::exchange(get_stripe(write.key), version) : 0;
  if (undo != nullptr) {
    const UndoTrailer trailer{change.previous_version,
                              stripe_version,
                              id_,
                              static_cast<std::uint32_t>(write.key.size()),
                              static_cast<std::uint32_t>(undo->size() - undo_offset),
                              change.inverse_kind,
                              changes_stripe};
    char* output = undo->extend(write.key.size() + Codec<UndoTrailer>::get_fixed_size());
    Codec<UndoTrailer>::store(store_bytes(output, write.key), trailer);
  }
  return true;
}

void TableStore::revert_write(const RowWrite& inverse, const UndoTrailer& trailer) {
  const RowChange change = change_row(inverse, trailer.row_version, nullptr);
  TESSDB_CHECK(!change.is_malformed);
  if (trailer.has_stripe_version) {
    get_stripe(inverse.key) = trailer.stripe_version;
  }
}

bool TableStore::install_row(ByteView key, ByteView body, RowVersion version) {
  untracked_version_ = std::max(untracked_version_, version);
  return !change_row({WriteKind::kPut, id_, key, body}, version, nullptr).is_malformed;
}

TableStore::StripeVersions TableStore::list_stripe_versions() const {
  StripeVersions versions;
  for (std::size_t index = 0; index < kStripeCount; ++index) {
    if (const RowVersion* version = stripes_.find_version(index);
        version != nullptr && *version != 0) {
      versions.emplace_back(index, *version);
    }
  }
  return versions;
}

bool TableStore::install_stripe_versions(const StripeVersions& versions) {
  for (const auto& [index, version] : versions) {
    if (index >= kStripeCount) {
      return false;
    }
    stripes_.find_or_add_version(index) = version;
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
  const Row* replaced = put_row(row);
  TESSDB_CHECK(replaced == old_address);
}

inline Row* TableStore::put_row(Row* row) {
  if (&lookup_index_ != &index_) {
    lookup_index_.put_row(row);
  }
  Row* replaced = index_.put_row(row);
  if (expiry_index_ != nullptr) {
    expiry_index_->replace_row(replaced, row);
  }
  return replaced;
}

inline Row* TableStore::remove_row(ByteView key) {
  if (&lookup_index_ != &index_) {
    lookup_index_.remove_row(key);
  }
  Row* removed = index_.remove_row(key);
  if (expiry_index_ != nullptr) {
    expiry_index_->replace_row(removed, nullptr);
  }
  return removed;
}

inline Row* TableStore::create_row(ByteView key, std::size_t body_size) {
  Row* row = new (allocator_.allocate(sizeof(Row) + key.size() + body_size, this))
      Row{0, static_cast<std::uint32_t>(key.size()), static_cast<std::uint32_t>(body_size)};
  store_bytes(reinterpret_cast<char*>(row + 1), key);
  ++row_count_;
  logical_bytes_ += get_logical_row_size(*table_, key.size(), body_size);
  return row;
}

inline void TableStore::destroy_row(Row* row) {
  --row_count_;
  logical_bytes_ -= get_logical_row_size(*table_, row->key_size, row->body_size);
  allocator_.deallocate(row);
}

TableStore::RowChange TableStore::replace_row(const RowWrite& write, RowVersion version,
                                              Buffer* undo) {
  Row* old_row = nullptr;
  if (write.kind == WriteKind::kErase) {
    old_row = remove_row(write.key);
  } else if (table_->layout.is_valid_body(write.payload)) {
    Row* row = create_row(write.key, write.payload.size());
    row->version = version;
    store_bytes(row->get_mutable_body(), write.payload);
    old_row = put_row(row);
  } else {
    return {.is_malformed = true};
  }
  if (old_row == nullptr) {
    return {};
  }
  if (undo != nullptr) {
    undo->append(old_row->get_body());
  }
  const RowChange change{old_row->version, WriteKind::kPut};
  destroy_row(old_row);
  return change;
}

TableStore::RowChange TableStore::update_row(const RowWrite& write, RowVersion version,
                                             Buffer* undo) {
  Row* row = lookup_index_.find_row(write.key);
  if (row != nullptr && replace_column_bytes(*table_, row->get_mutable_body(), write.payload, undo))
      [[likely]] {
    return {std::exchange(row->version, version), WriteKind::kUpdate};
  }
  return update_columns(row, write, version, undo);
}

[[gnu::flatten]] TableStore::RowChange TableStore::update_columns(Row* row, const RowWrite& write,
                                                                  RowVersion version,
                                                                  Buffer* undo) {
  const RowLayout& layout = table_->layout;
  ColumnWrites columns;
  if (!decode_column_writes(write.payload, layout, columns)) {
    return {.is_malformed = true};
  }
  if (row == nullptr) {
    return {};
  }
  RowChange change{row->version, WriteKind::kUpdate};
  char* body = row->get_mutable_body();
  bool keeps_size =
      columns.empty() || columns.back().column_index < RowLayout::get_stored_column_count(body);
  if (keeps_size) [[likely]] {
    for (const auto& [index, value] : columns) {
      const ValueView stored = layout.read_column(body, index);
      keeps_size &= stored.get_string_size() == value.get_string_size();
      if (undo != nullptr) {
        encode(*undo, ColumnWrite{index, stored});
      }
    }
  } else if (undo != nullptr) {
    // Only a whole row can undo the addition of stored columns.
    undo->append(row->get_body());
    change.inverse_kind = WriteKind::kPut;
  }
  if (keeps_size) {
    const bool writes_expiry =
        expiry_index_ != nullptr &&
        std::ranges::count(columns, table_->expiry_column, &ColumnWrite::column_index) > 0;
    if (writes_expiry) [[unlikely]] {
      expiry_index_->replace_row(row, nullptr);
    }
    for (const auto& [index, value] : columns) {
      layout.overwrite_column(body, index, value);
    }
    if (writes_expiry) [[unlikely]] {
      expiry_index_->replace_row(nullptr, row);
    }
  } else {
    row = resize_row(*row, {columns.data(), columns.size()});
  }
  row->version = version;
  return change;
}

// The row is extended only to the last written column. Its size then depends on its writes alone,
// and not on the catalog under which they were replayed.
Row* TableStore::resize_row(const Row& row, std::span<const ColumnWrite> columns) {
  const RowLayout& layout = table_->layout;
  const char* body = row.get_body().data();
  values_.resize(std::max<std::size_t>(RowLayout::get_stored_column_count(body),
                                       columns.back().column_index + 1));
  layout.read_columns(body, values_);
  for (const ColumnWrite& column : columns) {
    values_[column.column_index] = column.value;
  }
  Row* resized = create_row(row.get_key(), layout.compute_body_size(values_));
  layout.write_body(values_, resized->get_mutable_body());
  destroy_row(put_row(resized));
  return resized;
}

}  // namespace tessdb

#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "engine/storage/table_store.h"

namespace tessdb {

// Returns the first 8 bytes of a position as a number. It never decreases with the position.
std::uint64_t get_position_prefix(ByteView position);

// The state of one row before the writes that a snapshot omits.
class BeforeImage {
 public:
  // `row` is null if the row was absent.
  BeforeImage(std::uint64_t position_prefix, ByteView key, const Row* row);

  [[nodiscard]] std::uint64_t get_position_prefix() const { return position_prefix_; }
  [[nodiscard]] ByteView get_key() const { return get_row().get_key(); }
  [[nodiscard]] RowVersion get_version() const { return get_row().version; }
  [[nodiscard]] std::size_t get_size() const;
  // Returns the body of the snapshot's row, or nothing if it was absent.
  [[nodiscard]] std::string build_body(const TableStore& table) const;
  // Saves what `write` overwrites, unless an earlier write has overwritten it. It is const because
  // it does not affect the order of images.
  void record_write(const TableStore& table, const RowWrite& write) const;

 private:
  [[nodiscard]] const Row& get_row() const { return *reinterpret_cast<const Row*>(row_.get()); }
  void store_row(RowVersion version, ByteView key, ByteView body) const;

  std::uint64_t position_prefix_;
  mutable std::unique_ptr<char[]> row_;  // A Row with its key and body.
  // The body has only the ColumnWrites that turn the stored row into the one of the snapshot.
  mutable bool is_partial_;
};

// The order of the table's RowIndex.
struct BeforeImageOrder {
  using is_transparent = void;
  using Key = std::pair<std::uint64_t, ByteView>;  // The position prefix and the row's key.

  bool operator()(const auto& left, const auto& right) const {
    // Comparing the prefixes alone reads no row.
    return get_prefix(left) != get_prefix(right) ? get_prefix(left) < get_prefix(right)
                                                 : get_key(left) < get_key(right);
  }

 private:
  static std::uint64_t get_prefix(const Key& key) { return key.first; }
  static std::uint64_t get_prefix(const BeforeImage& image) { return image.get_position_prefix(); }
  static ByteView get_key(const Key& key) { return key.second; }
  static ByteView get_key(const BeforeImage& image) { return image.get_key(); }
};

using BeforeImageSet = absl::btree_set<BeforeImage, BeforeImageOrder>;

}  // namespace tessdb

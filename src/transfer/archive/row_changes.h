#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "engine/program/table.h"
#include "engine/records/write_set.h"

namespace tessdb::transfer {

// The net effect of a series of writes on the rows that a table had before them.
class RowChanges {
 public:
  using RowVisitor = std::function<Status(std::span<const ValueView> values)>;

  // Returns false if `write` is malformed.
  bool apply_write(const RowWrite& write);

  // Changes `values`, which are all columns of an earlier row. Returns false if the row is gone.
  // New values point into this object.
  Result<bool> update_row(const Table& table, std::span<ValueView> values);
  // Visits the rows that the writes have inserted. Call it after update_row for every earlier row.
  Status visit_inserted_rows(const Table& table, const RowVisitor& visit) const;
  // Returns the last value that a write has given to a column of the row with this encoded key.
  [[nodiscard]] std::optional<ValueView> find_value(const Table& table, ByteView key,
                                                    std::size_t column_index) const;

 private:
  struct RowChange {
    // Set unless the first write was an insert. An earlier row then exists, and `is_visited` shows
    // that update_row has found it.
    bool has_earlier_row = false;
    bool is_visited = false;
    bool is_erased = false;       // That earlier row is.
    std::uint32_t body_size = 0;  // Of an inserted row.
    std::string bytes;            // Its body, followed by the ColumnWrites since.
  };

  struct KeyHash {
    using is_transparent = void;
    using is_avalanching = void;
    std::size_t operator()(ByteView key) const { return hash_partition_key(key); }
  };

  static Status read_values(const Table& table, const RowChange& change,
                            std::span<ValueView> values);

  boost::unordered_flat_map<std::string, RowChange, KeyHash, std::equal_to<>> rows_;
  Buffer scratch_;
};

}  // namespace tessdb::transfer

#pragma once

#include <memory>
#include <vector>

#include "engine/program/table.h"
#include "engine/storage/row_index.h"
#include "engine/storage/secondary_index.h"

namespace tessdb {

// Keeps the indexes of one table in one partition consistent with its rows. Each replica builds a
// new index by itself, in steps, while writes maintain it.
class TableIndexes {
 public:
  // The arguments outlive this object. `total_bytes` includes the sizes of its indexes, and of
  // dropped ones until they are freed.
  TableIndexes(const RowIndex& rows, IndexBlockOwner& blocks, std::uint64_t& total_bytes)
      : rows_(rows), blocks_(blocks), total_bytes_(total_bytes) {}

  // Adds and drops indexes, and completes those that `table` calls ready. It must stay alive until
  // the next call.
  void set_table(const Table& table, bool has_rows);

  [[nodiscard]] bool empty() const { return indexes_.empty(); }
  // Returns null unless the index covers all rows.
  [[nodiscard]] const SecondaryIndex* find_complete_index(TableId id) const;

  // Returns false if `write` changes no entry. Otherwise finish_write must follow the write.
  bool begin_write(const RowWrite& write);
  void finish_write(ByteView key, RowVersion version);

  [[nodiscard]] bool has_background_work() const;
  // Each handles about `row_limit` rows, and returns false if it had nothing that it could do.
  bool continue_build(std::size_t row_limit, bool has_memory);
  bool free_entries(std::size_t row_limit);
  // Returns true if the last continue_build had work, but no memory.
  [[nodiscard]] bool is_out_of_memory() const { return is_out_of_memory_; }
  // Leaves all indexes to free_entries.
  void drop_all();

 private:
  struct IndexState {
    [[nodiscard]] bool is_incomplete() const { return !build_cursor.is_finished; }

    TableId id;
    const Index* definition = nullptr;
    std::unique_ptr<SecondaryIndex> entries;
    TableCursor build_cursor;
    // Between begin_write and finish_write.
    bool is_affected = false;
    Buffer old_entry;  // Empty if the row had none.
  };

  void encode_entry(const IndexState& index, const Row* row, Buffer& entry) const;
  void build_entries(IndexState& index, std::size_t row_limit);

  const RowIndex& rows_;
  IndexBlockOwner& blocks_;
  std::uint64_t& total_bytes_;
  const Table* table_ = nullptr;
  std::vector<IndexState> indexes_;  // Parallel to table_->indexes.
  std::vector<std::unique_ptr<SecondaryIndex>> dropped_indexes_;
  bool is_out_of_memory_ = false;
  Buffer entry_;
};

}  // namespace tessdb

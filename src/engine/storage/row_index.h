#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "common/buffer.h"

namespace tessdb {

// A row in memory: this header, the encoded key and the body (row_format.h).
struct Row {
  [[nodiscard]] ByteView get_key() const {
    return {reinterpret_cast<const char*>(this + 1), key_size};
  }
  [[nodiscard]] ByteView get_body() const { return {get_key().data() + key_size, body_size}; }
  [[nodiscard]] char* get_mutable_body() { return reinterpret_cast<char*>(this + 1) + key_size; }

  std::uint64_t version;
  std::uint32_t key_size;
  std::uint32_t body_size;
};

// A position in the iteration order of one RowIndex. It stays valid across all mutations.
struct TableCursor {
  // Returns true if the cursor will not visit `position` any more.
  [[nodiscard]] bool has_visited(ByteView position) const {
    return is_finished || position < next_position ||
           (!end_position.empty() && position >= end_position);
  }

  std::string next_position;
  bool is_finished = false;
  // An ordered index sets it at the first visit, so that appended rows do not extend the iteration.
  std::string end_position;
};

// Returns false to request the end of the iteration. It must not modify the index.
using RowVisitor = absl::FunctionRef<bool(const Row&)>;

// Maps the keys of one table to its rows, which it does not own.
class RowIndex {
 public:
  virtual ~RowIndex() = default;

  [[nodiscard]] virtual Row* find_row(ByteView key) const = 0;
  // Returns the row that `row` replaces, or null. A replacement allocates nothing.
  virtual Row* put_row(Row* row) = 0;
  // Returns the removed row, or null.
  virtual Row* remove_row(ByteView key) = 0;

  // Visits rows in the order of their positions and advances `cursor` past them. It stops only
  // between different positions.
  virtual void visit_rows(TableCursor& cursor, RowVisitor visit) const = 0;
  // Positions compare bytewise, and none is a proper prefix of another.
  [[nodiscard]] virtual std::string get_position(ByteView key) const = 0;
};

}  // namespace tessdb

#pragma once

#include <vector>

#include "engine/program/codecs.h"

namespace tessdb::transfer {

// Rows in one buffer. A row is the concatenation of its encoded values, and has a number by which
// errors refer to it.
class RowList {
 public:
  void reserve_bytes(std::size_t size) { bytes_.reserve(size); }
  void add_row(ByteView row, std::uint64_t number) {
    entries_.push_back({bytes_.size(), row.size(), number});
    bytes_.append(row);
  }

  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] ByteView get_row(std::size_t index) const {
    return get_bytes().substr(entries_[index].offset, entries_[index].size);
  }
  [[nodiscard]] std::uint64_t get_number(std::size_t index) const { return entries_[index].number; }
  [[nodiscard]] ByteView get_bytes() const { return bytes_.get_view(); }

 private:
  struct Entry {
    std::size_t offset;
    std::size_t size;
    std::uint64_t number;
  };

  Buffer bytes_;
  std::vector<Entry> entries_;
};

// Replaces `values` with those of one or more rows.
inline void decode_values(ByteView rows, std::vector<ValueView>& values) {
  values.clear();
  for (Decoder decoder(rows); !decoder.get_remainder().empty();) {
    values.push_back(decoder.read<ValueView>());
  }
}

}  // namespace tessdb::transfer

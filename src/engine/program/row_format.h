#pragma once

// The body of a row, in memory, in write sets and in snapshots:
//   column count (2 bytes)
//   for each column in order: a byte of null flags before every eighth column, then its slot
//   the contents of the text and bytes columns
// A slot holds a bool (1 byte), a number (8), or the end offset of a string in the body (4). A new
// column moves no earlier slot, so rows with fewer columns than their table stay valid.

#include <span>
#include <vector>

#include "common/buffer.h"
#include "tessdb/value.h"

namespace tessdb {

class RowLayout {
 public:
  using StringOffset = std::uint32_t;

  void add_column(ValueType type, Value default_value);
  // Precondition: `column_index` is above those of the earlier calls.
  void set_required(std::size_t column_index);

  [[nodiscard]] std::size_t get_column_count() const { return column_count_; }
  [[nodiscard]] ValueType get_type(std::size_t column_index) const {
    return slots_[column_index].type;
  }
  [[nodiscard]] ValueView get_default(std::size_t column_index) const {
    return defaults_[column_index];
  }
  [[nodiscard]] std::optional<std::size_t> find_last_string_column() const {
    return last_string_column_;
  }
  static std::size_t get_stored_column_count(const char* body) {
    return load_unaligned<std::uint16_t>(body);
  }

  // Returns the default for a column that `body` does not store.
  [[nodiscard]] ValueView read_column(const char* body, std::size_t column_index) const;
  // Returns true if `body` stores every column, and no required one is null.
  [[nodiscard]] bool has_all_required_columns(const char* body) const {
    if (get_stored_column_count(body) != column_count_) {
      return false;
    }
    int null_flags = 0;
    for (const auto& [offset, flags] : required_flags_) {
      null_flags |= body[offset] & flags;
    }
    return null_flags == 0;
  }
  // Reads the first values.size() columns.
  void read_columns(const char* body, std::span<ValueView> values) const;

  // `values` are the first columns, at least one. Each is null or has the type of its column.
  [[nodiscard]] std::size_t compute_body_size(std::span<const ValueView> values) const;
  // Returns `values` without the trailing ones that equal their defaults, which a row need not
  // store.
  [[nodiscard]] std::span<const ValueView> omit_defaults(std::span<const ValueView> values) const;
  void write_body(std::span<const ValueView> values, char* body) const;

  // Returns the bytes of a column that `body` stores, which any value of `type` and of their size
  // may replace. The result is empty for a null, a bool, a string with a canonical form, and a
  // column of another type.
  [[nodiscard]] std::span<char> find_replaceable_bytes(char* body, std::size_t column_index,
                                                       ValueType type) const;
  // Precondition: `body` stores the column, and its string size equals that of `value`.
  void overwrite_column(char* body, std::size_t column_index, ValueView value) const;

  // Returns true if reading the untrusted `body` is safe, except for the contents of strings in the
  // `omitted_size` bytes after it.
  [[nodiscard]] bool is_valid_body(ByteView body, std::size_t omitted_size = 0) const;

 private:
  struct Slot {
    ValueType type;
    char null_flag;  // In the byte at `null_flags_offset`.
    std::uint16_t offset;
    std::uint16_t end_offset;
    std::uint16_t null_flags_offset;
    std::uint16_t previous_string_offset;  // Of the nearest earlier string slot, or 0.
  };

  static void store_number(char* body, const Slot& slot, ValueView value) {
    if (slot.type == ValueType::kBool) {
      body[slot.offset] = static_cast<char>(value.get_bits());
    } else {
      store_unaligned(body + slot.offset, value.get_bits());
    }
  }
  [[nodiscard, gnu::noinline]] ValueView read_absent_column(std::size_t column_index) const;
  [[nodiscard]] std::size_t get_string_begin(const char* body, const Slot& slot) const;

  std::vector<Slot> slots_;
  std::vector<Value> defaults_;
  std::vector<Slot> string_slots_;
  std::vector<std::pair<std::uint16_t, std::uint8_t>>
      required_flags_;  // By the offset of their byte.
  std::uint16_t column_count_ = 0;
  std::optional<std::uint16_t> last_string_column_;
};

inline std::size_t RowLayout::get_string_begin(const char* body, const Slot& slot) const {
  return slot.previous_string_offset != 0
             ? load_unaligned<StringOffset>(body + slot.previous_string_offset)
             : slots_[get_stored_column_count(body) - 1].end_offset;
}

[[gnu::always_inline]] inline ValueView RowLayout::read_column(const char* body,
                                                               std::size_t column_index) const {
  if (column_index >= get_stored_column_count(body)) [[unlikely]] {
    return read_absent_column(column_index);
  }
  const Slot& slot = slots_[column_index];
  if ((body[slot.null_flags_offset] & slot.null_flag) != 0) {
    return {};
  }
  if (is_string_type(slot.type)) {
    const StringOffset begin = get_string_begin(body, slot);
    const auto end = load_unaligned<StringOffset>(body + slot.offset);
    return {slot.type, ByteView(body + begin, end - begin)};
  }
  if (slot.type == ValueType::kBool) {
    return body[slot.offset] != 0;
  }
  return {slot.type, load_unaligned<std::int64_t>(body + slot.offset)};
}

inline std::span<char> RowLayout::find_replaceable_bytes(char* body, std::size_t column_index,
                                                         ValueType type) const {
  const Slot& slot = slots_[column_index];
  if (slot.type != type || type == ValueType::kBool ||
      (body[slot.null_flags_offset] & slot.null_flag) != 0) {
    return {};
  }
  if (!is_string_type(type)) {
    return {body + slot.offset, sizeof(std::int64_t)};
  }
  if (type != ValueType::kText && type != ValueType::kBytes) {
    return {};
  }
  return {body + get_string_begin(body, slot),
          body + load_unaligned<StringOffset>(body + slot.offset)};
}

inline void RowLayout::overwrite_column(char* body, std::size_t column_index,
                                        ValueView value) const {
  const Slot slot = slots_[column_index];
  char& null_flags = body[slot.null_flags_offset];
  null_flags = static_cast<char>(value.is_null() ? null_flags | slot.null_flag
                                                 : null_flags & ~slot.null_flag);
  if (!is_string_type(slot.type)) {
    store_number(body, slot, value);
  } else if (value.get_string_size() > 0) {
    store_bytes(body + get_string_begin(body, slot), value.get_string());
  }
}

}  // namespace tessdb

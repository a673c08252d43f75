#include "engine/program/row_format.h"

namespace tessdb {
namespace {

std::uint16_t get_slot_size(ValueType type) {
  if (is_string_type(type)) {
    return sizeof(RowLayout::StringOffset);
  }
  return type == ValueType::kBool ? 1 : sizeof(std::int64_t);
}

void store_number(char* slot, ValueType type, ValueView value) {
  if (type == ValueType::kBool) {
    *slot = static_cast<char>(value.get_bits());
  } else {
    store_unaligned(slot, value.get_bits());
  }
}

void store_string(char* destination, ValueView value) {
  if (value.get_string_size() > 0) {
    std::memcpy(destination, value.get_string().data(), value.get_string_size());
  }
}

}  // namespace

void RowLayout::add_column(ValueType type, Value default_value) {
  Slot slot{type, sizeof(std::uint16_t), 0, 0, 0};
  if (!slots_.empty()) {
    const Slot& last = slots_.back();
    slot.offset = last.end_offset;
    slot.null_flags_offset = last.null_flags_offset;
    slot.previous_string_offset =
        is_string_type(last.type) ? last.offset : last.previous_string_offset;
  }
  if (slots_.size() % 8 == 0) {
    slot.null_flags_offset = slot.offset++;
  }
  slot.end_offset = slot.offset + get_slot_size(type);
  if (is_string_type(type)) {
    last_string_column_ = slots_.size();
  }
  slots_.push_back(slot);
  defaults_.push_back(std::move(default_value));
}

[[gnu::flatten]] void RowLayout::read_columns(const char* body, std::span<ValueView> values) const {
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index] = read_column(body, index);
  }
}

std::size_t RowLayout::compute_body_size(std::span<const ValueView> values) const {
  std::size_t size = slots_[values.size() - 1].end_offset;
  for (const ValueView& value : values) {
    size += value.get_string_size();
  }
  return size;
}

std::span<const ValueView> RowLayout::omit_defaults(std::span<const ValueView> values) const {
  while (values.size() > 1 && values.back() == defaults_[values.size() - 1].get_view()) {
    values = values.first(values.size() - 1);
  }
  return values;
}

void RowLayout::write_body(std::span<const ValueView> values, char* body) const {
  StringOffset string_end = slots_[values.size() - 1].end_offset;
  std::memset(body, 0, string_end);
  store_unaligned(body, static_cast<std::uint16_t>(values.size()));
  for (std::size_t index = 0; index < values.size(); ++index) {
    const Slot& slot = slots_[index];
    if (values[index].is_null()) {
      body[slot.null_flags_offset] |= get_null_flag(index);
    }
    if (is_string_type(slot.type)) {
      store_string(body + string_end, values[index]);
      string_end += values[index].get_string_size();
      store_unaligned(body + slot.offset, string_end);
    } else {
      store_number(body + slot.offset, slot.type, values[index]);
    }
  }
}

void RowLayout::overwrite_column(char* body, std::size_t column_index, ValueView value) const {
  const Slot& slot = slots_[column_index];
  char& null_flags = body[slot.null_flags_offset];
  const char null_flag = get_null_flag(column_index);
  null_flags =
      static_cast<char>(value.is_null() ? null_flags | null_flag : null_flags & ~null_flag);
  if (is_string_type(slot.type)) {
    store_string(body + get_string_begin(body, slot), value);
  } else {
    store_number(body + slot.offset, slot.type, value);
  }
}

bool RowLayout::is_valid_body(ByteView body, std::size_t omitted_size) const {
  const std::size_t column_count =
      body.size() < sizeof(std::uint16_t) ? 0 : get_stored_column_count(body.data());
  if (column_count == 0 || column_count > slots_.size() ||
      slots_[column_count - 1].end_offset > body.size()) {
    return false;
  }
  std::size_t begin = slots_[column_count - 1].end_offset;
  for (std::size_t index = 0; index < column_count; ++index) {
    const Slot& slot = slots_[index];
    if (is_string_type(slot.type)) {
      const std::size_t end = load_unaligned<StringOffset>(body.data() + slot.offset);
      const bool is_null = (body[slot.null_flags_offset] & get_null_flag(index)) != 0;
      if (end < begin || (is_null && end != begin)) {
        return false;
      }
      begin = end;
    }
  }
  return begin == body.size() + omitted_size;
}

}  // namespace tessdb

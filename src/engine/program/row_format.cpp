#include "engine/program/row_format.h"

namespace tessdb {
namespace {

std::uint16_t get_slot_size(ValueType type) {
  if (is_string_type(type)) {
    return sizeof(RowLayout::StringOffset);
  }
  return type == ValueType::kBool ? 1 : sizeof(std::int64_t);
}

}  // namespace

void RowLayout::add_column(ValueType type, Value default_value) {
  Slot slot{type, static_cast<char>(1U << slots_.size() % 8), sizeof(std::uint16_t), 0, 0, 0};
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
    last_string_column_ = column_count_;
    string_slots_.push_back(slot);
  }
  ++column_count_;
  slots_.push_back(slot);
  defaults_.push_back(std::move(default_value));
}

void RowLayout::set_required(std::size_t column_index) {
  const Slot& slot = slots_[column_index];
  if (required_flags_.empty() || required_flags_.back().first != slot.null_flags_offset) {
    required_flags_.emplace_back(slot.null_flags_offset, 0);
  }
  required_flags_.back().second |= slot.null_flag;
}

ValueView RowLayout::read_absent_column(std::size_t column_index) const {
  return get_default(column_index);
}

void RowLayout::read_columns(const char* body, std::span<ValueView> values) const {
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
    const Slot slot = slots_[index];
    const ValueView value = values[index];
    if (value.is_null()) {
      body[slot.null_flags_offset] |= slot.null_flag;
    }
    if (!is_string_type(slot.type)) {
      store_number(body, slot, value);
      continue;
    }
    if (value.get_string_size() > 0) {
      string_end = store_bytes(body + string_end, value.get_string()) - body;
    }
    store_unaligned(body + slot.offset, string_end);
  }
}

bool RowLayout::is_valid_body(ByteView body, std::size_t omitted_size) const {
  const std::size_t column_count =
      body.size() < sizeof(std::uint16_t) ? 0 : get_stored_column_count(body.data());
  if (column_count == 0 || column_count > slots_.size() ||
      slots_[column_count - 1].end_offset > body.size()) {
    return false;
  }
  const std::size_t slots_end = slots_[column_count - 1].end_offset;
  std::size_t begin = slots_end;
  for (auto slot = string_slots_.begin(); slot != string_slots_.end() && slot->offset < slots_end;
       ++slot) {
    const std::size_t end = load_unaligned<StringOffset>(body.data() + slot->offset);
    const bool is_null = (body[slot->null_flags_offset] & slot->null_flag) != 0;
    if (end < begin || (is_null && end != begin)) {
      return false;
    }
    begin = end;
  }
  return begin == body.size() + omitted_size;
}

}  // namespace tessdb

#include "engine/program/index_key.h"

#include "engine/program/key_encoding.h"

namespace tessdb {
namespace {

// A predicate that fails for a row, as by a division by zero, is not true for it.
bool satisfies_predicate(const Table& table, const Index& index, const RowImage& row,
                         std::size_t* step_count) {
  Evaluator evaluator;
  evaluator.reset(&table.expressions, {});
  evaluator.get_inputs().row = row;
  const ValueView value = evaluator.evaluate_expression(index.predicate);
  if (step_count != nullptr) {
    *step_count += evaluator.get_step_count();
  }
  return value == ValueView(true) && !evaluator.has_failed();
}

}  // namespace

bool encode_index_entry(const Table& table, const Index* index, const RowImage& row,
                        ByteView primary_key, Buffer& entry, std::size_t* step_count) {
  entry.clear();
  if (!row.is_present()) {
    return false;
  }
  if (!is_key_order(index)) {
    if (index->predicate != kNoExpression && !satisfies_predicate(table, *index, row, step_count)) {
      return false;
    }
    for (const std::uint16_t column_index : index->columns) {
      const ValueView value = row.get_column(column_index);
      *entry.extend(1) = value.is_null() ? kIndexNullMarker : kIndexValueMarker;
      if (!value.is_null()) {
        append_key_value(entry, value);
      }
    }
  }
  entry.append(primary_key);
  return true;
}

ByteView get_entry_primary_key(const Index* index, ByteView entry) {
  if (is_key_order(index)) {
    return entry;
  }
  for (const ValueType& type : index->types) {
    const bool is_null = entry.front() == kIndexNullMarker;
    entry.remove_prefix(1);
    entry.remove_prefix(is_null ? 0 : get_key_prefix(entry, {&type, 1}).size());
  }
  return entry;
}

}  // namespace tessdb

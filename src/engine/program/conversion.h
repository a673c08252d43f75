#pragma once

// Conversions between types, and the rules that a TypeModifier adds to a type. On failure, a
// function that takes `error` sets it and returns null. A result may point into `arena`.

#include "engine/program/scratch_arena.h"
#include "tessdb/status.h"
#include "tessdb/value.h"

namespace tessdb {

// Returns true if a value of type `source` may be assigned to a column of type `target`, or be
// compared with its keys.
bool is_assignable(ValueType source, ValueType target);

// Converts as cast_to_type does, without a modifier. Null stays null.
ValueView convert_value(ValueView value, ValueType type, ScratchArena& arena, Status& error);

// Likewise, but rounds only once if `type` is real. fit_value applies the other modifiers.
ValueView convert_for_type(ValueView value, const ColumnType& type, ScratchArena& arena,
                           Status& error);

// Returns what a column with `modifier` stores for `value`: it is checked, rounded or trimmed.
ValueView fit_value(ValueView value, const TypeModifier& modifier, ScratchArena& arena,
                    Status& error);
// Returns false if fit_value returns every value of `type` unchanged or fails.
bool can_change_values(const ColumnType& type);
// Returns false if fit_value accepts every value of `type` unchanged.
bool has_value_rules(const ColumnType& type);

// Converts an assignable `value` and fits it.
ValueView assign_value(ValueView value, const ColumnType& type, ScratchArena& arena, Status& error);
Result<Value> assign_value(ValueView value, const ColumnType& type);

std::size_t count_characters(std::string_view text);
std::string_view trim_spaces(std::string_view text);
// Removes the trailing spaces beyond `max_length` characters.
ValueView fit_to_length(std::string_view text, std::int64_t max_length, Status& error);

// The lowest and the highest timestamp and date stand for infinity.
constexpr bool is_infinite_time(std::int64_t bits) {
  return bits == INT64_MIN || bits == INT64_MAX;
}

// Returns true if a timestamp or date is in PostgreSQL's range, from 4714-11-24 BC to
// 5874897-12-31, and does not reach the value that stands for infinity.
bool is_time_in_range(ValueType type, __int128 bits);

}  // namespace tessdb

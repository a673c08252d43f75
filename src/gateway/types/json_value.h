#pragma once

// The types json and jsonb. Errors throw SqlError.

#include <string>
#include <vector>

#include "gateway/types/sql_type.h"
#include "gateway/types/time_zone.h"

namespace tessdb::gateway {

struct JsonValue {
  enum class Kind : std::uint8_t { kLiteral, kString, kArray, kObject };

  static JsonValue parse_text(std::string_view text);
  // Returns the text of jsonb.
  [[nodiscard]] std::string format_text() const;
  // Returns null if there is no such member.
  [[nodiscard]] const JsonValue* find_member(std::string_view name) const;

  Kind kind = Kind::kLiteral;
  std::string text{};  // Of a string, or of a number, true, false or null.
  std::string key{};   // Within an object.
  std::vector<JsonValue> children{};
};

std::string quote_json_string(std::string_view text);
// The order of the keys of jsonb.
inline bool is_json_key_before(std::string_view left, std::string_view right) {
  return std::pair(left.size(), left) < std::pair(right.size(), right);
}
// Returns the text of to_jsonb, or with `is_jsonb` false that of to_json. Only the
// conversion of a json value to jsonb can fail.
std::string convert_to_json(const SqlType& type, ValueView value, bool is_jsonb,
                            const FormatContext& context);

}  // namespace tessdb::gateway

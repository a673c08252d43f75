#include "config/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "common/errors.h"
#include "config/quantity.h"

namespace tessdb {
namespace {

std::string describe_value(const toml::node& value) {
  if (value.is_table()) {
    return "a table";
  }
  if (value.is_array()) {
    return "an array";
  }
  std::ostringstream text;
  text << toml::toml_formatter(value, toml::format_flags::none);
  return text.str();
}

std::string_view describe_sign(int minimum) { return minimum > 0 ? "positive" : "non-negative"; }

}  // namespace

TableReader::TableReader(const toml::node* node, std::string name)
    : table_(node != nullptr ? node->as_table() : nullptr), name_(std::move(name)) {
  if (node != nullptr && table_ == nullptr) {
    record_error(make_error(ErrorCode::kInvalidArgument, "{} is {}; expected a table", name_,
                            describe_value(*node)));
  }
}

void TableReader::require_key(std::string_view key) {
  if (table_ == nullptr || !table_->contains(key)) {
    record_error(
        make_error(ErrorCode::kInvalidArgument, "required key {} is missing", qualify_key(key)));
  }
}

const toml::node* TableReader::find_value(std::string_view key) {
  known_keys_.push_back(key);
  return table_ != nullptr ? table_->get(key) : nullptr;
}

void TableReader::read_field(std::string_view key, bool& field) {
  if (const toml::node* value = find_value(key)) {
    field = value->value_or(false);
    if (!value->is_boolean()) {
      reject_value(key, *value, "true or false");
    }
  }
}

void TableReader::read_field(std::string_view key, std::string& field) {
  if (const toml::node* value = find_value(key)) {
    field = value->value_or(std::string());
    if (!value->is_string()) {
      reject_value(key, *value, "a string");
    }
  }
}

void TableReader::read_field(std::string_view key, double& field, ZeroAllowed zero_allowed) {
  if (const toml::node* value = find_value(key)) {
    const int minimum = get_minimum(field > 0, zero_allowed);
    field = value->value_or(-1.0);
    if (!std::isfinite(field) || field < 0 || (field == 0 && minimum > 0)) {
      reject_value(key, *value, fmt::format("a {} number", describe_sign(minimum)));
    }
  }
}

void TableReader::read_field(std::string_view key, Duration& field, ZeroAllowed zero_allowed) {
  // Keeps the sum of a time point and a few settings from overflowing.
  constexpr Duration kMaximum = 3650 * 24h;
  if (const toml::node* value = find_value(key)) {
    const int minimum = get_minimum(field > 0s, zero_allowed);
    field = parse_duration(value->value_or(std::string())).value_or(-1s);
    if (field.count() < minimum || field > kMaximum) {
      reject_value(key, *value,
                   fmt::format("a {} duration of at most {} with a unit (ns, us, ms, s, min, h, "
                               "d), such as \"50ms\"",
                               describe_sign(minimum), format_duration(kMaximum)));
    }
  }
}

std::optional<std::int64_t> TableReader::read_integer(std::string_view key, std::int64_t minimum,
                                                      std::int64_t maximum) {
  const toml::node* value = find_value(key);
  if (value == nullptr) {
    return std::nullopt;
  }
  const bool is_size = is_size_key(key);
  const std::optional<std::int64_t> integer = is_size && value->is_string()
                                                  ? parse_byte_count(value->as_string()->get())
                                                  : value->value_exact<std::int64_t>();
  if (integer && *integer >= minimum && *integer <= maximum) {
    return integer;
  }
  reject_value(key, *value,
               fmt::format("an integer from {} to {}{}", minimum, maximum,
                           is_size ? ", or a size such as \"8MiB\"" : ""));
  return std::nullopt;
}

Status TableReader::finish() const {
  if (table_ == nullptr) {
    return first_error_;
  }
  for (const auto& entry : *table_) {
    const std::string_view key = entry.first.str();
    if (std::find(known_keys_.begin(), known_keys_.end(), key) == known_keys_.end()) {
      return make_error(ErrorCode::kInvalidArgument, "unknown key {}; expected one of: {}",
                        qualify_key(key), fmt::join(known_keys_, ", "));
    }
  }
  return first_error_;
}

std::string TableReader::qualify_key(std::string_view key) const {
  return name_.empty() ? std::string(key) : fmt::format("{}.{}", name_, key);
}

void TableReader::reject_value(std::string_view key, const toml::node& value,
                               std::string_view expected) {
  record_error(make_error(ErrorCode::kInvalidArgument, "{} is {}; expected {}", qualify_key(key),
                          describe_value(value), expected));
}

void TableReader::record_error(Status error) {
  if (first_error_.is_ok()) {
    first_error_ = std::move(error);
  }
}

}  // namespace tessdb

#pragma once

#include <concepts>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "common/settings/zero_allowed.h"
#include "common/time.h"
#include "config/toml.h"
#include "tessdb/status.h"

namespace tessdb {

// Copies the values of one TOML table to typed fields. A field whose key is absent keeps its value.
// The reader keeps the first error, which `finish` returns.
class TableReader {
 public:
  // `node` is null for an absent table. It and all keys must outlive the reader. `name` is the
  // table's name in error messages, and is empty for the root table.
  TableReader(const toml::node* node, std::string name);

  void require_key(std::string_view key);

  // Returns the value of `key`, or null, and marks `key` as known.
  const toml::node* find_value(std::string_view key);

  void read_field(std::string_view key, bool& field);
  void read_field(std::string_view key, std::string& field);

  // Negative numbers are errors. So is 0 if `field` is positive, unless `zero_allowed` is kYes.
  void read_field(std::string_view key, double& field, ZeroAllowed zero_allowed = {});
  void read_field(std::string_view key, Duration& field, ZeroAllowed zero_allowed = {});
  // A key that contains "bytes" also accepts a size with a unit.
  template <std::integral Integer>
  void read_field(std::string_view key, Integer& field, ZeroAllowed zero_allowed = {}) {
    constexpr std::int64_t kMaximum = std::min<std::uint64_t>(
        std::numeric_limits<Integer>::max(), std::numeric_limits<std::int64_t>::max());
    if (const auto value = read_integer(key, get_minimum(field > 0, zero_allowed), kMaximum)) {
      field = static_cast<Integer>(*value);
    }
  }

  // Returns an error for a key that no call named, otherwise the first error of those calls.
  Status finish() const;

 private:
  static int get_minimum(bool is_default_positive, ZeroAllowed zero_allowed) {
    return is_default_positive && zero_allowed == ZeroAllowed::kNo ? 1 : 0;
  }

  std::optional<std::int64_t> read_integer(std::string_view key, std::int64_t minimum,
                                           std::int64_t maximum);
  [[nodiscard]] std::string qualify_key(std::string_view key) const;
  void reject_value(std::string_view key, const toml::node& value, std::string_view expected);
  void record_error(Status error);

  const toml::table* table_;
  std::string name_;
  std::vector<std::string_view> known_keys_;
  Status first_error_;
};

}  // namespace tessdb

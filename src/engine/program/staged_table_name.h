#pragma once

// A staged table holds the uncommitted rows of a SQL transaction. Its name is that of the table
// which it will replace, a marker and a random number.

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tessdb {

inline constexpr std::string_view kStagingMarker = "$staged$";
// Has a row for each staged table, which its gateway renews. Lists of tables omit it.
inline constexpr const char* kStagingLeaseTable = "$staging_lease";

inline std::string make_staged_table_name(std::string_view real_name, std::uint64_t number) {
  return fmt::format("{}{}{:016x}", real_name, kStagingMarker, number);
}

// Returns `name` itself unless it is that of a staged table.
inline std::string_view get_real_table_name(std::string_view name) {
  const std::size_t position = name.rfind(kStagingMarker);
  const std::string_view number =
      position == std::string_view::npos ? "" : name.substr(position + kStagingMarker.size());
  const bool is_staged = number.size() == 2 * sizeof(std::uint64_t) &&
                         number.find_first_not_of("0123456789abcdef") == std::string_view::npos;
  return is_staged ? name.substr(0, position) : name;
}

inline bool is_staged_table_name(std::string_view name) {
  return get_real_table_name(name) != name;
}

}  // namespace tessdb

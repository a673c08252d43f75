#pragma once

// An inet value is the canonical text of an IPv4 or IPv6 address, followed by "/" and the length of
// its network prefix unless that is the whole address.

#include <optional>
#include <string>
#include <string_view>

namespace tessdb {

// Returns std::nullopt if `text` is not an address with an optional prefix length.
std::optional<std::string> normalize_inet(std::string_view text);

// Returns bytes that compare as PostgreSQL orders inet: by family, network, prefix length and
// address. The result is empty if `inet` is invalid.
std::string get_inet_sort_key(std::string_view inet);
// The inverse. The result is empty if `key` is malformed.
std::string parse_inet_sort_key(std::string_view key);

}  // namespace tessdb

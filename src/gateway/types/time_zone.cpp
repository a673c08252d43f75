#include "gateway/types/time_zone.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cmath>
#include <regex>

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxNameSize = 64;

using text::get_zones;
using text::kMaxOffsetHours;

std::optional<NamedTimeZone> find_named_zone(const std::string& text) {
  const auto entry = get_zones().find(absl::AsciiStrToLower(text));
  return entry == get_zones().end() ? std::nullopt : std::optional(entry->second);
}

std::optional<NamedTimeZone> parse_posix_zone(const std::string& text) {
  static const std::regex kPattern(R"((?:[A-Za-z]{3,}|<[^>]*>)?([+-]?)(\d\d?)(?::([0-5]\d))?)");
  std::smatch match;
  if (!std::regex_match(text, match, kPattern) || std::stoi(match[2]) > kMaxOffsetHours) {
    return std::nullopt;
  }
  const int minutes = std::stoi(match[2]) * 60 + (match[3].matched ? std::stoi(match[3]) : 0);
  return NamedTimeZone{absl::AsciiStrToUpper(text),
                       absl::FixedTimeZone(match[1] == "-" ? minutes * 60 : -minutes * 60)};
}

}  // namespace

void load_time_zones() { get_zones(); }

std::optional<NamedTimeZone> find_time_zone(std::string_view text) {
  if (text.size() > kMaxNameSize) {
    return std::nullopt;
  }
  std::string name(text);
  if (double hours = 0; absl::SimpleAtod(name, &hours) && std::abs(hours) <= kMaxOffsetHours) {
    const std::int64_t minutes = std::llround(std::abs(hours) * 60);
    const std::string offset = fmt::format(
        fmt::runtime(minutes % 60 == 0 ? "{:02}" : "{:02}:{:02}"), minutes / 60, minutes % 60);
    name = hours < 0 ? fmt::format("<-{0}>+{0}", offset) : fmt::format("<+{0}>-{0}", offset);
  }
  const std::optional<NamedTimeZone> zone = find_named_zone(name);
  return zone ? zone : parse_posix_zone(name);
}

}  // namespace tessdb::gateway

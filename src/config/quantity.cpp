#include "config/quantity.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <span>

namespace tessdb {
namespace {

struct Unit {
  std::string_view name;
  std::int64_t factor;
};

// Each list is in order of preference for formatting, and ends with the factor 1.
constexpr Unit kSizeUnits[] = {{"TiB", 1LL << 40},        {"GiB", 1LL << 30},    {"MiB", 1LL << 20},
                               {"TB", 1'000'000'000'000}, {"GB", 1'000'000'000}, {"MB", 1'000'000},
                               {"KiB", 1LL << 10},        {"KB", 1'000},         {"B", 1}};
constexpr Unit kDurationUnits[] = {{"d", Duration(24h).count()},
                                   {"h", Duration(1h).count()},
                                   {"min", Duration(1min).count()},
                                   {"s", Duration(1s).count()},
                                   {"ms", Duration(1ms).count()},
                                   {"us", Duration(1us).count()},
                                   {"ns", 1}};

std::optional<std::int64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  long double number = 0;  // Represents every 64-bit integer.
  const auto parsed = std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (parsed.ec != std::errc()) {
    return std::nullopt;
  }
  std::string_view unit_name(parsed.ptr, text.end());
  if (unit_name.starts_with(' ')) {
    unit_name.remove_prefix(1);
  }
  for (const Unit& unit : units) {
    const long double value = std::round(number * unit.factor);
    if (unit.name == unit_name && value >= 0 && value < 0x1p63L) {
      return static_cast<std::int64_t>(value);
    }
  }
  return std::nullopt;
}

std::string format_quantity(std::int64_t value, std::span<const Unit> units) {
  const auto unit = std::find_if(units.begin(), units.end(), [&](const Unit& candidate) {
    return value % candidate.factor == 0;
  });
  return fmt::format("{}{}", value / unit->factor, unit->name);
}

}  // namespace

std::optional<std::int64_t> parse_byte_count(std::string_view text) {
  return parse_quantity(text, kSizeUnits);
}

std::optional<Duration> parse_duration(std::string_view text) {
  const std::optional<std::int64_t> nanoseconds = parse_quantity(text, kDurationUnits);
  return nanoseconds ? std::optional(Duration(*nanoseconds)) : std::nullopt;
}

std::string format_byte_count(std::int64_t byte_count) {
  return byte_count == 0 ? "0B" : format_quantity(byte_count, kSizeUnits);
}

std::string format_duration(Duration duration) {
  return duration == 0s ? "0s" : format_quantity(duration.count(), kDurationUnits);
}

}  // namespace tessdb

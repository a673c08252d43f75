#include "text/zone_database.h"

#include <absl/strings/ascii.h>

#include <filesystem>

namespace tessdb::text {
namespace {

bool is_always_utc(absl::TimeZone zone) {
  absl::TimeZone::CivilTransition transition;
  return zone.At(absl::UnixEpoch()).offset == 0 &&
         !zone.NextTransition(absl::InfinitePast(), &transition);
}

ZoneMap read_zones() {
  const std::filesystem::path root = "/usr/share/zoneinfo";
  ZoneMap zones = {{"utc", {"UTC", absl::UTCTimeZone()}}};
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(root, error)) {
    const std::string name = entry.path().lexically_relative(root);
    if (absl::TimeZone zone; absl::ascii_isupper(name[0]) && entry.is_regular_file(error) &&
                             absl::LoadTimeZone(name, &zone)) {
      zones[absl::AsciiStrToLower(name)] = {name, is_always_utc(zone) ? absl::UTCTimeZone() : zone};
    }
  }
  return zones;
}

}  // namespace

const ZoneMap& get_zones() {
  static const ZoneMap kZones = read_zones();
  return kZones;
}

std::vector<absl::TimeZone> list_session_zones() {
  std::vector<absl::TimeZone> zones;
  for (const auto& [key, named] : get_zones()) {
    zones.push_back(named.zone);
  }
  constexpr int kMaxMinutes = kMaxOffsetHours * 60 + 59;
  for (int minutes = -kMaxMinutes; minutes <= kMaxMinutes; ++minutes) {
    zones.push_back(absl::FixedTimeZone(minutes * 60));
  }
  return zones;
}

std::int64_t get_shift_to_local_time(Timestamp time, absl::TimeZone zone) {
  return absl::ToInt64Microseconds(
      absl::Seconds(zone.At(absl::FromUnixMicros(time.time_since_epoch().count())).offset));
}

std::int64_t get_shift_from_local_time(Timestamp local_time, absl::TimeZone zone) {
  const absl::CivilSecond civil = absl::ToCivilSecond(
      absl::FromUnixMicros(local_time.time_since_epoch().count()), absl::UTCTimeZone());
  const absl::TimeZone::TimeInfo meanings = zone.At(civil);
  return absl::ToInt64Microseconds(std::max(meanings.pre, meanings.post) -
                                   absl::FromCivil(civil, absl::UTCTimeZone()));
}

}  // namespace tessdb::text

#pragma once

// The time zones that a SQL session can have.

#include <absl/time/time.h>

#include <map>
#include <string>
#include <vector>

#include "tessdb/value.h"

namespace tessdb::text {

inline constexpr int kMaxOffsetHours = 23;  // Of a zone with a fixed offset, which can add minutes.

struct NamedTimeZone {
  std::string name;  // As SHOW prints it.
  absl::TimeZone zone;
};

// The keys are in lower case.
using ZoneMap = std::map<std::string, NamedTimeZone>;

// Returns the IANA database, which the first call reads.
const ZoneMap& get_zones();
// Returns those, and all zones with a fixed offset.
std::vector<absl::TimeZone> list_session_zones();

// Each returns the microseconds that the conversion adds. Like PostgreSQL, the second chooses the
// later meaning of a local time that is skipped or repeated.
std::int64_t get_shift_to_local_time(Timestamp time, absl::TimeZone zone);
std::int64_t get_shift_from_local_time(Timestamp local_time, absl::TimeZone zone);

}  // namespace tessdb::text

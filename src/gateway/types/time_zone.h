#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>

#include "tessdb/value.h"
#include "text/zone_database.h"

namespace tessdb::gateway {

using text::NamedTimeZone;

// Reads the IANA database, unless it was read before. Call it at the start, because the library
// remembers a failure to open a file, such as that for a lack of descriptors.
void load_time_zones();

// Accepts a name of the IANA database in any case, a number of hours east of UTC, or a POSIX zone
// without daylight saving time, such as "GMT-03:00", whose offset is west of UTC.
std::optional<NamedTimeZone> find_time_zone(std::string_view text);

// What the meaning and the text of values depend on.
struct FormatContext {
  [[nodiscard]] bool is_utc() const { return zone == absl::UTCTimeZone(); }

  absl::TimeZone zone;
  Timestamp now;               // The start of the transaction.
  bool escapes_bytes = false;  // bytea_output is "escape".
};

}  // namespace tessdb::gateway

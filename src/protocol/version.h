#pragma once

// One number identifies the messages, records and files of a release. docs/upgrades.md has the
// rules for a change.

#include "common/ids.h"
#include "tessdb/status.h"

namespace tessdb {

using ProtocolVersion = StrongId<struct ProtocolVersionTag, std::uint16_t>;

// The highest version that this source tree implements.
inline constexpr ProtocolVersion kCurrentVersion{2};

// Both bounds are inclusive.
struct VersionRange {
  ProtocolVersion min;
  ProtocolVersion max;

  friend bool operator==(const VersionRange&, const VersionRange&) = default;
  [[nodiscard]] bool contains(ProtocolVersion version) const {
    return min <= version && version <= max;
  }
};

// Returns the versions that this build can speak and write.
VersionRange get_supported_versions();

// Returns the highest version of both ranges, or kFailedPrecondition if there is none.
Result<ProtocolVersion> negotiate_version(VersionRange own, VersionRange peer);

// Returns kFailedPrecondition if this build cannot be part of a cluster at `active_version`.
Status check_active_version(ProtocolVersion active_version);

}  // namespace tessdb

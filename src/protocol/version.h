#pragma once

// One number identifies the messages, records and files of a release. docs/design/file_formats.md
// has the rules for a change.

#include "common/ids.h"
#include "tessdb/status.h"

namespace tessdb {

using ProtocolVersion = StrongId<struct ProtocolVersionTag, std::uint16_t>;

// The highest version that this source tree implements.
inline constexpr ProtocolVersion kCurrentVersion{6};
// Servers also accept clients from this version on.
inline constexpr ProtocolVersion kMinClientVersion{4};
// A cluster with a lower active version is upgraded by a stop and start. The cluster recovery of
// that start activates this version, so a process that never joins can return to its old release.
inline constexpr ProtocolVersion kMinActiveVersion{5};

// The version of release 0.6.0. What it adds may be written only once it is active.
inline constexpr ProtocolVersion kVersion6{6};

// Both bounds are inclusive.
struct VersionRange {
  ProtocolVersion min;
  ProtocolVersion max;

  friend bool operator==(const VersionRange&, const VersionRange&) = default;
  [[nodiscard]] bool contains(ProtocolVersion version) const {
    return min <= version && version <= max;
  }
};

// Returns the versions that this build can write, and can speak to a server process.
VersionRange get_supported_versions();

// Returns the highest version of both ranges, or kFailedPrecondition if there is none. Both ends
// report the error, so it has `peer_name`.
Result<ProtocolVersion> negotiate_version(VersionRange own, VersionRange peer,
                                          std::string_view peer_name = "the server");

// Returns kFailedPrecondition if this build cannot be part of a cluster at `active_version`.
Status check_active_version(ProtocolVersion active_version);

}  // namespace tessdb

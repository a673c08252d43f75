#include "protocol/version.h"

#include <algorithm>

#include "common/errors.h"

namespace tessdb {

Result<ProtocolVersion> negotiate_version(VersionRange own, VersionRange peer,
                                          std::string_view peer_name) {
  const ProtocolVersion version = std::min(own.max, peer.max);
  if (!own.contains(version) || !peer.contains(version)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} supports protocol versions {} to {}; expected one of {} to {}. These "
                      "releases cannot work together; see docs/manual/upgrades.md",
                      peer_name, peer.min, peer.max, own.min, own.max);
  }
  return version;
}

Status check_active_version(ProtocolVersion active_version) {
  const VersionRange supported = get_supported_versions();
  if (supported.contains(std::max(active_version, kMinActiveVersion))) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the cluster's active version is {}; this build supports {} to {}. {}",
                    active_version, supported.min, supported.max,
                    active_version > supported.max
                        ? "The upgrade was finalized: install the newer release"
                        : "Run `tessdb cluster finalize` with the previous release first");
}

}  // namespace tessdb

#include <algorithm>
#include <cstdlib>

#include "protocol/log_version.h"

namespace tessdb {

VersionRange get_supported_versions() { return {kCurrentVersion, {kCurrentVersion.value + 1}}; }

ProtocolVersion get_min_consumer_version(ProtocolVersion active_version) {
  static const bool kChangesLog = std::getenv("TESSDB_NEXT_VERSION_CHANGES_LOG") != nullptr;
  return kChangesLog ? active_version : std::min(active_version, kLogFormatVersion);
}

}  // namespace tessdb

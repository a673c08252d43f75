// The tests link a second program with other definitions of these functions.

#include <algorithm>

#include "protocol/log_version.h"

namespace tessdb {

VersionRange get_supported_versions() { return {kMinActiveVersion, kCurrentVersion}; }

ProtocolVersion get_min_consumer_version(ProtocolVersion active_version) {
  return std::min(active_version, kLogFormatVersion);
}

}  // namespace tessdb

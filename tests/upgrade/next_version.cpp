#include "protocol/version.h"

namespace tessdb {

VersionRange get_supported_versions() { return {kCurrentVersion, {kCurrentVersion.value + 1}}; }

}  // namespace tessdb

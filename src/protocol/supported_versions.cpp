// The tests link a second program with another definition of this function.

#include "protocol/version.h"

namespace tessdb {

VersionRange get_supported_versions() { return {kMinActiveVersion, kCurrentVersion}; }

}  // namespace tessdb

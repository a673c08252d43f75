#pragma once

#include "common/config.h"
#include "tessdb/status.h"

namespace tessdb {

// A standby has the users of its primary. This keeps the password files of its credentials
// directory valid: each password becomes the second one of its user, or else is replaced by the
// primary's. Prints what it changes.
Status add_standby_passwords(const ClusterConfig& primary, const ClusterConfig& standby);

}  // namespace tessdb

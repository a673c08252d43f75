#pragma once

#include <string>

#include "common/time.h"
#include "tessdb/status.h"

namespace tessdb {

// Takes the privileges on `table` from all users.
Status remove_table_grants(const std::string& config_path, const std::string& table,
                           Duration timeout);

}  // namespace tessdb

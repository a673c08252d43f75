#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "engine/program/import_log_table.h"
#include "engine/program/staged_table_name.h"
#include "engine/program/subscription_table.h"

namespace tessdb {

// Lists of tables and restores omit these, and they do not count towards kMaxTableCount.
inline constexpr std::array kHiddenTables = {kImportLogTable, kStagingLeaseTable,
                                             kSubscriptionTable};

inline bool is_hidden_table(std::string_view name) {
  return std::find(kHiddenTables.begin(), kHiddenTables.end(), name) != kHiddenTables.end();
}

}  // namespace tessdb

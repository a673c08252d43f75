#pragma once

#include "gateway/catalog/sql_table.h"
#include "gateway/runtime/session_task.h"

namespace tessdb::gateway {

// Waits until the CharPadding of `table` is known. The sessions of a thread share one scan, which
// continues after a cancellation. Throws SqlError.
// If a scan lacks a group, all lengths are assumed, so that the other groups stay usable. Later
// calls repeat the scan, wait only briefly for it to open, and return false unless it succeeds.
bool scan_char_padding(const SqlTablePointer& table, AsyncClient& client, SessionTask& task);

}  // namespace tessdb::gateway

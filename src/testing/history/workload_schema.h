#pragma once

// The tables of the workload. A key is a row of the account table, and each of its items is a row
// of the item table. kReferenceKey is the only row of a reference table, and has only a stamp.

#include <string>

#include "tessdb/async_client.h"
#include "testing/history/history.h"

namespace tessdb::history {

inline constexpr const char* kAccountTable = "history_account";
inline constexpr const char* kReferenceTable = "history_reference";
inline constexpr const char* kItemTable = "history_item";
inline constexpr const char* kLedgerTable = "history_ledger";

inline constexpr Key kReferenceKey = -1;

constexpr const char* get_table_name(Key key) {
  return key == kReferenceKey ? kReferenceTable : kAccountTable;
}

// Returns the payload of an item with `stamp`. Sizes vary from 0 to a few KiB.
std::string make_payload(std::int64_t stamp);

// Creates the tables with keys 0 to `key_count` - 1, and waits until they are durable.
void create_workload_tables(AsyncClient& client, Key key_count, const StatusCallback& callback);

}  // namespace tessdb::history

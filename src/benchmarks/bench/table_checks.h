#pragma once

// The parts of `bench verify` that datasets share.

#include <span>

#include "common/errors.h"
#include "tessdb/client.h"
#include "transfer/snapshot_reader.h"

namespace tessdb::bench {

// Returns success if `holds`, and otherwise an error with the message.
template <typename... Arguments>
Status check_invariant(bool holds, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
  return holds ? Status()
               : make_error(ErrorCode::kCorruption, format, std::forward<Arguments>(arguments)...);
}

struct RowScan {
  std::string table;
  std::vector<std::string> columns;
  std::function<void(std::span<const ValueView> row)> visit_row;
};

// Runs all `scans` on one snapshot.
Status scan_rows(Client& client, const std::vector<RowScan>& scans);

// Checks that a lookup of each row's unique key finds that row, and that the index has as many
// entries as the table has rows. The unique key has the name of its only column. Precondition:
// `client` is caller-driven and has no hint cache.
Status check_unique_index(Client& client, const std::string& table,
                          const std::string& primary_key_column, const std::string& unique_key);

// Checks that the replicas of each partition are identical.
Status check_replicas(Client& client);

}  // namespace tessdb::bench

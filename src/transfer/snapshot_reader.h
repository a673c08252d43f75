#pragma once

#include <functional>
#include <span>

#include "tessdb/client.h"
#include "transfer/stream_file.h"

namespace tessdb::transfer {

// Calls visit_row(std::span<const ValueView>) for each row of `page`.
template <typename Visitor>
void visit_rows(const ScanPage& page, const Visitor& visit_row) {
  std::vector<ValueView> values;
  page.rows.read_values(values);
  const std::size_t value_count = page.rows.get_value_count();
  for (std::size_t index = 0; index < page.rows.get_row_count(); ++index) {
    visit_row(std::span<const ValueView>(values).subspan(index * value_count, value_count));
  }
}

// Returns a query for each table, of the columns that `tables` has.
std::vector<ScanQuery> build_table_queries(const std::vector<TableSchema>& tables);

// Calls `attempt` again, a few times, if a failover or a schema change ends its snapshot scan.
Status retry_interrupted_scan(const std::function<Status()>& attempt);

// Creates the file, calls `write_snapshot` and commits the file. If the file can be replaced, it
// retries like retry_interrupted_scan.
Status write_snapshot_file(const std::string& path,
                           const std::function<Status(OutputFile&)>& write_snapshot);

}  // namespace tessdb::transfer

#pragma once

// The commands of tessdb_history, which runs the workload and the checker against real processes.

#include <string>
#include <vector>

#include "tessdb/client.h"
#include "testing/history/checker.h"
#include "testing/history/final_state.h"
#include "testing/history/workload.h"

namespace tessdb::history {

struct RecordOptions {
  WorkloadOptions workload;
  std::int64_t client_number = 1;  // Unique among the recorders of one cluster; 0 is the checker.
  std::string output_file;
  Duration duration = 24h;
  std::size_t concurrency = 8;
  double rate = 2000;  // The maximum of started operations per second.
};

// In each function, `client` must be caller-driven.
Status set_up_tables(Client& client, Key key_count);
// Runs the workload for `options.duration`, or until `is_interrupted` returns true.
Status record_history(Client& client, const RecordOptions& options,
                      const std::function<bool()>& is_interrupted);
// Reads `files` and completes their history with the cluster's final state.
Result<History> load_history(Client& client, const ViewNumberReader& read_view_number,
                             const std::vector<std::string>& files, Key key_count);

// Parses "START_NS:END_NS:CLIENT,CLIENT,...:CLIENT,CLIENT,...".
Result<Split> parse_split(const std::string& text);

}  // namespace tessdb::history

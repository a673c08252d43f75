#pragma once

// The `tessdb bench` commands. They use only the public client API.

#include <optional>
#include <string>
#include <vector>

#include "benchmarks/load_generator/report.h"
#include "tessdb/client_options.h"

namespace tessdb::bench {

struct RunOptions {
  std::string workload = "telco";
  LoadOptions load;                     // A thread_count of 0 selects one that suits the rate.
  std::size_t client_count = 0;         // Client instances; at least one for each thread.
  std::optional<double> zipf_exponent;  // Each workload has its own default.
  std::uint32_t rank_offset = 0;  // Added to each drawn rank, so that other rows are the busy ones.
  double second_zipf_exponent = 0;  // For a transaction's second subscriber.
  bool is_optimistic = false;       // For charging: the application follows the references.
  double confirming_calls_per_group = ClientOptions().confirming_calls_per_group;
  bool checks_ledger = true;
  bool counts_by_group = false;  // Each interval counts the transactions that touch each group.
};

struct Report {
  Json fields;
  Status check_status;  // An error if a check of the answers or of the data failed.
};

std::vector<std::string> list_workload_names();

// Creates and fills the tables of `workload`. It replaces the tables of an earlier load, and fails
// with kAlreadyExists if other tables have their names.
Result<Report> load_workload(const std::string& config_path, const std::string& workload,
                             std::uint32_t subscriber_count);

// Like load_workload, but leaves the tables empty. The load has finished once load_shard has
// succeeded for each index below `shard_count`, in any processes.
Result<Report> begin_sharded_load(const std::string& config_path, const std::string& workload,
                                  std::uint32_t subscriber_count, std::uint32_t shard_count);
// After a failure, it can be repeated.
Result<Report> load_shard(const std::string& config_path, const std::string& workload,
                          std::uint32_t shard_index);

Result<Report> run_workload(const std::string& config_path, RunOptions options);

// Checks the invariants of every loaded workload, and that the replicas are identical.
Result<Report> verify_database(const std::string& config_path);

}  // namespace tessdb::bench

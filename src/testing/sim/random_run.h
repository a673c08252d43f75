#pragma once

#include <set>
#include <string>

#include "testing/sim/tracer.h"

namespace tessdb::sim {

// Returns the names that RunOptions::fault_classes accepts.
std::set<std::string> list_fault_classes();

struct RunOptions {
  std::set<std::string> fault_classes = list_fault_classes();
  // The seed determines each of these that is 0.
  std::uint16_t node_count = 0;
  std::uint16_t replica_count = 0;
  std::uint16_t worker_count = 0;
  TraceLevel trace_level = TraceLevel::kNone;
  bool checks_takeover = false;      // In every run, and without waiting for a backfill.
  bool checks_exits = false;         // In every run.
  bool checks_restore_loss = false;  // In every run.
  bool saturates_workers = false;
  bool runs_slices = false;
};

struct RunResult {
  Status status;
  // The counters of all nodes and clients, and those of the simulator, whose names start with
  // "sim_".
  MetricTotals counters;
};

// Draws a topology, settings, a workload and faults from `seed`, runs them and checks the result.
// A failed TESSDB_CHECK aborts the process.
RunResult run_seed(std::uint64_t seed, const RunOptions& options);

// Returns the arguments of tessdb_sim that reproduce a run.
std::string format_arguments(std::uint64_t seed, const RunOptions& options);

}  // namespace tessdb::sim

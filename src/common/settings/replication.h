#pragma once

#include "common/buffer.h"
#include "common/time.h"

namespace tessdb {

// The [replication] table of the configuration file. Sizes apply to each partition, except
// `retained_log_bytes`, `catch_up_log_bytes`, `min_witness_log_bytes` and the rates.
struct ReplicationSettings {
  std::size_t retained_log_bytes = 8 * kMiB;
  std::size_t catch_up_log_bytes = 256 * kMiB;
  std::size_t min_witness_log_bytes = 2048 * kMiB;
  std::size_t uncommitted_log_bytes = 32 * kMiB;
  std::size_t copy_piece_bytes = 128 * kKiB;
  std::size_t learner_window_bytes = 4 * kMiB;
  std::size_t max_batches_in_flight = 4;
  Duration retransmit_interval = 50ms;
  Duration learner_timeout = 30ms;
  Duration copy_latency_budget = 1ms;
  std::size_t min_copy_bytes_per_second = 128 * kMiB;
  std::size_t max_copy_bytes_per_second = 4 * kGiB;
  Duration guard_interval_per_node = 12us;
  Duration rare_write_gap_per_node = 200us;
  std::size_t max_direct_guard_groups = 3;
  std::size_t max_guard_section_nodes = 64;

  // Calls visit(key, field, description) for each setting.
  template <typename Visitor>
  void visit_fields(Visitor&& visit) {
    visit("retained_log_bytes", retained_log_bytes,
          "Committed log that each worker always keeps in memory");
    visit("catch_up_log_bytes", catch_up_log_bytes,
          "Log that one worker keeps in memory for an absent replica, or for a lagging disk");
    visit("min_witness_log_bytes", min_witness_log_bytes,
          "Log of another group that a witness keeps on disk, if its own data is smaller");
    visit("uncommitted_log_bytes", uncommitted_log_bytes,
          "Unacknowledged log above which new writes are refused");
    visit("copy_piece_bytes", copy_piece_bytes,
          "Size of one piece of a streamed copy, and the largest batch of log records");
    visit("learner_window_bytes", learner_window_bytes,
          "Unacknowledged data in flight to a joining replica");
    visit("max_batches_in_flight", max_batches_in_flight,
          "Unacknowledged batches above which further ones are full, or an eighth of a round trip "
          "apart");
    visit("retransmit_interval", retransmit_interval,
          "Time without an acknowledgement after which a follower is probed");
    visit("learner_timeout", learner_timeout,
          "Time for which a replica that awaits admission may delay commits");
    visit(
        "copy_latency_budget", copy_latency_budget,
        "Increase of the commit latency above which a rejoin slows down; a third of it for moves");
    visit("min_copy_bytes_per_second", min_copy_bytes_per_second,
          "Lowest rate of all copies of a node in a rejoin; moves may fall to a third of it");
    visit("max_copy_bytes_per_second", max_copy_bytes_per_second,
          "Highest rate of all copies of a node; it takes precedence over the minimum");
    visit("guard_interval_per_node", guard_interval_per_node,
          "Shortest time between two rounds of the write guard, for each node that a round probes");
    visit("rare_write_gap_per_node", rare_write_gap_per_node,
          "Time without a write, for each node, after which a worker probes the groups itself");
    visit("max_direct_guard_groups", max_direct_guard_groups,
          "Number of groups up to which each worker probes the others itself, without collectors");
    visit("max_guard_section_nodes", max_guard_section_nodes,
          "Number of nodes above which the groups form sections with their own collectors");
  }
};

}  // namespace tessdb

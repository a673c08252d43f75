#include "engine/transaction/worker_memory_manager.h"

#include "engine/transaction/worker_memory.h"

namespace tessdb {

void WorkerMemoryManager::handle_view_change() {
  const View& view = environment_.view;
  // The server replaces a setting of 0; any other host of a worker has no limit.
  const std::size_t node_bytes = environment_.settings.memory_limit_bytes;
  const ActorContext& context = environment_.context;
  const std::vector<PartitionId> partitions =
      view.topology.list_stored_partitions(context.self.node);
  const auto own_count = std::ranges::count_if(partitions, [&](PartitionId partition) {
    return get_partition_endpoint(view.topology, partition, context.self.node) == context.self;
  });
  replica_count_ = std::max<std::size_t>(view.get_group(context.self.node).live.size(), 1);
  memory_share_.set_partition_counts(own_count, partitions.size());
  environment_.stored_partition_count = std::max<std::uint32_t>(own_count, 1);
  environment_.memory_limit_bytes = (node_bytes != 0 ? node_bytes : INT64_MAX / 2) /
                                    std::max<std::size_t>(partitions.size(), 1) * own_count;
  // The worker also logs for the primaries on the other replicas, and for small transactions.
  environment_.prepare_budget.set_limit(context.config.replication.catch_up_log_bytes / 4 * 3 /
                                        replica_count_);
}

// The worker's partitions share its memory, so one may grow by what all of them leave.
bool WorkerMemoryManager::poll() {
  RowMemory::Contents contents;
  used_bytes_ = 0;
  std::uint64_t reply_bytes = 0;
  std::uint64_t pinned_bytes = 0;
  for (const auto& replica : registry_.get_replicas()) {
    contents.logical_bytes += replica->state.get_store().get_used_bytes();
    contents.garbage_bytes += replica->state.get_store().get_garbage_bytes();
    pinned_bytes += replica->state.get_store().get_pinned_bytes();
    used_bytes_ += replica->state.get_used_bytes();
    reply_bytes += replica->state.get_outcomes().get_reply_bytes();
  }
  contents.logical_bytes += pinned_bytes;
  used_bytes_ += row_memory_.count_excess_bytes(contents);
  if (reply_bytes / kMiB != retained_reply_bytes_ / kMiB ||
      environment_.now >= next_reply_limit_time_) [[unlikely]] {
    limit_retained_replies(reply_bytes);
  }
  memory_share_.set_used_bytes(used_bytes_);
  const std::uint64_t limit_bytes = memory_share_.get_limit_bytes();
  // The primaries on the other replicas take from the same memory before their records arrive.
  row_memory_.set_growth_limit((limit_bytes - std::min(limit_bytes, used_bytes_)) / replica_count_);
  bool has_work = row_memory_.compact_rows(contents, limit_bytes);
  for (const auto& replica : registry_.get_replicas()) {
    // A dropped table's memory belongs to new rows, so a scan has it only while they leave it free.
    if (pinned_bytes > 0 && used_bytes_ + pinned_bytes > limit_bytes) [[unlikely]] {
      replica->scans.release_dropped_tables();
    }
    has_work |= replica->state.run_background_task(environment_.settings.scan_page_bytes);
  }
  return has_work;
}

// Each partition may use what all of them leave. Large replies leave a quarter to the small ones.
void WorkerMemoryManager::limit_retained_replies(std::uint64_t reply_bytes) {
  constexpr Duration kReplyLimitInterval = 100ms;
  next_reply_limit_time_ = environment_.now + kReplyLimitInterval;
  retained_reply_bytes_ = reply_bytes;
  const std::uint64_t limit_bytes = compute_retained_result_limit(environment_.memory_limit_bytes);
  const auto subtract_total = [&](std::uint64_t bytes) {
    return bytes - std::min(bytes, retained_reply_bytes_);
  };
  for (const auto& replica : registry_.get_replicas()) {
    replica->state.limit_reply_growth(subtract_total(limit_bytes),
                                      subtract_total(limit_bytes / 4 * 3));
  }
}

}  // namespace tessdb

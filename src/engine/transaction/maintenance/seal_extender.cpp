#include "engine/transaction/maintenance/seal_extender.h"

#include "engine/storage/row_memory.h"

namespace tessdb {
namespace {

// For all partitions of the holders' group together.
constexpr std::int64_t kBytesPerSecond = 32 * kMiB;
constexpr std::int64_t kFreeMemoryDivisor = 4;
constexpr Duration kRetryInterval = 250ms;
constexpr int kMaxRetryExponent = 5;

}  // namespace

void SealExtender::handle_view_change() {
  extensions_.clear();
  for (const GroupView& group : primary_.environment.view.groups) {
    if (!group.is_sealed()) {
      continue;
    }
    for (const PartitionSeal& seal : group.seal.value().partitions) {
      if (seal.holder == primary_.id) {
        std::vector<Member>& sources = extensions_[seal.log].sources = group.suspended;
        std::ranges::copy(group.list_log_holders(), std::back_inserter(sources));
      }
    }
  }
}

bool SealExtender::has_capacity() const {
  const std::int64_t holder_count =
      std::ssize(primary_.environment.view.get_group(primary_.id).primaries);
  const auto held_bytes = static_cast<std::int64_t>(primary_.state.get_sealed_logs().get_bytes());
  return !primary_.log.is_congested() &&
         held_bytes * holder_count * kFreeMemoryDivisor <
             primary_.state.get_store().get_memory().get_remaining_growth();
}

TimePoint SealExtender::poll() {
  TimePoint deadline = kNever;
  for (auto& [log, extension] : extensions_) {
    if (extension.sources.empty()) {
      continue;
    }
    if (primary_.environment.now >= extension.request_time) {
      request_piece(log, extension);
    }
    deadline = std::min(deadline, extension.request_time);
  }
  return deadline;
}

void SealExtender::request_piece(const SealedLogId& log, Extension& extension) {
  const WorkerEnvironment& environment = primary_.environment;
  extension.request_time = environment.now + kRetryInterval;
  const std::optional<LogPosition> base = primary_.state.get_sealed_logs().find_base(log);
  if (!base || !has_capacity()) {
    return;
  }
  if (extension.unanswered_count > 0) {
    std::rotate(extension.sources.begin(), extension.sources.begin() + 1, extension.sources.end());
  }
  // A large piece may still be arriving, and each repetition queues it again.
  extension.request_time =
      environment.now +
      kRetryInterval * (1 << std::min(extension.unanswered_count++, kMaxRetryExponent));
  environment.context.transport.send(
      get_partition_endpoint(environment.topology, log.partition, extension.sources.back().node),
      WitnessTailRequest{log, primary_.id, base->lsn});
}

void SealExtender::handle_message(const Message& message) {
  dispatch_message<WitnessTailResponse>(message, [&](const WitnessTailResponse& response) {
    handle_piece({message.sender.node, message.incarnation}, response);
  });
}

void SealExtender::handle_piece(Member sender, const WitnessTailResponse& response) {
  const auto entry = extensions_.find(response.log);
  const std::optional<LogPosition> base = primary_.state.get_sealed_logs().find_base(response.log);
  if (entry == extensions_.end() || !base || response.last.lsn != base->lsn) {
    return;
  }
  Extension& extension = entry->second;
  const WorkerEnvironment& environment = primary_.environment;
  const ByteView records = response.records.bytes;
  extension.unanswered_count = 0;
  extension.request_time =
      environment.now + Duration(1s) * std::ssize(records) / kBytesPerSecond *
                            std::ssize(environment.view.get_group(primary_.id).primaries);
  if (records.empty() || response.last != *base) {
    std::erase(extension.sources, sender);
    return;
  }
  primary_.append_record(SealedPieceRecord{response.log, response.base, {records}});
  environment.count_event("sealed_log_extensions_total",
                          "Older log pieces that this node copied for an offline group");
}

}  // namespace tessdb

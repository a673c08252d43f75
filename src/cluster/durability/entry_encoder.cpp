#include "cluster/durability/entry_encoder.h"

namespace tessdb {

// The close of an epoch makes a worker encode the buffered records of all its partitions at once.
// Smaller entries than these would end before most of their records can be trimmed.
void EntryEncoder::set_partition_count(std::size_t partition_count) {
  constexpr std::size_t kFullEntryCount = 4;
  partition_count_ = partition_count;
  entry_bytes_ = settings_.log_entry_bytes * kFullEntryCount /
                 std::clamp(partition_count, kFullEntryCount, 2 * kFullEntryCount);
}

void EntryEncoder::encode_records(const SharedRecords& shared_records, const ReplicatedState* state,
                                  AppendEntry& request) {
  records_.clear_and_shrink(4 * settings_.log_entry_bytes);
  records_.reserve(shared_records.size());
  shared_records.visit_runs([&](ByteView run) {
    state != nullptr ? state->trim_disk_records(run, records_) : records_.append(run);
  });
  const ByteView records = records_.get_view();
  request.entry.records = {records};
  const std::size_t cost = compressor_.estimate_cost(records.size());
  if (compressed_bytes_ + cost <= settings_.worker_compression_bytes) {
    compressed_bytes_ += cost;
    request.entry = compressor_.compress_records(request.entry);
    request.attributes.needs_compression = false;
  }
}

bool EntryEncoder::record_entry(const AppendEntry& request) {
  const Epoch epoch = request.entry.closed_epoch;
  if (epoch > closed_epoch_) {
    closed_epoch_ = epoch;
    closed_partition_count_ = 0;
  }
  const bool may_complete_epoch =
      epoch != Epoch{} && (epoch < closed_epoch_ || ++closed_partition_count_ >= partition_count_);
  return may_complete_epoch || request.attributes.needs_compression;
}

}  // namespace tessdb

#include "cluster/durability/entry_encoder.h"

#include "cluster/durability/entry_compression.h"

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
  for (Buffer* buffer : {&concatenated_records_, &trimmed_records_}) {
    buffer->clear_and_shrink(4 * settings_.log_entry_bytes);
  }
  ByteView records = shared_records.concatenate_records(concatenated_records_);
  if (state != nullptr) {
    records = state->trim_disk_records(records, trimmed_records_);
  }
  request.entry.records = {records};
  if (compressed_bytes_ + records.size() <= settings_.worker_compression_bytes) {
    compressed_bytes_ += records.size();
    request.entry = compress_entry(request.entry, compressed_records_);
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

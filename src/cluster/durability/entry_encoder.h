#pragma once

#include "cluster/durability/disk_messages.h"
#include "cluster/durability/entry_compression.h"
#include "cluster/durability/shared_records.h"
#include "engine/partition/replicated_state.h"

namespace tessdb {

// Trims and compresses the log entries of all partitions of one worker. Compression is cheapest
// right after trimming, while the records are in the processor's cache, and one log thread could
// not do it for many workers. See journal/log_thread.md.
class EntryEncoder {
 public:
  explicit EntryEncoder(const DurabilitySettings& settings) : settings_(settings) {}

  void set_partition_count(std::size_t partition_count);
  // Returns the size of records at which an entry is full.
  [[nodiscard]] std::size_t get_entry_bytes() const { return entry_bytes_; }

  // Call once in each iteration of the worker.
  void reset_budget() { compressed_bytes_ = 0; }
  // Sets the records of `request`, which are valid until the next call. `state` trims them unless
  // it is null. Beyond worker_compression_bytes, they are left for the log thread to compress.
  void encode_records(const SharedRecords& shared_records, const ReplicatedState* state,
                      AppendEntry& request);

  // Returns true if the log thread has work as soon as it receives `request`. It syncs an epoch
  // only when all partitions have closed it.
  bool record_entry(const AppendEntry& request);

 private:
  const DurabilitySettings& settings_;
  std::size_t entry_bytes_ = settings_.log_entry_bytes;
  std::size_t compressed_bytes_ =
      0;  // Since reset_budget, weighted by EntryCompressor::estimate_cost.
  std::size_t partition_count_ = 0;
  Epoch closed_epoch_;                      // The highest of any entry.
  std::size_t closed_partition_count_ = 0;  // Of those that have closed `closed_epoch_`.
  Buffer records_;                          // Of the last entry, before their compression.
  EntryCompressor compressor_;
};

}  // namespace tessdb

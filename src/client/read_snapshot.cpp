#include "tessdb/read_snapshot.h"

#include "protocol/encoded_sequence.h"
#include "storage/read_set.h"

namespace tessdb {

void ReadSnapshot::advance_to(const TransactionResult& result) {
  // A cluster recovery returns rows to lower versions.
  const std::uint32_t generation = result.get_epoch().generation;
  if (std::exchange(generation_, generation) != generation) {
    version_by_partition_.clear();
  }
  visit_encoded<ReadSetEntry>(result.read_set_, [&](const ReadSetEntry& entry) {
    version_by_partition_[entry.partition] = entry.partition_version;
  });
}

bool ReadSnapshot::contains(const TransactionResult& result) const {
  bool is_unchanged = !result.read_set_.empty() && result.get_epoch().generation == generation_;
  const bool is_well_formed =
      visit_encoded<ReadSetEntry>(result.read_set_, [&](const ReadSetEntry& entry) {
        const auto known = version_by_partition_.find(entry.partition);
        is_unchanged &= known != version_by_partition_.end() && entry.read.version <= known->second;
      });
  return is_well_formed && is_unchanged;
}

}  // namespace tessdb

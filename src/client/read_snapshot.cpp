#include "tessdb/read_snapshot.h"

#include "engine/program/read_set.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {

void ReadSnapshot::advance_to(const TransactionResult& result) {
  if (!is_comparable(result)) {
    generation_ = result.get_epoch().generation;
    schema_version_ = result.summary_.schema_version;
    version_by_partition_.clear();
  }
  visit_encoded<ReadSetEntry>(result.read_set_, [&](const ReadSetEntry& entry) {
    version_by_partition_[entry.partition] = entry.partition_version;
  });
}

bool ReadSnapshot::contains(const TransactionResult& result) const {
  bool is_unchanged = !result.read_set_.empty() && is_comparable(result);
  const bool is_well_formed =
      visit_encoded<ReadSetEntry>(result.read_set_, [&](const ReadSetEntry& entry) {
        const auto known = version_by_partition_.find(entry.partition);
        is_unchanged &= known != version_by_partition_.end() && entry.read.version <= known->second;
      });
  return is_well_formed && is_unchanged;
}

// A cluster recovery returns rows to lower versions. A schema change raises no version: the absent
// rows of a new table have version 0.
bool ReadSnapshot::is_comparable(const TransactionResult& result) const {
  return result.get_epoch().generation == generation_ &&
         result.summary_.schema_version == schema_version_;
}

}  // namespace tessdb

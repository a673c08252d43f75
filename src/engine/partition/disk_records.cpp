#include "common/prefetch.h"
#include "engine/partition/partition_state.h"

namespace tessdb {

// A decision is forgotten only after every participant has logged its effects, so no restored
// replica needs them, even one whose log ends before the record that forgets it.
ByteView PartitionState::trim_disk_records(ByteView records, Buffer& storage) const {
  constexpr std::size_t kPrefetchDistance = 2 * kKiB;
  constexpr std::size_t kPrefetchSize = kKiB;
  storage.clear();
  ByteView unprefetched = records;
  ByteView uncopied = records;
  for (ByteView remainder = records; const auto record = consume_log_record(remainder);) {
    // The records have left the processor's cache, and each one's address depends on the last.
    if (const std::size_t lead = remainder.size() - std::min(remainder.size(), unprefetched.size());
        lead < kPrefetchDistance && !unprefetched.empty()) {
      unprefetched = remainder.substr(std::min(lead + kPrefetchSize, remainder.size()));
      prefetch_memory(remainder.data() + lead, remainder.size() - lead - unprefetched.size());
    }
    if (record->type != DecisionRecord::kType) {
      continue;
    }
    auto decision = Decoder(record->payload).read<DecisionRecord>();
    if (decision.remote_effects.empty() || decisions_.contains(decision.attempt)) {
      continue;
    }
    const std::size_t record_size = kRecordHeaderSize + record->payload.size();
    storage.append(uncopied.substr(0, uncopied.size() - remainder.size() - record_size));
    uncopied = remainder;
    decision.remote_effects = {};
    const std::size_t offset = storage.size();
    append_log_record(storage, {record->type, record->position});
    encode(storage, decision);
    store_unaligned(storage.data() + offset,
                    static_cast<std::uint32_t>(storage.size() - offset - kRecordHeaderSize));
  }
  if (storage.empty()) {
    return records;
  }
  storage.append(uncopied);
  return storage.get_view();
}

}  // namespace tessdb

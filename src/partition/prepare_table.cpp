#include "partition/prepare_table.h"

namespace tessdb {

std::shared_ptr<const Prepare> Prepare::parse_record(ByteView payload, LogPosition position,
                                                     Epoch vote_epoch) {
  auto prepare = std::make_shared<Prepare>();
  prepare->payload.append(payload);
  prepare->position = position;
  prepare->vote_epoch = vote_epoch;
  Decoder decoder(prepare->payload.get_view());
  decoder.read_into(prepare->record);
  return decoder.is_complete() ? prepare : nullptr;
}

bool PrepareTable::add_prepare(const std::shared_ptr<const Prepare>& prepare) {
  const PrepareRecord& record = prepare->record;
  if (!prepares_.emplace(record.id, prepare).second) {
    return false;
  }
  for (const Lock& lock : record.locks) {
    holders_by_key_[lock.key_hash].push_back({prepare.get(), lock.is_exclusive});
  }
  if (!record.ranges.empty()) {
    range_holders_.push_back(prepare.get());
  }
  catalog_change_count_ += record.effects.catalog_change.empty() ? 0 : 1;
  reserved_bytes_ += record.reserved_bytes;
  return true;
}

std::shared_ptr<const Prepare> PrepareTable::remove_prepare(const PrepareId& id) {
  auto node = prepares_.extract(id);
  if (node.empty()) {
    return nullptr;
  }
  const Prepare* prepare = node.mapped().get();
  for (const Lock& lock : prepare->record.locks) {
    const auto entry = holders_by_key_.find(lock.key_hash);
    auto& holders = entry->second;
    holders.erase(std::find_if(holders.begin(), holders.end(), [&](const LockHolder& holder) {
      return holder.prepare == prepare;
    }));
    if (holders.empty()) {
      holders_by_key_.erase(entry);
    }
  }
  if (!prepare->record.ranges.empty()) {
    std::erase(range_holders_, prepare);
  }
  catalog_change_count_ -= prepare->record.effects.catalog_change.empty() ? 0 : 1;
  reserved_bytes_ -= prepare->record.reserved_bytes;
  return std::move(node.mapped());
}

}  // namespace tessdb

#include "engine/partition/decision.h"

namespace tessdb {

std::optional<std::size_t> find_prepare_index(const Decision& decision,
                                              const PrepareLocation& prepare) {
  std::size_t index = 0;
  for (const PrepareLocation committed : decision.prepares) {
    if (committed == prepare) {
      return index;
    }
    index += committed.partition == prepare.partition ? 1 : 0;
  }
  return std::nullopt;
}

ByteView select_remote_writes(const Decision& decision, PartitionId participant, Buffer& storage) {
  storage.clear();
  ByteView last_write_set;
  visit_remote_writes(decision, participant, [&](const RemoteWrite& write) {
    storage.append(std::exchange(last_write_set, write.write_set));
  });
  if (storage.empty()) {
    return last_write_set;
  }
  storage.append(last_write_set);
  return storage.get_view();
}

std::optional<OutcomeRecord> find_initiator_outcome(const Decision& decision) {
  return decode<OutcomeRecord>(get_remote_effects(decision).initiator_outcome.bytes);
}

Decision select_effects(const Decision& decision, const AttemptId& attempt, PartitionId participant,
                        Buffer& storage) {
  Decision view = decision;
  if (view.remote_effects.empty() || view.prepares.size() == 1) {
    return view;
  }
  storage.clear();
  visit_remote_writes(view, participant, [&](const RemoteWrite& write) { encode(storage, write); });
  const TrailingBytes outcome = attempt.initiator == participant
                                    ? get_remote_effects(view).initiator_outcome
                                    : TrailingBytes();
  // The effects follow the selected writes, which must not move meanwhile.
  const std::size_t offset = storage.size();
  storage.reserve(offset + view.remote_effects.size());
  encode(storage, RemoteEffects{storage.get_view(), outcome});
  view.remote_effects = storage.get_view().substr(offset);
  return view;
}

}  // namespace tessdb

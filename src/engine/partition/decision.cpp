#include "engine/partition/decision.h"

#include "engine/storage/write_set.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

RemoteEffects get_remote_effects(const DecisionView& decision) {
  return Decoder(decision.remote_effects).read<RemoteEffects>();
}

template <typename Visitor>
void visit_remote_writes(const DecisionView& decision, PartitionId participant, Visitor&& visit) {
  visit_encoded<RemoteWrite>(get_remote_effects(decision).writes, [&](const RemoteWrite& write) {
    if (write.partition.value_or(participant) == participant) {
      visit(write);
    }
  });
}

}  // namespace

void append_remote_writes(const DecisionView& decision, PartitionId participant,
                          Buffer& write_set) {
  visit_remote_writes(decision, participant,
                      [&](const RemoteWrite& write) { write_set.append(write.write_set); });
}

std::optional<OutcomeRecord> find_initiator_outcome(const DecisionView& decision) {
  return decode<OutcomeRecord>(get_remote_effects(decision).initiator_outcome.bytes);
}

DecisionView select_effects(const Decision& decision, const AttemptId& attempt,
                            PartitionId participant, Buffer& storage) {
  DecisionView view = decision.get_view();
  if (view.remote_effects.empty() || view.prepares.size() == 1) {
    return view;
  }
  storage.clear();
  visit_remote_writes(view, participant, [&](const RemoteWrite& write) { encode(storage, write); });
  const TrailingBytes outcome = find_initiator(attempt) == participant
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

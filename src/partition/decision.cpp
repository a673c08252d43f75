#include "partition/decision.h"

#include "protocol/encoded_sequence.h"
#include "storage/write_set.h"

namespace tessdb {
namespace {

RemoteEffects get_remote_effects(const Decision& decision) {
  return Decoder(decision.remote_effects).read<RemoteEffects>();
}

template <typename Visitor>
void visit_remote_writes(const Decision& decision, PartitionId participant, Visitor&& visit) {
  visit_encoded<RemoteWrite>(get_remote_effects(decision).writes, [&](const RemoteWrite& write) {
    if (write.partition.value_or(participant) == participant) {
      visit(write);
    }
  });
}

}  // namespace

void append_remote_writes(const Decision& decision, PartitionId participant, Buffer& write_set) {
  visit_remote_writes(decision, participant,
                      [&](const RemoteWrite& write) { write_set.append(write.write_set); });
}

std::optional<OutcomeRecord> find_initiator_outcome(const Decision& decision) {
  return decode<OutcomeRecord>(get_remote_effects(decision).initiator_outcome.bytes);
}

Decision select_effects(const Decision& decision, const AttemptId& attempt,
                        PartitionId participant) {
  if (decision.remote_effects.empty() || decision.prepares.size() == 1) {
    return decision;
  }
  Buffer writes;
  visit_remote_writes(decision, participant,
                      [&](const RemoteWrite& write) { encode(writes, write); });
  const TrailingBytes outcome = find_initiator(attempt) == participant
                                    ? get_remote_effects(decision).initiator_outcome
                                    : TrailingBytes();
  return {decision.commit_epoch, decision.prepares,
          encode_to_string(RemoteEffects{writes.get_view(), outcome})};
}

}  // namespace tessdb

#include "cluster/migration/format_1.h"
#include "cluster/migration/format_1_bitmap.h"
#include "engine/partition/outcome_table.h"

namespace tessdb::format_1 {
namespace {

struct Session {
  SessionId id;
  std::uint32_t end_sequence = 0;  // No sequence from this one on has an outcome.
  ByteView undecided;              // A bitmap of the lower sequences that have none.
  ByteView aborted;                // A bitmap.
  ByteView replies;                // Only a cache, so they are not converted.
};

std::optional<SequenceOutcomes> convert_outcomes(const Session& session) {
  const auto undecided = decode_bitmap(session.undecided, kMaxSequence);
  const auto aborted = decode_bitmap(session.aborted, kMaxSequence);
  if (session.end_sequence > kMaxSequence + 1 || !undecided || !aborted) {
    return std::nullopt;
  }
  SequenceOutcomes outcomes(session.end_sequence);
  for (const auto* sequences : {&*undecided, &*aborted}) {
    for (const std::uint32_t sequence : *sequences) {
      if (!outcomes.find_outcome(sequence).has_value()) {
        return std::nullopt;
      }
      outcomes.remove_outcome(sequence);
      if (sequences == &*aborted) {
        outcomes.add_outcome(sequence, /*is_committed=*/false);
      }
    }
  }
  return outcomes;
}

}  // namespace

Result<std::string> upgrade_sessions(ByteView bytes) {
  Buffer output;
  for (Decoder input(bytes); !input.get_remainder().empty();) {
    const auto session = input.read<Session>();
    const std::optional<SequenceOutcomes> outcomes = convert_outcomes(session);
    if (!input.is_ok() || !outcomes) {
      return make_error(ErrorCode::kCorruption,
                        "malformed session of format version 1 in a piece of {} bytes",
                        bytes.size());
    }
    encode(output, StoredSession{session.id, encode_to_string(*outcomes)});
  }
  return std::string(output.get_view());
}

}  // namespace tessdb::format_1

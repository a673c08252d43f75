#pragma once

#include <variant>

#include "engine/records/state_records.h"

namespace tessdb {

// Every payload of a partition's log, the most frequent first. Each is a view of its record.
using StateRecord =
    std::variant<OutcomeRecord, PrepareView, ResolveRecord, DecisionRecord, ForgetDecisionsRecord,
                 WriteRecord, EpochAdvanceRecord, EpochCloseRecord, ExpireOutcomesRecord,
                 TermStartRecord, DigestRecord, SealedPieceRecord, DropSealedLogRecord,
                 ResolveByIdRecord, ForgetAttemptsRecord, OutagesRecord, EpochIntervalsRecord,
                 SliceRecord, DropSliceRecord>;

// Calls `handle` with the decoded payload of `record`, and returns its result. Returns false if the
// type is unknown or the payload is malformed.
template <std::size_t kIndex = 0, typename Handler>
[[gnu::always_inline]] inline bool dispatch_record(const LogRecord& record, Handler&& handle) {
  if constexpr (kIndex == std::variant_size_v<StateRecord>) {
    return false;
  } else {
    using Payload = std::variant_alternative_t<kIndex, StateRecord>;
    if (record.type != Payload::kType) {
      return dispatch_record<kIndex + 1>(record, handle);
    }
    Decoder decoder(record.payload);
    Payload payload;
    decoder.read_into(payload);
    return decoder.is_complete() && handle(payload);
  }
}

}  // namespace tessdb

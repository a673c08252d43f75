// Removes from committed records what no restore needs any more.
//
// A cluster recovery ends the log at a close record or, for an offline group, at its seal, which a
// term start follows. After any other restore, the replica receives all later committed records
// before it serves. So a prepare or a decision is obsolete if a committed record has ended it
// before the next close or term start.

#include "common/errors.h"
#include "common/prefetch.h"
#include "engine/partition/partition_state.h"
#include "engine/records/record_dispatch.h"

namespace tessdb {
namespace {

// Appends the disk's version of one record.
class RecordTrimmer {
 public:
  RecordTrimmer(const PartitionState& state, const LogRecord& record, Buffer& output)
      : state_(state), record_(record), output_(output) {}

  void trim_payload(OutcomeRecord& outcome) {
    trim_reply(outcome);
    append_payload(outcome);
  }

  void trim_payload(PrepareView& prepare) {
    if (prepare.effects.is_empty() &&
        state_.is_obsolete(state_.get_open_prepares(), record_.position.lsn)) {
      append_payload(WriteRecord());
    } else {
      copy_record();
    }
  }

  void trim_payload(ResolveRecord& resolve) {
    if (resolve.outcome) {
      trim_reply(*resolve.outcome);
    }
    append_payload(resolve);
  }

  void trim_payload(DecisionRecord& decision) {
    if (!state_.is_obsolete(state_.get_open_decisions(), record_.position.lsn)) {
      copy_record();
    } else if (decision.outcome) {
      TESSDB_CHECK(decision.write_set.empty());
      trim_payload(*decision.outcome);
    } else {
      append_payload(WriteRecord{{decision.write_set}});
    }
  }

  // Only the log of a witness is read without a state.
  void trim_payload(EpochCloseRecord& close) {
    append_payload(EpochCloseRecord{close.closed_epoch});
  }

  void trim_payload(auto& /*other*/) { copy_record(); }

 private:
  void copy_record() {
    append_log_record(output_, {record_.type, {record_.position.term}, record_.payload});
  }

  void trim_reply(OutcomeRecord& outcome) const {
    if (state_.get_outcomes().is_reply_acknowledged(outcome.identity)) {
      outcome.identity.acknowledged_below = 0;
      outcome.reply = {};
    }
  }

  template <typename Payload>
  void append_payload(const Payload& payload) {
    const std::size_t offset = output_.size();
    append_log_record(output_, {Payload::kType, {record_.position.term}});
    encode(output_, payload);
    store_unaligned(output_.data() + offset,
                    static_cast<std::uint32_t>(output_.size() - offset - kRecordHeaderSize));
  }

  const PartitionState& state_;
  const LogRecord& record_;
  Buffer& output_;
};

}  // namespace

bool PartitionState::awaits_trimming(Lsn first_lsn, Lsn last_lsn) const {
  return decisions_.contains_any_record(first_lsn, last_lsn) ||
         prepares_.contains_any_record(first_lsn, last_lsn);
}

void PartitionState::trim_disk_records(ByteView records, Buffer& output) const {
  constexpr std::size_t kPrefetchDistance = 2 * kKiB;
  constexpr std::size_t kPrefetchSize = kKiB;
  ByteView unprefetched = records;
  while (const std::optional<LogRecord> record = consume_log_record(records)) {
    // The records have left the processor's cache, and each one's address depends on the last.
    if (const std::size_t lead = records.size() - std::min(records.size(), unprefetched.size());
        lead < kPrefetchDistance && !unprefetched.empty()) {
      unprefetched = records.substr(std::min(lead + kPrefetchSize, records.size()));
      prefetch_memory(records.data() + lead, records.size() - lead - unprefetched.size());
    }
    const bool is_valid = dispatch_record(*record, [&](auto& payload) {
      RecordTrimmer(*this, *record, output).trim_payload(payload);
      return true;
    });
    TESSDB_CHECK(is_valid, "the record at LSN {} was not applied", record->position.lsn);
  }
}

}  // namespace tessdb

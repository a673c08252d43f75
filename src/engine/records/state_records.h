#pragma once

// The payloads of the log records that change a partition's state. Except for ResolveRecord, a
// record belongs to the epoch of the last kEpochAdvance before it.

#include <absl/container/inlined_vector.h>

#include <optional>

#include "protocol/client_messages.h"
#include "protocol/encoded_array.h"
#include "protocol/seal.h"

namespace tessdb {

constexpr RecordType make_state_record_type(std::uint8_t number) {
  return static_cast<RecordType>(static_cast<std::uint8_t>(RecordType::kFirstStateRecord) + number);
}

// One run of a transaction, which the primary of `decider` decides in `term`. Never reused.
struct AttemptId {
  PartitionId decider;
  Term term;  // For a handoff, as far as the initiator knows.
  // For a handoff, it is the version of the initiator's last log position.
  std::uint64_t transaction_number = 0;
  std::uint32_t attempt_index = 0;  // Below 2^31, and 0 for a handoff.
  // The home of the transaction's ID, if it has handed the attempt off. Otherwise `decider` is.
  std::optional<PartitionId> initiator{};

  friend constexpr auto operator<=>(const AttemptId&, const AttemptId&) = default;
  friend constexpr std::size_t hash_value(const AttemptId& id) {
    return id.transaction_number + (std::uint64_t{id.attempt_index} << 24);
  }
};

struct EncodedAttemptId {
  PartitionId decider;
  Term term;
  std::uint64_t transaction_number = 0;
  std::uint32_t index_or_initiator = 0;  // The initiator has the highest bit set.
};

template <>
struct Codec<AttemptId> {
  using Fields = EncodedAttemptId;
  static constexpr std::uint32_t kHandoffFlag = 1U << 31;

  static constexpr std::size_t get_fixed_size() { return Codec<Fields>::get_fixed_size(); }
  static void store(char* bytes, const AttemptId& id) {
    Codec<Fields>::store(bytes,
                         {id.decider, id.term, id.transaction_number,
                          id.initiator ? kHandoffFlag | id.initiator->value : id.attempt_index});
  }
  static bool load(const char* bytes, AttemptId& id) {
    Fields fields;
    Codec<Fields>::load(bytes, fields);
    id = {fields.decider, fields.term, fields.transaction_number};
    if ((fields.index_or_initiator & kHandoffFlag) != 0) {
      id.initiator = PartitionId{static_cast<std::uint16_t>(fields.index_or_initiator)};
    } else {
      id.attempt_index = fields.index_or_initiator;
    }
    return true;
  }
  static void write(Buffer& output, const AttemptId& id) {
    store(output.extend(get_fixed_size()), id);
  }
  static void read(Decoder& input, AttemptId& id) {
    id = {};
    if (const ByteView bytes = input.read_bytes(get_fixed_size()); !bytes.empty()) {
      load(bytes.data(), id);
    }
  }
};

// An attempt may prepare several times in one partition.
struct PrepareId {
  AttemptId attempt;
  std::uint32_t step_index = 0;

  friend constexpr auto operator<=>(const PrepareId&, const PrepareId&) = default;
};

// The priority of a transaction in wait-die: a lower value is older.
struct TransactionAge {
  std::int64_t start_microseconds = 0;
  std::uint64_t tie_breaker = 0;

  friend constexpr auto operator<=>(const TransactionAge&, const TransactionAge&) = default;
};

struct Lock {
  std::uint64_t key_hash = 0;
  bool is_exclusive = false;

  friend constexpr auto operator<=>(const Lock&, const Lock&) = default;
};

using LockList = absl::InlinedVector<Lock, 2>;

// What a committed transaction changes in one partition.
struct Effects {
  [[nodiscard]] bool is_empty() const { return write_set.empty() && catalog_change.empty(); }

  ByteView write_set;
  ByteView catalog_change;  // From encode_logged_change, or empty.
};

// The outcome of a transaction at its home. It is the only record of a single-partition write.
struct OutcomeRecord {
  static constexpr RecordType kType = make_state_record_type(0);
  WriteIdentity identity;
  bool is_committed = false;
  Effects effects;
  TrailingBytes reply;  // Retained for a resent ID; may be empty.
};

// The locks and pending effects of a participant.
template <typename Locks>
struct BasicPrepareRecord {
  static constexpr RecordType kType = make_state_record_type(1);
  PrepareId id;
  TransactionAge age;
  Locks locks;  // At most one for each key.
  std::uint64_t reserved_bytes = 0;
  Effects effects;
  ByteView ranges;       // Encoded RowReads of the ranges that must not change.
  ByteView open_writes;  // Encoded OpenWrites.
};

using PrepareRecord = BasicPrepareRecord<LockList>;
using PrepareView = BasicPrepareRecord<EncodedArray<Lock>>;  // It has the same encoding.

// Ends a prepare and releases its locks. A replica that was restored from its disk lacks the
// prepare if that had no effects.
struct ResolveRecord {
  static constexpr RecordType kType = make_state_record_type(7);
  Lsn prepare_lsn = 0;
  std::optional<Epoch> commit_epoch;  // Absent for an abort.
  // What the decision has carried to this partition. Both apply only with a commit.
  ByteView write_set;
  std::optional<OutcomeRecord> outcome;
};

// The ResolveRecord of file formats 1 and 2. Only the state can translate the ID, so it is not
// converted as it is read.
struct ResolveByIdRecord {
  static constexpr RecordType kType = make_state_record_type(2);
  PrepareId id;
  std::optional<Epoch> commit_epoch;
  ByteView write_set;
  std::optional<OutcomeRecord> outcome;
};

struct PrepareLocation {
  PartitionId partition;
  LogPosition position;

  friend constexpr auto operator<=>(const PrepareLocation&, const PrepareLocation&) = default;
};

using PrepareLocations = EncodedArray<PrepareLocation>;

// What the decision of a dependent transaction carries to its participants.
struct RemoteEffects {
  ByteView writes;                  // Encoded RemoteWrites.
  TrailingBytes initiator_outcome;  // An encoded OutcomeRecord if the attempt was handed off.
};

// Commits an attempt that has prepared in other partitions, together with the home's effects.
struct DecisionRecord {
  static constexpr RecordType kType = make_state_record_type(3);
  AttemptId attempt;
  PrepareLocations prepares;
  ByteView remote_effects;  // Encoded RemoteEffects, or empty.
  // An attempt that was handed off has a write set instead of an outcome.
  ByteView write_set;
  std::optional<OutcomeRecord> outcome;
};

// Removes decisions that every participant has acknowledged. A restored replica may lack them.
struct ForgetDecisionsRecord {
  static constexpr RecordType kType = make_state_record_type(8);
  EncodedArray<Lsn> decision_lsns;
};

// Likewise for the decisions of earlier generations, whose LSNs a checkpoint may lack.
struct ForgetAttemptsRecord {
  static constexpr RecordType kType = make_state_record_type(4);
  EncodedArray<AttemptId> attempts;
};

// Only on disk: what remains of a resolved prepare, or of the forgotten decision of a handoff.
struct WriteRecord {
  static constexpr RecordType kType = make_state_record_type(9);
  TrailingBytes write_set;
};

struct ExpireOutcomesRecord {
  static constexpr RecordType kType = make_state_record_type(5);
  Epoch expiry_epoch;        // Sessions that opened earlier are expired.
  Epoch reply_expiry_epoch;  // Retained replies of earlier epochs are freed.
};

// Replaces the periods in which the partition was offline. They are in ascending order.
struct OutagesRecord {
  static constexpr RecordType kType = make_state_record_type(20);
  EncodedArray<Outage> outages;
};

// The minimum duration of the epochs from `first` on.
struct EpochInterval {
  Epoch first;
  std::int64_t nanoseconds = 0;

  friend bool operator==(const EpochInterval&, const EpochInterval&) = default;
};

// Replaces the history of durability.epoch_interval. It is in ascending order.
struct EpochIntervalsRecord {
  static constexpr RecordType kType = make_state_record_type(21);
  std::vector<EpochInterval> intervals;
};

// Records of a partition of an offline group, which this partition holds for it.
struct SealedPieceRecord {
  static constexpr RecordType kType = make_state_record_type(14);
  SealedLogId log;
  LogPosition base;  // The position before the first record.
  TrailingBytes records;
};

// Removes all pieces of `log`.
struct DropSealedLogRecord {
  static constexpr RecordType kType = make_state_record_type(15);
  SealedLogId log;
};

// One slice of a sliced transaction. It changes no row: the commit logs its writes again, as
// ResolveRecords without a prepare.
struct SliceRecord {
  static constexpr RecordType kType = make_state_record_type(22);
  SliceOwner owner = 0;
  std::uint32_t index = 0;
  std::uint32_t reserved_bytes = 0;
  TrailingBytes contents;  // Encoded SliceContents.
};

struct DropSliceRecord {
  static constexpr RecordType kType = make_state_record_type(23);
  SliceOwner owner = 0;
  std::uint32_t index = 0;
};

// Makes each replica compute the digest of its state at this record.
struct DigestRecord {
  static constexpr RecordType kType = make_state_record_type(6);
};

struct TermStartRecord {
  static constexpr RecordType kType = RecordType::kTermStart;
};

struct EpochAdvanceRecord {
  static constexpr RecordType kType = RecordType::kEpochAdvance;
  Epoch epoch;
  // The cluster's time since 1970, or 0 if it is unknown. Files before format 5 lack the field.
  std::int64_t cluster_microseconds = 0;
};

template <>
struct Codec<EpochAdvanceRecord> {
  static void write(Buffer& output, const EpochAdvanceRecord& record) {
    encode(output, record.epoch, record.cluster_microseconds);
  }
  static void read(Decoder& input, EpochAdvanceRecord& record) {
    record.epoch = input.read<Epoch>();
    record.cluster_microseconds = input.get_remainder().empty() ? 0 : input.read<std::int64_t>();
  }
};

struct EpochCloseRecord {
  static constexpr RecordType kType = RecordType::kEpochClose;
  Epoch closed_epoch;
  TrailingBytes details{};  // An encoded EpochCloseDetails, except on disk.
};

}  // namespace tessdb

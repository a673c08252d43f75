#pragma once

// The messages between the workers that run a multi-partition transaction. Each starts with the
// partition whose primary handles it. docs/design/transactions.md describes the protocol.

#include "engine/partition/partition_state.h"
#include "engine/storage/work_amount.h"
#include "protocol/actor.h"
#include "protocol/client_messages.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {

// A message on which the receiver's log may depend, because it states what the sender's log has.
// ReplyQueue or WorkerEnvironment::send_message sets `last_view`, which must be the last field. The
// receiver calls WorkerEnvironment::admit_message first. See ViewDependencies.
template <typename M>
concept NamesLastView = requires(M message) {
  message.last_view;
};

// Why a transaction aborts. The default value means that it does not.
struct Failure {
  [[nodiscard]] bool is_set() const { return !status.is_ok(); }
  // Returns true if serial execution would meet this failure before `other`. A failure without an
  // operation, such as that of a read set, precedes all operations.
  [[nodiscard]] bool precedes(const Failure& other) const {
    return is_set() && (!other.is_set() || operation_index + 1 < other.operation_index + 1);
  }

  Status status;
  std::uint32_t operation_index = kNoOperationIndex;
};

enum class StepKind : std::uint8_t {
  kProbe,        // Votes under the reply rule, which shows that the partition is not stalled.
  kRead,         // Evaluates without locks. It votes at once, unless the vote is kUnchanged.
  kValidate,     // Validates a read set, and votes under the reply rule.
  kConfirm,      // Never sent: the second vote of a kRead that has `confirms_read`.
  kLockForRead,  // Prepares with shared locks and no effects.
  kPrepare,
  kPrepareSlices,  // The final prepare of `slice_owner`. It precedes the attempt's other steps.
};

constexpr bool takes_locks(StepKind kind) { return kind >= StepKind::kLockForRead; }

// Coordinator to participant. It has a catalog change, or index changes, or accesses, or any of a
// program and a read set, of which the participant evaluates its own part.
struct ParticipantRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 0);
  PartitionId partition;
  PrepareId id;
  Endpoint coordinator;
  StepKind kind{};
  TransactionAge age;
  bool holds_locks = false;  // The attempt has other locking steps, so waiting could deadlock.
  bool returns_read_set = false;
  bool confirms_read = false;  // A kRead votes a second time, under the reply rule.
  SchemaVersion schema_version;
  // For kRead, if the home has read first: a version that `partition` had committed before that.
  std::optional<RowVersion> committed_version;
  ByteView catalog_change;
  ByteView index_changes;  // Encoded IndexChanges, without a count.
  ByteView accesses;       // Encoded RowAccesses. The vote's results are their FetchedRows.
  ByteView read_set;
  ByteView program;
  ByteView hints;
  ByteView parameters;
  WorkAmount budget = kMaxBudget;  // This partition's share.
  ByteView program_part{};         // An encoded ProgramPart, unless `program` has all operations.
  // For kPrepare: the expected size of the writes that the decision will carry to `partition`.
  std::optional<std::uint32_t> reserved_log_bytes{};
  std::optional<LeaseClaim> lease{};
  bool has_queue_slot = false;  // The request is not small; see LargeRequestQueue.
  bool is_migration = false;    // As in CompiledProgram.
  std::optional<SliceOwner> slice_owner{};
};

enum class VoteKind : std::uint8_t {
  kEvaluated,   // A locking step holds its locks even if it has a failure.
  kRetry,       // The step lost a lock conflict, or this worker cannot run it now.
  kOverloaded,  // The queue of one of its keys is full.
  kStaleHint,   // For the operation of `failure`.
  kUnchanged,   // Like kEvaluated, under the reply rule: no read is newer than committed_version.
  kNotServing,  // The worker refuses writes, for the reason in `failure`.
};

struct Vote {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 1);
  PrepareId id;
  StepKind step_kind{};
  VoteKind kind{};
  Epoch epoch;
  // Of the partition's last record, which is the prepare record of a locking step. Zero unless the
  // vote follows the reply rule.
  LogPosition position;
  std::uint64_t fingerprint = 0;  // Equal in both votes of one evaluation of a kRead.
  Failure failure;
  ByteView index_changes;
  ByteView read_set;
  ByteView results;
  bool exceeds_budget = false;  // As in ExecutionOutput, like the next field.
  WorkAmount used_work{};
  bool has_idle_time = false;  // The sender's AdmissionControl::has_idle_time.
  ViewNumber last_view{};
};

struct SentStep {
  PartitionId partition;
  Endpoint receiver;
};

// A row that the receiver will probably access, and may prefetch.
struct PredictedRow {
  TableId table;
  ByteView key;
};

// Initiator to decider, under the reply rule: decide `attempt`. The initiator has prepared the
// first of `steps`, and has sent a kPrepare for each other one, whose vote goes to the decider.
struct Handoff {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 7);
  AttemptId attempt;
  TransactionAge age;
  // The next three fields are the initiator's vote.
  Epoch vote_epoch;
  LogPosition prepare_position;
  ByteView fetched_rows;
  EncodedArray<SentStep> steps;
  // Unless the request has its program inline. The decider may know the key already; if it does
  // not, it aborts the attempt, and every later one has `program`.
  std::uint64_t program_key = 0;
  ByteView program;
  PredictedRow predicted_row;
  ByteView request;  // The client's ExecuteRequest.
  ViewNumber last_view{};
};

// Why the decider of a handoff gave up, if another attempt would end likewise.
struct DeciderRefusal {
  RefusalReason reason{};
  ErrorCode code{};
  ByteView message;
  ViewNumber view;  // The decider's.
};

// Home to participant. Commits the attempt's prepares that `decision` names and aborts its others.
struct Resolution {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 2);
  PartitionId partition;
  AttemptId attempt;
  std::optional<Decision> decision;
  std::optional<DeciderRefusal> refusal{};
  bool has_idle_time = false;  // As in Vote.
  ViewNumber last_view{};
};

// Participant to home, under the reply rule: `participant` has no prepare of a committed attempt.
struct CommitAcknowledgement {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 3);
  AttemptId attempt;
  PartitionId participant;
  ViewNumber last_view{};
};

// Participant to home, once: another transaction has begun to need a lock of `attempt`. The answer
// is a Resolution, unless the attempt is running or may still start.
struct ResolutionRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 4);
  AttemptId attempt;
  PartitionId participant;
};

struct PendingStep {
  PrepareId id;
  StepKind kind{};
};

struct OverduePrepare {
  AttemptId attempt;
  bool is_blocking = false;  // Another transaction needs one of its locks.
};

// From the primary of `sender`: what it has long expected from `partition`. The receiver repeats
// its resolutions and acknowledgements, and then answers under the reply rule.
//
// A request with empty lists and its reply take the direct links, behind the steps and the votes of
// reads. Any other one and its reply are relayed like handoffs, votes and decisions.
struct CommitStatusRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 8);

  [[nodiscard]] std::size_t count_items() const {
    return steps.size() + prepares.size() + decisions.size();
  }

  PartitionId partition;
  PartitionId sender;
  Endpoint sender_endpoint;
  Duration send_time{};  // On the sender's clock.
  std::vector<PendingStep> steps;
  std::vector<OverduePrepare> prepares;
  std::vector<AttemptId> decisions;
};

struct CommitStatusReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 9);
  PartitionId partition;
  PartitionId sender;
  Duration request_time{};                 // CommitStatusRequest::send_time.
  std::vector<PendingStep> unknown_steps;  // No further vote follows for these.
  // Steps and handoffs that have arrived, and wait for a lock or for another partition.
  std::vector<AttemptId> waiting_attempts;
};

// A worker has discarded a Handoff or CommitStatusRequest for `sender`, because it is not that
// partition's primary in the expected term, or is backlogged.
struct DiscardNotice {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 10);
  PartitionId partition;
  PartitionId sender;
};

// Primary to primary: enter `epoch`, which some partition has reached. See ScanFence.
struct EpochAdvanceRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 20);
  PartitionId partition;
  Epoch epoch;
  std::optional<PartitionId> sender{};  // Gets an EpochAdvanceReply.
};

struct EpochAdvanceReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 21);
  PartitionId partition;
  PartitionId sender;
  Epoch epoch;  // The sender's.
};

// Primary to another replica, which answers once the digest of the record at `lsn` is complete.
struct ReplicaDigestRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 5);
  PartitionId partition;
  Lsn lsn = 0;
};

struct ReplicaDigestReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 6);
  PartitionId partition;
  Lsn lsn = 0;
  StateDigest digest;
};

}  // namespace tessdb

#pragma once

// The protocol between clients and workers. Programs, parameters, keys, rows, results and catalogs
// are opaque here; src/engine/storage defines them.
//
// A request starts with a RequestHeader and belongs to the primary of `partition`; any other worker
// forwards it once. Each send gets at most one answer, which starts with the request's ID: either
// the reply of its type, which is final, or a Refusal, which concerns this send only. Answers may
// be reordered. A paused worker sends none, so the client enforces its own deadline, and resends
// when the primary changes. Every request may be resent any number of times, to any worker.
//
// A write is a kWrite ExecuteRequest or a SchemaChangeRequest. It keeps its TransactionId across
// sends and executes at most once. A send of a write is *open* until it is answered, and stays open
// forever after a kInterrupted refusal or a link failure. The client may report a write as not
// executed only if none of its sends is open. Otherwise it resends until it gets an ExecuteReply,
// or reports kOutcomeUnknown.

#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/topology.h"
#include "protocol/frame.h"

namespace tessdb {

using RequestId = std::uint64_t;
using ProgramId = std::uint32_t;
using ScanId = std::uint64_t;
// Identifies a sliced transaction, and is lower for an older one. It is below 2^63, and 0 is none.
using SliceOwner = std::uint64_t;

inline constexpr ProgramId kInlineProgramId = 0;
inline constexpr ProgramId kMaxProgramId = 4096;
// Larger programs are sent inline.
inline constexpr std::size_t kMaxRegisteredProgramSize = 16 * kKiB;

struct RequestHeader {
  RequestId request_id = 0;
  PartitionId partition;  // The home of a transaction.
  // Counts from arrival. A request that has not executed by then is refused.
  std::uint32_t timeout_milliseconds = 0;
};

enum class RefusalReason : std::uint8_t {
  // The request can never succeed: it is malformed or invalid, or the user's role is too low.
  kInvalid,
  // Resend to the primary of a view that is at least Refusal::view, after a short backoff.
  kNotPrimary,
  // The node has no quorum or no view yet, or the cluster refuses writes. Another node may serve.
  kNotServing,
  // A bounded queue is full.
  kOverloaded,
  kDeadlineExceeded,
  // Fetch the catalog from the same partition, compile the program again and resend.
  kSchemaChanged,
  // Register the program on this connection and resend.
  kUnknownProgram,
  // The hint of Refusal::operation_index is wrong or missing. Resolve it again and resend.
  kStaleHint,
  // The session belongs to an earlier generation or is older than the outcome retention, so no send
  // of this ID will execute from now on. Open a new session. If no send is open, run the
  // transaction under a new ID; otherwise OutcomeRequest tells whether an earlier send committed.
  kSessionClosed,
  // The primary was deposed or stopped serving, or the forwarding link failed. This send may have
  // executed, or may still execute.
  kInterrupted,
  // The request needs a group that is offline. Resending it is useless until a later view.
  kGroupOffline,
};

struct Refusal {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 0);
  RequestId request_id = 0;
  RefusalReason reason{};
  Status status;    // The error to report if the client gives up and no send is open.
  ViewNumber view;  // The sender's; 0 if it has none.
  Epoch epoch;      // The last announced epoch that the sender knows; a new session may open in it.
  std::uint32_t operation_index = 0;
};

// Binds `program_id`, from 1 to kMaxProgramId, on this connection, replacing any earlier binding.
// Requests that were sent before it keep the earlier program. It has no reply: an invalid program
// fails the requests that use it.
struct RegisterProgram {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 1);
  ProgramId program_id = 0;
  TrailingBytes program;
};

// Bounds the size of one session's outcome bitmaps. A higher sequence gets kSessionClosed.
inline constexpr std::uint32_t kMaxSequence = (1U << 22) - 1;

// With RequestHeader::partition, the TransactionId of a write. `session.opening_epoch` is an epoch
// that some node has reported, such as CatalogReply::epoch. Sequences count from 0.
struct WriteIdentity {
  SessionId session;
  std::uint32_t sequence = 0;
  // The client will not resend any lower sequence of this session and home, so the home frees
  // their results.
  std::uint32_t acknowledged_below = 0;
};

// As WriteIdentity::acknowledged_below: the ID may be acknowledged already, because an earlier call
// ended without an outcome. It acknowledges nothing, and no acknowledgement frees this result.
inline constexpr std::uint32_t kKeepResultMarker = UINT32_MAX;

enum class ExecuteMode : std::uint8_t {
  kRead,    // The program has no write operation. Nothing is logged.
  kWrite,   // The outcome is logged, whether it commits or aborts.
  kDryRun,  // Like kRead, but writes are evaluated, seen by later operations and then discarded.
};

// The bits of ExecuteRequest::flags.
inline constexpr std::uint8_t kLowPriorityFlag = 1;       // Runs last and is refused first.
inline constexpr std::uint8_t kReplyWhenDurableFlag = 2;  // Delays a kWrite's reply.
inline constexpr std::uint8_t kReturnReadSetFlag = 4;     // Fills ExecuteReply::read_set.
// Limits the results of the participants to kMaxResultsSize, as for a write.
inline constexpr std::uint8_t kLimitResultsFlag = 8;
// The library of 0.4.0 also sets 32, which has no effect.
inline constexpr std::uint8_t kSkipUniqueChecksFlag = 64;  // Only a kDryRun obeys it.

enum class LeaseMode : std::uint8_t {
  kNone,       // The request only passes the leases of its owner.
  kShared,     // It delays the writes of younger transactions.
  kExclusive,  // It delays all writes and leases of other owners.
  // Likewise, for one row. The request fails with kConflict if that has an exclusive lease.
  kExclusiveIfFree,
};

inline constexpr std::uint16_t kMaxLeaseMilliseconds = 1000;

// Makes a read or dry run lease what it reads, until ReleaseLeases. A lease only prevents
// conflicts, and a change of primary or schema ends it. Requires the role `write`.
struct LeaseClaim {
  [[nodiscard]] bool is_exclusive() const { return mode >= LeaseMode::kExclusive; }
  // A lease has the age of its interactive transaction, also while its read waits for another one.
  [[nodiscard]] std::chrono::milliseconds get_lease_age() const {
    return std::chrono::milliseconds(mode != LeaseMode::kNone ? age_milliseconds : 0);
  }

  // Identifies one attempt of an interactive transaction, and is lower for an older transaction.
  // It is below 2^63, and 0 means that there is no claim.
  std::uint64_t owner = 0;
  std::uint32_t age_milliseconds = 0;       // The time since the first attempt began.
  std::uint16_t duration_milliseconds = 0;  // From the owner's first lease in a partition.
  LeaseMode mode{};
  bool is_first = false;  // The owner has no lease yet, so it can let a younger one finish.
  // The hash_table_name of a table whose rows the transaction will probably write, or 0. It waits
  // for the shared leases of older owners on those rows, because their writes would invalidate it.
  std::uint32_t written_table = 0;
};

inline std::uint32_t hash_table_name(std::string_view name) { return hash_partition_key(name); }

// The rarely used options of a request.
struct RequestExtension {
  [[nodiscard]] bool is_set() const { return lease.owner != 0 || slice_owner != 0 || is_bounded; }

  LeaseClaim lease{};
  SliceOwner slice_owner = 0;  // The write also commits its slices. Requires Role::kGateway.
  // Instead of becoming a large request, it fails with make_unbounded_request_error.
  bool is_bounded = false;
};

// The flags of a request and, for a resend, the time since its call began. A transaction's priority
// in lock conflicts counts from then. The time and the extension are encoded only if set.
struct RequestFlags : RequestExtension {
  constexpr RequestFlags(std::uint8_t bits = 0) : bits(bits) {}
  constexpr operator std::uint8_t() const { return bits; }

  std::uint8_t bits;
  std::uint32_t age_milliseconds = 0;
};

template <>
struct Codec<RequestFlags> {
  static constexpr std::uint8_t kHasExtensionFlag = 0x10;
  static constexpr std::uint8_t kHasAgeFlag = 0x80;

  static void write(Buffer& output, const RequestFlags& flags) {
    encode(output,
           static_cast<std::uint8_t>(flags.bits | (flags.age_milliseconds != 0 ? kHasAgeFlag : 0) |
                                     (flags.is_set() ? kHasExtensionFlag : 0)));
    if (flags.age_milliseconds != 0) [[unlikely]] {
      encode(output, flags.age_milliseconds);
    }
    if (flags.is_set()) [[unlikely]] {
      encode(output, static_cast<const RequestExtension&>(flags));
    }
  }
  static void read(Decoder& input, RequestFlags& flags) {
    const auto bits = input.read<std::uint8_t>();
    flags = static_cast<std::uint8_t>(bits & ~(kHasAgeFlag | kHasExtensionFlag));
    if ((bits & kHasAgeFlag) != 0) [[unlikely]] {
      input.read_into(flags.age_milliseconds);
    }
    if ((bits & kHasExtensionFlag) != 0) [[unlikely]] {
      input.read_into(static_cast<RequestExtension&>(flags));
    }
  }
};

// Stands for the client's request to the partition's backup to confirm `term`. The client sent it
// after the read was invoked. Only the client interprets the other two fields.
struct ReadTicket {
  Term term;
  std::uint32_t backup_index = 0;
  std::uint64_t batch_number = 0;
};

// Runs one transaction. The home may be any partition, even one that no operation touches, but the
// transaction takes the fast path only if all of its operations belong to the home.
struct ExecuteRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 2);
  RequestHeader header;
  ExecuteMode mode{};
  RequestFlags flags{};
  std::optional<WriteIdentity> identity;  // Present if and only if `mode` is kWrite.
  Epoch last_seen_epoch;         // The highest ExecuteReply::epoch that the client has seen.
  SchemaVersion schema_version;  // Of the catalog with which the client routed the request.
  ProgramId program_id = kInlineProgramId;
  ByteView inline_program;
  ByteView hints;  // One encoded UniqueKeyHint for each operation by unique key.
  // Any concatenation of earlier ExecuteReply::read_set values. They are validated atomically with
  // the program, which may be empty. If any of those reads has changed, the status is kConflict.
  ByteView read_set;
  // For a read, it allows an UnconfirmedReply. For a write, `term` is the number of a view whose
  // groups the client confirms to be live, which a primary with that view then need not show.
  std::optional<ReadTicket> read_ticket{};
  // For a write: the partition to which the home hands it off, in place of that of the program's
  // home operation.
  std::optional<PartitionId> decider{};
  TrailingBytes parameters;
};

inline constexpr std::uint32_t kNoOperationIndex = 0xFFFFFFFF;

// The final outcome of a transaction or schema change. Every send of a write gets the same reply
// while its results are retained; later ones get kResultsDiscarded if it committed, else kAborted.
struct ExecuteReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 3);
  RequestId request_id = 0;
  Epoch epoch;    // The commit epoch, or an upper bound of the epochs of everything that was read.
  Status status;  // An error other than kResultsDiscarded means that nothing changed.
  std::uint32_t failed_operation_index = kNoOperationIndex;
  ByteView read_set;      // What this request read, without the request's own `read_set`.
  TrailingBytes results;  // Empty unless `status` is ok.
};

// Answers a read without waiting for the backup. The primary sends it only in the ticket's term,
// while one backup is the rest of the ack set, and if it has read only committed versions. The
// client may use it once the backup has confirmed that term.
struct UnconfirmedReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 21);
  ReadTicket ticket;
  TrailingBytes execute_reply;
};

// Any worker answers it at once, unless its node has voted for a cluster recovery.
struct TermConfirmationRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 22);
  ReadTicket ticket;
};

struct TermConfirmation {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 23);
  ReadTicket ticket;  // With the term of the worker's group, or 0 unless the node is live in it.
};

// Ends the leases of `owner` in `partition`. It has no reply.
struct ReleaseLeases {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 24);
  PartitionId partition;
  std::uint64_t owner = 0;
};

// Frees retained results when the client has no further write for `home`. It has no reply.
struct AcknowledgeResults {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 4);
  PartitionId home;
  SessionId session;
  std::uint32_t acknowledged_below = 0;
};

// Looks up `key` in the hidden table of a unique key, in the partition that `key` hashes to. The
// answer bypasses the reply rule and proves nothing: it is only good as a UniqueKeyHint.
struct HintRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 5);
  RequestHeader header;
  TableId index_table;
  TrailingBytes key;
};

struct HintReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 6);
  RequestId request_id = 0;
  TrailingBytes primary_key;  // The encoded key of the base row; empty if there is none.
};

// Reads the catalog of any partition. It includes every acknowledged schema change.
struct CatalogRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 7);
  RequestHeader header;
};

struct CatalogReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 8);
  RequestId request_id = 0;
  Epoch epoch;  // The partition's.
  TrailingBytes catalog;
};

// Creates or drops a table or adds a column. It requires Role::kGateway. The answer is an
// ExecuteReply without results.
struct SchemaChangeRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 9);
  RequestHeader header;
  WriteIdentity identity;
  TrailingBytes change;
};

// Returns the outcome of the ID {session, header.partition, sequence} once that answer is durable.
// An ID that has no outcome is aborted, so the request requires Role::kWrite.
struct OutcomeRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 10);
  RequestHeader header;
  SessionId session;
  std::uint32_t sequence = 0;
};

struct OutcomeReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 11);
  RequestId request_id = 0;
  ErrorCode outcome{};  // kOk if the transaction committed, kAborted or kExpired.
  Epoch epoch{};        // The partition's current one, which is durable.
  // While the results are retained: the transaction's encoded ExecuteReply. Otherwise empty.
  TrailingBytes execute_reply{};
};

// Each partition holds all rows of a reference table.
struct ScanTarget {
  ByteView program;  // From Program::scan.
  ByteView parameters;
};

// Registers a snapshot at the end of `epoch` in one partition. For a consistent snapshot, open the
// scan in every partition with the same `epoch`: the last known one plus 2 is a good first choice.
// Opening `scan_id` again replaces it. A scan ends with its last page, CloseScan or
// `transaction.scan_idle_timeout` without a request, so keep all partitions busy. A change of
// primary ends it unless its pages are read with ResumableScanPageRequest.
struct OpenScanRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 12);
  RequestHeader header;
  ScanId scan_id = 0;  // Random.
  Epoch epoch;
  SchemaVersion schema_version;
  std::vector<ScanTarget> targets;
  // For this long, the scan may delay the results of transactions before it fails with kAborted.
  std::uint32_t fence_timeout_milliseconds = UINT32_MAX;
};

struct OpenScanReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 13);
  RequestId request_id = 0;
  // False if `partition_epoch` has passed the requested epoch or is of another generation. Open the
  // scan again, in all partitions, with an epoch after `partition_epoch`.
  bool is_open = false;
  Epoch partition_epoch;
};

// Reads one page. Pages are requested one at a time, from 0; the latest may be requested again. The
// reply waits until the epoch is closed and the rate limit allows it.
struct ScanPageRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 14);
  RequestHeader header;
  ScanId scan_id = 0;
  std::uint32_t page_index = 0;
};

struct ScanPageReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 15);
  RequestId request_id = 0;
  // An error ends the scan: kAborted if this primary does not know it, kOutOfMemory if its
  // before-images exceed their limit, kSchemaChanged, or the error of a filter.
  Status status;
  bool is_last = false;            // Of all targets.
  std::uint32_t target_index = 0;  // Targets are scanned in order, and a page has the rows of one.
  TrailingBytes rows;              // A ResultSet of one operation, which may have no row.
};

// Reports that the client is reading the pages of other partitions. It has no reply.
struct ExtendScan {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 30);
  PartitionId partition;
  ScanId scan_id = 0;
};

// Releases a scan early. It has no reply.
struct CloseScan {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 16);
  PartitionId partition;
  ScanId scan_id = 0;
};

// Makes every live replica of the partition compute a digest of its whole state at one LSN. Writes
// may continue meanwhile. A view change during the computation causes a kInterrupted refusal.
struct DigestRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 17);
  RequestHeader header;
};

struct StateDigest {
  std::uint64_t row_count = 0;
  std::uint64_t row_hash = 0;
  std::uint64_t metadata_hash = 0;  // Catalog, epochs, prepares, decisions and outcomes.

  friend bool operator==(const StateDigest&, const StateDigest&) = default;
};

struct ReplicaDigest {
  NodeId node;
  StateDigest digest;
};

struct DigestReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 18);
  RequestId request_id = 0;
  Lsn lsn = 0;
  std::vector<ReplicaDigest> replicas;  // The replicas are identical if all digests are equal.
};

// Any worker in any state answers a Ping at once.
struct Ping {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 19);
};

struct Pong {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 20);
  // The worker has had no backlog recently. Clients of protocol 4 do not read the payload.
  bool has_idle_time = false;
};

}  // namespace tessdb

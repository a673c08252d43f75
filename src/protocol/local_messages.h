#pragma once

// Messages between the control thread and the workers of one process. A worker passes each one that
// it receives to all of its components.

#include "protocol/frame.h"
#include "protocol/view.h"

namespace tessdb {

// Control to workers: a chosen view. Numbers increase, and may skip. A restarted process sends its
// first one only when that view is in service or starts a generation, because workers that receive
// a view start to restore their partitions from disk.
struct InstallView {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 0);
  View view;
};

// Control to workers. While `is_serving` is false, which it is at start, workers refuse all client
// requests, including those that wait. Replication continues regardless.
struct ServingUpdate {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 1);
  bool is_serving = false;
  std::string reason;
};

// Control to workers, whenever a field changes.
struct EpochUpdate {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 2);
  Epoch announced;
  Epoch watermark;
  Epoch durable;
  // An error refuses new writes: a clean stop, the durable epoch lags, or a group is silent.
  Status write_refusal;
  bool may_need_recovery = false;         // A group or the leader is silent.
  std::int64_t interval_nanoseconds = 0;  // As in EpochAnnouncement; 0 before the first one.
};

// What an absent or promoted replica knows about its log, in descending order of its fitness for a
// promotion.
enum class LogState : std::uint8_t {
  kCurrent,    // It knows of no backlog.
  kBehind,     // It receives a backlog of records.
  kFarBehind,  // The same, and that takes longer than the other groups can wait.
  kRestoring,  // It reads its disk.
  kBlocked,    // It lacks records that only a silent witness can have.
  kUnusable,   // It is empty, or lacks records that no witness has.
};

// Worker to control: the replication state of the worker's partitions in its own group. Sent when a
// field changes; changes of the progress fields alone are rate-limited.
struct WorkerReport {
  static constexpr bool kIsExtensible = true;
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 3);

  struct ReadyLearner {
    PartitionId partition;
    Member learner;
    friend bool operator==(const ReadyLearner&, const ReadyLearner&) = default;
  };

  Term term;  // The other fields hold for this term of the group only.
  // The primary requires the acknowledgements of these learners until the term changes. The view
  // that ends `term` may admit a learner that is ready in every partition of the group.
  std::vector<ReadyLearner> ready_learners;
  // Their primaries are ready for a planned change, because they have no scan and open none.
  std::vector<PartitionId> switchable_partitions;
  // Every partition of this worker is live and has committed its term-start record.
  bool is_started = false;
  Epoch start_epoch;  // The highest epoch of these partitions when `is_started` became true.
  // The group is sealed, and the log of every partition of this worker ends exactly at its seal.
  bool is_at_seal = false;
  // A required learner stalls commits. Any view that changes the term releases the requirement.
  bool needs_new_term = false;
  // The view lists this node as live but it cannot restore its data, so it must be failed.
  bool has_lost_data = false;
  LogState log_state = LogState::kCurrent;  // The worst of all partitions.
  // The groups whose former witnesses this worker has made unnecessary, with their witness terms.
  std::vector<std::pair<GroupId, Term>> backfilled_groups;
  // Progress of the copies that this worker receives. The total is an estimate.
  std::uint64_t copied_bytes = 0;
  std::uint64_t copy_total_bytes = 0;
  // The groups whose logs have exceeded the size limit of this witness.
  std::vector<GroupId> overflowed_groups;
  // On a restarted arbitrator: the groups, with their terms, of which it has every record that the
  // view's arbitrator acknowledged.
  std::vector<std::pair<GroupId, Term>> restored_groups;
  // These two hold in any term.
  bool is_reading_witness_files = false;  // Those of earlier processes.
  bool has_bad_witness_disk = false;      // A write has failed, or has taken disk_timeout.
  // In any term: an excluded disk of the group lacks more log than the live replicas always keep.
  bool needs_witnesses = false;
  // The groups of which this witness lacks records that the disk of a replica may need.
  std::vector<GroupId> incomplete_groups;
  std::vector<GroupId> unverified_groups;  // It does not know which records their disks need.
  bool is_fetching = false;  // A replica gets records from the witnesses, or has just asked them.
  ForkBounds fork_bounds;    // Of the primaries, while a declaration ends the generation.
  // After an orderly exit: every replica has reached the end in the ExitRecord, and the witness
  // files are read. These do not reach that end for `lost_witness_logs`.
  bool has_inherited_logs = false;
  std::vector<GroupId> lost_witness_logs;
  bool lacks_inherited_log = false;  // In any term: a replica cannot reach that end.

  friend bool operator==(const WorkerReport&, const WorkerReport&) = default;
};

// Witness actor to control, when a value has changed by a sixteenth.
struct WitnessSpace {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 42);
  // What the disk has room for. The maximum means that its size is unknown.
  std::uint64_t capacity_bytes = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t max_group_bytes = 0;             // The size limit of one group's log.
  std::map<GroupId, std::uint64_t> group_bytes;  // The share of each log in the files.

  friend bool operator==(const WitnessSpace&, const WitnessSpace&) = default;
};

// Control to workers: the nodes that no view would admit now, for example because they flap. A
// primary does not start to require their acknowledgements. A node may also list itself.
struct LearnerHold {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 4);
  std::vector<NodeId> nodes;
  // This node loses packets, so it is itself the likely cause of a learner's stall.
  bool has_lossy_link = false;
  bool is_draining = false;  // This node's primaries prepare to be replaced.

  friend bool operator==(const LearnerHold&, const LearnerHold&) = default;
};

}  // namespace tessdb

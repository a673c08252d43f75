#pragma once

// What a view records about a group that has no running replica. docs/design/offline_groups.md
// describes the protocol, and models/offline_group.pml checks it.

#include <string>
#include <vector>

#include "protocol/log_record.h"

namespace tessdb {

// Names one copy of the end of a partition's log. A copy is never changed once it is complete.
struct SealedLogId {
  PartitionId partition;
  Term seal_term;
  std::uint64_t copy_number = 0;

  friend constexpr auto operator<=>(const SealedLogId&, const SealedLogId&) = default;
};

// The end of one partition's log. Only `log.partition`, `log.seal_term` and `holder` are set while
// the state is kSealing.
struct PartitionSeal {
  static constexpr bool kIsExtensible = true;
  SealedLogId log;
  // A partition of another group. Its replicated state holds the
  // records after `base`, which a disk of the sealed group has synced, up to `end`.
  PartitionId holder;
  LogPosition base;
  LogPosition end;
  // The holder logged the copy in this epoch or earlier, and no record has a later one.
  Epoch epoch;
  // An encoded DecisionMap with every decision that a participant may still need, except those of
  // `omitted_attempts`.
  std::string decisions;
  // The encoded AttemptIds of the decisions that are too large for a view. The holder supplies
  // them.
  std::string omitted_attempts;

  friend bool operator==(const PartitionSeal&, const PartitionSeal&) = default;
};

enum class SealState : std::uint8_t {
  // The group has no primary, its witnesses acknowledge nothing, and the holders copy their logs.
  // The live nodes are unchanged, so a view can still cancel the seal.
  kSealing,
  // The group has no live node and is no part of a quorum. The watermark advances without it.
  kSealed,
  // As kSealed, but a replica has reached the seal. The watermark waits for `resume_epoch`.
  kReturning,
  // The group serves again. The seal is kept until `resume_epoch` is durable, because a cluster
  // recovery below that epoch returns the group to kSealed.
  kResumed,
};

// The epochs from a group's seal to its resume epoch.
struct Outage {
  Epoch first;
  Epoch end;

  friend bool operator==(const Outage&, const Outage&) = default;
};

struct Seal {
  static constexpr bool kIsExtensible = true;
  SealState state = SealState::kSealing;
  Term term;                              // The view that set kSealing.
  std::vector<PartitionSeal> partitions;  // Indexed by Topology::get_index_in_group.
  Epoch epoch;                            // The highest of `partitions`.
  Term return_term;                       // The view that set kReturning, and then kResumed.
  // Above every watermark that left the group out. The group commits and closes no earlier epoch.
  Epoch resume_epoch;
  // Another replica may have been running when the seal began, so clients wait briefly for it.
  bool expects_takeover = false;
  // A replica is restoring its disk or applying the log, so clients keep their requests.
  bool is_replica_catching_up = false;

  friend bool operator==(const Seal&, const Seal&) = default;
};

}  // namespace tessdb

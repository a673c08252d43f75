#pragma once

// What a node's disk can restore, and the rules by which cluster recovery uses that information.

#include <map>
#include <vector>

#include "protocol/view.h"

namespace tessdb {

// Both bounds are inclusive.
struct EpochRange {
  Epoch first;
  Epoch last;

  friend bool operator==(const EpochRange&, const EpochRange&) = default;
  [[nodiscard]] bool contains(Epoch epoch) const { return first <= epoch && epoch <= last; }
};

enum class WatermarkState : std::uint8_t {
  kAbsent,  // The disk has no watermark, log or checkpoint.
  kValid,
  kDamaged,  // The disk has a log or a checkpoint, but no readable watermark.
};

// Describes synced data only.
struct DiskSummary {
  static constexpr bool kIsExtensible = true;
  WatermarkState watermark_state = WatermarkState::kAbsent;
  Epoch watermark;
  // `watermark` is above every epoch that the node's group closed before this term.
  Term covered_term;
  // The epochs that the disk restores in every partition of the node.
  std::vector<EpochRange> restorable;

  friend bool operator==(const DiskSummary&, const DiskSummary&) = default;

  // Every disk restores Epoch{}, the empty database. Precondition: `epoch` is not lost.
  [[nodiscard]] bool can_restore(Epoch epoch) const;
};

using DiskSummaries = std::map<NodeId, DiskSummary>;

// Returns the epoch from which the generation of `view` started: Epoch{} in generation 1.
Epoch get_last_restart_epoch(const View& view);

// Returns the highest watermark of `summaries` that is not lost, or the last restart epoch of
// `latest_view` if that is higher.
Epoch choose_restart_epoch(const View& latest_view, const DiskSummaries& summaries);

// Returns true if choose_restart_epoch is at least every epoch that was reported durable. A quorum
// does not imply this, because a newly admitted node has not synced the earlier watermarks. While
// it is false, recovery waits for more disks or for an operator who accepts the loss.
bool covers_durable_epoch(const View& latest_view, const DiskSummaries& summaries);

// Returns true if the disk of `node` counts in `view` and no epoch above the watermark of `summary`
// can have been reported durable in the generation of `view`.
bool has_authoritative_watermark(const View& view, NodeId node, const DiskSummary& summary);

}  // namespace tessdb

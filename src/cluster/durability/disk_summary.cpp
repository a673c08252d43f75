#include "cluster/durability/disk_summary.h"

#include <algorithm>

namespace tessdb {
namespace {

// Some node of every group without a seal synced each durable epoch, or a later one, as its
// watermark. For a group that was added later, that holds once a watermark covers its start.
bool has_all_watermarks(const View& view, GroupId group_id, const DiskSummaries& summaries) {
  const GroupView& group = view.groups[group_id.value];
  Term covered_term;
  for (const NodeId node : view.topology.list_members(group_id)) {
    if (view.live_since[node.value] == kNeverLive) {
      continue;
    }
    const auto entry = summaries.find(node);
    if (entry == summaries.end() || entry->second.watermark_state != WatermarkState::kValid) {
      return false;
    }
    covered_term = std::max(covered_term, entry->second.covered_term);
  }
  return group.has_ack_set() && !group.seal && covered_term >= group.start_term;
}

// A power loss just after `cluster init` leaves disks that have not written a watermark yet.
bool precedes_first_watermark(const Topology& topology, const DiskSummaries& summaries) {
  return summaries.size() >= topology.list_members().size() &&
         std::all_of(summaries.begin(), summaries.end(), [](const auto& entry) {
           return entry.second.watermark_state != WatermarkState::kDamaged &&
                  entry.second.watermark == Epoch{};
         });
}

}  // namespace

bool DiskSummary::can_restore(Epoch epoch) const {
  return epoch == Epoch{} ||
         std::any_of(restorable.begin(), restorable.end(),
                     [&](const EpochRange& range) { return range.contains(epoch); });
}

Epoch get_last_restart_epoch(const View& view) {
  return view.restart_epochs.empty() ? Epoch{} : view.restart_epochs.back();
}

Epoch choose_restart_epoch(const View& latest_view, const DiskSummaries& summaries) {
  Epoch restart_epoch = get_last_restart_epoch(latest_view);
  for (const auto& [node, summary] : summaries) {
    if (!is_epoch_lost(latest_view.restart_epochs, summary.watermark)) {
      restart_epoch = std::max(restart_epoch, summary.watermark);
    }
  }
  return restart_epoch;
}

bool covers_durable_epoch(const View& latest_view, const DiskSummaries& summaries) {
  const Topology& topology = latest_view.topology;
  return precedes_first_watermark(topology, summaries) ||
         std::any_of(summaries.begin(), summaries.end(), [&](const auto& entry) {
           return has_authoritative_watermark(latest_view, entry.first, entry.second) ||
                  has_all_watermarks(latest_view, topology.get_group(entry.first), summaries);
         });
}

bool has_authoritative_watermark(const View& view, NodeId node, const DiskSummary& summary) {
  return summary.watermark_state == WatermarkState::kValid &&
         find_member(view.get_group(node).list_counted_disks(), node) != nullptr &&
         summary.covered_term >= view.live_since[node.value];
}

}  // namespace tessdb

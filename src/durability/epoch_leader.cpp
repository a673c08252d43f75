#include "durability/epoch_leader.h"

#include <algorithm>

namespace tessdb {

EpochLeader::EpochLeader(const View& view, Duration disk_timeout)
    : view_(view), disk_timeout_(disk_timeout), nodes_(view.topology.get_node_count() + 1) {}

void EpochLeader::record_report(Member sender, EpochReport report) {
  // A later term may have live replicas that this leader does not know and would not wait for.
  if (report.term <= view_.get_group(sender.node).term) {
    NodeProgress& progress = nodes_[sender.node.value];
    progress.incarnation = sender.incarnation;
    progress.report = std::move(report);
  }
}

EpochAnnouncement EpochLeader::make_announcement(const EpochAnnouncement& previous, TimePoint now) {
  const std::uint32_t generation = view_.get_generation();
  EpochAnnouncement next{view_.number, Epoch{generation, previous.announced.number + 1},
                         previous.watermark, previous.durable, previous.stop_phase};
  for (std::size_t node = 1; node < nodes_.size(); ++node) {
    update_disk_health({static_cast<std::uint16_t>(node)}, next.announced, now);
  }
  // Until a disk has synced an epoch of this generation, it reports epochs that may be lost.
  if (const auto watermark = find_watermark(next.announced);
      watermark && watermark->generation == generation) {
    next.watermark = std::max(next.watermark, *watermark);
  }
  if (const Epoch durable = find_durable_epoch(next.watermark); durable.generation == generation) {
    next.durable = std::max(next.durable, durable);
  }
  list_exceptional_nodes(next);
  advance_stop_phase(next);
  return next;
}

const EpochReport& EpochLeader::get_report(Member member) const {
  const NodeProgress& progress = nodes_[member.node.value];
  return progress.incarnation == member.incarnation ? progress.report : nodes_.front().report;
}

bool EpochLeader::are_live_replicas_fenced() const {
  return std::all_of(view_.groups.begin(), view_.groups.end(), [&](const GroupView& group) {
    return std::all_of(group.live.begin(), group.live.end(),
                       [&](Member member) { return get_report(member).is_fenced; });
  });
}

// Lag is measured against the node's peers, so an overload of all disks fails no node.
void EpochLeader::update_disk_health(NodeId node, Epoch announced, TimePoint now) {
  NodeProgress& progress = nodes_[node.value];
  const std::vector<Member>& live = view_.get_group(node).live;
  const bool is_live = contains_member(live, {node, progress.incarnation});
  if (!is_live || progress.lag_target <= progress.report.closed) {
    progress.lag_target.reset();
  }
  if (is_live && !progress.lag_target) {
    progress.lag_start_time = now;
    for (const Member& peer : live) {
      progress.lag_target =
          std::max(progress.lag_target.value_or(Epoch{}), get_report(peer).closed);
    }
    if (progress.lag_target < Epoch{view_.get_generation(), 0}) {
      progress.lag_target.reset();
    }
  }
  if (progress.report.has_disk_failure ||
      (progress.lag_target && now - progress.lag_start_time > disk_timeout_)) {
    progress.unhealthy_since = progress.unhealthy_since.value_or(announced);
  } else {
    progress.unhealthy_since.reset();
  }
}

// The watermark does not wait for an unhealthy disk. Otherwise a replica that joined after the disk
// stalled could never restore the watermark, and so never replace that disk. The peer must have
// reported since the disk was listed: its earlier reports may describe a disk that no longer
// exists.
bool EpochLeader::can_skip_disk(NodeId node) const {
  const std::optional<Epoch>& unhealthy_since = nodes_[node.value].unhealthy_since;
  const std::vector<Member>& live = view_.get_group(node).live;
  return unhealthy_since && std::any_of(live.begin(), live.end(), [&](Member peer) {
           return !nodes_[peer.node.value].unhealthy_since &&
                  get_report(peer).announced >= unhealthy_since;
         });
}

std::optional<Epoch> EpochLeader::find_watermark(Epoch announced) const {
  Epoch candidate = announced;
  for (const GroupView& group : view_.groups) {
    Epoch last_restorable;
    for (const Member& member : group.live) {
      const EpochReport& report = get_report(member);
      if (!can_skip_disk(member.node)) {
        candidate = std::min(candidate, report.closed);
      }
      for (const EpochRange& range : report.disk.restorable) {
        last_restorable = std::max(last_restorable, range.last);
      }
    }
    candidate = std::min(candidate, last_restorable);
  }
  // A report from before the removal of a peer may describe a disk that was lost before the
  // removal.
  const auto is_restorable = [&](const GroupView& group) {
    return std::any_of(group.live.begin(), group.live.end(), [&](const Member& member) {
      const EpochReport& report = get_report(member);
      return report.term == group.term && report.disk.can_restore(candidate);
    });
  };
  return std::all_of(view_.groups.begin(), view_.groups.end(), is_restorable)
             ? std::optional(candidate)
             : std::nullopt;
}

// A node can learn a watermark from the leader of a later view. Limiting it to what the node has
// closed keeps the result within the terms that this leader knows.
Epoch EpochLeader::find_durable_epoch(Epoch watermark) const {
  Epoch durable = watermark;
  for (const GroupView& group : view_.groups) {
    for (const Member& member : group.live) {
      const EpochReport& report = get_report(member);
      durable = std::min({durable, report.disk.watermark, report.closed});
    }
  }
  return durable;
}

void EpochLeader::list_exceptional_nodes(EpochAnnouncement& announcement) const {
  for (std::size_t index = 1; index < nodes_.size(); ++index) {
    const NodeId node{static_cast<std::uint16_t>(index)};
    const bool is_unhealthy = nodes_[index].unhealthy_since.has_value();
    if (is_unhealthy) {
      announcement.unhealthy_disks.push_back(node);
    }
    if (const Member* member = find_member(view_.get_group(node).live, node)) {
      const DiskSummary& disk = get_report(*member).disk;
      if (is_unhealthy || !disk.can_restore(announcement.watermark) ||
          !has_authoritative_watermark(view_, node, disk)) {
        announcement.non_durable_replicas.push_back(node);
      }
    }
  }
}

void EpochLeader::advance_stop_phase(EpochAnnouncement& announcement) {
  const StopPhase phase = announcement.stop_phase;
  if (phase != StopPhase::kRefusingWrites && phase != StopPhase::kRefusingRequests) {
    return;
  }
  if (std::exchange(stop_epoch_phase_, phase) != phase) {
    stop_epoch_.reset();
  }
  // The first phase lets running transactions finish. Only the second one bounds the epochs of all
  // acknowledged commits, once every worker has stopped answering.
  if (!stop_epoch_ && (phase == StopPhase::kRefusingWrites || are_live_replicas_fenced())) {
    stop_epoch_ = announcement.announced;
  }
  if (stop_epoch_ && announcement.durable >= *stop_epoch_) {
    announcement.stop_phase =
        phase == StopPhase::kRefusingWrites ? StopPhase::kRefusingRequests : StopPhase::kStopped;
  }
}

}  // namespace tessdb

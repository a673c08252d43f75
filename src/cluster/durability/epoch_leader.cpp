#include "cluster/durability/epoch_leader.h"

#include <algorithm>

namespace tessdb {

EpochLeader::EpochLeader(const View& view, Duration disk_timeout)
    : view_(view),
      disk_timeout_(disk_timeout),
      nodes_(view.topology.get_node_count() + 1),
      silent_epoch_counts_(view.groups.size()) {}

void EpochLeader::record_report(Member sender, EpochReport report) {
  const GroupView& group = view_.get_group(sender.node);
  // A process that has restarted, or is still being promoted, may be unable to avert a recovery.
  if (contains_member(group.live, sender) && !group.is_promoting) {
    silent_epoch_counts_[view_.topology.get_group(sender.node).value] = 0;
  }
  // A later term may have live replicas that this leader does not know and would not wait for.
  if (report.term <= group.term) {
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
  if (const auto watermark = find_watermark(next.announced, next.watermark);
      watermark && watermark->generation == generation) {
    next.watermark = std::max(next.watermark, *watermark);
  }
  if (const Epoch durable = find_durable_epoch(next.watermark); durable.generation == generation) {
    next.durable = std::max(next.durable, durable);
  }
  list_exceptional_nodes(next);
  list_slow_groups(next);
  update_silent_groups(previous, next);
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
  Epoch group_closed;
  for (const Member& peer : live) {
    group_closed = std::max(group_closed, get_report(peer).closed);
  }
  if (is_live && !progress.lag_target && group_closed.generation == view_.get_generation()) {
    progress.lag_target = group_closed;
  }
  // In a stalled group, a replica may not know that the last close record is committed.
  if (progress.lag_target >= group_closed) {
    progress.lag_start_time = now;
  }
  if (progress.report.has_disk_failure ||
      (progress.lag_target && now - progress.lag_start_time > disk_timeout_)) {
    progress.unhealthy_since = progress.unhealthy_since.value_or(announced);
  } else {
    progress.unhealthy_since.reset();
  }
}

bool EpochLeader::is_durable_replica(Member member, Epoch watermark) const {
  const DiskSummary& disk = get_report(member).disk;
  return !nodes_[member.node.value].unhealthy_since && disk.can_restore(watermark) &&
         has_authoritative_watermark(view_, member.node, disk);
}

// A disk that the watermark has passed cannot restore its group. So the watermark passes an
// unhealthy disk only for a replica that joined after the disk stalled, and could otherwise never
// replace it. Both must have reported since the disk was listed: the node then no longer claims a
// complete disk, and the peer's report does not describe a disk that has been lost.
bool EpochLeader::can_skip_disk(Member member, Epoch watermark) const {
  const std::optional<Epoch>& unhealthy_since = nodes_[member.node.value].unhealthy_since;
  const std::vector<Member> live = view_.get_group(member.node).list_counted_disks();
  return unhealthy_since && get_report(member).announced >= unhealthy_since &&
         std::ranges::none_of(live,
                              [&](Member peer) { return is_durable_replica(peer, watermark); }) &&
         std::ranges::any_of(live, [&](Member peer) {
           return !nodes_[peer.node.value].unhealthy_since &&
                  get_report(peer).announced >= unhealthy_since;
         });
}

std::optional<Epoch> EpochLeader::find_watermark(Epoch announced, Epoch watermark) const {
  Epoch candidate = announced;
  for (const GroupView& group : view_.groups) {
    if (!group.has_ack_set()) {
      continue;
    }
    Epoch last_restorable;
    for (const Member& member : group.list_counted_disks()) {
      const EpochReport& report = get_report(member);
      if (!can_skip_disk(member, watermark)) {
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
    // Nothing restores the epochs between the group's last close and its seal. During a return, the
    // resume epoch is being chosen above the watermark.
    if (group.is_vacant()) {
      return true;
    }
    if (group.is_sealed()) {
      const Seal& seal = group.seal.value();
      return seal.state == SealState::kSealed && candidate >= seal.epoch;
    }
    return std::ranges::any_of(group.list_counted_disks(), [&](const Member& member) {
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
  Epoch durable =
      has_single_counted_disk(view_) ? std::min(watermark, arbitrator_watermark_) : watermark;
  for (const GroupView& group : view_.groups) {
    for (const Member& member : group.list_counted_disks()) {
      const EpochReport& report = get_report(member);
      durable = std::min({durable, report.disk.watermark, report.closed});
    }
  }
  return durable;
}

// A record that was committed in the witnesses' term shows that they hold the group's log, so the
// group can go offline without a loss. If that takes as long as this silence, it may never succeed.
bool EpochLeader::is_covered(GroupId group_id, const EpochAnnouncement& previous) const {
  const GroupView& group = view_.groups[group_id.value];
  const auto reports_coverage = [&](Member member) {
    return get_report(member).disk.covered_term >= group.witness_term;
  };
  return !group.seal && !group.witnesses.empty() &&
         (std::ranges::any_of(group.live, reports_coverage) ||
          std::ranges::count(previous.covered_groups, std::pair(group_id, group.witness_term)) > 0);
}

void EpochLeader::update_silent_groups(const EpochAnnouncement& previous, EpochAnnouncement& next) {
  TESSDB_CHECK(silent_epoch_counts_.size() == view_.groups.size());
  for (GroupId group_id; group_id.value < view_.groups.size(); ++group_id.value) {
    const GroupView& group = view_.groups[group_id.value];
    std::optional<int>& count = silent_epoch_counts_[group_id.value];
    const int initial_count = previous.silent_group == group_id ? kMaxSilentEpochCount : 0;
    const bool can_lose_commits = group.has_ack_set() && !group.primaries.empty();
    count =
        can_lose_commits ? std::min(count.value_or(initial_count) + 1, kMaxSilentEpochCount) : 0;
    if (is_covered(group_id, previous)) {
      next.covered_groups.emplace_back(group_id, group.witness_term);
    } else if (count == kMaxSilentEpochCount && !next.silent_group) {
      next.silent_group = group_id;
    }
  }
}

void EpochLeader::list_exceptional_nodes(EpochAnnouncement& announcement) const {
  for (std::size_t index = 1; index < nodes_.size(); ++index) {
    const NodeId node{static_cast<std::uint16_t>(index)};
    const bool is_unhealthy = nodes_[index].unhealthy_since.has_value();
    if (is_unhealthy && view_.topology.is_member(node)) {
      announcement.unhealthy_disks.push_back(node);
    }
    const Member* member = find_member(view_.get_group(node).live, node);
    if (member != nullptr && !is_durable_replica(*member, announcement.watermark)) {
      announcement.non_durable_replicas.push_back(node);
    }
  }
}

// One slow disk limits nothing, because it is excluded once it lags behind its peer.
void EpochLeader::list_slow_groups(EpochAnnouncement& announcement) const {
  for (GroupId group_id; group_id.value < view_.groups.size(); ++group_id.value) {
    const std::vector<Member> members = view_.groups[group_id.value].list_counted_disks();
    SlowGroup group{group_id};
    bool is_slow = !members.empty();
    for (const Member& member : members) {
      const EpochReport& report = get_report(member);
      is_slow &= report.backlog_limit > 0;
      group.closed = std::max(group.closed, report.closed);
      group.backlog_limit = std::max(group.backlog_limit, report.backlog_limit);
    }
    if (is_slow) {
      announcement.slow_groups.push_back(group);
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

#include "cluster/durability/epoch_leader.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr int kMaxBackoffFactor = 8;  // Of disk_timeout.
// Of max_durable_lag. The remainder is the time for a suspension and a seal.
constexpr int kLaggingDurablePercent = 70;
constexpr int kLaggingClosedPercent = 40;

// Returns true if a disk that has closed `closed` delays the durable epoch much more than a peer's
// that has closed `peer_closed`. Two overloaded disks take turns to be ahead.
bool is_far_behind(Epoch closed, Epoch peer_closed, Epoch announced,
                   const DurabilitySettings& settings) {
  constexpr std::uint64_t kMinLagEpochCount = 3;
  if (closed.generation != announced.generation || closed >= peer_closed) {
    return false;
  }
  return peer_closed.number - closed.number >
         std::max({kMinLagEpochCount,
                   static_cast<std::uint64_t>(settings.disk_timeout / 8 / settings.epoch_interval),
                   2 * (announced.number - std::min(announced, peer_closed).number)});
}

// A process that has restarted may be unable to avert a recovery. A suspended one has every commit
// that its witnesses lack, and the silence of their group is counted separately.
bool can_avert_recovery(const GroupView& group, Member process) {
  return (contains_member(group.live, process) && !group.is_promoting) ||
         (group.get_suspension_term(process) != Term{} && !group.is_witnessed_by_arbitrator() &&
          !group.is_offline() &&
          std::ranges::none_of(group.former_witnesses, std::ranges::empty, &WitnessSet::members));
}

}  // namespace

EpochLeader::EpochLeader(const View& view, const DurabilitySettings& settings)
    : view_(view),
      settings_(settings),
      nodes_(view.topology.get_node_count() + 1),
      silent_epoch_counts_(view.groups.size()) {}

void EpochLeader::record_report(Member sender, EpochReport report) {
  const GroupView& group = view_.get_group(sender.node);
  if (can_avert_recovery(group, sender)) {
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
    update_disk_health({static_cast<std::uint16_t>(node)}, previous, next.announced, now);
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
  update_lagging_groups(next, now);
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
bool EpochLeader::detect_disk_lag(NodeId node, Epoch announced, TimePoint now) {
  NodeProgress& progress = nodes_[node.value];
  const GroupView& group = view_.get_group(node);
  const bool is_live = contains_member(group.live, {node, progress.incarnation});
  Epoch group_closed;
  for (const Member& peer : group.live) {
    group_closed = std::max(group_closed, get_report(peer).closed);
  }
  const bool is_behind =
      is_live && is_far_behind(progress.report.closed, group_closed, announced, settings_);
  if (!is_live || (progress.lag_target <= progress.report.closed && !is_behind)) {
    progress.lag_target.reset();
  }
  if (is_live && !progress.lag_target && group_closed.generation == view_.get_generation()) {
    progress.lag_target = group_closed;
  }
  // In a stalled group, a replica may not know that the last close record is committed.
  if (progress.lag_target >= group_closed) {
    progress.lag_start_time = now;
  }
  return (progress.lag_target && now - progress.lag_start_time > settings_.disk_timeout) ||
         (is_behind && find_member(group.bad_disks, node) != nullptr);
}

void EpochLeader::update_disk_health(NodeId node, const EpochAnnouncement& previous,
                                     Epoch announced, TimePoint now) {
  NodeProgress& progress = nodes_[node.value];
  const GroupView& group = view_.get_group(node);
  const auto has_other_working_disk = [&] {
    return std::ranges::any_of(group.live, [&](Member peer) {
      return peer.node != node && is_durable_replica(peer, previous.watermark);
    });
  };
  // A new leader keeps an exclusion until the whole group has reported.
  const auto is_unknown = [&](Member member) { return get_report(member).announced == Epoch{}; };
  const bool is_inherited = find_member(group.bad_disks, node) != nullptr &&
                            std::ranges::count(previous.unhealthy_disks, node) > 0 &&
                            std::ranges::any_of(group.live, is_unknown);
  if (detect_disk_lag(node, announced, now) || progress.report.has_disk_failure || is_inherited) {
    if (!progress.unhealthy_since) {
      const Duration max_backoff = kMaxBackoffFactor * settings_.disk_timeout;
      const bool is_repeated =
          progress.fault_end_time && now - *progress.fault_end_time < 2 * max_backoff;
      progress.backoff = is_repeated
                             ? std::clamp(2 * progress.backoff, settings_.disk_timeout, max_backoff)
                             : Duration{};
      progress.unhealthy_since = announced;
    }
    progress.fault_end_time = now;
  } else if (progress.unhealthy_since &&
             (now >= progress.fault_end_time.value() + progress.backoff ||
              !contains_member(group.bad_disks, {node, progress.incarnation}) ||
              !has_other_working_disk())) {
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
        candidate = std::min({candidate, report.closed, report.witnessed.value_or(candidate)});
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

void EpochLeader::update_lagging_groups(const EpochAnnouncement& announcement, TimePoint now) {
  const Duration max_lag = settings_.max_durable_lag;
  const auto lags_by = [&](Epoch epoch, int percent) {
    const Epoch announced = announcement.announced;
    return epoch.generation == announced.generation && epoch < announced &&
           settings_.epoch_interval * static_cast<std::int64_t>(announced.number - epoch.number) >
               max_lag * percent / 100;
  };
  if (group_lags_.empty() && !lags_by(announcement.durable, kLaggingDurablePercent)) [[likely]] {
    return;
  }
  for (const GroupId group_id : view_.topology.list_groups()) {
    const GroupView& group = view_.groups[group_id.value];
    const bool is_behind = std::ranges::any_of(group.list_counted_disks(), [&](Member member) {
      const EpochReport& report = get_report(member);
      return lags_by(std::min(report.closed, report.witnessed.value_or(report.closed)),
                     kLaggingClosedPercent);
    });
    const auto entry = group_lags_.find(group_id);
    if (entry == group_lags_.end()) {
      if (is_behind && !group.is_offline() &&
          lags_by(announcement.durable, kLaggingDurablePercent)) {
        group_lags_[group_id] = {now};
      }
      continue;
    }
    // The interruption cancels a seal that cannot be completed.
    const Duration age = now - entry->second.start_time;
    entry->second.is_listed = age < 2 * max_lag;
    if (age >= 2 * max_lag + max_lag / 2 || (!is_behind && !group.is_offline())) {
      group_lags_.erase(entry);
    }
  }
}

std::vector<GroupId> EpochLeader::list_lagging_groups() const {
  std::vector<GroupId> groups;
  for (const auto& [group, lag] : group_lags_) {
    if (lag.is_listed) {
      groups.push_back(group);
    }
  }
  return groups;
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

#include "cluster/membership/history_planner.h"

#include <fmt/format.h>

#include "protocol/epoch_numbers.h"

namespace tessdb {
namespace {

// Returns std::nullopt until every group has started its term, or is sealed.
std::optional<Epoch> find_last_entered_epoch(const PeerReportSet& peer_reports) {
  Epoch epoch = get_first_epoch(peer_reports.get_view());
  for (const GroupView& group : peer_reports.get_view().groups) {
    if (group.seal) {
      epoch = std::max({epoch, group.seal->epoch, group.seal->resume_epoch});
    }
    for (const Member member : group.live) {
      const WorkerReport& report = peer_reports.get_replication_report(member);
      if (group.is_offline() || !report.is_started) {
        return std::nullopt;
      }
      epoch = std::max(epoch, report.start_epoch);
    }
  }
  return epoch;
}

// Precondition: find_last_entered_epoch has a result.
ForkBounds collect_fork_bounds(const PeerReportSet& peer_reports, const HistoryFork& fork) {
  const View& view = peer_reports.get_view();
  // It replaces what a group cannot report. The other groups limit it, because it may have come
  // from the leader of the other history.
  Epoch watermark;
  for (const Member process : peer_reports.get_processes()) {
    if (const Epoch reported = peer_reports.find_report(process)->watermark;
        !may_have_discarded_log(view, process.node) && reported.generation == fork.generation) {
      watermark = std::max(watermark, reported);
    }
  }
  ForkBounds bounds;
  for (const GroupView& group : view.groups) {
    const bool has_recent_seal = group.is_sealed() && group.seal.value().epoch > watermark;
    ForkBounds own = has_recent_seal ? kUnknownForkBounds : ForkBounds{};
    for (const Member member : group.live) {
      own.merge(peer_reports.get_replication_report(member).fork_bounds);
    }
    if (own.last_common_epoch == Epoch{}) {
      own.last_common_epoch = watermark;
    }
    // A group that has just returned had no commit in the epochs of its outage.
    if (group.seal) {
      own.last_common_epoch =
          std::max(own.last_common_epoch, std::min(watermark, group.seal->resume_epoch));
    }
    bounds.merge(own);
  }
  return bounds;
}

std::ptrdiff_t count_disks(const PeerReportSet& peer_reports, const GroupView& group,
                           KeptEpochState state) {
  return std::ranges::count_if(group.list_counted_disks(), [&](Member member) {
    const NodeReport* report = peer_reports.find_report(member);
    if (report == nullptr || report->view != peer_reports.get_view().number) {
      return state == KeptEpochState::kPending;
    }
    // A bad disk may stay pending forever.
    return report->kept_epoch_state == state &&
           (state != KeptEpochState::kPending || !report->has_bad_disk);
  });
}

// A seal or a repaired disk can leave a group without a way to restore `kept`.
Epoch raise_kept_epoch(const PeerReportSet& peer_reports, Epoch kept) {
  Epoch epoch = kept;
  for (const GroupView& group : peer_reports.get_view().groups) {
    if (group.seal) {
      epoch = std::max({epoch, group.seal->epoch, group.seal->resume_epoch});
    }
    if (count_disks(peer_reports, group, KeptEpochState::kPassed) > 0 &&
        count_disks(peer_reports, group, KeptEpochState::kRestorable) == 0 &&
        count_disks(peer_reports, group, KeptEpochState::kPending) == 0) {
      epoch = std::max(epoch, Epoch{kept.generation, kept.number + 1});
    }
  }
  return epoch;
}

}  // namespace

bool keeps_only_common_epochs(const View& view) {
  const HistoryFork* fork = find_open_fork(view);
  return fork != nullptr && fork->bounds && fork->bounds->has_other_view;
}

// Any data node may have served through a declaration of its own, even if it is no quorum.
void record_declaration(const PeerReportSet& peer_reports, View& next) {
  const auto is_declared = [&](NodeId node) -> bool {
    return peer_reports.get_recovery_evidence().declared_stopped[node.value];
  };
  if (peer_reports.may_discard_views() ||
      std::ranges::any_of(peer_reports.get_view().topology.list_members(), is_declared)) {
    next.declaration_views.push_back(next.number);
  }
}

void plan_discarded_epochs(ViewBuilder& builder) {
  const PeerReportSet& peer_reports = builder.get_peer_reports();
  View& next = builder.get_next_view();
  record_declaration(peer_reports, next);
  if (peer_reports.may_discard_views()) {
    if (!std::exchange(next.is_discarding_epochs, true)) {
      next.forks.push_back({next.get_generation(), peer_reports.get_view().number, next.number});
    }
    for (const NodeId node : peer_reports.get_view().topology.list_processes()) {
      if ((peer_reports.get_node(node).report == nullptr ||
           peer_reports.get_recovery_evidence().declared_stopped[node.value]) &&
          std::ranges::count(next.excluded_processes, node) == 0) {
        next.excluded_processes.push_back(node);
      }
    }
    for (GroupView& group : next.groups) {
      group.term = group.has_ack_set() ? next.number : group.term;
    }
    return;
  }
  if (keeps_only_common_epochs(next)) {
    return;
  }
  // The copy of an admitted node is of the epoch after the kept one.
  if (next.last_kept_epoch && std::ranges::any_of(list_live_nodes(next), [&](Member member) {
        return !next.get_group(member.node).is_promoting &&
               !contains_member(peer_reports.get_view().get_group(member.node).live, member);
      })) {
    ++next.last_kept_epoch->number;
  }
  if (!next.is_discarding_epochs || builder.has_cause()) {
    return;
  }
  std::optional<Epoch> kept = next.last_kept_epoch
                                  ? raise_kept_epoch(peer_reports, *next.last_kept_epoch)
                                  : find_last_entered_epoch(peer_reports);
  if (const HistoryFork* fork = find_open_fork(next); kept && fork != nullptr && !fork->bounds) {
    const ForkBounds bounds = collect_fork_bounds(peer_reports, *fork);
    if (bounds.has_other_view) {
      kept = bounds.last_common_epoch.generation == fork->generation ? bounds.last_common_epoch
                                                                     : get_last_restart_epoch(next);
    }
    next.forks.back().bounds = bounds;
  }
  if (kept && std::exchange(next.last_kept_epoch, kept) != kept) {
    builder.add_cause(fmt::format("the generation ends with epoch {}", *kept));
  }
}

void close_fork(View& next, Epoch watermark, Epoch restart_epoch) {
  if (const HistoryFork* fork = find_open_fork(next); fork == nullptr || fork->bounds) {
    return;
  }
  if (restart_epoch <= watermark) {
    next.forks.pop_back();
  } else {
    next.forks.back().bounds = {watermark, /*has_unconfirmed_writes=*/true};
  }
}

bool is_kept_epoch_synced(const PeerReportSet& peer_reports) {
  const std::optional<Epoch>& kept = peer_reports.get_view().last_kept_epoch;
  // Waiting would not help then. The recovery falls back to the watermark if it must.
  if (kept && keeps_only_common_epochs(peer_reports.get_view()) &&
      (kept->generation < peer_reports.get_view().get_generation() ||
       raise_kept_epoch(peer_reports, *kept) != *kept)) {
    return true;
  }
  return kept && raise_kept_epoch(peer_reports, *kept) == *kept &&
         std::ranges::all_of(peer_reports.get_view().groups, [&](const GroupView& group) {
           if (group.is_offline()) {
             return group.seal.value().state != SealState::kSealing;
           }
           return group.primaries.empty() ||
                  (count_disks(peer_reports, group, KeptEpochState::kRestorable) > 0 &&
                   count_disks(peer_reports, group, KeptEpochState::kPending) == 0);
         });
}

}  // namespace tessdb

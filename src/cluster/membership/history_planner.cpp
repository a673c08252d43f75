#include "cluster/membership/history_planner.h"

#include <fmt/format.h>

#include "protocol/epoch_numbers.h"

namespace tessdb {
namespace {

// Returns std::nullopt until every group has started its term, or is sealed.
std::optional<Epoch> find_last_entered_epoch(const ClusterFacts& facts) {
  Epoch epoch = get_first_epoch(facts.get_view());
  for (const GroupView& group : facts.get_view().groups) {
    if (group.seal) {
      epoch = std::max({epoch, group.seal->epoch, group.seal->resume_epoch});
    }
    for (const Member member : group.live) {
      const WorkerReport& report = facts.get_replication_report(member);
      if (group.is_offline() || !report.is_started) {
        return std::nullopt;
      }
      epoch = std::max(epoch, report.start_epoch);
    }
  }
  return epoch;
}

std::ptrdiff_t count_disks(const ClusterFacts& facts, const GroupView& group,
                           KeptEpochState state) {
  return std::ranges::count_if(group.list_counted_disks(), [&](Member member) {
    const NodeReport* report = facts.find_report(member);
    if (report == nullptr || report->view != facts.get_view().number) {
      return state == KeptEpochState::kPending;
    }
    // A bad disk may stay pending forever.
    return report->kept_epoch_state == state &&
           (state != KeptEpochState::kPending || !report->has_bad_disk);
  });
}

// A seal or a repaired disk can leave a group without a way to restore `kept`.
Epoch raise_kept_epoch(const ClusterFacts& facts, Epoch kept) {
  Epoch epoch = kept;
  for (const GroupView& group : facts.get_view().groups) {
    if (group.seal) {
      epoch = std::max({epoch, group.seal->epoch, group.seal->resume_epoch});
    }
    if (count_disks(facts, group, KeptEpochState::kPassed) > 0 &&
        count_disks(facts, group, KeptEpochState::kRestorable) == 0 &&
        count_disks(facts, group, KeptEpochState::kPending) == 0) {
      epoch = std::max(epoch, Epoch{kept.generation, kept.number + 1});
    }
  }
  return epoch;
}

}  // namespace

// Any data node may have served through a declaration of its own, even if it is no quorum.
void record_declaration(const ClusterFacts& facts, View& next) {
  const auto is_declared = [&](NodeId node) -> bool {
    return facts.get_recovery_evidence().declared_stopped[node.value];
  };
  if (facts.may_discard_views() ||
      std::ranges::any_of(facts.get_view().topology.list_members(), is_declared)) {
    next.declaration_views.push_back(next.number);
  }
}

void plan_discarded_epochs(ViewDraft& draft) {
  const ClusterFacts& facts = draft.get_facts();
  View& next = draft.get_next_view();
  record_declaration(facts, next);
  if (facts.may_discard_views()) {
    next.is_discarding_epochs = true;
    for (const NodeId node : facts.get_view().topology.list_processes()) {
      if ((facts.get_node(node).report == nullptr ||
           facts.get_recovery_evidence().declared_stopped[node.value]) &&
          std::ranges::count(next.excluded_processes, node) == 0) {
        next.excluded_processes.push_back(node);
      }
    }
    for (GroupView& group : next.groups) {
      group.term = group.has_ack_set() ? next.number : group.term;
    }
    return;
  }
  // The copy of an admitted node is of the epoch after the kept one.
  if (next.last_kept_epoch && std::ranges::any_of(list_live_nodes(next), [&](Member member) {
        return !next.get_group(member.node).is_promoting &&
               !contains_member(facts.get_view().get_group(member.node).live, member);
      })) {
    ++next.last_kept_epoch->number;
  }
  if (!next.is_discarding_epochs || draft.has_cause()) {
    return;
  }
  const std::optional<Epoch> kept = next.last_kept_epoch
                                        ? raise_kept_epoch(facts, *next.last_kept_epoch)
                                        : find_last_entered_epoch(facts);
  if (kept && std::exchange(next.last_kept_epoch, kept) != kept) {
    draft.add_cause(fmt::format("the generation ends with epoch {}", *kept));
  }
}

bool is_kept_epoch_synced(const ClusterFacts& facts) {
  const std::optional<Epoch>& kept = facts.get_view().last_kept_epoch;
  return kept && raise_kept_epoch(facts, *kept) == *kept &&
         std::ranges::all_of(facts.get_view().groups, [&](const GroupView& group) {
           if (group.is_offline()) {
             return group.seal.value().state != SealState::kSealing;
           }
           return group.primaries.empty() ||
                  (count_disks(facts, group, KeptEpochState::kRestorable) > 0 &&
                   count_disks(facts, group, KeptEpochState::kPending) == 0);
         });
}

}  // namespace tessdb

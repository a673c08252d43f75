#include "testing/sim/cluster_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/membership/history_planner.h"
#include "cluster/membership/quorum.h"
#include "cluster/membership/view_delta.h"
#include "cluster/replication/messages.h"
#include "engine/transaction/transaction_messages.h"
#include "protocol/admin_messages.h"
#include "protocol/epoch_numbers.h"
#include "protocol/local_messages.h"

namespace tessdb::sim {

std::size_t count_started_groups(const View& view) {
  return std::ranges::count(view.groups, false, &GroupView::is_vacant);
}

ClusterMonitor::ClusterMonitor(Simulation& simulation) : simulation_(simulation) {
  simulation.add_observer([this](const FrameEvent& event) {
    if ((get_family(event.frame.type) == MessageFamily::kLocal ||
         event.frame.type == AdminRequest::kType || event.frame.type == ChosenView::kType ||
         event.frame.type == ViewDelta::kType) &&
        event.receiver.actor_index <= kFirstWorkerActor) {
      observe_frame(event);
    } else if (const auto epochs = event.decode_as<EpochNotification>()) {
      // The epoch before the first one of a generation is empty.
      if (const Epoch durable = epochs->durable;
          is_forked(durable.generation) &&
          durable >= get_first_epoch(get_view(), durable.generation)) {
        record_durable_epoch(durable);
        check_durable_epochs();
      }
    } else if (const auto reply = event.decode_as<AdminReply>(); reply && !reply->status.is_ok()) {
      std::erase_if(declared_nodes_,
                    [&](const auto& entry) { return entry.second == reply->request_id; });
    } else if (get_family(event.frame.type) == MessageFamily::kReplication) {
      count_log_bytes(event);
      if (const auto start = event.decode_as<StreamStart>(); start && start->copy_bytes) {
        copy_bytes_[start->header.partition] = *start->copy_bytes;
      }
    } else if (get_family(event.frame.type) == MessageFamily::kTransaction) {
      check_last_view<Vote, Handoff, Resolution, CommitAcknowledgement>(event);
    }
  });
}

const View* ClusterMonitor::find_installed_view(NodeId node) const {
  const auto number = installed_views_.find(node);
  const auto view = number == installed_views_.end() ? views_.end() : views_.find(number->second);
  return view == views_.end() ? nullptr : &view->second;
}

bool ClusterMonitor::is_live(NodeId node) const {
  return !views_.empty() && get_view().topology.has_process(node) && simulation_.is_running(node) &&
         get_node_state(get_view(), {node, simulation_.get_incarnation(node)}) == NodeState::kLive;
}

bool ClusterMonitor::is_suspended(NodeId node) const {
  return find_member(get_view().get_group(node).suspended, node) != nullptr;
}

ClusterMonitor::ServiceState ClusterMonitor::get_service_state(NodeId node) const {
  if (!simulation_.is_running(node)) {
    return {};
  }
  const auto entry = service_states_.find({node, simulation_.get_incarnation(node)});
  return entry == service_states_.end() ? ServiceState{} : entry->second;
}

Epoch ClusterMonitor::get_durable_epoch() const {
  return durable_epoch_by_generation_.empty() ? Epoch{}
                                              : durable_epoch_by_generation_.rbegin()->second;
}

std::uint64_t ClusterMonitor::get_copy_bytes(PartitionId partition) const {
  const auto entry = copy_bytes_.find(partition);
  return entry == copy_bytes_.end() ? 0 : entry->second;
}

void ClusterMonitor::discard_history(ViewNumber last_common_view, Epoch last_common_epoch) {
  views_.erase(views_.upper_bound(last_common_view), views_.end());
  chosen_views_.clear();
  std::erase_if(durable_epoch_by_generation_,
                [&](const auto& entry) { return entry.second > last_common_epoch; });
  durable_epoch_by_generation_[last_common_epoch.generation] = last_common_epoch;
}

void ClusterMonitor::report_violation(std::string description) {
  if (violation_.is_ok()) {
    spdlog::error("violation: {}", description);
    violation_ = Status(ErrorCode::kFailedPrecondition, std::move(description));
  }
}

bool ClusterMonitor::is_running(Member member) const {
  return simulation_.is_running(member.node) &&
         simulation_.get_incarnation(member.node) == member.incarnation;
}

void ClusterMonitor::record_exit(NodeId node) {
  if (const auto entry = closed_processes_.extract(node)) {
    exited_processes_.insert(entry.mapped());
    for (auto& [group, witnesses] : closing_witnesses_) {
      witnesses.erase(entry.mapped());
    }
  }
}

bool ClusterMonitor::has_unsaved_witness_exit(GroupId group) const {
  const auto entry = closing_witnesses_.find(group);
  return entry != closing_witnesses_.end() && !entry->second.empty();
}

void ClusterMonitor::record_witness_coverage(GroupId group, TimePoint commit_time) {
  std::map<Member, TimePoint>& witnesses = closing_witnesses_[group];
  for (auto& [witness, end_time] : witnesses) {
    if (!is_running(witness)) {
      end_time = std::min(end_time, simulation_.get_time());
    }
  }
  std::erase_if(witnesses, [&](const auto& entry) { return entry.second < commit_time; });
}

bool ClusterMonitor::has_saved_logs(Member member) const {
  return exited_processes_.contains(member) && !faulty_disks_.contains(member.node) &&
         !declared_nodes_.contains(member.node);
}

template <typename... M>
void ClusterMonitor::check_last_view(const FrameEvent& event) {
  const auto lacks_view = [](const auto& message) {
    return message && message->last_view == ViewNumber{};
  };
  // A worker declines steps before its first view.
  if (const auto vote = event.decode_as<Vote>(); vote && vote->kind == VoteKind::kRetry) {
    return;
  }
  if ((lacks_view(event.decode_as<M>()) || ...)) {
    report_violation(fmt::format("P3: a message of type {:#06x} from node {} names no view",
                                 static_cast<unsigned>(event.frame.type), event.sender.node));
  }
}

// Each replication message starts with its partition.
void ClusterMonitor::count_log_bytes(const FrameEvent& event) {
  const auto partition = Decoder(event.frame.payload).read<PartitionId>();
  if (has_view() && partition.value < get_view().topology.get_partition_count() &&
      !get_view().get_group(partition).list_witness_sets().empty()) {
    received_log_bytes_[get_view().topology.get_group(partition)][event.receiver.node] +=
        event.frame.payload.size();
  }
}

std::optional<std::string> ClusterMonitor::expand_delta(const Frame& frame,
                                                        MessageType type) const {
  if (frame.type != ViewDelta::kType) {
    return std::nullopt;
  }
  const ViewDelta delta = decode<ViewDelta>(frame.payload).value();
  const auto base = views_.find(delta.base.view);
  return delta.type == type && base != views_.end() ? expand_view_delta(base->second, delta)
                                                    : std::nullopt;
}

void ClusterMonitor::observe_frame(const FrameEvent& event) {
  const Member member{event.receiver.node, simulation_.get_incarnation(event.receiver.node)};
  if (const auto install = event.decode_as<InstallView>()) {
    installed_views_[member.node] = install->view.number;
    // The workers of a successor get the view with their own count.
    if (const Member* listed = find_member(install->view, member.node);
        listed == nullptr || *listed == member) {
      record_view(install->view);
    }
  } else if (const auto close = event.decode_as<CloseLogs>()) {
    closed_processes_[member.node] = close->ends_generation ? Member{} : member;
    closed_views_[member] = installed_views_[member.node];
    if (!close->ends_generation && has_view()) {
      for (GroupId group; group.value < get_view().groups.size(); ++group.value) {
        if (contains_member(get_view().groups[group.value].list_log_holders(), member)) {
          closing_witnesses_[group].try_emplace(member, kNever);
        }
      }
    }
  } else if (const auto chosen = event.decode_as<ChosenView>()) {
    chosen_views_.try_emplace(chosen->proposal.view.number, chosen->proposal.view);
  } else if (const auto payload = expand_delta(event.frame, ChosenView::kType)) {
    observe_frame({event.sender, event.receiver, {ChosenView::kType, *payload}});
  } else if (const auto serving = event.decode_as<ServingUpdate>()) {
    service_states_[member].is_serving = serving->is_serving;
  } else if (const auto report = event.decode_as<WorkerReport>()) {
    if (report->has_lost_data) {
      failed_restores_.insert(member);
    }
    if (report->log_state >= LogState::kBlocked || report->has_lost_data) {
      unusable_nodes_.insert(member.node);
    }
    if (report->log_state == LogState::kUnusable &&
        get_view().get_group(member.node).is_promoting && is_live(member.node) &&
        replicas_.contains(member)) {
      failed_restores_.insert(member);
    }
    for (const GroupId group : report->overflowed_groups) {
      if (received_log_bytes_[group][member.node] >=
          simulation_.get_config().replication.min_witness_log_bytes) {
        record_overflow(group, member);
      }
    }
  } else if (const auto stored = event.decode_as<StoredWitnessLog>();
             stored && member.node == kArbitratorId) {
    record_stored_log(member, *stored);
  } else if (const auto request = event.decode_as<AdminRequest>()) {
    if (const auto* declaration = std::get_if<DeclareStoppedCommand>(&request->command);
        declaration != nullptr && !declaration->is_dry_run) {
      has_seen_declaration_ = true;
      for (const NodeId node : declaration->nodes) {
        declared_nodes_.emplace(node, request->request_id);
      }
    }
  } else if (const auto epochs = event.decode_as<EpochUpdate>()) {
    service_states_[member].accepts_writes = epochs->write_refusal.is_ok();
    // While a declaration ends a generation, its epochs become durable for the recovery alone. Only
    // those that reach a client count then.
    if (!is_forked(epochs->durable.generation)) {
      record_durable_epoch(epochs->durable);
    }
  }
  check_durable_epochs();
}

void ClusterMonitor::record_view(const View& view) {
  // The cause of a recovery may be in a view that was chosen, but that no worker has installed.
  while (!chosen_views_.empty() && chosen_views_.begin()->first < view.number) {
    record_view(chosen_views_.extract(chosen_views_.begin()).mapped());
  }
  const auto [entry, is_new] = views_.try_emplace(view.number, view);
  if (entry->second != view) {
    report_violation(fmt::format("P5: two different views have number {}", view.number));
  }
  if (!is_new) {
    return;
  }
  check_witness_rule(view);
  check_lost_nodes(view);
  check_ack_sets(view);
  if (entry != views_.begin()) {
    record_view_change(std::prev(entry)->second, view);
  }
  if (view.get_generation() == get_view().get_generation()) {
    for (const GroupView& group : view.groups) {
      std::set<std::vector<Member>>& live_sets = live_sets_[&group - view.groups.data()];
      if (!group.is_promoting && view.number == get_view().number) {
        live_sets.clear();
      }
      live_sets.insert(group.live);
      // A process that is promoted from its disk has no rows until the promotion is complete.
      if (!group.is_promoting) {
        replicas_.insert(group.live.begin(), group.live.end());
      }
    }
  }
}

void ClusterMonitor::record_view_change(const View& previous, const View& view) {
  const bool is_recovery = previous.get_generation() != view.get_generation();
  const std::uint32_t increment = view.number.value - previous.number.value;
  if (increment <= (is_recovery ? 2 : 1) || increment == kMaxUnsyncedViewCount + 2) {
    if (is_recovery) {
      check_recovery_cause(previous, view);
    }
    // A process that is admitted again has its rows again.
    std::erase_if(failed_restores_, [&](Member member) {
      return is_recovery || (find_member(previous, member.node) == nullptr &&
                             find_member(view, member.node) != nullptr);
    });
  }
  if (is_recovery) {
    replicas_.clear();
  }
  std::erase_if(exited_processes_, [&](Member member) {
    const Member* listed = find_member(get_view(), member.node);
    return listed == nullptr || *listed != member;
  });
  std::erase_if(overflowed_witnesses_, [&](const auto& entry) {
    return get_view().groups[entry.first.value].list_witness_sets().empty();
  });
  std::erase_if(received_log_bytes_, [&](const auto& entry) {
    return get_view().groups[entry.first.value].list_witness_sets().empty();
  });
  // check_ack_sets has shown that a group had to do without witnesses.
  std::erase_if(replicas_, [&](Member member) {
    const GroupView& group = get_view().get_group(member.node);
    return group.list_witness_sets().empty() && !contains_member(group.live, member);
  });
  std::erase_if(replicas_, [&](Member member) {
    return failed_restores_.contains(member) && !has_rows(member);
  });
}

void ClusterMonitor::record_overflow(GroupId group, Member witness) {
  std::vector<Member>& members = overflowed_witnesses_[group][witness];
  for (const WitnessSet& set : get_view().groups[group.value].list_witness_sets()) {
    if (members.empty() && contains_member(set.members, witness)) {
      members = set.members;
    }
  }
}

bool ClusterMonitor::has_exceeded_witness_log(GroupId group) const {
  const auto witnesses = overflowed_witnesses_.find(group);
  const auto has_kept_records = [&](Member member) {
    return is_running(member) && !witnesses->second.contains(member) &&
           contains_member(get_view().groups[group.value].list_log_holders(), member);
  };
  return witnesses != overflowed_witnesses_.end() &&
         std::ranges::any_of(witnesses->second, [&](const auto& entry) {
           return std::ranges::none_of(entry.second, has_kept_records);
         });
}

void ClusterMonitor::record_stored_log(Member arbitrator, const StoredWitnessLog& stored) {
  if (std::exchange(restored_arbitrator_, arbitrator) != arbitrator) {
    restored_coverages_.clear();
  }
  if (stored.tail && stored.tail->header.coverage) {
    restored_coverages_[stored.partition] = *stored.tail->header.coverage;
  }
}

// The files of a data node do not count: no process can prove where its log ended.
bool ClusterMonitor::has_whole_log(const View& view, GroupId group, Member witness) const {
  const auto is_covered = [&](PartitionId partition) {
    const auto entry = restored_coverages_.find(partition);
    return entry != restored_coverages_.end() && entry->second.incarnation == witness.incarnation &&
           entry->second.last_term >= view.groups[group.value].term;
  };
  return is_running(witness) || has_saved_logs(witness) ||
         (witness.node == kArbitratorId && !declared_nodes_.contains(kArbitratorId) &&
          is_running(restored_arbitrator_) &&
          std::ranges::all_of(view.topology.list_partitions(group), is_covered));
}

bool ClusterMonitor::has_rows(Member member) const {
  if (has_saved_logs(member)) {
    return !failed_restores_.contains(member);
  }
  return is_running(member) && !(failed_restores_.contains(member) &&
                                 simulation_.sum_metrics(member.node)["failed_restores_total"] > 0);
}

// It does not matter whether `view` still lists the survivor, except where nothing can hold the log
// that it lacks: after the loss of all its witnesses, and beyond the size limit of that log.
bool ClusterMonitor::has_survivor(const View& view, const GroupView& group) const {
  // Together, these have every commit.
  const auto has_member_with_rows = [&](const std::vector<Member>& set) {
    return std::ranges::any_of(set, [&](Member member) { return has_rows(member); });
  };
  if (group.is_promoting &&
      std::ranges::all_of(live_sets_.at(&group - view.groups.data()), has_member_with_rows)) {
    return true;
  }
  const GroupId group_id{static_cast<std::uint16_t>(&group - view.groups.data())};
  const bool has_witness_log =
      std::ranges::all_of(group.list_witness_sets(), [&](const WitnessSet& set) {
        return std::ranges::any_of(
            set.members, [&](Member member) { return has_whole_log(view, group_id, member); });
      });
  const auto has_usable_disk = [&](NodeId node) {
    return !unusable_nodes_.contains(node) && !declared_nodes_.contains(node);
  };
  // A process that had begun to exit before it became a first witness has no record of the group.
  const auto has_followed = [&](Member witness) {
    const auto closed = closed_views_.find(witness);
    return closed == closed_views_.end() ||
           closed->second >= group.list_witness_sets().front().term;
  };
  if (has_witness_log && !group.witnesses.empty() &&
      std::ranges::any_of(group.list_witness_sets().front().members, has_followed) &&
      std::ranges::any_of(view.topology.list_members(group_id), has_usable_disk)) {
    return true;
  }
  return std::ranges::any_of(replicas_, [&](Member member) {
    if (!view.topology.is_member(member.node) || &view.get_group(member.node) != &group ||
        !has_rows(member)) {
      return false;
    }
    return (has_witness_log && !has_exceeded_witness_log(view.topology.get_group(member.node))) ||
           (contains_member(group.live, member) && !group.is_promoting);
  });
}

void ClusterMonitor::check_recovery_cause(const View& previous, const View& view) {
  if (!declared_nodes_.empty() && get_last_restart_epoch(view) == previous.last_kept_epoch) {
    return;  // A declaration ends the generation with the last epoch that has commits.
  }
  if (has_seen_declaration_ && keeps_only_common_epochs(previous)) {
    return;  // The declared processes have served.
  }
  if (std::ranges::all_of(previous.groups, [&](const GroupView& group) {
        return !group.has_ack_set() || group.primaries.empty() || has_survivor(previous, group);
      })) {
    report_violation(fmt::format(
        "P1: view {} starts a cluster recovery although a node of each group has survived",
        view.number));
  }
}

void ClusterMonitor::check_witness_rule(const View& view) {
  for (const GroupView& group : view.groups) {
    const auto is_live = [&](Member member) { return is_live_process(view, member); };
    if (!std::ranges::all_of(group.witnesses, is_live)) {
      report_violation(fmt::format("P5: view {} has a witness that is no voter", view.number));
    }
    if (group.witnesses.empty() && !group.is_sealed() &&
        (group.is_promoting || !group.suspended.empty())) {
      report_violation(fmt::format("P1: view {} suspends a node without witnesses", view.number));
    }
  }
}

void ClusterMonitor::check_lost_nodes(const View& view) {
  if (view.number != get_view().number) {
    return;
  }
  for (const NodeId node : view.lost_nodes) {
    if (!unusable_nodes_.contains(node) && !declared_nodes_.contains(node) &&
        !declared_nodes_.contains(kArbitratorId)) {
      report_violation(
          fmt::format("P1: view {} gives up node {} without a cause", view.number, node));
    }
  }
  const auto is_admitted = [&](NodeId node) {
    return node != kArbitratorId && view.live_since[node.value] == view.number &&
           !view.get_group(node).is_promoting;
  };
  std::erase_if(unusable_nodes_, is_admitted);
  std::erase_if(declared_nodes_, [&](const auto& entry) { return is_admitted(entry.first); });
}

// The loss of an ack set must be the loss of the arbitrator, or of every node of some group that
// has its rows in memory or on disk.
void ClusterMonitor::check_ack_sets(const View& view) {
  for (const GroupView& group : view.groups) {
    const std::vector<Member> ack_set = group.get_ack_set();
    const auto can_survive_ack_set = [&](NodeId node) {
      return find_member(ack_set, node) == nullptr && view.live_since[node.value] != kNeverLive &&
             std::ranges::count(view.lost_nodes, node) == 0;
    };
    const auto is_sufficient = [&](Member member) {
      return member.node == kArbitratorId ||
             std::ranges::none_of(view.topology.list_peers(member.node), can_survive_ack_set);
    };
    if (!group.primaries.empty() && !group.is_offline() &&
        std::ranges::none_of(ack_set, is_sufficient)) {
      report_violation(
          fmt::format("P1: view {} lets group {} commit without a whole group or the arbitrator",
                      view.number, &group - view.groups.data()));
    }
  }
}

bool ClusterMonitor::is_forked(std::uint32_t generation) const {
  return has_view() &&
         std::ranges::count(get_view().forks, generation, &HistoryFork::generation) > 0;
}

void ClusterMonitor::record_durable_epoch(Epoch epoch) {
  Epoch& durable = durable_epoch_by_generation_[epoch.generation];
  durable = std::max(durable, epoch);
}

void ClusterMonitor::check_durable_epochs() {
  for (const auto& [generation, epoch] : durable_epoch_by_generation_) {
    if (epoch.number != 0 && !views_.empty() &&
        (is_epoch_lost(get_view().restart_epochs, epoch) || is_epoch_forked(get_view(), epoch))) {
      report_violation(
          fmt::format("P2: view {} discards the durable epoch {}", get_view().number, epoch));
    }
  }
}

}  // namespace tessdb::sim

// Applies the planner to random peer reports, and checks the rules that every view change must
// keep.

#include <gtest/gtest.h>

#include <random>

#include "cluster/membership/test_peer_reports.h"
#include "protocol/admin_messages.h"

namespace tessdb {
namespace {

void apply_random_event(TestPeerReports& peer_reports, std::mt19937& random) {
  const auto draw_node = [&] {
    return static_cast<std::uint16_t>(random() % peer_reports.get_view().topology.nodes.size());
  };
  const std::uint16_t node = draw_node();
  const auto fault = static_cast<Fault>(1 + random() % 4);
  const std::vector<std::function<void()>> events{
      [&] { peer_reports.silence_node(node, draw_node(), fault); },
      [&] { peer_reports.report_suspicion(draw_node(), node, fault); },
      [&] { peer_reports.set_answering(node, true); },
      [&] { peer_reports.report_ready(node); },
      [&] { peer_reports.get_replication(node).is_started = true; },
      [&] { peer_reports.restart_node(node); },
      [&] { peer_reports.get_replication(node).log_state = static_cast<LogState>(random() % 6); },
      [&] {
        peer_reports.get_report(node).is_draining = true;
        peer_reports.report_switchable(node);
      },
      [&] { peer_reports.get_report(node).has_bad_disk = true; },
      [&] { peer_reports.get_replication(node).needs_new_term = true; },
      [&] { peer_reports.report_backfill(node); },
      [&] { peer_reports.get_replication(node).has_lost_data = node != kArbitratorId.value; }};
  events[std::discrete_distribution<>({6, 6, 8, 16, 8, 1, 8, 1, 1, 1, 8, 1})(random)]();
}

// Until a record of the current witnesses' term is committed, a promotion needs every earlier set.
void check_witness_sets(const PeerReportSet& peer_reports, const View& view,
                        const GroupView& previous, const GroupView& group) {
  const std::vector<WitnessSet> sets = group.list_witness_sets();
  for (const WitnessSet& previous_set : previous.list_witness_sets()) {
    const auto set = std::ranges::find(sets, previous_set.term, &WitnessSet::term);
    ASSERT_NE(set, sets.end());
    for (const Member member : previous_set.members) {
      EXPECT_EQ(contains_member(set->members, member),
                get_node_state(view, member) != NodeState::kJoining &&
                    (set->term == group.witness_term || member == view.arbitrator ||
                     !peer_reports.get_node(member.node).is_replaced));
    }
  }
}

bool has_safe_witnesses(const View& view, const GroupView& group) {
  return group.is_witnessed_by_arbitrator() ||
         std::ranges::any_of(view.groups, [&](const GroupView& other) {
           return other.live.size() == view.topology.list_members({0}).size() &&
                  contains_members(group.witnesses, other.live);
         });
}

// A node does not count if it has reported that only a copy can restore it.
void check_ack_set(const PeerReportSet& peer_reports, const View& view, const GroupView& group) {
  const View& previous = peer_reports.get_view();
  const std::vector<Member> ack_set = group.get_ack_set();
  const auto is_covered = [&](NodeId node) {
    return find_member(ack_set, node) != nullptr ||
           (std::ranges::count(view.lost_nodes, node) > 0 &&
            (std::ranges::count(previous.lost_nodes, node) > 0 ||
             peer_reports.find_log_state({node, peer_reports.get_node(node).incarnation}) ==
                 LogState::kUnusable));
  };
  EXPECT_TRUE(group.is_offline() || group.is_witnessed_by_arbitrator() ||
              std::ranges::any_of(ack_set, [&](Member member) {
                return std::ranges::all_of(view.topology.list_peers(member.node), is_covered);
              }));
}

void check_witness_rules(const PeerReportSet& peer_reports, const View& view,
                         const GroupView& previous, const GroupView& group) {
  for (const Member witness : group.witnesses) {
    EXPECT_TRUE(is_live_process(view, witness));
  }
  EXPECT_TRUE(group.witnesses == previous.witnesses || group.witnesses.empty() ||
              group.witness_term == view.number);
  if (group.live.size() == view.topology.list_members({0}).size()) {
    EXPECT_TRUE(group.list_witness_sets().empty());
    return;
  }
  const NodeReport* arbitrator = peer_reports.find_report(view.arbitrator);
  if (arbitrator != nullptr && !arbitrator->is_draining && !group.is_offline() &&
      !group.suspended.empty()) {
    EXPECT_TRUE(has_safe_witnesses(view, group) ||
                std::ranges::none_of(group.suspended, [&](Member member) {
                  return peer_reports.find_report(member) != nullptr &&
                         !has_suspicion(*arbitrator, member.node, Fault::kStopped);
                }));
  }
  if (group.witnesses.empty()) {
    EXPECT_TRUE((previous.witnesses.empty() || view.groups.size() == 1) && !group.is_promoting);
    return;
  }
  if (std::ranges::none_of(previous.live, [&](Member member) {
        return peer_reports.get_replication_report(member).is_started;
      })) {
    check_witness_sets(peer_reports, view, previous, group);
  }
}

void check_group_change(const PeerReportSet& peer_reports, const View& view,
                        const GroupView& previous, const GroupView& group) {
  check_witness_rules(peer_reports, view, previous, group);
  check_ack_set(peer_reports, view, group);
  EXPECT_TRUE(group == previous || group.term == view.number);
  EXPECT_FALSE(group.list_counted_disks().empty());
  EXPECT_TRUE(!group.is_promoting || group.live.size() == 1);
  EXPECT_TRUE(std::ranges::any_of(previous.get_ack_set(), [&](Member member) {
    return contains_member(group.get_ack_set(), member);
  }));
  if (!contains_members(group.live, previous.live)) {
    EXPECT_TRUE(std::ranges::any_of(
        group.live, [&](Member member) { return peer_reports.find_report(member) != nullptr; }));
  }
  for (const Member member : previous.get_replicas()) {
    EXPECT_TRUE(view.groups.size() == 1 || peer_reports.has_lost_memory(member) ||
                contains_member(group.get_replicas(), member));
  }
  for (const auto& [member, term] : group.suspension_terms) {
    const bool has_served = !previous.is_promoting && contains_member(previous.live, member);
    EXPECT_EQ(term, has_served ? view.number : previous.get_suspension_term(member));
  }
}

TEST(ViewInvariantsTest, HoldForRandomPeerReports) {
  int promotion_count = 0;
  for (unsigned seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    TestPeerReports peer_reports(1 + seed % 4, 2 + seed / 4 % 2);
    for (int step = 0; step < 40 && !find_lost_group(peer_reports.collect_peer_reports()); ++step) {
      for (unsigned event_count = 1 + random() % 4; event_count > 0; --event_count) {
        apply_random_event(peer_reports, random);
      }
      const std::optional<Proposal> proposal = plan_view(peer_reports.collect_peer_reports());
      if (!proposal) {
        continue;
      }
      const View& view = proposal->view;
      SCOPED_TRACE(fmt::format("seed {}: {} -> {}", seed, format_groups(peer_reports.get_view()),
                               format_groups(view)));
      ASSERT_TRUE(is_well_formed(view));
      EXPECT_NE(find_member(view.get_group(view.leader).live, view.leader), nullptr);
      for (std::size_t index = 0; index < view.groups.size(); ++index) {
        check_group_change(peer_reports.collect_peer_reports(), view,
                           peer_reports.get_view().groups[index], view.groups[index]);
        promotion_count += view.groups[index].is_promoting;
      }
      peer_reports.install_view(view);
    }
  }
  EXPECT_GT(promotion_count, 100);
}

// Reports what the workers of `group_id` achieve while every process runs and every link works.
// Work that needs an answer from a restarted process never ends.
void report_progress(TestPeerReports& peer_reports, GroupId group_id) {
  const View& view = peer_reports.get_view();
  const GroupView& group = view.groups[group_id.value];
  const auto is_running = [&](Member member) {
    return peer_reports.get_member(member.node.value) == member;
  };
  const bool has_answer = std::ranges::any_of(group.witnesses, is_running);
  const bool has_log = std::ranges::all_of(group.list_witness_sets(), [&](const WitnessSet& set) {
    return std::ranges::any_of(set.members, is_running);
  });
  const bool has_all_answers = std::ranges::all_of(group.list_log_holders(), is_running);
  const LogState failed_state = has_all_answers ? LogState::kUnusable : LogState::kBlocked;
  const LogState fetched_state =
      has_log ? LogState::kCurrent : (has_answer ? failed_state : LogState::kFarBehind);
  const bool commits = !group.is_offline() &&
                       std::ranges::all_of(group.get_ack_set(), is_running) &&
                       (has_log || !group.is_promoting);
  for (const NodeId node : view.topology.list_members(group_id)) {
    const bool is_live = contains_member(group.live, peer_reports.get_member(node.value));
    WorkerReport& report = peer_reports.get_replication(node.value);
    report.is_started = is_live && commits;
    report.is_at_seal = group.is_sealed();
    report.log_state = commits || group.is_sealed() || (is_live && !group.is_promoting)
                           ? LogState::kCurrent
                           : fetched_state;
    peer_reports.get_report(node.value).is_return_durable = commits;
    if (commits && !is_live) {
      peer_reports.report_ready(node.value);
    }
  }
  if (group.is_offline() && has_log) {
    for (PartitionSeal copy : group.seal.value().partitions) {
      copy.epoch = {1, 1};
      peer_reports.get_report(view.get_primary(copy.holder).value).sealed_logs.push_back(copy);
    }
  }
}

bool is_healthy(const View& view) {
  return std::ranges::all_of(view.topology.list_groups(),
                             [&](GroupId group) { return is_group_complete(view, group); });
}

TEST(ViewInvariantsTest, RunningProcessesReachAHealthyViewOrAClusterRecovery) {
  constexpr int kMaxViewCount = 30;
  int recovery_count = 0;
  int healthy_count = 0;
  for (unsigned seed = 0; seed < 4000; ++seed) {
    std::mt19937 random(seed);
    TestPeerReports peer_reports(1 + seed % 3, 2 + seed / 3 % 2);
    for (unsigned step = random() % 40;
         step > 0 && !find_lost_group(peer_reports.collect_peer_reports()); --step) {
      peer_reports.change_view();
      for (unsigned event_count = 1 + random() % 4; event_count > 0; --event_count) {
        apply_random_event(peer_reports, random);
      }
    }
    for (const NodeId node : peer_reports.get_view().topology.list_processes()) {
      peer_reports.set_answering(node.value, true);
      if (random() % 6 == 0) {
        peer_reports.restart_node(node.value);
      }
    }
    peer_reports.install_view(peer_reports.get_view());
    for (int view_count = 0; !is_healthy(peer_reports.get_view()); ++view_count) {
      SCOPED_TRACE(fmt::format("seed {}: {}", seed, format_groups(peer_reports.get_view())));
      for (const GroupId group : peer_reports.get_view().topology.list_groups()) {
        report_progress(peer_reports, group);
      }
      const PeerReportSet collected = peer_reports.collect_peer_reports();
      const Responders responders = collected.get_responders();
      ASSERT_TRUE(is_recovery_quorum(peer_reports.get_view(), responders,
                                     collected.get_recovery_evidence()));
      if (find_lost_group(collected)) {
        ++recovery_count;
        break;
      }
      ASSERT_FALSE(may_miss_provisional_view(peer_reports.get_view(), responders));
      ASSERT_NE(peer_reports.change_view(), "unchanged");
      ASSERT_LT(view_count, kMaxViewCount);
      healthy_count += is_healthy(peer_reports.get_view());
    }
  }
  EXPECT_GT(recovery_count, 50);
  EXPECT_GT(healthy_count, 1000);
}

}  // namespace
}  // namespace tessdb

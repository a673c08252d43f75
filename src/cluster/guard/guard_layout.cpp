#include "cluster/guard/guard_layout.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace tessdb {
namespace {

// A collector has a link to each node of its section, and to two collectors of each other section.
// The sum is lowest with this many sections.
std::size_t count_sections(std::size_t node_count, std::size_t max_section_node_count) {
  if (node_count <= max_section_node_count) {
    return 1;
  }
  return std::max<std::size_t>(std::lround(std::sqrt(node_count / 2.0)),
                               1 + (node_count - 1) / max_section_node_count);
}

std::vector<Member> choose_collectors(const View& view, const std::vector<GroupId>& groups) {
  std::vector<Member> candidates;
  for (const GroupId id : groups) {
    if (const GroupView& group = view.groups[id.value];
        !group.is_offline() && !group.is_promoting) {
      candidates.insert(candidates.end(), group.live.begin(), group.live.end());
    }
  }
  // A node gives up its primaries when its machine is slow.
  const auto is_slow = [&](Member member) {
    return std::ranges::count(view.get_group(member.node).primaries, member.node) == 0;
  };
  if (std::ssize(candidates) - std::ranges::count_if(candidates, is_slow) >= 2) {
    std::erase_if(candidates,
                  [&](Member member) { return member.node != view.leader && is_slow(member); });
  }
  if (candidates.size() < 2) {
    return candidates;
  }
  const Member* leader = find_member(candidates, view.leader);
  const Member first = leader != nullptr ? *leader : candidates.front();
  std::erase(candidates, first);
  // The neighbours of the leader are its witnesses and successors, so the search starts far away.
  std::rotate(candidates.begin(), candidates.begin() + std::ssize(candidates) / 2,
              candidates.end());
  const auto count_shared_risks = [&](Member member) {
    const Topology& topology = view.topology;
    const auto is_first_replica = [&](Member replica) {
      return view.get_group(replica.node).live.front() == replica;
    };
    return std::tuple(topology.get_description(member.node).failure_domain ==
                          topology.get_description(first.node).failure_domain,
                      topology.get_group(member.node) == topology.get_group(first.node),
                      is_first_replica(member) == is_first_replica(first));
  };
  return {first, std::ranges::min(candidates, {}, count_shared_risks)};
}

}  // namespace

std::size_t GuardLayout::find_section(GroupId group) const {
  const auto section = std::ranges::find_if(sections, [&](const GuardSection& candidate) {
    return std::ranges::binary_search(candidate.groups, group);
  });
  return section == sections.end() ? 0 : section - sections.begin();
}

GuardLayout plan_guard_layout(const View& view, const ReplicationSettings& settings) {
  const std::vector<GroupId> groups = view.topology.list_groups();
  GuardLayout layout;
  layout.is_direct = std::cmp_less_equal(std::ranges::count_if(view.groups, must_be_live),
                                         settings.max_direct_guard_groups);
  const std::size_t section_count =
      count_sections(view.topology.list_members().size(), settings.max_guard_section_nodes);
  layout.sections.resize(layout.is_direct ? 1 : std::min(section_count, groups.size()));
  for (std::size_t index = 0; index < groups.size(); ++index) {
    GuardSection& section = layout.sections[index * layout.sections.size() / groups.size()];
    section.groups.push_back(groups[index]);
    section.node_count += view.groups[groups[index].value].live.size();
  }
  if (!layout.is_direct) {
    for (GuardSection& section : layout.sections) {
      section.collectors = choose_collectors(view, section.groups);
    }
  }
  return layout;
}

Duration get_collector_interval(std::size_t link_count, const ReplicationSettings& settings) {
  constexpr Duration kMaxHarmlessInterval = 500us;
  const Duration interval = link_count * settings.guard_interval_per_node;
  return std::max(interval, std::min(2 * interval, kMaxHarmlessInterval));
}

std::vector<std::vector<NodeId>> list_other_ack_sets(const View& view, NodeId node) {
  const std::vector<Member> own_ack_set = view.get_group(node).get_ack_set();
  const auto is_own = [&](NodeId other) { return find_member(own_ack_set, other) != nullptr; };
  std::vector<std::vector<NodeId>> ack_sets;
  for (const GroupView& group : view.groups) {
    std::vector<NodeId> nodes;
    for (const Member member : group.get_ack_set()) {
      if (member.node != kArbitratorId) {
        nodes.push_back(member.node);
      }
    }
    if (can_commit(group) && std::ranges::none_of(nodes, is_own)) {
      ack_sets.push_back(std::move(nodes));
    }
  }
  return ack_sets;
}

}  // namespace tessdb

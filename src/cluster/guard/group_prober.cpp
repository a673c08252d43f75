#include "cluster/guard/group_prober.h"

#include <limits>

namespace tessdb {
namespace {

// After this time, a round also probes the witnesses of a group.
constexpr Duration kLateTimeout = 1ms;
// After this time, it also probes control threads, and the groups of a silent section.
constexpr Duration kSilentTimeout = 10ms;
// For this long, later rounds do so at once.
constexpr Duration kStageDuration = 100ms;
// If the collectors fail, all workers probe all nodes, so their rounds must be rarer.
constexpr int kFallbackIntervalFactor = 8;
// More would save a write at most a quarter of a round trip.
constexpr int kRoundsPerRoundTrip = 2;
constexpr GuardNumber kNotAwaited = std::numeric_limits<GuardNumber>::max();

}  // namespace

GroupProber::GroupProber(const ActorContext& context)
    : context_(context),
      round_counter_(context.metrics.get_counter(
          "guard_rounds_total", "Rounds in which a worker has probed the other groups")),
      control_probe_counter_(context.metrics.get_counter(
          "guard_control_probes_total", "Probes of a control thread, after a worker's silence")),
      started_round_(get_initial_guard_number(context)) {
  progress_.fill({started_round_, started_round_});
}

void GroupProber::install_view(const View& view, const GuardLayout& layout, bool needs_all_nodes,
                               TimePoint now) {
  const GroupId own_group = view.topology.get_group(context_.self.node);
  const GuardSection& own_section = layout.sections[layout.find_section(own_group)];
  view_ = view.number;
  leader_ = needs_all_nodes ? std::nullopt : std::optional(view.leader);
  section_count_ = layout.sections.size();
  is_collector_ =
      contains_member(own_section.collectors, {context_.self.node, context_.incarnation});
  groups_.clear();
  group_indexes_by_node_.assign(view.topology.nodes.size(), {});
  section_collectors_.clear();
  std::size_t link_count = 0;
  for (const GuardSection& section : layout.sections) {
    const bool is_own = &section == &own_section;
    const bool is_delegated = is_collector_ && !is_own && !section.collectors.empty();
    std::vector<std::size_t> group_indexes;
    for (const GroupId id : section.groups) {
      const GroupView& group = view.groups[id.value];
      // A collector answers for the peers in its own group too.
      if (needs_all_nodes ? group.has_ack_set() && (id != own_group || is_collector_)
                          : id != own_group && (must_be_live(group) || can_commit(group))) {
        group_indexes.push_back(groups_.size());
        add_group(view, id, is_own, is_delegated);
        link_count += is_delegated ? 0 : group.live.size();
      }
    }
    for (const Member collector : is_delegated ? section.collectors : std::vector<Member>()) {
      section_collectors_.push_back({get_matching_worker(context_, view, collector.node),
                                     collector.incarnation, group_indexes});
    }
  }
  const ReplicationSettings& settings = context_.config.replication;
  const bool is_fallback = !is_collector_ && !layout.is_direct;
  // A round through other sections takes two round trips.
  depth_ = is_fallback ? 1 : kRoundsPerRoundTrip * (section_collectors_.empty() ? 1 : 2);
  min_interval_ = is_collector_
                      ? get_collector_interval(link_count + section_collectors_.size(), settings)
                      : Duration(link_count * settings.guard_interval_per_node *
                                 (is_fallback ? kFallbackIntervalFactor : 1));
  leader_round_ = leader_ == context_.self.node ? kNotAwaited : 0;
  leader_targets_.clear();
  if (leader_ && leader_round_ != kNotAwaited) {
    leader_targets_ = {{get_matching_worker(context_, view, *leader_), Stage::kLate},
                       {get_control_endpoint(*leader_), Stage::kSilent}};
  }
  retried_round_ = 0;
  update_progress(now);
  if (!timer_.is_idle()) {
    probe_all_groups(now);
  }
}

void GroupProber::add_group(const View& view, GroupId id, bool is_in_section, bool is_delegated) {
  const GroupView& group_view = view.groups[id.value];
  const std::vector<Member> ack_set = group_view.get_ack_set();
  for (const Member member : ack_set) {
    group_indexes_by_node_[member.node.value].push_back(groups_.size());
  }
  Group& group = groups_.emplace_back(Group{id, is_in_section});
  std::vector<Member> replicas = group_view.live;
  const bool is_own_group = std::erase_if(replicas, [&](Member replica) {
                              return replica.node == context_.self.node;
                            }) > 0;
  if (!leader_ && !group_view.is_offline()) {
    for (const Member replica : replicas) {
      group.node_rounds[replica.node] = 0;
    }
  }
  const bool is_reached =
      leader_ ? !can_commit(group_view) || find_member(ack_set, context_.self.node) != nullptr
              : group.node_rounds.empty();
  const bool needs_liveness = must_be_live(group_view) && !is_own_group;
  group.progress = {is_reached ? kNotAwaited : 0, needs_liveness ? 0 : kNotAwaited};
  const auto add_target = [&](Endpoint thread, Stage stage, std::optional<GroupId> witnessed) {
    group.targets.push_back({thread, is_delegated ? Stage::kSilent : stage, witnessed});
  };
  const auto get_domain = [&](NodeId node) -> const std::string& {
    return view.topology.get_description(node).failure_domain;
  };
  std::stable_partition(replicas.begin(), replicas.end(), [&](Member replica) {
    return get_domain(replica.node) == get_domain(context_.self.node);
  });
  for (const Member replica : replicas) {
    add_target(get_matching_worker(context_, view, replica.node), Stage::kPunctual, {});
    add_target(get_control_endpoint(replica.node), Stage::kSilent, {});
  }
  // A promotion can fail, so only the witnesses show that the group has its commits.
  if (!group_view.is_promoting) {
    group.replicas = group_view.live;
  }
  if (!needs_liveness) {
    return;
  }
  for (const Member witness : group_view.witnesses) {
    const std::uint32_t worker_count = view.topology.get_worker_count(witness.node);
    group.witnesses.push_back({witness, std::vector<GuardNumber>(worker_count)});
    for (std::uint32_t index = 0; index < worker_count; ++index) {
      add_target(get_worker_endpoint(witness.node, index),
                 group_view.is_promoting ? Stage::kPunctual : Stage::kLate, id);
    }
  }
}

bool GroupProber::handle_echo(const Message& message, const GuardEcho& echo, TimePoint now) {
  const NodeId node = message.sender.node;
  if (echo.round > started_round_ || node.value >= group_indexes_by_node_.size()) {
    return false;
  }
  if (node == leader_) {
    leader_round_ = std::max(leader_round_, echo.round);
    open_window(leader_targets_, message.sender, echo.round, std::nullopt, now);
  }
  for (const std::size_t index : group_indexes_by_node_[node.value]) {
    Group& group = groups_[index];
    record_echo(group, message, echo);
    const bool is_awaited = group.progress.get_minimum() < started_round_;
    open_window(group.targets, message.sender, echo.round,
                is_awaited ? std::optional(group.stage) : std::nullopt, now);
  }
  return update_progress(now);
}

void GroupProber::record_echo(Group& group, const Message& message, const GuardEcho& echo) const {
  const Member sender{message.sender.node, message.incarnation};
  GuardNumber connected = leader_ && sender.node != kArbitratorId ? echo.round : 0;
  if (const auto entry = group.node_rounds.find(sender.node); entry != group.node_rounds.end()) {
    entry->second = std::max(entry->second, echo.round);
    connected = std::ranges::min_element(group.node_rounds, {}, [](const auto& node_round) {
                  return node_round.second;
                })->second;
  }
  group.progress.raise_to({connected, contains_member(group.replicas, sender) ? echo.round : 0});
  if (echo.witnessed_group != group.id) [[likely]] {
    return;
  }
  const std::size_t worker_index = message.sender.actor_index - kFirstWorkerActor;
  for (auto& [member, worker_rounds] : group.witnesses) {
    if (member == sender && worker_index < worker_rounds.size()) {
      worker_rounds[worker_index] = std::max(worker_rounds[worker_index], echo.round);
      group.progress.raise_to({.live = std::ranges::min(worker_rounds)});
    }
  }
}

bool GroupProber::handle_section_answer(const Message& message, const GuardAnswer& answer,
                                        TimePoint now) {
  const auto collector =
      std::ranges::find(section_collectors_, message.sender, &SectionCollector::worker);
  if (collector == section_collectors_.end() || collector->incarnation != message.incarnation ||
      answer.view != view_ ||
      std::max(answer.progress.connected, answer.progress.live) > started_round_) {
    return false;
  }
  for (const std::size_t index : collector->group_indexes) {
    groups_[index].progress.raise_to(answer.progress);
  }
  return update_progress(now);
}

bool GroupProber::update_progress(TimePoint now) {
  const std::array<GuardProgress, 2> previous = progress_;
  GuardProgress cluster{started_round_, started_round_};
  GuardProgress section = cluster;
  for (const Group& group : groups_) {
    GuardProgress& minimum = group.is_in_section ? section : cluster;
    minimum.connected = std::min(minimum.connected, group.progress.connected);
    minimum.live = std::min(minimum.live, group.progress.live);
  }
  cluster = {std::min(cluster.connected, section.connected), std::min(cluster.live, section.live)};
  for (const auto& [scope, minimum] :
       {std::pair(GuardScope::kCluster, cluster), std::pair(GuardScope::kSection, section)}) {
    GuardProgress& progress = progress_[static_cast<std::size_t>(scope)];
    progress.raise_to(minimum);
    progress.raise_to({.connected = std::min(leader_round_, started_round_)});
  }
  timer_.record_completion(
      get_progress(awaits_cluster() ? GuardScope::kCluster : GuardScope::kSection).get_minimum(),
      now);
  return progress_ != previous;
}

bool GroupProber::awaits_cluster() const {
  return get_progress(GuardScope::kCluster).get_minimum() <
         requested_rounds_[static_cast<std::size_t>(GuardScope::kCluster)];
}

TimePoint GroupProber::get_next_start_time() const {
  // A collector that probes silent sections itself would otherwise make all later rounds late too.
  const Duration min_interval =
      std::max({min_interval_, probe_count_ * context_.config.replication.guard_interval_per_node,
                context_.transport.get_congestion_interval()});
  return std::ranges::max(requested_rounds_) <= started_round_
             ? kNever
             : last_start_time_ + timer_.get_interval(min_interval, depth_);
}

TimePoint GroupProber::get_retry_time() const {
  if (timer_.is_idle() || timer_.get_oldest_number() != retried_round_) {
    return timer_.get_deadline(kLateTimeout);
  }
  return retried_stage_ == Stage::kLate
             ? timer_.get_deadline(kSilentTimeout)
             : last_retry_time_ + context_.config.replication.retransmit_interval;
}

TimePoint GroupProber::poll(TimePoint now) {
  if (now >= get_next_start_time()) {
    last_start_time_ = now;
    probe_count_ = 0;
    timer_.record_start(++started_round_, now);
    round_counter_.add();
    probe_all_groups(now);
    update_progress(now);
  }
  if (now >= get_retry_time()) [[unlikely]] {
    probe_late_groups(now);
  }
  return std::min(get_next_start_time(), get_retry_time());
}

void GroupProber::probe_all_groups(TimePoint now) {
  Stage highest_stage = Stage::kPunctual;
  // The sends take time, and the first echo of each group completes the round.
  for (Group& group : groups_) {
    group.stage = now < group.stage_end_time ? group.stage : Stage::kPunctual;
    highest_stage = std::max(highest_stage, group.stage);
    probe_targets(std::span(group.targets).first(std::min<std::size_t>(group.targets.size(), 1)),
                  Stage::kPunctual, group.stage, now);
  }
  for (Group& group : groups_) {
    if (!group.targets.empty()) {
      probe_targets(std::span(group.targets).subspan(1), Stage::kPunctual, group.stage, now);
    }
  }
  probe_targets(leader_targets_, Stage::kPunctual, highest_stage, now);
  if (awaits_cluster()) {
    for (const SectionCollector& collector : section_collectors_) {
      context_.transport.send(
          collector.worker,
          GuardRequest{.view = view_, .number = started_round_, .section_count = section_count_});
    }
  }
}

void GroupProber::probe_late_groups(TimePoint now) {
  const GuardNumber round = timer_.get_oldest_number();
  const bool is_retransmission = round == retried_round_ && retried_stage_ == Stage::kSilent;
  const Stage stage = now >= timer_.get_deadline(kSilentTimeout) ? Stage::kSilent : Stage::kLate;
  // After a partition, a new connection does not wait for TCP's retransmission backoff.
  const Duration reset_interval = context_.config.membership.control_timeout;
  const bool resets_links =
      now >= std::max(timer_.get_fixed_deadline(reset_interval), link_reset_time_ + reset_interval);
  for (Group& group : groups_) {
    if (group.progress.get_minimum() >= round || !(group.is_in_section || awaits_cluster())) {
      continue;
    }
    if (is_retransmission || stage > group.stage) {
      const bool repeats_probes = is_retransmission || stage == Stage::kSilent;
      probe_targets(group.targets, repeats_probes ? Stage::kPunctual : stage, stage, now,
                    resets_links);
    }
    group.stage = std::max(group.stage, stage);
    group.stage_end_time = now + kStageDuration;
  }
  if (get_progress(GuardScope::kCluster).connected < round) {
    probe_targets(leader_targets_, Stage::kPunctual, stage, now, resets_links);
  }
  retried_round_ = round;
  retried_stage_ = stage;
  last_retry_time_ = now;
  link_reset_time_ = resets_links ? now : link_reset_time_;
}

void GroupProber::probe_targets(std::span<Target> targets, Stage first_stage, Stage last_stage,
                                TimePoint now, bool resets_links) {
  const Duration retransmit_interval = context_.config.replication.retransmit_interval;
  for (Target& target : targets) {
    const bool resets_link = resets_links && target.thread.actor_index == kControlActor;
    if (target.stage >= first_stage && target.stage <= last_stage &&
        (resets_link || now >= target.window.get_open_time(retransmit_interval))) {
      send_probe(target, now, resets_link);
    }
  }
}

void GroupProber::open_window(std::vector<Target>& targets, Endpoint sender, GuardNumber round,
                              std::optional<Stage> awaited_stage, TimePoint now) {
  for (Target& target : targets) {
    if (target.thread == sender) {
      target.window.record_answer(round);
      if (target.stage <= awaited_stage && target.window.get_last_number() < started_round_) {
        send_probe(target, now);
      }
    }
  }
}

void GroupProber::send_probe(Target& target, TimePoint now, bool resets_link) {
  if (target.thread.actor_index == kControlActor) [[unlikely]] {
    control_probe_counter_.add();
  }
  if (resets_link) {
    context_.transport.reset_link(target.thread);
  }
  ++probe_count_;
  target.window.record_send(started_round_, now);
  context_.transport.send(target.thread,
                          GuardProbe{started_round_, target.witnessed_group, resets_link});
}

}  // namespace tessdb

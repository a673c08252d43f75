#include "cluster/replication/liveness_guard.h"

#include <algorithm>

namespace tessdb {
namespace {

// After this time, a round probes the workers of the other replicas of a silent group.
constexpr Duration kReplicaReplyTimeout = 1ms;
// After this time, it probes every source of every silent group, without the collector.
constexpr Duration kRoundTimeout = 10ms;
// Rounds pause for the excess of their mean duration over this, to spare overloaded workers.
constexpr Duration kSlowRoundDuration = 5ms;
// Up to this number of other groups, probes cost no more than a request to the collector.
constexpr std::size_t kMaxDirectGroupCount = 2;

}  // namespace

bool answer_liveness_probe(Transport& transport, const Message& message) {
  return dispatch_message<LivenessProbe>(message, [&](const LivenessProbe& probe) {
    if (probe.is_receiver_unreachable) {
      transport.reset_link(message.sender);
    }
    if (!probe.witnessed_group) {
      transport.send(message.sender, LivenessReply{probe.round});
    }
  });
}

// Replies for an earlier incarnation can reach this one, so they must not share round numbers.
LivenessGuard::LivenessGuard(const ActorContext& context)
    : context_(context), started_round_(context.incarnation.value >> 1) {}

Endpoint LivenessGuard::get_worker(const View& view, NodeId node) const {
  return get_worker_endpoint(node,
                             context_.get_worker_index() % view.topology.get_worker_count(node));
}

std::vector<LivenessGuard::Source> LivenessGuard::list_sources(const View& view,
                                                               const GroupView& group) const {
  std::vector<Source> sources;
  // A promotion can fail, so the promoted node proves nothing.
  if (!group.is_promoting) {
    for (const Member replica : group.live) {
      sources.push_back(
          {SourceKind::kReplicaWorker, replica.incarnation, {{get_worker(view, replica.node), 0}}});
      sources.push_back({SourceKind::kReplicaControl,
                         replica.incarnation,
                         {{get_control_endpoint(replica.node), 0}}});
    }
  }
  for (const Member witness : group.witnesses) {
    Source& source = sources.emplace_back(Source{SourceKind::kWitness, witness.incarnation});
    for (std::uint32_t index = 0; index < view.topology.get_worker_count(witness.node); ++index) {
      source.answered_rounds[get_worker_endpoint(witness.node, index)] = 0;
    }
  }
  return sources;
}

// The leader's workers already answer every SplitProbe.
void LivenessGuard::choose_collector(const View& view) {
  std::optional<Endpoint> collector;
  for (const GroupView& group : view.groups) {
    for (const Member replica : group.live) {
      if (!group.is_offline() && !group.is_promoting && replica.node != view.leader) {
        collector = get_worker(view, replica.node);
        collector_incarnation_ = replica.incarnation;
      }
    }
  }
  if (groups_.size() <= kMaxDirectGroupCount ||
      (collector && collector->node == context_.self.node)) {
    collector.reset();
  }
  is_collector_late_ &= std::exchange(collector_, collector) == collector;
}

void LivenessGuard::install_view(const View& view, TimePoint now) {
  view_ = view.number;
  generation_ = view.get_generation();
  groups_.clear();
  for (const GroupId id : view.topology.list_groups()) {
    const GroupView& group = view.groups[id.value];
    if (id != view.topology.get_group(context_.self.node) && group.has_ack_set() &&
        !group.primaries.empty()) {
      groups_.push_back({id, list_sources(view, group)});
    }
  }
  choose_collector(view);
  for (auto& [worker, remote] : remote_requests_) {
    assign_round(remote);
  }
  if (groups_.empty()) {
    ++started_round_;
    is_round_requested_ = false;
    complete_round();
  } else if (!is_complete(started_round_)) {
    start_probing(now);
  }
}

void LivenessGuard::assign_round(RemoteRequest& remote) {
  if (!remote.own_round && remote.request.view <= view_) {
    remote.own_round = get_next_round();
    request_round(*remote.own_round);
  }
}

bool LivenessGuard::handle_message(const Message& message, TimePoint now) {
  return dispatch_message<LivenessReply>(
             message, [&](const LivenessReply& reply) { handle_reply(message, reply, now); }) ||
         dispatch_message<LivenessRequest>(
             message,
             [&](const LivenessRequest& request) {
               assign_round(remote_requests_[message.sender] = {request});
             }) ||
         dispatch_message<LivenessConfirmation>(
             message, [&](const LivenessConfirmation& confirmation) {
               if (message.sender == collector_ && message.incarnation == collector_incarnation_) {
                 is_collector_late_ = false;
                 if (confirmation.round == started_round_ && !is_complete(started_round_)) {
                   duration_.record_round(now - start_time_);
                   complete_round();
                 }
               }
             });
}

void LivenessGuard::handle_reply(const Message& message, const LivenessReply& reply,
                                 TimePoint now) {
  if (reply.round != started_round_ || is_complete(reply.round)) {
    return;
  }
  for (Group& group : groups_) {
    for (std::size_t index = 0; index < group.sources.size() && group.answered_round != reply.round;
         ++index) {
      Source& source = group.sources[index];
      if (source.incarnation != message.incarnation ||
          !source.answered_rounds.contains(message.sender) ||
          (source.kind == SourceKind::kWitness ? reply.witnessed_group != group.id
                                               : reply.witnessed_group.has_value())) {
        continue;
      }
      source.answered_rounds[message.sender] = reply.round;
      if (std::ranges::all_of(source.answered_rounds,
                              [&](const auto& entry) { return entry.second == reply.round; })) {
        group.answered_round = reply.round;
        group.last_source_index = index;
      }
    }
  }
  if (std::ranges::all_of(
          groups_, [&](const Group& group) { return group.answered_round == reply.round; })) {
    duration_.record_round(now - start_time_);
    complete_round();
  }
}

void LivenessGuard::complete_round() {
  completed_round_ = started_round_;
  std::erase_if(remote_requests_, [&](const auto& entry) {
    const auto& [worker, remote] = entry;
    const bool is_due = remote.own_round && is_complete(*remote.own_round);
    if (is_due && remote.request.generation == generation_) {
      context_.transport.send(worker, LivenessConfirmation{remote.request.round});
    }
    return is_due;
  });
}

TimePoint LivenessGuard::poll(TimePoint now) {
  if (is_complete(started_round_)) {
    if (!is_round_requested_) {
      return kNever;
    }
    const TimePoint earliest_time = start_time_ + 2 * duration_.get_mean() - kSlowRoundDuration;
    if (duration_.get_mean() > kSlowRoundDuration && now < earliest_time) {
      return earliest_time;
    }
    is_round_requested_ = false;
    ++started_round_;
    start_probing(now);
  } else if (now >= retry_time_) {
    repeat_probes(now);
  }
  return retry_time_;
}

void LivenessGuard::start_probing(TimePoint now) {
  start_time_ = now;
  if (collector_) {
    context_.transport.send(*collector_, LivenessRequest{started_round_, view_, generation_});
    if (!is_collector_late_) {
      retry_time_ = get_deadline(kRoundTimeout);
      return;
    }
  }
  for (Group& group : groups_) {
    for (Source& source : group.sources) {
      const Source& last_source = group.sources[group.last_source_index];
      if (&source == &last_source || last_source.kind != SourceKind::kReplicaWorker) {
        probe_source(group, source);
      }
    }
  }
  retry_time_ = get_deadline(kReplicaReplyTimeout);
}

void LivenessGuard::repeat_probes(TimePoint now) {
  const bool is_late = now >= get_deadline(kRoundTimeout);
  const Duration reset_interval = context_.config.membership.control_timeout;
  // After a partition, a new connection does not wait for TCP's retransmission backoff.
  const bool resets_links = now >= std::max(start_time_, link_reset_time_) + reset_interval;
  for (Group& group : groups_) {
    for (Source& source : group.sources) {
      if (group.answered_round != started_round_ &&
          (is_late ||
           (source.kind == SourceKind::kReplicaWorker && source.probed_round != started_round_))) {
        probe_source(group, source, resets_links && source.kind == SourceKind::kReplicaControl);
      }
    }
  }
  link_reset_time_ = resets_links ? now : link_reset_time_;
  is_collector_late_ |= is_late;
  retry_time_ =
      is_late ? now + context_.config.replication.retransmit_interval : get_deadline(kRoundTimeout);
}

void LivenessGuard::probe_source(const Group& group, Source& source, bool resets_link) {
  source.probed_round = started_round_;
  const LivenessProbe probe{
      started_round_, source.kind == SourceKind::kWitness ? std::optional(group.id) : std::nullopt,
      resets_link};
  for (const auto& [thread, answered_round] : source.answered_rounds) {
    if (resets_link) {
      context_.transport.reset_link(thread);
    }
    context_.transport.send(thread, probe);
  }
}

}  // namespace tessdb

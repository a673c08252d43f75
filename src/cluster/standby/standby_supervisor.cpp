#include "cluster/standby/standby_supervisor.h"

namespace tessdb {

void StandbySupervisor::handle_report(Member sender, const StandbyReport& report, TimePoint now) {
  const ProcessTime& echo = report.announcement_time;
  tracker_.record_report(
      sender, report,
      echo.incarnation == context_.incarnation ? TimePoint(echo.time) : TimePoint::min(), now);
  has_new_report_ = true;
}

void StandbySupervisor::handle_ping_reply(Endpoint sender, const StandbyPingReply& reply,
                                          TimePoint now) {
  primary_durable_epoch_ = std::max(primary_durable_epoch_, reply.durable_epoch);
  PrimaryProcess& process = primary_processes_[sender];
  if (reply.needs_fence && !process.pairing_epoch) {
    process.pairing_epoch = reply.durable_epoch;
  }
  if (reply.needs_fence) {
    tracker_.request_release(reply.release_request);
  }
  auto& unconfirmed_time = process.unconfirmed_time;
  if (!unconfirmed_time || unconfirmed_time->first.incarnation != reply.send_time.incarnation) {
    unconfirmed_time = {reply.send_time, now};
  }
}

// Before a node of the primary knew of this standby, it called each durable commit final. The disks
// of a former primary restore a much earlier epoch, which must not count as protected.
std::optional<Epoch> StandbySupervisor::find_min_protected_epoch() const {
  Epoch epoch;
  for (const Member member : list_live_nodes(description_.primary_view)) {
    const auto process = primary_processes_.find(get_remote_endpoint(member.node));
    if (process == primary_processes_.end() || !process->second.pairing_epoch) {
      return std::nullopt;
    }
    epoch = std::max(epoch, process->second.pairing_epoch.value_or(epoch));
  }
  return epoch;
}

TimePoint StandbySupervisor::poll(TimePoint now) {
  const bool is_heartbeat_due = now >= next_heartbeat_time_;
  if (!std::exchange(has_new_report_, false) && !is_heartbeat_due) {
    return next_heartbeat_time_;
  }
  const Epoch watermark = tracker_.get_watermark();
  const Epoch protected_epoch = tracker_.get_protected_epoch();
  const bool needs_echo = tracker_.update_epochs(
      now, tracker_.get_watermark() == Epoch{} ? find_min_protected_epoch() : std::nullopt);
  const bool has_new_epoch = tracker_.get_protected_epoch() != protected_epoch;
  if (is_heartbeat_due || has_new_epoch) {
    next_heartbeat_time_ = now + kSiteHeartbeatInterval;
    ping_primary(now);
  }
  if (is_heartbeat_due || has_new_epoch || needs_echo || tracker_.get_watermark() != watermark) {
    announce_epochs(now);
  }
  return next_heartbeat_time_;
}

void StandbySupervisor::announce_epochs(TimePoint now) {
  StandbyAnnouncement announcement{
      description_.pairing,     {context_.incarnation, now.time_since_epoch()},
      tracker_.get_watermark(), tracker_.get_protected_epoch(),
      primary_durable_epoch_,   tracker_.can_protect(now)};
  announcement.released_term = tracker_.get_requested_release();
  for (const NodeId node : description_.topology.list_processes()) {
    announcement.admitted_process = tracker_.find_admissible_process(node);
    announcement.description =
        tracker_.needs_description(node) ? std::optional(description_) : std::nullopt;
    send_unless_queued(context_.transport, get_control_endpoint(node), announcement);
  }
}

void StandbySupervisor::ping_primary(TimePoint now) {
  StandbyPing ping{.pairing = description_.pairing,
                   .known_view = description_.primary_view.number,
                   .protected_epoch = tracker_.get_protected_epoch(),
                   .retained_epoch = tracker_.get_retained_epoch(),
                   .released_term = tracker_.find_released_term(),
                   .max_version = tracker_.find_common_version(now)};
  const TimePoint unfrozen_time = tracker_.get_unfrozen_time();
  for (const NodeId node : description_.primary_view.topology.list_processes()) {
    PrimaryProcess& process = primary_processes_[get_remote_endpoint(node)];
    if (process.unconfirmed_time && process.unconfirmed_time->second < unfrozen_time) {
      process.lease_start = std::exchange(process.unconfirmed_time, {})->first;
    }
    ping.lease_start = process.lease_start;
    send_unless_queued(context_.transport, get_remote_endpoint(node), ping);
  }
}

PrimaryFencer::PrimaryFencer(const ActorContext& context, const StandbyDescription& description)
    : transport_(context.transport), pairing_(description.pairing) {
  connect_to_primary(transport_, description);
  for (const NodeId node : description.primary_view.topology.list_processes()) {
    unfenced_processes_.insert(get_remote_endpoint(node));
  }
}

void PrimaryFencer::handle_ping_reply(Endpoint sender, const StandbyPingReply& reply) {
  if (!reply.needs_fence && unfenced_processes_.erase(sender) > 0) {
    transport_.close_link(sender);
  }
}

// A process that rejects the primary's key belongs to another cluster.
void PrimaryFencer::handle_link_failure(Endpoint peer, LinkFailure failure) {
  if (failure == LinkFailure::kRejected) {
    unfenced_processes_.erase(peer);
  }
}

TimePoint PrimaryFencer::poll(TimePoint now) {
  if (now >= next_ping_time_) {
    next_ping_time_ = unfenced_processes_.empty() ? kNever : now + 2 * kSiteHeartbeatInterval;
    for (const Endpoint process : unfenced_processes_) {
      send_unless_queued(transport_, process,
                         StandbyPing{.pairing = pairing_, .is_promoted = true});
    }
  }
  return next_ping_time_;
}

}  // namespace tessdb

#include "testing/sim/site_adapter.h"

#include "cluster/standby/standby_messages.h"
#include "common/errors.h"
#include "protocol/log_read_messages.h"

namespace tessdb::sim {
namespace {

constexpr ActorIndex kFirstRemoteClientActor = 1U << 30;

}  // namespace

std::string format_host_name(NodeId host) { return std::to_string(host.value); }

NodeId parse_host_name(const std::string& name) {
  return {static_cast<std::uint16_t>(std::stoi(name))};
}

SiteAdapter::SiteAdapter(Simulation& simulation, const ActorContext& context,
                         const ClusterConfig& config, NodeId first_host, const Factory& factory)
    : simulation_(simulation),
      transport_(context.transport),
      first_host_(first_host),
      is_client_(context.self.node >= kFirstClientHost),
      context_{config,
               {{static_cast<std::uint16_t>(context.self.node.value -
                                            (is_client_ ? 0 : first_host.value))},
                context.self.actor_index},
               context.incarnation,
               context.random_seed,
               *this,
               context.metrics,
               context.process,
               context.shared_memory},
      actor_(factory(context_)) {}

void SiteAdapter::set_address(NodeId node, const std::string& host, std::uint16_t /*port*/) {
  hosts_[node] = parse_host_name(host);
}

std::optional<Endpoint> SiteAdapter::find_host_endpoint(Endpoint receiver) const {
  if (receiver.is_client() && receiver.actor_index >= kFirstRemoteClientActor) {
    const auto& [host, incarnation] =
        remote_clients_.at(receiver.actor_index - kFirstRemoteClientActor);
    return simulation_.is_running(host.node) &&
                   simulation_.get_incarnation(host.node) == incarnation
               ? std::optional(host)
               : std::nullopt;
  }
  if (const auto host = hosts_.find(receiver.node); host != hosts_.end()) {
    receiver.node = host->second;
  } else if (receiver.is_seed()) {
    return std::nullopt;
  } else if (!receiver.is_client()) {
    receiver.node.value += first_host_.value;
  }
  return receiver;
}

Buffer& SiteAdapter::get_send_buffer(Endpoint receiver, Urgency urgency) {
  const std::optional<Endpoint> host = find_host_endpoint(receiver);
  if (!host) {
    discarded_frames_.clear();
    return discarded_frames_;
  }
  if (!receiver.is_client()) {
    receivers_[*host] = receiver;
  }
  return transport_.get_send_buffer(*host, urgency);
}

std::size_t SiteAdapter::get_queued_bytes(Endpoint receiver) const {
  const std::optional<Endpoint> host = find_host_endpoint(receiver);
  return host ? transport_.get_queued_bytes(*host) : 0;
}

// Two names of one host share its connection, which belongs to the last one that was used.
void SiteAdapter::close_link(Endpoint peer) {
  const std::optional<Endpoint> host = find_host_endpoint(peer);
  if (const auto name = host ? receivers_.find(*host) : receivers_.end();
      name != receivers_.end() && name->second == peer) {
    transport_.close_link(*host);
  }
}

void SiteAdapter::handle_message(const Message& message, TimePoint now) {
  Message adapted = message;
  if (message.sender.is_client()) {
    return actor_->handle_message(adapted, now);
  }
  if (!is_client_ && is_own_site(message.sender.node)) {
    adapted.sender.node.value -= first_host_.value;
  } else if (message.type == ReadLogRequest::kType || message.type == StandbyPing::kType) {
    const auto known = std::ranges::find_if(remote_clients_, [&](const RemoteClient& client) {
      return client.host == message.sender && client.incarnation == message.incarnation;
    });
    adapted.sender = {kClientNodeId, kFirstRemoteClientActor +
                                         static_cast<ActorIndex>(known - remote_clients_.begin())};
    adapted.role = Role::kAdmin;
    if (known == remote_clients_.end()) {
      remote_clients_.push_back({message.sender, message.incarnation});
    }
  } else if (const auto name = receivers_.find(message.sender); name != receivers_.end()) {
    adapted.sender = name->second;
  } else {
    return;
  }
  actor_->handle_message(adapted, now);
}

void SiteAdapter::handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                                      TimePoint now) {
  if (peer.is_client()) {
    actor_->handle_link_failure(peer, failure, reason, now);
  } else if (const auto name = receivers_.find(peer);
             name != receivers_.end() && find_host_endpoint(name->second) == peer) {
    actor_->handle_link_failure(name->second, failure, reason, now);
  }
}

}  // namespace tessdb::sim

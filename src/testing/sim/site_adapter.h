#pragma once

#include <list>
#include <map>

#include "testing/sim_kernel/simulation.h"

namespace tessdb::sim {

// Two sites share one simulation: node N of site S runs on host S * kHostsPerSite + N.
inline constexpr std::uint16_t kHostsPerSite = 100;

// Returns the name under which a SiteAdapter reaches `host`.
std::string format_host_name(NodeId host);
NodeId parse_host_name(const std::string& name);

// Runs an actor that addresses nodes by their IDs in its own site, and other hosts by set_address.
// A process of the other site appears as a client if it has called, as on a real network.
class SiteAdapter final : public Actor, private Transport {
 public:
  using Factory = std::function<std::unique_ptr<Actor>(const ActorContext&)>;

  // `first_host` is that of the site's arbitrator, and `config` is the site's and outlives this
  // object. `context` is the host's.
  SiteAdapter(Simulation& simulation, const ActorContext& context, const ClusterConfig& config,
              NodeId first_host, const Factory& factory);

  [[nodiscard]] Actor& get_actor() const { return *actor_; }

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override { return actor_->poll(now); }

 private:
  struct RemoteClient {
    Endpoint host;
    Incarnation incarnation;
  };

  // Returns std::nullopt for a remote client that has ended.
  [[nodiscard]] std::optional<Endpoint> find_host_endpoint(Endpoint receiver) const;
  [[nodiscard]] bool is_own_site(NodeId host) const {
    return host.value / kHostsPerSite == first_host_.value / kHostsPerSite;
  }

  Buffer& get_send_buffer(Endpoint receiver, Urgency urgency) override;
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint receiver) const override;
  void set_client_input_paused(bool is_paused) override {
    transport_.set_client_input_paused(is_paused);
  }
  void close_link(Endpoint peer) override;
  void set_address(NodeId node, const std::string& host, std::uint16_t port) override;

  Simulation& simulation_;
  Transport& transport_;
  NodeId first_host_;
  bool is_client_;
  std::map<NodeId, NodeId> hosts_;          // Of set_address.
  std::map<Endpoint, Endpoint> receivers_;  // For a host's endpoint: the last name that was used.
  std::vector<RemoteClient> remote_clients_;
  Buffer discarded_frames_;
  ActorContext context_;
  std::unique_ptr<Actor> actor_;
};

}  // namespace tessdb::sim

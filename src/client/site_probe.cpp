#include "client/site_probe.h"

#include <map>
#include <set>

#include "common/errors.h"
#include "io/resolver.h"
#include "protocol/admin_messages.h"

namespace tessdb {
namespace {

// Asks each address for its view once. A loop accepts only the cluster that answers first, so the
// processes of any other one count as rejecting.
class SiteProbe final : public Actor {
 public:
  SiteProbe(EventLoop& loop, const std::vector<SiteAddress>& addresses) : loop_(loop) {
    for (auto address = addresses.begin();
         const NodeId seed : add_seed_addresses(loop, addresses)) {
      pending_addresses_[seed] = *address++;
      loop.send(get_control_endpoint(seed), SubscribeRequest{.knows_forks = true});
    }
  }

  void wait_for_replies(Duration timeout) {
    const TimePoint deadline = loop_.get_time() + timeout;
    for (; !pending_addresses_.empty() && timeout > Duration{};
         timeout = deadline - loop_.get_time()) {
      loop_.run_once(*this, timeout);
    }
  }

  [[nodiscard]] const std::optional<ProbedCluster>& get_cluster() const { return cluster_; }
  [[nodiscard]] const std::vector<SiteAddress>& get_rejecting_addresses() const {
    return rejecting_addresses_;
  }

  // The first message has the view, if the process has one.
  void handle_message(const Message& message, TimePoint /*now*/) override {
    const auto entry = pending_addresses_.extract(message.sender.node);
    dispatch_message<ViewNotification>(message, [&](ViewNotification& notification) {
      if (!entry) {
        return;
      }
      if (!cluster_ || notification.view.number > cluster_->view.number) {
        cluster_ = {std::move(notification.view),
                    cluster_ ? cluster_->addresses : std::vector<SiteAddress>()};
      }
      cluster_->addresses.push_back(entry.mapped());
    });
  }

  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view /*reason*/,
                           TimePoint /*now*/) override {
    if (const auto entry = pending_addresses_.extract(peer.node);
        entry && failure == LinkFailure::kRejected) {
      rejecting_addresses_.push_back(entry.mapped());
    }
  }

  TimePoint poll(TimePoint /*now*/) override { return kNever; }

 private:
  EventLoop& loop_;
  std::map<NodeId, SiteAddress> pending_addresses_;
  std::vector<SiteAddress> rejecting_addresses_;
  std::optional<ProbedCluster> cluster_;
};

}  // namespace

std::vector<NodeId> add_seed_addresses(EventLoop& loop, const std::vector<SiteAddress>& addresses) {
  std::vector<NodeId> seeds;
  std::set<std::string> hosts;
  for (NodeId seed = kFirstSeedNodeId; const SiteAddress& address : addresses) {
    loop.set_address(seed, address.host, address.port);
    hosts.insert(address.host);
    seeds.push_back({seed.value++});
  }
  prefetch_addresses(hosts);
  return seeds;
}

Result<std::optional<ProbedCluster>> find_other_cluster(const EventLoopFactory& create_loop,
                                                        std::vector<SiteAddress> addresses,
                                                        ClusterId known_cluster, Duration timeout) {
  for (int attempt = 0; attempt < 2 && !addresses.empty(); ++attempt) {
    TESSDB_ASSIGN_OR_RETURN(loop, create_loop());
    SiteProbe probe(*loop, addresses);
    probe.wait_for_replies(timeout);
    const std::optional<ProbedCluster>& cluster = probe.get_cluster();
    if (!cluster || cluster->view.cluster_id != known_cluster) {
      return cluster;
    }
    addresses = probe.get_rejecting_addresses();
  }
  return std::optional<ProbedCluster>();
}

}  // namespace tessdb

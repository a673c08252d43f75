#include "cli/network_site_client.h"

#include <random>
#include <thread>

#include "security/credentials.h"

namespace tessdb {

NetworkSiteClient::NetworkSiteClient(ClusterConfig config, std::string cluster_key)
    : config_(std::move(config)), cluster_key_(std::move(cluster_key)) {
  SiteClient::set_topology(config_.topology);
}

void NetworkSiteClient::set_topology(const Topology& topology) {
  SiteClient::set_topology(topology);
  config_.processes.clear();
  for (const NodeId node : topology.list_processes()) {
    const NodeDescription& description = topology.get_description(node);
    config_.processes.push_back({node, description.host, description.port});
  }
  client_.reset();
}

void NetworkSiteClient::sleep_for(Duration duration) { std::this_thread::sleep_for(duration); }

std::uint64_t NetworkSiteClient::generate_random() {
  std::random_device device;
  return std::uint64_t{device()} << 32 | device();
}

std::vector<Result<SiteReply>> NetworkSiteClient::send_request(const std::vector<NodeId>& nodes,
                                                               const SiteCommand& command,
                                                               Duration timeout) {
  if (client_ == nullptr) {
    Result<std::unique_ptr<AdminClient>> client =
        cluster_key_.empty() ? AdminClient::create(config_)
                             : AdminClient::create(config_, kClusterKeyUser, cluster_key_);
    if (!client.is_ok()) {
      const Status error(ErrorCode::kUnauthenticated, client.get_status().get_message());
      return std::vector<Result<SiteReply>>(nodes.size(), error);
    }
    client_ = *std::move(client);
  }
  std::vector<Result<SiteReply>> replies = client_->send_site_command(nodes, command, timeout);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (client_->find_link_failure(nodes[index]) == LinkFailure::kRefused) {
      replies[index] = Status(ErrorCode::kNotFound, replies[index].get_status().get_message());
    }
  }
  return replies;
}

}  // namespace tessdb

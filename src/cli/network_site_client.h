#pragma once

#include "client/admin_client.h"
#include "cluster/standby/site_client.h"

namespace tessdb {

// Reaches the processes of a site with the credentials of `config`, or with its `cluster_key`.
class NetworkSiteClient final : public SiteClient {
 public:
  explicit NetworkSiteClient(ClusterConfig config, std::string cluster_key = "");

  void set_topology(const Topology& topology) override;
  void sleep_for(Duration duration) override;
  [[nodiscard]] TimePoint get_time() const override { return std::chrono::steady_clock::now(); }
  std::uint64_t generate_random() override;

 private:
  std::vector<Result<SiteReply>> send_request(const std::vector<NodeId>& nodes,
                                              const SiteCommand& command,
                                              Duration timeout) override;

  ClusterConfig config_;
  std::string cluster_key_;
  std::unique_ptr<AdminClient> client_;
};

}  // namespace tessdb

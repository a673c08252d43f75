#pragma once

#include "cluster/standby/site_client.h"
#include "testing/sim_kernel/simulation.h"

namespace tessdb::sim {

// A SiteClient on a host of its own. Its calls run the scheduler. After a crash of that host, all
// its requests fail.
class OperatorTool final : public SiteClient {
 public:
  // The addresses of a topology come from format_host_name.
  OperatorTool(Simulation& simulation, const Topology& topology);

  [[nodiscard]] NodeId get_host() const { return endpoint_.node; }
  Transport& get_transport();

  void sleep_for(Duration duration) override { simulation_.get_scheduler().run_for(duration); }
  [[nodiscard]] TimePoint get_time() const override { return simulation_.get_time(); }
  std::uint64_t generate_random() override { return simulation_.get_random().draw_bits(); }

 private:
  std::vector<Result<SiteReply>> send_request(const std::vector<NodeId>& nodes,
                                              const SiteCommand& command,
                                              Duration timeout) override;

  Simulation& simulation_;
  Endpoint endpoint_;
  std::uint64_t request_id_ = 0;
  std::map<NodeId, Result<SiteReply>> replies_;  // To the last request, by host.
};

}  // namespace tessdb::sim

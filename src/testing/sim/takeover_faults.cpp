#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "testing/sim/fault_injector.h"
#include "testing/sim/transient_faults.h"

namespace tessdb::sim {

std::vector<NodeId> FaultInjector::stop_survivors() {
  const NodeId node = random_.draw_element(cluster_.get_topology().list_members());
  std::vector<NodeId> survivors = list_rack(cluster_, node);
  random_.shuffle_elements(survivors);
  survivors.resize(random_.draw_between(1, std::ssize(survivors)));
  spdlog::info("stop {} until the other faults end", fmt::join(survivors, ","));
  for (const NodeId survivor : survivors) {
    simulation_.crash_process(survivor);
  }
  cluster_.set_disabled_nodes(survivors);
  cluster_.run_for(500ms);
  return survivors;
}

Status FaultInjector::check_wait_reason() {
  const auto names_reason = [&](NodeId node) {
    const std::optional<NodeStatus> status = cluster_.get_operator().fetch_status(node);
    return status && status->is_blocked && !status->awaited_nodes.empty();
  };
  for (int attempt = 0; attempt < 10; ++attempt, cluster_.run_for(500ms)) {
    if (!list_offline_groups(monitor_.get_view()).empty() ||
        std::ranges::any_of(cluster_.list_processes(), names_reason) ||
        cluster_.write_all_keys().is_ok()) {
      return {};
    }
  }
  return {ErrorCode::kFailedPrecondition, "the cluster waits, and no process says for which nodes"};
}

Status FaultInjector::check_takeover(const std::vector<NodeId>& survivors) {
  if (!cluster_.write_all_keys().is_ok()) {
    // The cluster waits for the survivors. The final checks show that they end the wait.
    Status status = check_wait_reason();
    cluster_.set_disabled_nodes({});
    return status;
  }
  cluster_.set_disabled_nodes({});
  const std::uint32_t generation = monitor_.get_view().get_generation();
  for (const NodeId survivor : survivors) {
    for (const NodeId peer : crash_peers(survivor)) {
      simulation_.get_disk(peer).set_image({});
    }
  }
  ++counters_["sim_takeover_checks_total"];
  cluster_.end_faults();
  TESSDB_RETURN_IF_ERROR(cluster_.wait_until_healthy());
  return monitor_.get_view().get_generation() == generation
             ? Status()
             : Status(ErrorCode::kFailedPrecondition, "P1: the takeover caused a cluster recovery");
}

}  // namespace tessdb::sim

#include <spdlog/spdlog.h>

#include "cluster/durability/epoch_messages.h"
#include "cluster/membership/quorum.h"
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
  // A node that was absent during the write can return with the request of an earlier cluster stop.
  const auto has_stopped = std::make_shared<bool>(false);
  simulation_.add_observer([has_stopped, generation](const FrameEvent& event) {
    const auto announcement = event.decode_as<EpochAnnouncement>();
    *has_stopped |= announcement && announcement->announced.generation == generation &&
                    announcement->stop_phase >= StopPhase::kStopped;
  });
  std::vector<NodeId> erased_nodes;
  for (const NodeId survivor : survivors) {
    // The primary may have trimmed the records that such an exit has lost, and the node then counts
    // as lost.
    if (monitor_.has_unsaved_witness_exit(cluster_.get_topology().get_group(survivor)) &&
        !witnessed_log_check_.is_covered(survivor)) {
      ++counters_["sim_takeover_gaps_total"];
      continue;
    }
    for (const NodeId peer : crash_peers(survivor)) {
      simulation_.get_disk(peer).set_image({});
      erased_nodes.push_back(peer);
    }
  }
  ++counters_["sim_takeover_checks_total"];
  cluster_.end_faults();
  if (const Status status = cluster_.wait_until_healthy(); !status.is_ok()) {
    return has_exit_left_erased_quorum(erased_nodes)
               ? check_takeover_by_declaration(survivors, erased_nodes)
               : status;
  }
  if (*has_stopped && monitor_.get_view().get_generation() == generation + 1) {
    // The start after a clean stop is a recovery, which must keep every acknowledged commit.
    cluster_.require_durability(generation);
    ++counters_["sim_takeover_stops_total"];
    return {};
  }
  return monitor_.get_view().get_generation() == generation
             ? Status()
             : Status(ErrorCode::kFailedPrecondition, "P1: the takeover caused a cluster recovery");
}

bool FaultInjector::has_exit_left_erased_quorum(const std::vector<NodeId>& erased_nodes) const {
  const View& view = monitor_.get_view();
  return is_arbitrator_witness(view) && view.absent_voters.empty() &&
         monitor_.has_exited(view.arbitrator) && get_quorum_value(view, [&](Member voter) {
           return std::ranges::count(erased_nodes, voter.node) > 0;
         });
}

Status FaultInjector::check_takeover_by_declaration(const std::vector<NodeId>& survivors,
                                                    const std::vector<NodeId>& erased_nodes) {
  TESSDB_RETURN_IF_ERROR(check_wait_reason());
  cluster_.require_durability(monitor_.get_view().get_generation());
  ++counters_["sim_takeover_declarations_total"];
  TESSDB_RETURN_IF_ERROR(cluster_.get_operator().run_command(
      survivors.front(), DeclareStoppedCommand{erased_nodes}, 30s));
  return cluster_.wait_until_healthy();
}

void FaultInjector::start_recovery() {
  const std::uint32_t generation = monitor_.get_view().get_generation();
  const bool cuts_power = random_.draw_bool(0.7);
  spdlog::info("{} all processes", cuts_power ? "cut the power of" : "crash");
  for (const NodeId node : cluster_.list_processes()) {
    cuts_power ? simulation_.cut_power(node) : simulation_.crash_process(node);
    reading_witnesses_.insert(node);
  }
  cluster_.end_faults();
  std::ignore =
      cluster_.run_until([&] { return monitor_.get_view().get_generation() > generation; }, 2s);
  cluster_.run_for(random_.draw_duration({{}, random_.draw_element<Duration>({2ms, 20ms, 200ms})}));
}

Status FaultInjector::check_loss_during_restore(const std::vector<NodeId>& survivors) {
  const NodeId survivor = random_.draw_element(survivors);
  if (!cluster_.write_all_keys().is_ok() || !witnessed_log_check_.is_covered(survivor)) {
    cluster_.set_disabled_nodes({});
    return {};
  }
  for (std::uint64_t count = random_.draw_below(4); count > 0; --count) {
    start_recovery();
  }
  cluster_.set_disabled_nodes({});
  if (!witnessed_log_check_.is_covered(survivor)) {
    return {};
  }
  const std::vector<NodeId> peers = crash_peers(survivor);
  damaged_node_ = peers.front();
  for (const NodeId node : cluster_.list_processes()) {
    if (std::ranges::count(peers, node) > 0) {
      simulation_.get_disk(node).set_image({});
    } else if (random_.draw_bool(0.7)) {
      spdlog::info("cut the power of node {}", node);
      simulation_.cut_power(node);
      reading_witnesses_.insert(node);
    }
  }
  ++counters_["sim_restore_loss_checks_total"];
  cluster_.end_faults();
  // The smallest pieces and segments give a witness thousands of files, each of which it syncs.
  if (!cluster_.run_until([&] { return reading_witnesses_.empty(); }, 1min)) {
    return {ErrorCode::kUnavailable, "a witness has not read its files within a minute"};
  }
  if (cluster_.wait_until_healthy(5s).is_ok()) {
    return {};
  }
  // Without the erased nodes, the others may be no quorum, or may not know the durable epoch.
  cluster_.set_disabled_nodes(crash_peers(survivor));
  const Status status =
      cluster_.get_operator().run_command(survivor, DeclareStoppedCommand{peers}, 30s);
  spdlog::info("declaration: {}", status);
  ++counters_["sim_restore_loss_declarations_total"];
  cluster_.set_disabled_nodes({});
  cluster_.end_faults();
  return cluster_.wait_until_healthy();
}

}  // namespace tessdb::sim

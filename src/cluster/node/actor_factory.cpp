#include "cluster/node/actor_factory.h"

#include "cluster/durability/disk_actors.h"
#include "cluster/durability/witness_store.h"
#include "cluster/membership/voter_store.h"
#include "cluster/migration/upgrade_format.h"
#include "cluster/node/controller.h"
#include "cluster/node/witness_worker.h"
#include "cluster/node/worker.h"

namespace tessdb {
namespace {

// Runs two actors on one disk lane.
class ActorPair final : public Actor {
 public:
  ActorPair(std::unique_ptr<Actor> first, std::unique_ptr<Actor> second)
      : first_(std::move(first)), second_(std::move(second)) {}

  void handle_message(const Message& message, TimePoint now) override {
    first_->handle_message(message, now);
    second_->handle_message(message, now);
  }
  TimePoint poll(TimePoint now) override {
    const TimePoint deadline = first_->poll(now);
    return std::min(deadline, second_->poll(now));
  }

 private:
  std::unique_ptr<Actor> first_;
  std::unique_ptr<Actor> second_;
};

}  // namespace

std::vector<Lane> list_lanes(const ClusterConfig& config, NodeId node) {
  std::vector<Lane> lanes = {kControlLane, kVoterStoreLane};
  for (std::uint32_t index = 0; index < config.topology.get_worker_count(node); ++index) {
    lanes.push_back(kFirstWorkerLane + index);
  }
  lanes.push_back(kWitnessStoreLane);
  if (node != kArbitratorId) {
    const std::vector<Lane> durability_lanes =
        list_durability_lanes(config.topology.get_worker_count(node));
    lanes.insert(lanes.end(), durability_lanes.begin(), durability_lanes.end());
  }
  return lanes;
}

std::unique_ptr<Actor> create_actor(const ActorContext& context, FileSystem& file_system) {
  if (context.self.lane == kControlLane) {
    return std::make_unique<Controller>(context);
  }
  if (context.self.lane < kFirstDiskLane && context.self.node == kArbitratorId) {
    return std::make_unique<WitnessWorker>(context, file_system.get_shared_memory());
  }
  if (context.self.lane < kFirstDiskLane) {
    return std::make_unique<Worker>(context);
  }
  if (context.self.lane == kVoterStoreLane) {
    return std::make_unique<ActorPair>(
        std::make_unique<VoterStore>(context, file_system, upgrade_format),
        std::make_unique<StandbyFileStore>(context, file_system));
  }
  if (context.self.lane == kWitnessStoreLane) {
    return std::make_unique<WitnessStore>(context, file_system);
  }
  std::unique_ptr<Actor> actor = create_durability_actor(context, file_system, upgrade_format);
  if (context.self.lane == kLogLane) {
    return actor;
  }
  return std::make_unique<ActorPair>(
      std::move(actor), std::make_unique<LogReadActor>(context, file_system, upgrade_format));
}

}  // namespace tessdb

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

// Runs two actors on one disk thread.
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

std::vector<ActorIndex> list_actor_indexes(const ClusterConfig& config, NodeId node) {
  std::vector<ActorIndex> actor_indexes = {kControlActor, kVoterStoreActor};
  for (std::uint32_t index = 0; index < config.topology.get_worker_count(node); ++index) {
    actor_indexes.push_back(kFirstWorkerActor + index);
  }
  actor_indexes.push_back(kWitnessStoreActor);
  if (node != kArbitratorId) {
    const std::vector<ActorIndex> durability_actors =
        list_durability_actors(config.topology.get_worker_count(node));
    actor_indexes.insert(actor_indexes.end(), durability_actors.begin(), durability_actors.end());
  }
  return actor_indexes;
}

std::unique_ptr<Actor> create_actor(const ActorContext& context, FileSystem& file_system) {
  if (context.self.actor_index == kControlActor) {
    return std::make_unique<Controller>(context);
  }
  if (context.self.actor_index < kFirstDiskActor && context.self.node == kArbitratorId) {
    return std::make_unique<WitnessWorker>(context, file_system.get_shared_memory());
  }
  if (context.self.actor_index < kFirstDiskActor) {
    return std::make_unique<Worker>(context);
  }
  if (context.self.actor_index == kVoterStoreActor) {
    return std::make_unique<ActorPair>(
        std::make_unique<VoterStore>(context, file_system, upgrade_format),
        std::make_unique<StandbyFileStore>(context, file_system));
  }
  if (context.self.actor_index == kWitnessStoreActor) {
    return std::make_unique<WitnessStore>(context, file_system);
  }
  std::unique_ptr<Actor> actor = create_durability_actor(context, file_system, upgrade_format);
  if (context.self.actor_index == kLogActor) {
    return actor;
  }
  return std::make_unique<ActorPair>(
      std::move(actor), std::make_unique<LogReadActor>(context, file_system, upgrade_format));
}

}  // namespace tessdb

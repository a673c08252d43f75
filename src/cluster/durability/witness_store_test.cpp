#include "cluster/durability/witness_store.h"

#include <gtest/gtest.h>

#include "cluster/durability/test_view.h"
#include "testing/sim_kernel/simulation.h"

namespace tessdb {
namespace {

// Keeps several writes in flight, each of which fills a file.
class BusyWitness final : public Actor {
 public:
  BusyWitness(const ActorContext& context, bool discards_pieces)
      : context_(context), discards_pieces_(discards_pieces) {}

  [[nodiscard]] bool has_read_files() const { return has_read_files_; }

  void handle_message(const Message& message, TimePoint /*now*/) override {
    has_read_files_ |= message.type == WitnessFilesRead::kType;
    dispatch_message<WitnessPieceWritten>(message, [&](const WitnessPieceWritten& written) {
      --pending_count_;
      if (discards_pieces_) {
        context_.transport.send(get_store(), DiscardWitnessPieces{{}, {written.id}});
      }
    });
  }

  TimePoint poll(TimePoint /*now*/) override {
    const std::string records(context_.config.durability.log_segment_bytes, 'x');
    for (; pending_count_ < 4; ++pending_count_) {
      context_.transport.send(
          get_store(),
          WriteWitnessPiece{.id = ++last_id_, .is_backfilled = true, .records = {records}});
    }
    return kNever;
  }

 private:
  [[nodiscard]] Endpoint get_store() const { return {context_.self.node, kWitnessStoreActor}; }

  ActorContext context_;
  bool discards_pieces_;
  bool has_read_files_ = false;
  int pending_count_ = 0;
  WitnessPieceId last_id_ = 0;
};

TEST(WitnessStoreTest, ReadsEarlierFilesWhileEveryRoundOfSyncsLeavesOneToRemove) {
  constexpr NodeId kNode{1};
  ClusterConfig config{.topology = make_test_view(1).topology};
  config.durability.log_segment_bytes = 4 * kKiB;
  sim::Simulation simulation(config, /*seed=*/1);
  const auto run_process = [&](bool discards_pieces, Duration duration) {
    simulation.start_process(
        kNode, {kFirstWorkerActor, kWitnessStoreActor},
        [=](const ActorContext& context, FileSystem& files) -> std::unique_ptr<Actor> {
          if (context.self.actor_index == kWitnessStoreActor) {
            return std::make_unique<WitnessStore>(context, files);
          }
          return std::make_unique<BusyWitness>(context, discards_pieces);
        });
    simulation.get_scheduler().run_for(duration);
  };
  run_process(/*discards_pieces=*/false, 100ms);
  simulation.crash_process(kNode);
  run_process(/*discards_pieces=*/true, 3s);
  EXPECT_TRUE(static_cast<BusyWitness&>(simulation.get_actor(get_worker_endpoint(kNode, 0)))
                  .has_read_files());
}

}  // namespace
}  // namespace tessdb

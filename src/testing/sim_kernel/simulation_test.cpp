#include "testing/sim_kernel/simulation.h"

#include <gmock/gmock.h>

#include <numeric>

namespace tessdb::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Endpoint kSender{NodeId{1}, kControlActor};
constexpr Endpoint kReceiver{NodeId{2}, kControlActor};
constexpr Endpoint kDiskThread{NodeId{1}, kFirstDiskActor};

struct Number {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 0);
  int value = 0;
};

// Records its input. Echoes to clients; as a disk actor, echoes after writing and syncing a file.
struct RecordingActor final : Actor {
  RecordingActor(Transport& actor_transport, FileSystem& actor_file_system)
      : transport(actor_transport), file_system(actor_file_system) {}

  void handle_message(const Message& message, TimePoint) override {
    const Number number = decode<Number>(message.payload).value();
    values.push_back(number.value);
    if (message.sender.is_client() || (is_on_disk_actor && write_file(number.value))) {
      transport.send(message.sender, number);
    }
  }
  void handle_link_failure(Endpoint, LinkFailure failure, std::string_view, TimePoint) override {
    failures.push_back(failure);
  }
  TimePoint poll(TimePoint now) override {
    last_poll_time = now;
    return now + 100ms;
  }
  bool write_file(int value) {
    auto file = file_system.open_file("file", {.create = true});
    return file.is_ok() && (*file)->write_at(0, std::to_string(value)).is_ok() &&
           (*file)->sync().is_ok() && file_system.sync_directory().is_ok();
  }

  Transport& transport;
  FileSystem& file_system;
  bool is_on_disk_actor = false;
  std::vector<int> values;
  std::vector<LinkFailure> failures;
  TimePoint last_poll_time;
};

std::unique_ptr<Actor> create_recording_actor(const ActorContext& context, FileSystem& files) {
  auto actor = std::make_unique<RecordingActor>(context.transport, files);
  actor->is_on_disk_actor = context.self.actor_index >= kFirstDiskActor;
  return actor;
}

class SimulationTest : public testing::Test {
 protected:
  SimulationTest() {
    simulation_.start_process(kSender.node, {kControlActor, kFirstDiskActor},
                              create_recording_actor);
    simulation_.start_process(kReceiver.node, {kControlActor}, create_recording_actor, 1.5);
  }

  RecordingActor& get_actor(Endpoint endpoint) {
    return static_cast<RecordingActor&>(simulation_.get_actor(endpoint));
  }
  void run_for(Duration duration) { simulation_.get_scheduler().run_for(duration); }
  void send_number(int value, Endpoint receiver = kReceiver, Endpoint sender = kSender) {
    get_actor(sender).transport.send(receiver, Number{value});
    run_for(8ms);
  }

  Simulation simulation_{{}, 1};
  Network& network_ = simulation_.get_network();
};

TEST_F(SimulationTest, DelayedFramesArriveInOrder) {
  network_.get_conditions().delay_probability = 0.5;
  std::vector<int> expected(50);
  std::iota(expected.begin(), expected.end(), 0);
  for (const int value : expected) {
    send_number(value);
  }
  run_for(1s);
  EXPECT_EQ(get_actor(kReceiver).values, expected);
}

TEST_F(SimulationTest, DeferredFrameWaits) {
  get_actor(kSender).transport.send(kReceiver, Number{1}, Urgency::kDeferred);
  run_for(5ms);
  EXPECT_THAT(get_actor(kReceiver).values, IsEmpty());
  run_for(10ms);
  EXPECT_THAT(get_actor(kReceiver).values, ElementsAre(1));
}

TEST_F(SimulationTest, ShortPartitionDelaysAndLongPartitionBreaks) {
  send_number(1);
  network_.block_direction(kSender.node, kReceiver.node);
  send_number(2);
  EXPECT_THAT(get_actor(kReceiver).values, ElementsAre(1));
  network_.heal_partitions();
  run_for(50ms);
  network_.block_direction(kSender.node, kReceiver.node);
  send_number(3);
  run_for(6s);
  network_.heal_partitions();
  send_number(4);
  EXPECT_THAT(get_actor(kReceiver).values, ElementsAre(1, 2, 4));
  EXPECT_THAT(get_actor(kSender).failures, ElementsAre(LinkFailure::kClosed));
}

TEST_F(SimulationTest, CrashClosesAndRefusesConnections) {
  send_number(1);
  simulation_.crash_process(kReceiver.node);
  run_for(1ms);
  send_number(2);
  EXPECT_THAT(get_actor(kSender).failures,
              ElementsAre(LinkFailure::kClosed, LinkFailure::kRefused));
}

TEST_F(SimulationTest, PowerLossIsSilent) {
  send_number(1);
  simulation_.cut_power(kReceiver.node);
  send_number(2);
  EXPECT_THAT(get_actor(kSender).failures, IsEmpty());
}

TEST_F(SimulationTest, FrameOfFailedConnectionArrivesAfterItsSuccessor) {
  network_.set_interceptor([](const FrameEvent& event) {
    return event.decode_as<Number>()->value == 1 ? FrameAction::kBreakAndHold
                                                 : FrameAction::kDeliver;
  });
  send_number(1);
  send_number(2);
  network_.release_held_frames();
  run_for(1ms);
  EXPECT_THAT(get_actor(kReceiver).values, ElementsAre(2, 1));
}

TEST_F(SimulationTest, FrameReconnectsBeforeADelayedFailureReport) {
  send_number(1);
  network_.break_connections(kSender.node, 1, 1min);
  send_number(2);
  EXPECT_THAT(get_actor(kReceiver).values, ElementsAre(1, 2));
  EXPECT_THAT(get_actor(kSender).failures, IsEmpty());
  run_for(1min);
  EXPECT_THAT(get_actor(kSender).failures, ElementsAre(LinkFailure::kClosed));
}

TEST_F(SimulationTest, ClientConnectionCarriesRepliesAndReportsDisconnection) {
  const Endpoint client = simulation_.start_client(create_recording_actor);
  send_number(7, kReceiver, client);
  EXPECT_THAT(get_actor(client).values, ElementsAre(7));
  simulation_.crash_process(client.node);
  run_for(1ms);
  EXPECT_THAT(get_actor(kReceiver).failures, ElementsAre(LinkFailure::kClosed));
}

TEST_F(SimulationTest, PausedThreadReceivesFramesAfterThePause) {
  simulation_.pause_process(kReceiver.node, 300ms);
  send_number(1);
  EXPECT_THAT(get_actor(kReceiver).values, IsEmpty());
  run_for(300ms);
  EXPECT_THAT(get_actor(kReceiver).values, ElementsAre(1));
}

TEST_F(SimulationTest, ClockRunsAtTheProcessRate) {
  send_number(1);
  const TimePoint start = get_actor(kReceiver).last_poll_time;
  run_for(10s);
  EXPECT_NEAR((get_actor(kReceiver).last_poll_time - start) / 1.0s, 15, 0.2);
}

TEST_F(SimulationTest, StalledDiskBlocksOnlyItsCaller) {
  simulation_.get_disk(kSender.node).get_conditions().stalled_until = TimePoint(1s);
  send_number(1, kDiskThread);
  send_number(2, kSender, kReceiver);
  run_for(1s);
  EXPECT_THAT(get_actor(kSender).values, ElementsAre(2, 1));
}

TEST_F(SimulationTest, PowerFailsInTheMiddleOfADiskActorCall) {
  send_number(1, kDiskThread);
  Disk& disk = simulation_.get_disk(kSender.node);
  disk.get_conditions().sync_latency = {1s, 1s};
  send_number(2, kDiskThread);
  EXPECT_EQ(disk.get_image().at("file"), "2");
  simulation_.crash_process(kSender.node);
  run_for(2s);
  disk.lose_power(0);
  EXPECT_EQ(disk.get_image().at("file"), "1");
}

}  // namespace
}  // namespace tessdb::sim

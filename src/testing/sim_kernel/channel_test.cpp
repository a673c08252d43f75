// The contract of Transport, for links that share a connection.

#include <gmock/gmock.h>

#include <numeric>

#include "testing/sim_kernel/simulation.h"

namespace tessdb::sim {
namespace {

constexpr std::uint16_t kWorkerCount = 3;
constexpr NodeId kLocalNode{1};
constexpr NodeId kPeerNode{2};
constexpr NodeId kRemoteNode{3};

struct PaddedNumber {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 0);
  int value = 0;
  TrailingBytes padding;
};

// Records its input by sender, and echoes to clients.
struct ChannelUser final : Actor {
  explicit ChannelUser(const ActorContext& context) : transport(context.transport) {
    transport.set_topology(context.config.topology);
  }

  void handle_message(const Message& message, TimePoint) override {
    const PaddedNumber number = decode<PaddedNumber>(message.payload).value();
    EXPECT_EQ(number.padding.bytes.find_first_not_of(static_cast<char>(number.value)),
              ByteView::npos);
    values[message.sender].push_back(number.value);
    if (message.sender.is_client()) {
      transport.send(message.sender, number);
    }
  }
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view,
                           TimePoint) override {
    failures[peer].push_back(failure);
  }
  TimePoint poll(TimePoint) override { return kNever; }

  Transport& transport;
  std::map<Endpoint, std::vector<int>> values;
  std::map<Endpoint, std::vector<LinkFailure>> failures;
};

std::vector<int> count_up_to(int count) {
  std::vector<int> values(count);
  std::iota(values.begin(), values.end(), 0);
  return values;
}

class SharedLinkTest : public testing::Test {
 protected:
  SharedLinkTest() {
    for (const NodeId node : {kLocalNode, kPeerNode, kRemoteNode}) {
      start_node(node);
    }
    client_ = simulation_.start_client(create_user);
  }

  static std::unique_ptr<Actor> create_user(const ActorContext& context, FileSystem&) {
    return std::make_unique<ChannelUser>(context);
  }
  void start_node(NodeId node) { simulation_.start_process(node, {1, 2, 3}, create_user); }
  ChannelUser& get_user(Endpoint endpoint) {
    return static_cast<ChannelUser&>(simulation_.get_actor(endpoint));
  }
  void send_number(Endpoint sender, Endpoint receiver, int value, std::size_t size = 0) {
    const std::string padding(size, static_cast<char>(value));
    get_user(sender).transport.send(receiver, PaddedNumber{value, {padding}});
  }
  void run_for(Duration duration) { simulation_.get_scheduler().run_for(duration); }

  Simulation simulation_{
      {.topology = Topology::make_uniform({.group_count = 2, .worker_count = kWorkerCount})}, 1};
  const Endpoint first_local_ = get_worker_endpoint(kLocalNode, 0);
  const Endpoint second_local_ = get_worker_endpoint(kLocalNode, 1);
  const Endpoint first_remote_ = get_worker_endpoint(kRemoteNode, 0);
  const Endpoint second_remote_ = get_worker_endpoint(kRemoteNode, 1);
  Endpoint client_;
};

TEST_F(SharedLinkTest, OnlyReplicasHaveTheirOwnConnections) {
  std::set<std::pair<Endpoint, Endpoint>> direct_links;
  simulation_.get_network().set_interceptor([&](const FrameEvent& event) {
    if (event.sender.node != event.receiver.node && event.frame.type != ChannelSegment::kType) {
      direct_links.emplace(event.sender, event.receiver);
    }
    return FrameAction::kDeliver;
  });
  send_number(first_local_, get_worker_endpoint(kPeerNode, 0), 0);
  run_for(10ms);
  EXPECT_EQ(direct_links.size(), 1);
  EXPECT_EQ(simulation_.sum_counters()["channel_segments_total"], 0);

  for (const Endpoint receiver : {get_worker_endpoint(kPeerNode, 1), first_remote_}) {
    send_number(first_local_, receiver, 7);
    run_for(10ms);
    EXPECT_THAT(get_user(receiver).values[first_local_], testing::ElementsAre(7));
  }
  EXPECT_EQ(simulation_.sum_counters()["channel_segments_total"], 2);
}

TEST_F(SharedLinkTest, FramesOfAnySizeKeepTheirOrder) {
  constexpr int kCount = 60;
  Random random(1);
  for (int value = 0; value < kCount; ++value) {
    for (const Endpoint sender : {first_local_, second_local_, client_}) {
      for (const Endpoint receiver : {first_remote_, second_remote_}) {
        send_number(sender, receiver, value,
                    random.draw_below(value % 10 == 0 ? 3 * kChannelWindow : 100));
      }
    }
    run_for(random.draw_duration({0us, 300us}));
  }
  run_for(1s);
  for (const Endpoint receiver : {first_remote_, second_remote_}) {
    EXPECT_EQ(get_user(receiver).values[first_local_], count_up_to(kCount));
    EXPECT_EQ(get_user(receiver).values[second_local_], count_up_to(kCount));
    EXPECT_EQ(get_user(client_).values[receiver], count_up_to(kCount));
  }
}

TEST_F(SharedLinkTest, StalledWorkerDelaysOnlyItsOwnFrames) {
  constexpr int kCount = 100;
  simulation_.pause_thread(first_remote_, 1s);
  for (const Endpoint sender : {first_local_, client_}) {
    for (int value = 0; value < kCount; ++value) {
      send_number(sender, first_remote_, value, 100 * kKiB);
    }
    run_for(10ms);
    send_number(sender, second_remote_, 0);
    run_for(1ms);
    EXPECT_GT(get_user(sender).transport.get_queued_bytes(first_remote_),
              kCount * 100 * kKiB - kChannelWindow);
  }
  EXPECT_EQ(get_user(second_remote_).values[first_local_], count_up_to(1));
  EXPECT_EQ(get_user(client_).values[second_remote_], count_up_to(1));
  run_for(2s);
  EXPECT_EQ(get_user(first_remote_).values[first_local_], count_up_to(kCount));
  EXPECT_EQ(get_user(client_).values[first_remote_], count_up_to(kCount));
}

TEST_F(SharedLinkTest, PausedClientInputStaysWithTheClient) {
  constexpr int kCount = 2000;
  get_user(first_remote_).transport.set_client_input_paused(true);
  for (int value = 0; value < kCount; ++value) {
    send_number(client_, first_remote_, value, kKiB);
  }
  send_number(client_, second_remote_, 0);
  send_number(first_local_, first_remote_, 0);
  run_for(1s);
  EXPECT_THAT(get_user(first_remote_).values, testing::ElementsAre(testing::Key(first_local_)));
  EXPECT_EQ(get_user(client_).values[second_remote_], count_up_to(1));
  EXPECT_GT(get_user(client_).transport.get_queued_bytes(first_remote_), kMiB);
  get_user(first_remote_).transport.set_client_input_paused(false);
  run_for(100ms);
  EXPECT_EQ(get_user(client_).values[first_remote_], count_up_to(kCount));
}

TEST_F(SharedLinkTest, EveryUserOfAConnectionLearnsOfItsFailure) {
  const auto send_from_all = [&] {
    for (const Endpoint sender : {first_local_, second_local_, client_}) {
      send_number(sender, first_remote_, 0);
      send_number(sender, second_remote_, 0);
    }
    run_for(100ms);
  };
  send_from_all();
  simulation_.crash_process(kRemoteNode);
  run_for(100ms);
  send_from_all();
  start_node(kRemoteNode);
  send_from_all();
  for (const Endpoint receiver : {first_remote_, second_remote_}) {
    for (const Endpoint sender : {first_local_, second_local_, client_}) {
      EXPECT_THAT(get_user(sender).failures[receiver],
                  testing::ElementsAre(LinkFailure::kClosed, LinkFailure::kRefused));
    }
    EXPECT_EQ(get_user(receiver).values.size(), 3);
  }
}

TEST_F(SharedLinkTest, ClientClosesOneLinkAndThenDisconnects) {
  send_number(client_, first_remote_, 0);
  send_number(client_, second_remote_, 0);
  run_for(10ms);
  get_user(client_).transport.close_link(first_remote_);
  send_number(client_, first_remote_, 1);
  run_for(10ms);
  EXPECT_EQ(get_user(first_remote_).values.size(), 2);  // It sees two clients.
  EXPECT_EQ(get_user(first_remote_).failures.size(), 1);
  EXPECT_EQ(get_user(second_remote_).failures.size(), 0);
  EXPECT_EQ(get_user(client_).failures.size(), 0);
  simulation_.crash_process(client_.node);
  run_for(100ms);
  EXPECT_EQ(get_user(first_remote_).failures.size(), 2);
  EXPECT_EQ(get_user(second_remote_).failures.size(), 1);
}

TEST_F(SharedLinkTest, LinkToAMissingWorkerFails) {
  const Endpoint missing = get_worker_endpoint(kRemoteNode, kWorkerCount);
  send_number(first_local_, missing, 0);
  run_for(10ms);
  EXPECT_THAT(get_user(first_local_).failures[missing], testing::ElementsAre(LinkFailure::kClosed));
}

TEST_F(SharedLinkTest, LostCreditDoesNotBlockTheSender) {
  int lost_count = 0;
  simulation_.get_network().set_interceptor([&](const FrameEvent& event) {
    const bool is_lost = event.frame.type == ChannelSegment::kType &&
                         event.sender.node == kRemoteNode && lost_count++ < 8;
    return is_lost ? FrameAction::kBreak : FrameAction::kDeliver;
  });
  for (int value = 0; value < 2000; ++value) {
    send_number(first_local_, first_remote_, value, kKiB);
  }
  run_for(5s);
  EXPECT_GT(lost_count, 8);
  // The receiver discards an incomplete frame when it sees a failure.
  EXPECT_TRUE(get_user(first_remote_).values[first_local_] == count_up_to(2000) ||
              get_user(first_local_).failures.contains(first_remote_));
  EXPECT_EQ(get_user(first_local_).transport.get_queued_bytes(first_remote_), 0);
}

TEST_F(SharedLinkTest, BrokenConnectionsLoseNoFrameSilentlyAndDuplicateNone) {
  Random random(2);
  std::vector<std::size_t> failure_counts;  // When each number was sent.
  for (int value = 0; value < 3000; ++value) {
    failure_counts.push_back(get_user(first_local_).failures[first_remote_].size());
    send_number(first_local_, first_remote_, value, random.draw_bool(0.02) ? 200 * kKiB : 10);
    if (random.draw_bool(0.02)) {
      simulation_.get_network().break_connections(kRemoteNode, 0.7,
                                                  random.draw_element({Duration(), Duration(1ms)}));
    }
    run_for(random.draw_duration({0us, 200us}));
  }
  run_for(1s);
  const std::vector<int>& values = get_user(first_remote_).values[first_local_];
  const std::set<int> received(values.begin(), values.end());
  EXPECT_EQ(received.size(), values.size());
  EXPECT_THAT(received.size(), testing::AllOf(testing::Gt(1500), testing::Lt(3000)));
  const std::size_t final_count = get_user(first_local_).failures[first_remote_].size();
  for (int value = 0; value < std::ssize(failure_counts); ++value) {
    EXPECT_TRUE(received.contains(value) || failure_counts[value] < final_count) << value;
  }
}

}  // namespace
}  // namespace tessdb::sim

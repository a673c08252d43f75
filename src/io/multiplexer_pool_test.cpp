#include "io/multiplexer_pool.h"

#include <latch>
#include <thread>

#include "io/test_network.h"

namespace tessdb {
namespace {

constexpr std::uint32_t kWorkerCount = 3;

// Echoes each message, after it has waited for `resumption` if the message is "stall".
struct EchoActor final : Actor {
  EchoActor(Transport& actor_transport, std::latch& actor_resumption)
      : transport(actor_transport), resumption(actor_resumption) {}

  void handle_message(const Message& message, TimePoint /*now*/) override {
    if (message.payload == "stall") {
      resumption.wait();
    }
    transport.send(message.sender, TestMessage<MessageFamily::kClient>{{message.payload}});
  }
  TimePoint poll(TimePoint /*now*/) override { return kNever; }

  Transport& transport;
  std::latch& resumption;
};

// Runs one node on real threads. The parameter is busy_poll_duration in microseconds.
class MultiplexerPoolTest : public NetworkTest, public testing::WithParamInterface<int> {
 protected:
  MultiplexerPoolTest() {
    config.network.busy_poll_duration = GetParam() * 1us;
    const auto authenticator = create_authenticator(kFirst.node);
    MailboxMap mailboxes{{kControlActor, *Mailbox::create()}};
    for (std::uint32_t index = 0; index < kWorkerCount; ++index) {
      mailboxes[kFirstWorkerActor + index] = *Mailbox::create();
      mailboxes[kFirstMultiplexerActor + index] = *Mailbox::create();
    }
    for (const auto& [actor_index, mailbox] : mailboxes) {
      loops_[actor_index] = *EpollEventLoop::create(
          {actor_index, config.network, authenticator, mailboxes,
           actor_index == kControlActor ? *open_listener(get_address(kFirst)) : FileDescriptor(),
           is_worker_actor(actor_index), kWorkerCount,
           is_worker_actor(actor_index) ? pool_.get() : nullptr});
      if (is_multiplexer_actor(actor_index)) {
        pool_->add_loop(*loops_[actor_index]);
      }
    }
    for (const auto& [actor_index, loop] : loops_) {
      if (!is_multiplexer_actor(actor_index)) {
        threads_.emplace_back([this, &loop = *loop] {
          EchoActor actor(loop.get_transport(), resumption_);
          while (!is_stopping_) {
            loop.run_once(actor, Duration::max());
          }
        });
      }
    }
    threads_.emplace_back([this] { pool_->run_fallback_thread(is_stopping_); });
  }
  ~MultiplexerPoolTest() override {
    if (!resumption_.try_wait()) {
      resumption_.count_down();
    }
    is_stopping_ = true;
    pool_->wake();
    for (const auto& [actor_index, loop] : loops_) {
      loop->wake();
    }
  }

  TestProcess& start_sharing_client() {
    TestProcess& client = start_client();
    client.loop->get_transport().set_topology(
        Topology::make_uniform({.worker_count = kWorkerCount}));
    return client;
  }
  static void send_to_worker(TestProcess& client, std::uint32_t index, ByteView text) {
    client.loop->get_transport().send(get_worker_endpoint(kFirst.node, index),
                                      TestMessage<MessageFamily::kClient>{{text}});
  }
  void expect_echo(TestProcess& client, std::uint32_t index, const std::string& text) {
    client.messages.clear();
    client.texts.clear();
    send_to_worker(client, index, text);
    ASSERT_TRUE(run_until([&] { return !client.texts.empty(); }));
    EXPECT_EQ(client.messages.front().sender, get_worker_endpoint(kFirst.node, index));
    EXPECT_TRUE(client.texts.front() == text);
  }

  std::latch resumption_{1};
  std::atomic<bool> is_stopping_ = false;
  std::map<ActorIndex, std::unique_ptr<EpollEventLoop>> loops_;
  std::unique_ptr<MultiplexerPool> pool_ = *MultiplexerPool::create(kFirst.node, kWorkerCount);
  std::vector<std::jthread> threads_;
};

INSTANTIATE_TEST_SUITE_P(Polling, MultiplexerPoolTest, testing::Values(0, 300, 50'000),
                         testing::PrintToStringParamName());

// The workers have no timers, so a lost wake-up would last.
TEST_P(MultiplexerPoolTest, NoWakeUpIsLostWhileWorkersStartAndStopPolling) {
  TestProcess& client = start_sharing_client();
  for (int count = 0; count < 600; ++count) {
    ASSERT_NO_FATAL_FAILURE(expect_echo(client, count / 7 % kWorkerCount, "request"));
    std::this_thread::sleep_for(count % 50 < 40 ? 0us : count * 2us);
  }
}

TEST_P(MultiplexerPoolTest, StalledWorkersDoNotBlockTheOthersOrNewClients) {
  TestProcess& client = start_sharing_client();
  for (std::uint32_t index = 0; index + 1 < kWorkerCount; ++index) {
    for (int count = 0; count < 100; ++count) {  // It starts to poll, and takes over the loops.
      expect_echo(client, index, "request");
    }
    send_to_worker(client, index, "stall");
    send_to_worker(client, index, std::string(4 * kChannelWindow, 'x'));
    expect_echo(client, index + 1, std::string(4 * kChannelWindow, 'y'));
    expect_echo(start_sharing_client(), index + 1, "request");
  }
  resumption_.count_down();
  EXPECT_TRUE(run_until([&] { return client.texts.size() == 1 + 2 * (kWorkerCount - 1); }));
  EXPECT_TRUE(client.failures.empty());
}

TEST_P(MultiplexerPoolTest, ClientHasOneConnectionForAllWorkers) {
  TestProcess& client = start_sharing_client();
  for (std::uint32_t index = 0; index < kWorkerCount; ++index) {
    expect_echo(client, index, "request");
  }
  std::int64_t connection_count = 0;
  for (const auto& [actor_index, loop] : loops_) {
    connection_count += loop->get_metrics().get_gauge("client_connections", "").get();
  }
  EXPECT_EQ(connection_count, 1);
}

}  // namespace
}  // namespace tessdb

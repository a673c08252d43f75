#include "io/flush_pacer.h"

#include "io/test_network.h"
#include "security/session_messages.h"

namespace tessdb {
namespace {

class FlushPacerTest : public testing::Test {
 protected:
  // Simulates two seconds, and returns the interval.
  Duration run_load(Duration busy_time_per_millisecond, int flushes_per_millisecond) {
    for (const TimePoint end_time = now_ + 2s; now_ < end_time; now_ += 1ms) {
      for (int count = 0; count < flushes_per_millisecond; ++count) {
        pacer_.record_paced_flush(peer_interval_);
      }
      pacer_.record_iteration(now_, now_ + busy_time_per_millisecond);
    }
    return pacer_.get_interval();
  }

  NetworkSettings settings_;
  FlushPacer pacer_{settings_};
  TimePoint now_{1h};
  Duration peer_interval_{};
};

TEST_F(FlushPacerTest, PacesOnlyWhileFlushesSaturateTheThread) {
  EXPECT_EQ(run_load(500us, 20), 0ns);
  EXPECT_EQ(run_load(1ms, 0), 0ns);
  EXPECT_EQ(run_load(1ms, 20), settings_.max_flush_interval);
  EXPECT_EQ(run_load(500us, 20), 0ns);
}

TEST_F(FlushPacerTest, BusyThreadWithShortIterationsIsNotPaced) {
  for (const TimePoint end_time = now_ + 2s; now_ < end_time; now_ += 200us) {
    pacer_.record_paced_flush(0ns);
    pacer_.record_paced_flush(0ns);
    pacer_.record_iteration(now_, now_ + 200us);
  }
  EXPECT_EQ(pacer_.get_interval(), 0ns);
}

TEST_F(FlushPacerTest, BusyThreadThatLeavesRequestsUnreadIsPaced) {
  for (const Duration busy_time : {200us, 100us}) {
    for (const TimePoint end_time = now_ + 2s; now_ < end_time; now_ += 200us) {
      pacer_.record_paced_flush(0ns);
      pacer_.record_paced_flush(0ns);
      pacer_.record_input_backlog();
      pacer_.record_iteration(now_, now_ + busy_time);
    }
    EXPECT_EQ(pacer_.get_interval(), busy_time == 200us ? settings_.max_flush_interval : 0ns);
  }
}

TEST_F(FlushPacerTest, LongestIntervalFollowsThePeers) {
  for (const Duration interval : {20ms, 0ms}) {
    peer_interval_ = interval;
    EXPECT_EQ(run_load(500us, 20), 0ns);
    EXPECT_EQ(pacer_.get_longest_interval(), interval);
  }
}

class PacedLinkTest : public NetworkTest {
 protected:
  // Returns a client that the server has asked for one write in `interval`.
  TestProcess& start_paced_client(TestProcess& server, Duration interval) {
    TestProcess& client = start_client();
    const Endpoint endpoint = deliver_message(client, kFirst, server);
    server.loop->send(endpoint, SessionPacing{interval});
    deliver_message(server, endpoint, client);
    server.messages.clear();
    server.texts.clear();
    return client;
  }
};

TEST_F(PacedLinkTest, PacedFramesWaitForAnImmediateFrameOrAFullBatch) {
  config.network.max_flush_interval = 1h;
  TestProcess& server = start_node(kFirst);
  TestProcess& client = start_paced_client(server, 1h);

  client.send_text(kFirst, "paced", Urgency::kPaced);
  EXPECT_FALSE(run_until([&] { return !server.texts.empty(); }, 100ms));
  client.send_text(kFirst, "immediate");
  ASSERT_TRUE(run_until([&] { return server.texts.size() == 2; }));
  EXPECT_THAT(server.texts, testing::ElementsAre("paced", "immediate"));

  client.send_text(kFirst, std::string(kMiB, 'x'), Urgency::kPaced);
  EXPECT_TRUE(run_until([&] { return server.texts.size() == 3; }));
}

TEST_F(PacedLinkTest, CongestedNodeAnswersEachPacketOfAClientOnce) {
  config.network.max_flush_interval = 1h;
  CongestionPacer pacer(config.network);
  for (int index = 0; index < 50; ++index) {
    pacer.add_paced_flushes(1'000'000);
    pacer.adjust_interval(index < 2 ? 1ms : 1h, TimePoint(index * 100ms));
  }
  ASSERT_EQ(pacer.get_interval(), 1h);
  const Endpoint worker = get_worker_endpoint(kFirst.node, 0);
  TestProcess& server = start_worker(worker.node, pacer);
  TestProcess& client = start_client();
  client.loop->set_address(worker.node, "127.0.0.1",
                           get_address(kFirst).get_port() - worker.actor_index);
  const Endpoint endpoint = deliver_message(client, worker, server);

  server.send_text(endpoint, "first", Urgency::kPaced);
  ASSERT_TRUE(run_until([&] { return client.texts.size() == 1; }));
  server.send_text(endpoint, "second", Urgency::kPaced);
  EXPECT_FALSE(run_until([&] { return client.texts.size() == 2; }, 100ms));
  deliver_message(client, worker, server);
  ASSERT_TRUE(run_until([&] { return client.texts.size() == 2; }));
  server.loop.reset();  // It refers to `pacer`.
}

TEST_F(PacedLinkTest, MaxFlushIntervalBoundsTheAnnouncedInterval) {
  TestProcess& server = start_node(kFirst);
  start_paced_client(server, 1h).send_text(kFirst, "paced", Urgency::kPaced);
  EXPECT_TRUE(run_until([&] { return !server.texts.empty(); }));
}

}  // namespace
}  // namespace tessdb

#include <poll.h>

#include <random>
#include <thread>

#include "io/test_network.h"

namespace tessdb {
namespace {

using testing::ElementsAre;

// Runs without and with TLS.
class TransportTest : public NetworkTest, public testing::WithParamInterface<bool> {
 protected:
  TransportTest() { config.security.tls.includes_loopback = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(Tls, TransportTest, testing::Bool());

std::ptrdiff_t count_open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

TEST_P(TransportTest, ServerSeesUserRoleAndDisconnection) {
  TestProcess& server = start_node(kFirst);
  TestProcess& client = start_client();
  const Endpoint client_endpoint = deliver_message(client, kFirst, server);
  EXPECT_TRUE(client_endpoint.is_client());
  EXPECT_EQ(server.messages[0].role, Role::kAdmin);
  EXPECT_EQ(server.last_user, "admin");
  EXPECT_EQ(deliver_message(server, client_endpoint, client), kFirst);

  client.loop.reset();
  expect_failure(server, LinkFailure::kClosed, "closed");
  server.send_text(client_endpoint, "discarded");
  EXPECT_EQ(server.loop->get_queued_bytes(client_endpoint), 0);
  EXPECT_NE(deliver_message(start_client(), kFirst, server), client_endpoint);
}

TEST_P(TransportTest, DeliversFramesOfAllSizesInOrder) {
  TestProcess& sender = start_node(kFirst);
  TestProcess& receiver = start_node(kSecond);
  std::mt19937 random(1);
  std::vector<std::string> expected = {generate_random_bytes(24 * kMiB), ""};
  for (int index = 0; index < 500; ++index) {
    expected.push_back(generate_random_bytes(random() % (2 << random() % 20)));
  }
  for (const std::string& text : expected) {
    sender.send_text(kSecond, text);
    TestProcess& process = random() % 4 == 0 ? receiver : sender;
    process.loop->run_once(process, 0s);
  }
  ASSERT_TRUE(run_until([&] { return receiver.texts.size() == expected.size(); }));
  EXPECT_TRUE(receiver.texts == expected);
  EXPECT_EQ(sender.loop->get_queued_bytes(kSecond), 0);
}

TEST_P(TransportTest, SimultaneousDialsLeaveOneConnectionAndLoseNothing) {
  for (int seed = 0; seed < 100; ++seed) {
    TestProcess& first = start_node(kFirst);
    TestProcess& second = start_node(kSecond);
    const std::ptrdiff_t descriptor_count = count_open_descriptors();
    first.send_text(kSecond, "from first");
    second.send_text(kFirst, "from second");
    std::mt19937 random(seed);
    for (int step = 0; step < 40; ++step) {
      TestProcess& process = random() % 2 == 0 ? first : second;
      process.loop->run_once(process, 0s);
    }
    ASSERT_TRUE(run_until([&] {
      return first.texts.size() == 1 && second.texts.size() == 1 &&
             count_open_descriptors() == descriptor_count + 2;
    })) << seed;
    deliver_message(first, kSecond, second);
    deliver_message(second, kFirst, first);
    ASSERT_EQ(first.failures.size() + second.failures.size(), 0) << seed;
    first.loop.reset();
    second.loop.reset();
  }
}

TEST_P(TransportTest, ReportsCrashThenRefusalThenReachesNewIncarnation) {
  TestProcess& first = start_node(kFirst);
  TestProcess& second = start_node(kSecond);
  deliver_message(second, kFirst, first);
  second.loop.reset();
  expect_failure(first, LinkFailure::kClosed, "closed");
  first.send_text(kSecond, "lost");
  expect_failure(first, LinkFailure::kRefused, "Connection refused");

  TestProcess& restarted = start_node(kSecond);
  deliver_message(first, kSecond, restarted);
  deliver_message(restarted, kFirst, first);
  EXPECT_EQ(restarted.texts.size(), 1);
  EXPECT_NE(first.messages[0].incarnation, first.messages[1].incarnation);
}

TEST_P(TransportTest, CloneAtAnotherAddressNeverDisplacesTheOriginal) {
  TestProcess& first = start_node(kFirst);
  TestProcess& second = start_node(kSecond);
  TestProcess& clone = start_node(kSecond, *parse_numeric_address("127.0.0.1"));
  for (int round = 0; round < 2; ++round) {  // Before and after the original's first message.
    clone.send_text(kFirst, "from the clone");
    expect_failure(clone, LinkFailure::kRejected, "node 2 is already running at 127.0.0.1");
    deliver_message(second, kFirst, first);
    deliver_message(first, kSecond, second);
  }
  EXPECT_THAT(first.texts, testing::Not(testing::Contains("from the clone")));
  EXPECT_EQ(first.failures.size() + second.failures.size() + clone.texts.size(), 0);
}

TEST_P(TransportTest, NodeThatIsAbsentFromItsAddressIsNotAdmitted) {
  TestProcess& first = start_node(kFirst);
  TestProcess& clone = start_node(kSecond, *parse_numeric_address("127.0.0.1"));
  clone.send_text(kFirst, "from the clone");
  expect_failure(clone, LinkFailure::kClosed, "cannot reach node 2 at its configured address");
  EXPECT_EQ(first.texts.size() + first.failures.size(), 0);
}

TEST_P(TransportTest, CloseLinkDiscardsFramesWithoutAReport) {
  TestProcess& first = start_node(kFirst);
  TestProcess& second = start_node(kSecond);
  deliver_message(first, kSecond, second);
  first.send_text(kSecond, "discarded");
  first.loop->close_link(kSecond);
  deliver_message(first, kSecond, second);
  EXPECT_EQ(second.texts.size(), 2);
  EXPECT_TRUE(first.failures.empty());
  expect_failure(second, LinkFailure::kClosed, "");
}

TEST_P(TransportTest, ResetsSpareAConnectionThatMakesProgress) {
  TestProcess& first = start_node(kFirst);
  TestProcess& second = start_node(kSecond);
  for (int step = 0; step < 10'000 && second.texts.size() < 3; ++step) {
    first.send_text(kSecond, "probe");
    first.loop->run_once(first, 0s);
    second.loop->run_once(second, 0s);
    first.loop->reset_link(kSecond);
  }
  EXPECT_GE(second.texts.size(), 3);
  EXPECT_TRUE(second.failures.empty());
}

TEST_P(TransportTest, ResetClosesAConnectionThatStaysSilent) {
  TestProcess& first = start_node(kFirst);
  TestProcess& second = start_node(kSecond);
  deliver_message(first, kSecond, second);
  EXPECT_TRUE(run_until([&] {
    first.loop->reset_link(kSecond);
    return !second.failures.empty();
  }));
}

TEST_P(TransportTest, ReportsWrongPassword) {
  start_node(kFirst);
  ClientCredentials credentials = get_admin_credentials();
  credentials.password = "wrong";
  TestProcess& client = start_client(credentials);
  client.send_text(kFirst, "request");
  expect_failure(client, LinkFailure::kRejected, "password authentication failed");
}

TEST_P(TransportTest, ConnectsToSeedByHostName) {
  config.processes[1].host = "localhost";
  TestProcess& server = start_node(kFirst);
  TestProcess& client = start_client();
  client.loop->set_address(kFirstSeedNodeId, "localhost", config.processes[1].port);
  const Endpoint client_endpoint = deliver_message(client, {kFirstSeedNodeId}, server);
  EXPECT_EQ(deliver_message(server, client_endpoint, client).node, kFirstSeedNodeId);
}

TEST_F(NetworkTest, TlsRejectsPlaintextUnknownAuthorityAndWrongHost) {
  TestProcess& plaintext_client = start_client();
  config.security.tls.includes_loopback = true;
  TestProcess& server = start_node(kFirst);
  plaintext_client.send_text(kFirst, "request");
  expect_failure(plaintext_client, LinkFailure::kRejected, "node 1 requires TLS");

  const TestCredentials other;
  ClientCredentials credentials = get_admin_credentials();
  credentials.ca_file = other.get_path(kCaCertificateFile);
  TestProcess& other_client = start_client(credentials);
  other_client.send_text(kFirst, "request");
  expect_failure(other_client, LinkFailure::kRejected, "certificate verification failed");

  config.processes[1].host = "localhost";
  TestProcess& named_client = start_client();
  named_client.send_text(kFirst, "request");
  expect_failure(named_client, LinkFailure::kClosed, "hostname mismatch");
  EXPECT_TRUE(server.messages.empty());
}

TEST_F(NetworkTest, DeferredFrameLeavesWithTheNextImmediateFrame) {
  config.network.deferred_flush_delay = 1h;
  TestProcess& first = start_node(kFirst);
  TestProcess& second = start_node(kSecond);
  deliver_message(second, kFirst, first);
  first.send_text(kSecond, "deferred", Urgency::kDeferred);
  EXPECT_FALSE(run_until([&] { return !second.texts.empty(); }, 30ms));
  first.send_text(kSecond, "immediate");
  ASSERT_TRUE(run_until([&] { return second.texts.size() == 2; }));
  EXPECT_THAT(second.texts, ElementsAre("deferred", "immediate"));
}

TEST_F(NetworkTest, SleepingLoopDeliversDeferredFramesToItself) {
  TestProcess& node = start_node(kFirst);
  for (std::size_t count = 1; count <= 2; ++count) {
    node.send_text(kFirst, "local", Urgency::kDeferred);
    while (node.texts.size() < count) {
      node.loop->run_once(node, Duration::max());
    }
  }
  EXPECT_EQ(node.messages[1].sender, kFirst);
  EXPECT_LT(node.get_metric("loop_iterations_total"), 10);
}

TEST_F(NetworkTest, LargeDeferredLocalFramesKeepTheirOrder) {
  TestProcess& node = start_node(kFirst);
  std::vector<std::string> expected;
  for (const std::size_t size : {20 * kKiB, std::size_t{1}, 30 * kKiB, 40 * kKiB}) {
    node.send_text(kFirst, expected.emplace_back(size, 'x'), Urgency::kDeferred);
  }
  node.send_text(kFirst, expected.emplace_back("immediate"));
  ASSERT_TRUE(run_until([&] { return node.texts.size() == expected.size(); }));
  EXPECT_TRUE(node.texts == expected);
}

TEST_F(NetworkTest, LoopSleepsUntilTheDeadlineOfTheActor) {
  TestProcess& client = start_client();
  client.deadline = read_clock() + 1500us;
  client.loop->run_once(client, Duration::max());
  EXPECT_EQ(client.loop->get_next_deadline(), client.deadline);
  client.loop->run_once(client, Duration::max());
  EXPECT_GE(read_clock(), client.deadline);
}

TEST_F(NetworkTest, EachWakeMakesTheDescriptorReadableOnce) {
  TestProcess& client = start_client();
  pollfd descriptor{client.loop->get_descriptor(), POLLIN, 0};
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(poll(&descriptor, 1, 0), 0);
    const std::jthread thread([&] { client.loop->wake(); });
    ASSERT_EQ(poll(&descriptor, 1, 10'000), 1);
    client.loop->run_once(client, Duration::max());
  }
}

TEST(SocketAddressTest, ClassifiesLoopbackAddresses) {
  for (const char* host : {"127.0.0.1", "127.9.9.9", "::1", "::ffff:127.0.0.1"}) {
    EXPECT_TRUE(parse_numeric_address(host)->is_loopback()) << host;
  }
  for (const char* host : {"192.0.2.127", "0.0.0.0", "::", "2001:db8::1", "::ffff:192.0.2.1"}) {
    EXPECT_FALSE(parse_numeric_address(host)->is_loopback()) << host;
  }
}

}  // namespace
}  // namespace tessdb

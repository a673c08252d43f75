#include <set>
#include <thread>

#include "io/test_network.h"

namespace tessdb {
namespace {

using testing::HasSubstr;

class ConnectionLimitsTest : public NetworkTest {
 protected:
  FileDescriptor open_raw_connection(ByteView bytes, const std::string& source_host = "127.0.0.1") {
    FileDescriptor connection(socket(AF_INET, SOCK_STREAM, 0));
    const SocketAddress source = *resolve_address(source_host, 0);
    EXPECT_EQ(bind(connection.get(), &source.generic, sizeof(source)), 0);
    const SocketAddress address = get_address(kFirst);
    EXPECT_EQ(connect(connection.get(), &address.generic, sizeof(address)), 0);
    EXPECT_EQ(write(connection.get(), bytes.data(), bytes.size()), bytes.size());
    return connection;
  }

  std::string read_until_closed(const FileDescriptor& connection) {
    std::string text;
    EXPECT_TRUE(run_until([&] {
      std::array<char, 256> bytes{};
      const ssize_t count = recv(connection.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
      text.append(bytes.data(), std::max<ssize_t>(count, 0));
      return count == 0 || (count < 0 && errno != EAGAIN);
    }));
    return text;
  }
};

TEST_F(ConnectionLimitsTest, RejectsInvalidInputBeforeAuthentication) {
  TestProcess& server = start_node(kFirst);
  EXPECT_THAT(read_until_closed(open_raw_connection("GET / HTTP/1.1\r\n\r\n")),
              HasSubstr("frame payload size is 542393671 bytes"));
  EXPECT_THAT(read_until_closed(
                  open_raw_connection(encode_to_string(std::uint32_t{1025}, SessionHello::kType))),
              HasSubstr("frame payload size is 1025 bytes; expected at most 1024"));
  Buffer request;
  append_frame(request, TestMessage<MessageFamily::kClient>{{"request"}});
  EXPECT_THAT(read_until_closed(open_raw_connection(request.get_view())),
              HasSubstr("malformed handshake frame"));
  EXPECT_TRUE(server.messages.empty());
  EXPECT_EQ(server.get_metric("rejected_connections_total"), 3);
}

TEST_F(ConnectionLimitsTest, ClosesConnectionAfterHandshakeTimeout) {
  config.network.handshake_timeout = 20ms;
  start_node(kFirst);
  EXPECT_THAT(read_until_closed(open_raw_connection("\x01")), HasSubstr("handshake_timeout"));
}

TEST_F(ConnectionLimitsTest, BackloggedClientsTakeTurnsBehindNodeInput) {
  constexpr std::size_t kFrameCount = 100;
  TestProcess& server = start_node(kFirst);
  const std::array senders = {&start_node(kSecond), &start_client(), &start_client(),
                              &start_client()};
  std::vector<Endpoint> endpoints;
  endpoints.reserve(senders.size());
  for (TestProcess* sender : senders) {
    endpoints.push_back(deliver_message(*sender, kFirst, server));
  }
  // Returns the senders that one iteration reads while each has more than the client target.
  const auto run_iteration = [&] {
    for (const TestProcess* sender : senders) {
      for (std::size_t index = 0; index < kFrameCount; ++index) {
        sender->send_text(kFirst, std::string(kClientReadTarget / kFrameCount, 'x'));
      }
      sender->loop->flush();
    }
    std::this_thread::sleep_for(50ms);  // The kernel may deliver the bytes asynchronously.
    const std::size_t first_index = server.messages.size();
    server.loop->run_once(server, 0s);
    std::set<Endpoint> read_senders;
    for (const Message& message : std::span(server.messages).subspan(first_index)) {
      read_senders.insert(message.sender);
    }
    return read_senders;
  };

  EXPECT_EQ(run_iteration().size(), senders.size());
  std::set<Endpoint> all_read_senders;
  for (std::size_t turn = 1; turn < senders.size(); ++turn) {
    std::set<Endpoint> read_senders = run_iteration();
    EXPECT_THAT(read_senders, testing::ElementsAre(kSecond, testing::_));
    all_read_senders.merge(read_senders);
  }
  EXPECT_THAT(all_read_senders, testing::UnorderedElementsAreArray(endpoints));
}

TEST_F(ConnectionLimitsTest, DialToPausedNodeTimesOut) {
  config.network.handshake_timeout = 20ms;
  start_node(kFirst).is_paused = true;
  TestProcess& client = start_client();
  client.send_text(kFirst, "request");
  expect_failure(client, LinkFailure::kClosed, "handshake_timeout");
  EXPECT_EQ(client.loop->get_queued_bytes(kFirst), 0);
}

TEST_F(ConnectionLimitsTest, PostponedHandshakeIsNotAConnectTimeout) {
  config.network.connect_timeout = 50ms;
  config.security.tls.includes_loopback = true;
  constexpr std::size_t kDialCount = 50;
  TestProcess& server = start_node(kFirst);
  TestProcess& client = start_client();
  for (NodeId seed = kFirstSeedNodeId; seed.value < kFirstSeedNodeId.value + kDialCount;
       ++seed.value) {
    client.loop->set_address(seed, "127.0.0.1", get_address(kFirst).get_port());
    client.send_text({seed}, "request");
  }
  client.loop->flush();
  std::this_thread::sleep_for(config.network.connect_timeout);
  ASSERT_TRUE(
      run_until([&] { return server.texts.size() + client.failures.size() == kDialCount; }));
  EXPECT_EQ(client.failures.size(), 0);
}

TEST_F(ConnectionLimitsTest, HandshakeOfANodePassesThoseOfClients) {
  config.security.tls.includes_loopback = true;
  TestProcess& server = start_node(kFirst);
  TestProcess& peer = start_node(kSecond);
  Buffer plaintext;
  Buffer client_hello;
  ASSERT_TRUE((*peer.authenticator->create_tls_client("127.0.0.1"))
                  ->decrypt({}, plaintext, client_hello)
                  .is_ok());
  std::array<FileDescriptor, 300> connections;
  for (FileDescriptor& connection : connections) {
    connection = open_raw_connection(client_hello.get_view(), "127.0.0.2");
  }
  deliver_message(peer, kFirst, server);
  EXPECT_LT(std::ranges::count_if(connections, is_readable), std::ssize(connections) / 2);
}

TEST_F(ConnectionLimitsTest, IdleConnectionsDoNotExcludeAClient) {
  config.network.max_unauthenticated_connections = 4;
  TestProcess& server = start_node(kFirst);
  std::array<FileDescriptor, 20> connections;
  for (FileDescriptor& connection : connections) {
    connection = open_raw_connection("");
  }
  deliver_message(start_client(), kFirst, server);
  EXPECT_EQ(server.get_metric("unauthenticated_connections"), 3);
  EXPECT_THAT(read_until_closed(connections[0]), HasSubstr("max_unauthenticated_connections (4)"));
}

TEST_F(ConnectionLimitsTest, ClientLimitDoesNotApplyToNodes) {
  config.network.max_client_connections = 1;
  TestProcess& server = start_node(kFirst);
  TestProcess& admitted = start_client();
  TestProcess& rejected = start_client();
  deliver_message(admitted, kFirst, server);
  rejected.send_text(kFirst, "request");
  expect_failure(rejected, LinkFailure::kOverloaded, "max_client_connections (1)");
  deliver_message(start_node(kSecond), kFirst, server);

  admitted.loop.reset();
  expect_failure(server, LinkFailure::kClosed, "");
  deliver_message(rejected, kFirst, server);
}

TEST_F(ConnectionLimitsTest, RejectsInternalAndOversizedFramesOfAClient) {
  TestProcess& server = start_node(kFirst);
  TestProcess& client = start_client();
  client.loop->send(kFirst, TestMessage<MessageFamily::kReplication>{});
  expect_failure(client, LinkFailure::kRejected, "may not send a frame of type 0x04c8");
  encode(client.loop->get_send_buffer(kFirst, Urgency::kImmediate),
         std::uint32_t{kMaxClientPayloadSize + 1}, TestMessage<MessageFamily::kClient>::kType);
  expect_failure(client, LinkFailure::kRejected, "frame payload size is 20971521 bytes");
  EXPECT_TRUE(server.messages.empty());
}

TEST_F(ConnectionLimitsTest, RequestsOfAStalledClientWaitUntilItReads) {
  TestProcess& server = start_node(kFirst);
  TestProcess& client = start_client();
  server.send_text(deliver_message(client, kFirst, server), std::string(32 * kMiB, 'x'));
  server.loop->flush();
  client.is_paused = true;
  client.send_text(kFirst, "delayed");
  client.loop->flush();
  deliver_message(start_client(), kFirst, server);
  EXPECT_EQ(server.texts.size(), 2);

  client.is_paused = false;
  ASSERT_TRUE(run_until([&] { return server.texts.back() == "delayed" && !client.texts.empty(); }));
  EXPECT_EQ(server.get_metric("client_buffer_bytes"), 0);
}

TEST_F(ConnectionLimitsTest, DisconnectsTheClientWithTheLargestBuffers) {
  config.network.total_client_buffer_bytes = 40 * kMiB;
  TestProcess& server = start_node(kFirst);
  TestProcess& small_client = start_client();
  const Endpoint large_endpoint = deliver_message(start_client(), kFirst, server);
  const Endpoint small_endpoint = deliver_message(small_client, kFirst, server);
  server.send_text(large_endpoint, std::string(38 * kMiB, 'x'));
  server.send_text(small_endpoint, std::string(24 * kMiB, 'x'));
  ASSERT_TRUE(run_until([&] { return !small_client.texts.empty(); }));
  ASSERT_EQ(server.failures.size(), 1);
  EXPECT_EQ(server.failures[0].peer, large_endpoint);
}

TEST_F(ConnectionLimitsTest, BoundsTheQueueOfAStalledPeer) {
  config.network.peer_send_buffer_bytes = kMiB;
  TestProcess& first = start_node(kFirst);
  TestProcess& second = start_node(kSecond);
  deliver_message(first, kSecond, second);
  second.is_paused = true;
  ASSERT_TRUE(run_until([&] {
    EXPECT_LE(first.loop->get_queued_bytes(kSecond), kMiB);
    first.send_text(kSecond, std::string(64 * kKiB, 'x'));
    return !first.failures.empty();
  }));
  expect_failure(first, LinkFailure::kClosed, "peer_send_buffer_bytes");
}

TEST_F(ConnectionLimitsTest, ClosesTheConnectionsOfARemovedUser) {
  TestProcess& server = start_node(kFirst);
  server.authenticator->set_users(get_users_with_billing());
  TestProcess& admin = start_client();
  TestProcess& client = start_client({"billing", "secret"});
  deliver_message(admin, kFirst, server);
  deliver_message(client, kFirst, server);
  server.authenticator->set_users(get_users());
  expect_failure(client, LinkFailure::kClosed, "user \"billing\" was changed or removed");
  client.send_text(kFirst, "request");
  expect_failure(client, LinkFailure::kRejected, "password authentication failed");
  EXPECT_TRUE(admin.failures.empty());
}

TEST(ConnectionTest, FreesASendBufferThatStaysUnused) {
  Poller poller = *Poller::create();
  Connection connection(FileDescriptor(), poller, 0);
  connection.get_send_buffer().reserve(kMiB);
  connection.get_send_buffer().append("queued");
  EXPECT_FALSE(connection.shrink_buffers());
  EXPECT_LT(connection.get_send_buffer().capacity(), kKiB);
  EXPECT_EQ(connection.get_send_buffer().get_view(), "queued");
}

}  // namespace
}  // namespace tessdb

#include "io/resolver.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <array>

namespace tessdb {
namespace {

using namespace std::string_literals;

// A resolver and its name server on loopback. Only the test advances the time.
class ResolverTest : public testing::Test {
 protected:
  static FileDescriptor open_server_socket() {
    FileDescriptor server(socket(AF_INET, SOCK_DGRAM, 0));
    const SocketAddress address = *parse_numeric_address("127.0.0.1");
    TESSDB_CHECK(bind(server.get(), &address.generic, sizeof(address)) == 0);
    return server;
  }

  // Answers one query. Without `host_address`, the name does not exist.
  void answer_query(const char* host_address) {
    pollfd descriptor{server.get(), POLLIN, 0};
    if (poll(&descriptor, 1, 1) != 1) {
      return;
    }
    std::array<char, 512> query{};
    SocketAddress sender;
    socklen_t sender_size = sizeof(sender);
    recvfrom(server.get(), query.data(), query.size(), 0, &sender.generic, &sender_size);
    // RFC 1035: a header of 12 bytes, the name, its type and its class.
    std::string answer(query.data(), 12 + std::strlen(&query[12]) + 5);
    const bool has_record = host_address != nullptr && answer[answer.size() - 3] == 1;
    answer.replace(2, 10, "\x81\x80\0\1\0\0\0\0\0\0"s);
    answer[3] |= host_address != nullptr ? 0 : 3;
    if (has_record) {
      const in_addr address = parse_numeric_address(host_address)->ipv4.sin_addr;
      answer[7] = 1;
      answer += "\xC0\x0C\0\1\0\1\0\0\0\0\0\4"s;
      answer.append(reinterpret_cast<const char*>(&address), sizeof(address));
    }
    sendto(server.get(), answer.data(), answer.size(), 0, &sender.generic, sender_size);
  }

  std::optional<std::string> find_address() {
    const auto result = resolver.find_address("db1.test.", now);
    if (!result) {
      return std::nullopt;
    }
    return result->is_ok() ? to_string(**result) : result->get_status().get_message();
  }

  std::string resolve_host(const char* host_address) {
    std::optional<std::string> result;
    while (!(result = find_address())) {
      answer_query(host_address);
    }
    return *result;
  }

  FileDescriptor server = open_server_socket();
  Resolver resolver{to_string(get_local_address(server))};
  TimePoint now{1h};
};

TEST_F(ResolverTest, NeverReturnsAnOldAddressWhileTheServerAnswers) {
  EXPECT_EQ(resolve_host("192.0.2.1"), "192.0.2.1:0");
  EXPECT_EQ(find_address(), "192.0.2.1:0");
  now += 2 * Resolver::kMaxResultAge;
  EXPECT_EQ(resolve_host("192.0.2.2"), "192.0.2.2:0");
}

TEST_F(ResolverTest, KeepsTheAddressIfTheServerIsSilentOrFails) {
  resolve_host("192.0.2.1");
  now += 1min;
  EXPECT_EQ(resolve_host(nullptr), "192.0.2.1:0");
  now += 1min;
  EXPECT_EQ(find_address(), std::nullopt);
  now += Resolver::kMaxRefreshWait;
  EXPECT_EQ(find_address(), "192.0.2.1:0");
}

TEST_F(ResolverTest, ReportsAnUnknownName) {
  EXPECT_THAT(resolve_host(nullptr), testing::HasSubstr("cannot resolve host \"db1.test.\""));
}

}  // namespace
}  // namespace tessdb

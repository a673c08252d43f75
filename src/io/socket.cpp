#include "io/socket.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/tcp.h>

#include <array>

namespace tessdb {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

// Ignores errors: no option is required for correctness.
void set_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

FileDescriptor open_socket(const SocketAddress& address) {
  FileDescriptor result(socket(address.generic.sa_family, SOCK_STREAM | kSocketFlags, 0));
  if (result.is_open()) {
    // On an outgoing socket, this keeps its ephemeral port available to a listener.
    set_option(result, SOL_SOCKET, SO_REUSEADDR, 1);
    // Where BBR is the system's default, its pacing would delay batches. Every kernel permits Reno.
    // An accepted socket inherits the choice. See journal/headline_rate.md.
    constexpr std::string_view kCongestionControl = "reno";
    setsockopt(result.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
               kCongestionControl.size());
  }
  return result;
}

Status make_socket_error(std::string_view action, const SocketAddress& address, int error) {
  return make_error(error == ECONNREFUSED ? ErrorCode::kNotFound : ErrorCode::kIoError,
                    "cannot {} {}: {}", action, to_string(address),
                    std::generic_category().message(error));
}

// Connecting a datagram socket looks up the route, and sends nothing.
bool is_routable_ipv4(const addrinfo& entry) {
  if (entry.ai_family != AF_INET) {
    return false;
  }
  const FileDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return !probe.is_open() || connect(probe.get(), entry.ai_addr, entry.ai_addrlen) == 0;
}

// Prefers IPv4. getaddrinfo has sorted the addresses without a route last. Precondition: `entries`
// is not null.
SocketAddress choose_address(const addrinfo* entries) {
  const addrinfo* entry = entries;
  while (entry != nullptr && !is_routable_ipv4(*entry)) {
    entry = entry->ai_next;
  }
  entry = entry != nullptr ? entry : entries;
  SocketAddress address;
  std::memcpy(&address.ipv6, entry->ai_addr, entry->ai_addrlen);
  return address;
}

}  // namespace

bool SocketAddress::is_loopback() const {
  if (is_ipv4()) {
    return ntohl(ipv4.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  constexpr int kMappedAddressOffset = 12;
  return IN6_IS_ADDR_LOOPBACK(&ipv6.sin6_addr) ||
         (IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr) &&
          ipv6.sin6_addr.s6_addr[kMappedAddressOffset] == IN_LOOPBACKNET);
}

std::string to_string(const SocketAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (address.is_ipv4()) {
    inet_ntop(AF_INET, &address.ipv4.sin_addr, text.data(), text.size());
    return fmt::format("{}:{}", text.data(), address.get_port());
  }
  inet_ntop(AF_INET6, &address.ipv6.sin6_addr, text.data(), text.size());
  return fmt::format("[{}]:{}", text.data(), address.get_port());
}

std::optional<SocketAddress> parse_numeric_address(const std::string& host) {
  SocketAddress address;
  if (inet_pton(AF_INET, host.c_str(), &address.ipv4.sin_addr) == 1) {
    address.ipv4.sin_family = AF_INET;
  } else if (inet_pton(AF_INET6, host.c_str(), &address.ipv6.sin6_addr) == 1) {
    address.ipv6.sin6_family = AF_INET6;
  } else {
    return std::nullopt;
  }
  return address;
}

Result<SocketAddress> resolve_address(const std::string& host, std::uint16_t port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &entries); error != 0) {
    return make_error(ErrorCode::kIoError, "cannot resolve host \"{}\": {}", host,
                      gai_strerror(error));
  }
  SocketAddress address = choose_address(entries);
  freeaddrinfo(entries);
  address.set_port(port);
  return address;
}

Result<FileDescriptor> open_listener(const SocketAddress& address) {
  FileDescriptor socket = open_socket(address);
  if (!socket.is_open() || bind(socket.get(), &address.generic, sizeof(address)) != 0 ||
      listen(socket.get(), SOMAXCONN) != 0) {
    return make_socket_error("listen on", address, errno);
  }
  return socket;
}

SocketAddress get_local_address(const FileDescriptor& socket) {
  SocketAddress address;
  socklen_t size = sizeof(address);
  getsockname(socket.get(), &address.generic, &size);
  return address;
}

Result<FileDescriptor> accept_connection(const FileDescriptor& listener,
                                         SocketAddress& peer_address) {
  socklen_t size = sizeof(peer_address);
  FileDescriptor socket(accept4(listener.get(), &peer_address.generic, &size, kSocketFlags));
  if (!socket.is_open() && errno != EAGAIN && errno != ECONNABORTED) {
    return make_system_error("accept", "a connection");
  }
  return socket;
}

Result<FileDescriptor> start_connect(const SocketAddress& address) {
  FileDescriptor socket = open_socket(address);
  if (!socket.is_open() ||
      (connect(socket.get(), &address.generic, sizeof(address)) != 0 && errno != EINPROGRESS)) {
    return make_socket_error("connect to", address, errno);
  }
  return socket;
}

Status finish_connect(const FileDescriptor& socket, const SocketAddress& address) {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error == 0 ? Status() : make_socket_error("connect to", address, error);
}

bool is_connected(const FileDescriptor& socket) {
  SocketAddress address;
  socklen_t size = sizeof(address);
  return getpeername(socket.get(), &address.generic, &size) == 0;
}

void configure_connection(const FileDescriptor& socket, const NetworkSettings& settings) {
  constexpr int kKeepAliveSeconds = 10;
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(settings.send_timeout / 1ms));
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 2 * kKeepAliveSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveSeconds);
  // With a large MTU, as on loopback, small messages can shrink the window of the default receive
  // buffer below one segment. The peer then sends only after a timer that each of our segments
  // restarts. A high low-water mark grows the buffer and, unlike SO_RCVBUF, keeps autotuning on.
  constexpr int kInitialWindowBytes = 512 << 10;
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, kInitialWindowBytes);
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
}

DeliveryState get_delivery_state(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_unacked > 0, info.tcpi_retransmits};
}

}  // namespace tessdb

#include "io/socket.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <poll.h>

#include <algorithm>
#include <array>

namespace tessdb {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

bool has_event(const FileDescriptor& socket, std::int16_t events) {
  pollfd request{socket.get(), events, 0};
  return poll(&request, 1, 0) > 0;
}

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
bool is_routable(const SocketAddress& address) {
  const FileDescriptor probe(socket(address.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return probe.is_open() ? connect(probe.get(), &address.generic, sizeof(address)) == 0
                         : errno != EAFNOSUPPORT;
}

// Precondition: `source` is an IPv4 or IPv6 address.
SocketAddress copy_address(const sockaddr* source) {
  SocketAddress address;
  std::memcpy(&address.ipv6, source,
              source->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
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

bool SocketAddress::has_same_host(const SocketAddress& other) const {
  return generic.sa_family == other.generic.sa_family &&
         (is_ipv4() ? ipv4.sin_addr.s_addr == other.ipv4.sin_addr.s_addr
                    : std::ranges::equal(ipv6.sin6_addr.s6_addr, other.ipv6.sin6_addr.s6_addr));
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

Result<AddressList> resolve_addresses(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &entries); error != 0) {
    return make_error(ErrorCode::kIoError, "cannot resolve host \"{}\": {}", host,
                      gai_strerror(error));
  }
  AddressList addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    if (const SocketAddress address = copy_address(entry->ai_addr); is_routable(address)) {
      addresses.push_back(address);
    }
  }
  if (addresses.empty() && entries != nullptr) {
    addresses.push_back(copy_address(entries->ai_addr));
  }
  freeaddrinfo(entries);
  std::stable_partition(addresses.begin(), addresses.end(),
                        [](const SocketAddress& address) { return address.is_ipv4(); });
  return addresses;
}

Result<SocketAddress> resolve_address(const std::string& host, std::uint16_t port) {
  TESSDB_ASSIGN_OR_RETURN(addresses, resolve_addresses(host));
  addresses.front().set_port(port);
  return addresses.front();
}

bool is_local_address(const SocketAddress& address) {
  ifaddrs* interfaces = nullptr;
  if (address.is_loopback() || getifaddrs(&interfaces) != 0) {
    return address.is_loopback();
  }
  bool is_local = false;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    is_local |= entry->ifa_addr != nullptr &&
                entry->ifa_addr->sa_family == address.generic.sa_family &&
                address.has_same_host(copy_address(entry->ifa_addr));
  }
  freeifaddrs(interfaces);
  return is_local;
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

std::optional<SocketAddress> get_peer_address(const FileDescriptor& socket) {
  SocketAddress address;
  socklen_t size = sizeof(address);
  return getpeername(socket.get(), &address.generic, &size) == 0 ? std::optional(address)
                                                                 : std::nullopt;
}

bool is_connected(const FileDescriptor& socket) { return get_peer_address(socket).has_value(); }

bool is_readable(const FileDescriptor& socket) { return has_event(socket, POLLIN); }

bool is_closed_by_peer(const FileDescriptor& socket) { return has_event(socket, POLLRDHUP); }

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
  const std::uint32_t duplicate_count = std::min(info.tcpi_total_retrans, info.tcpi_dsack_dups);
  return {info.tcpi_unacked > 0, info.tcpi_retransmits, info.tcpi_total_retrans - duplicate_count,
          info.tcpi_bytes_received > 0, info.tcpi_last_data_recv * 1ms};
}

}  // namespace tessdb

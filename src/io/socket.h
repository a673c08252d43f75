#pragma once

// Non-blocking TCP sockets. A refused connection is kNotFound; other failures are kIoError.

#include <netinet/in.h>

#include <optional>
#include <string>
#include <vector>

#include "common/file_descriptor.h"
#include "common/settings/network.h"

namespace tessdb {

// An IPv4 or IPv6 address and a port.
union SocketAddress {
  sockaddr_in6 ipv6{};
  sockaddr_in ipv4;
  sockaddr generic;

  [[nodiscard]] bool is_ipv4() const { return generic.sa_family == AF_INET; }
  [[nodiscard]] bool is_loopback() const;
  // Ignores the ports.
  [[nodiscard]] bool has_same_host(const SocketAddress& other) const;
  [[nodiscard]] std::uint16_t get_port() const { return ntohs(ipv4.sin_port); }
  void set_port(std::uint16_t port) { ipv4.sin_port = htons(port); }
};

using AddressList = std::vector<SocketAddress>;

// Returns "ADDRESS:PORT", with an IPv6 address in brackets.
std::string to_string(const SocketAddress& address);
// Likewise without the port.
inline std::string format_host(const SocketAddress& address) {
  const std::string text = to_string(address);
  return text.substr(0, text.rfind(':'));
}

// Returns std::nullopt unless `host` is a numeric address. Never blocks.
std::optional<SocketAddress> parse_numeric_address(const std::string& host);
// May block on DNS. Returns at least one address, and none without a route unless all lack one.
// IPv4 comes first, so that a listener and its peers choose the same address.
Result<AddressList> resolve_addresses(const std::string& host);
// Returns the first of resolve_addresses.
Result<SocketAddress> resolve_address(const std::string& host, std::uint16_t port);
// Returns true if `address` belongs to this host. Ignores the port.
bool is_local_address(const SocketAddress& address);

Result<FileDescriptor> open_listener(const SocketAddress& address);
SocketAddress get_local_address(const FileDescriptor& socket);
// Returns std::nullopt unless `socket` is connected.
std::optional<SocketAddress> get_peer_address(const FileDescriptor& socket);
// Returns a descriptor that is not open if no connection is pending.
Result<FileDescriptor> accept_connection(const FileDescriptor& listener,
                                         SocketAddress& peer_address);

// The socket becomes writable when the attempt ends; finish_connect then returns its result.
Result<FileDescriptor> start_connect(const SocketAddress& address);
Status finish_connect(const FileDescriptor& socket, const SocketAddress& address);
bool is_connected(const FileDescriptor& socket);
bool is_readable(const FileDescriptor& socket);
// Also true while earlier data of the peer is unread.
bool is_closed_by_peer(const FileDescriptor& socket);

// Disables Nagle's algorithm and makes the kernel detect a peer that vanished or stopped reading.
void configure_connection(const FileDescriptor& socket, const NetworkSettings& settings);

struct DeliveryState {
  bool has_unacknowledged_data = false;
  int timeout_count = 0;  // Consecutive retransmission timeouts. A full receive window causes none.
  // Retransmissions so far, without those that the peer has reported as duplicates.
  std::uint32_t lost_packet_count = 0;
  bool has_received_data = false;
  Duration silence_duration{};  // Since data last arrived, or else since the connection opened.

  [[nodiscard]] bool is_progressing(Duration max_silence) const {
    return timeout_count == 0 && silence_duration < max_silence;
  }
};

DeliveryState get_delivery_state(const FileDescriptor& socket);

}  // namespace tessdb

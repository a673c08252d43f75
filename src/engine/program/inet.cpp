#include "engine/program/inet.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace tessdb {
namespace {

struct InetAddress {
  [[nodiscard]] unsigned get_bit_count() const { return family == AF_INET ? 32 : 128; }

  int family = AF_INET;
  std::array<char, sizeof(in6_addr)> bytes{};
  unsigned prefix_length = 0;
};

std::optional<InetAddress> parse_address(std::string_view text) {
  const std::string_view host = text.substr(0, text.find('/'));
  InetAddress address{host.find(':') == std::string_view::npos ? AF_INET : AF_INET6};
  if (host.find('\0') != std::string_view::npos ||
      inet_pton(address.family, std::string(host).c_str(), address.bytes.data()) != 1) {
    return std::nullopt;
  }
  address.prefix_length = address.get_bit_count();
  if (host.size() < text.size()) {
    const auto [end, error] = std::from_chars(host.end() + 1, text.end(), address.prefix_length);
    if (error != std::errc() || end != text.end() ||
        address.prefix_length > address.get_bit_count()) {
      return std::nullopt;
    }
  }
  return address;
}

std::string format_address(const InetAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  std::string inet = inet_ntop(address.family, address.bytes.data(), host.data(), host.size());
  if (address.prefix_length < address.get_bit_count()) {
    inet += '/' + std::to_string(address.prefix_length);
  }
  return inet;
}

}  // namespace

std::optional<std::string> normalize_inet(std::string_view text) {
  const std::optional<InetAddress> address = parse_address(text);
  return address ? std::optional(format_address(*address)) : std::nullopt;
}

std::string get_inet_sort_key(std::string_view inet) {
  const std::optional<InetAddress> address = parse_address(inet);
  if (!address) {
    return {};
  }
  const std::string_view bytes(address->bytes.data(), address->get_bit_count() / 8);
  std::string key(1, static_cast<char>(bytes.size()));
  for (int network_bit_count = static_cast<int>(address->prefix_length); const char byte : bytes) {
    key += static_cast<char>(byte & (0xFF00 >> std::clamp(network_bit_count, 0, 8)));
    network_bit_count -= 8;
  }
  key += static_cast<char>(address->prefix_length);
  return key.append(bytes);
}

std::string parse_inet_sort_key(std::string_view key) {
  InetAddress address{key.starts_with(sizeof(in_addr)) ? AF_INET : AF_INET6};
  const std::size_t size = address.get_bit_count() / 8;
  if (key.size() != 2 * size + 2) {
    return {};
  }
  address.prefix_length = static_cast<std::uint8_t>(key[size + 1]);
  key.copy(address.bytes.data(), size, size + 2);
  return format_address(address);
}

}  // namespace tessdb

#include "io/resolver.h"

#include <ares.h>

#include <array>

namespace tessdb {

// One query. It has its own channel, and so uses the current /etc/resolv.conf.
class Resolver::Lookup {
 public:
  Lookup(const std::string& host, const std::string& name_servers) : host_(host) {
    int status = ares_init(&channel_);
    if (status == ARES_SUCCESS && !name_servers.empty()) {
      status = ares_set_servers_ports_csv(channel_, name_servers.c_str());
    }
    if (status != ARES_SUCCESS) {
      store_result(this, status, 0, nullptr);
      return;
    }
    const ares_addrinfo_hints hints{.ai_flags = ARES_AI_NOSORT, .ai_socktype = SOCK_STREAM};
    ares_getaddrinfo(channel_, host.c_str(), nullptr, &hints, store_result, this);
  }
  Lookup(const Lookup&) = delete;
  Lookup& operator=(const Lookup&) = delete;
  ~Lookup() { ares_destroy(channel_); }

  // Handles the answers that have arrived and the expired timeouts.
  const std::optional<Result<SocketAddress>>& poll_result() {
    std::array<ares_socket_t, ARES_GETSOCK_MAXNUM> sockets{};
    const unsigned events = result_ ? 0 : ares_getsock(channel_, sockets.data(), sockets.size());
    for (std::size_t index = 0; index < sockets.size(); ++index) {
      if (ARES_GETSOCK_READABLE(events, index) != 0) {
        ares_process_fd(channel_, sockets[index], sockets[index]);
      }
    }
    return result_;
  }

 private:
  static void store_result(void* context, int status, int /*timeout_count*/, ares_addrinfo* info) {
    Lookup& lookup = *static_cast<Lookup*>(context);
    if (status == ARES_SUCCESS && info->nodes != nullptr) {
      lookup.result_ = choose_address(info->nodes);
    } else {
      lookup.result_ = make_error(ErrorCode::kIoError, "cannot resolve host \"{}\": {}",
                                  lookup.host_, ares_strerror(status ? status : ARES_ENODATA));
    }
    ares_freeaddrinfo(info);
  }

  std::string host_;
  std::optional<Result<SocketAddress>> result_;
  ares_channel channel_ = nullptr;
};

Resolver::Resolver(std::string name_servers) : name_servers_(std::move(name_servers)) {}

Resolver::~Resolver() = default;

std::optional<Result<SocketAddress>> Resolver::find_address(const std::string& host,
                                                            TimePoint now) {
  if (const std::optional<SocketAddress> address = parse_numeric_address(host)) {
    return *address;
  }
  Entry& entry = entries_[host];
  // The answer to a lookup that nobody has waited for may have been outdated since its arrival.
  constexpr Duration kAbandonmentTimeout = 1s;
  const bool is_abandoned = std::exchange(entry.request_time, now) < now - kAbandonmentTimeout;
  if (is_abandoned || (!entry.lookup && entry.lookup_time < now - kMaxResultAge)) {
    entry.lookup = std::make_unique<Lookup>(host, name_servers_);
    entry.lookup_time = now;
  }
  const bool has_address = entry.result && entry.result->is_ok();
  if (!entry.lookup) {
    return entry.result;
  }
  if (const std::optional<Result<SocketAddress>>& result = entry.lookup->poll_result()) {
    if (result->is_ok() || !has_address) {
      entry.result = result;
    }
    entry.lookup.reset();
    return entry.result;
  }
  return has_address && now >= entry.lookup_time + kMaxRefreshWait ? entry.result : std::nullopt;
}

}  // namespace tessdb

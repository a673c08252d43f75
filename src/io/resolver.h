#pragma once

#include <functional>
#include <future>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "common/time.h"
#include "io/socket.h"

namespace tessdb {

// Like resolve_addresses, but the result also becomes the last known one for all resolvers of the
// process. Thread-safe.
Result<AddressList> look_up_host(const std::string& host);

// Returns true if `host` is `address`, or that is among its last known addresses. Ignores the port,
// and starts no lookup. Thread-safe.
bool is_address_of_host(const SocketAddress& address, const std::string& host);

// Looks up `hosts` in parallel, and blocks until half of them have an address or all lookups have
// ended. A client calls it before its timeouts start, which are shorter than that of a name server.
void prefetch_addresses(const std::set<std::string>& hosts);

// Resolves host names without blocking. Each lookup has its own thread, so a slow one delays no
// other, and each name has at most one lookup at a time. Not thread-safe.
class Resolver {
 public:
  // A name can move to another machine, so an older result is looked up again before its use.
  static constexpr Duration kMaxResultAge = 200ms;
  // After this wait for a slow name server, the last known address is used.
  static constexpr Duration kMaxRefreshWait = 20ms;

  // Blocks until it has a result. A call may outlast the resolver.
  using LookupFunction = std::function<Result<AddressList>(const std::string& host)>;

  explicit Resolver(LookupFunction look_up = look_up_host) : look_up_(std::move(look_up)) {}

  // Returns the addresses of `host`, or std::nullopt if the caller must ask again shortly. Never
  // waits for the network. A failed lookup keeps the last known address.
  std::optional<Result<AddressList>> find_address(const std::string& host, TimePoint now);

 private:
  struct Entry {
    // Returns true if `lookup` has ended.
    bool collect_result();

    std::optional<Result<AddressList>> result;
    std::future<Result<AddressList>> lookup;
    TimePoint lookup_time = TimePoint::min();  // The start of the last lookup.
    TimePoint request_time = TimePoint::min();
  };

  LookupFunction look_up_;
  std::map<std::string, Entry> entries_;
};

}  // namespace tessdb

#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "common/time.h"
#include "io/socket.h"

namespace tessdb {

// Resolves host names with c-ares, from /etc/hosts and DNS. Not thread-safe.
class Resolver {
 public:
  // A name can move to another machine, so an older result is looked up again before its use.
  static constexpr Duration kMaxResultAge = 200ms;
  // After this wait for a slow name server, the last known address is used.
  static constexpr Duration kMaxRefreshWait = 20ms;

  // `name_servers` is a list such as "192.0.2.1:53"; empty selects those of /etc/resolv.conf.
  explicit Resolver(std::string name_servers = {});
  ~Resolver();

  // Returns the address of `host`, or std::nullopt if the caller must ask again shortly. Never
  // waits for the network. A failed lookup keeps the last known address.
  std::optional<Result<SocketAddress>> find_address(const std::string& host, TimePoint now);

 private:
  class Lookup;

  struct Entry {
    std::optional<Result<SocketAddress>> result;
    std::unique_ptr<Lookup> lookup;
    TimePoint lookup_time = TimePoint::min();  // The start of the last lookup.
    TimePoint request_time = TimePoint::min();
  };

  std::string name_servers_;
  std::map<std::string, Entry> entries_;
};

}  // namespace tessdb

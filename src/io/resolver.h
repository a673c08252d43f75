#pragma once

#include <future>
#include <map>
#include <optional>
#include <string>

#include "common/time.h"
#include "io/socket.h"

namespace tessdb {

// Resolves host names on background threads and caches the results. Not thread-safe.
class Resolver {
 public:
  // Returns the last known address of `host` without blocking, or std::nullopt until its first
  // lookup ends. A result that is older than a second is refreshed for later calls, so a name can
  // move to another machine. A failed refresh keeps the known address.
  std::optional<Result<SocketAddress>> find_address(const std::string& host, TimePoint now);

 private:
  struct Entry {
    std::optional<Result<SocketAddress>> result;
    std::future<Result<SocketAddress>> lookup;
    TimePoint refresh_time;
  };

  std::map<std::string, Entry> entries_;
};

}  // namespace tessdb

#include "io/resolver.h"

#include <thread>

namespace tessdb {

std::optional<Result<SocketAddress>> Resolver::find_address(const std::string& host,
                                                            TimePoint now) {
  constexpr Duration kRefreshInterval = 1s;
  if (const std::optional<SocketAddress> address = parse_numeric_address(host)) {
    return *address;
  }
  Entry& entry = entries_[host];
  if (entry.lookup.valid() && entry.lookup.wait_for(0s) == std::future_status::ready) {
    Result<SocketAddress> result = entry.lookup.get();
    if (result.is_ok() || !entry.result || !entry.result->is_ok()) {
      entry.result = std::move(result);
    }
  }
  if (!entry.lookup.valid() && now >= entry.refresh_time) {
    // The future of std::async would block in its destructor until a slow lookup ends.
    std::packaged_task<Result<SocketAddress>()> task([host] { return resolve_address(host, 0); });
    entry.lookup = task.get_future();
    entry.refresh_time = now + kRefreshInterval;
    std::thread(std::move(task)).detach();
  }
  return entry.result;
}

}  // namespace tessdb

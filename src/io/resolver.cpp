#include "io/resolver.h"

#include <pthread.h>

#include <algorithm>
#include <mutex>
#include <thread>
#include <vector>

namespace tessdb {
namespace {

// The last known addresses of the process. Thread-safe.
class AddressCache {
 public:
  // The instance is never destroyed, because a lookup can outlast main.
  static AddressCache& get_instance() {
    static AddressCache* const kInstance = [] {
      const auto unlock = [] { get_instance().mutex_.unlock(); };
      pthread_atfork([] { get_instance().mutex_.lock(); }, unlock, unlock);
      return new AddressCache();
    }();
    return *kInstance;
  }

  void store_address(const std::string& host, const AddressList& addresses) {
    const std::lock_guard lock(mutex_);
    addresses_[host] = addresses;
  }

  std::optional<AddressList> find_address(const std::string& host) {
    const std::lock_guard lock(mutex_);
    const auto entry = addresses_.find(host);
    return entry == addresses_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  std::mutex mutex_;
  std::map<std::string, AddressList> addresses_;
};

bool has_result(const std::future<Result<AddressList>>& lookup) {
  return lookup.valid() && lookup.wait_for(0s) == std::future_status::ready;
}

// The thread is detached because getaddrinfo cannot be cancelled.
std::future<Result<AddressList>> start_lookup(const Resolver::LookupFunction& look_up,
                                              const std::string& host) {
  const auto promise = std::make_shared<std::promise<Result<AddressList>>>();
  std::future<Result<AddressList>> result = promise->get_future();
  try {
    std::thread([promise, look_up, host] { promise->set_value(look_up(host)); }).detach();
  } catch (const std::system_error& error) {
    promise->set_value(make_error(ErrorCode::kIoError,
                                  "cannot start a thread to resolve host \"{}\": {}", host,
                                  error.what()));
  }
  return result;
}

}  // namespace

Result<AddressList> look_up_host(const std::string& host) {
  TESSDB_ASSIGN_OR_RETURN(addresses, resolve_addresses(host));
  AddressCache::get_instance().store_address(host, addresses);
  return addresses;
}

bool is_address_of_host(const SocketAddress& address, const std::string& host) {
  if (const std::optional<SocketAddress> numeric = parse_numeric_address(host)) {
    return numeric->has_same_host(address);
  }
  return std::ranges::any_of(
      AddressCache::get_instance().find_address(host).value_or(AddressList{}),
      [&](const SocketAddress& known) { return known.has_same_host(address); });
}

void prefetch_addresses(const std::set<std::string>& hosts) {
  std::vector<std::future<Result<AddressList>>> lookups;
  for (const std::string& host : hosts) {
    if (!parse_numeric_address(host) && !AddressCache::get_instance().find_address(host)) {
      lookups.push_back(start_lookup(look_up_host, host));
    }
  }
  std::size_t address_count = hosts.size() - lookups.size();
  while (!lookups.empty() && 2 * address_count < hosts.size()) {
    lookups.front().wait_for(1ms);
    for (auto& lookup : lookups) {
      address_count += has_result(lookup) && lookup.get().is_ok() ? 1 : 0;
    }
    std::erase_if(lookups, [](const auto& lookup) { return !lookup.valid(); });
  }
}

bool Resolver::Entry::collect_result() {
  if (!has_result(lookup)) {
    return false;
  }
  if (Result<AddressList> found = lookup.get(); found.is_ok() || !result || !result->is_ok()) {
    result = std::move(found);
  }
  return true;
}

std::optional<Result<AddressList>> Resolver::find_address(const std::string& host, TimePoint now) {
  if (const std::optional<SocketAddress> address = parse_numeric_address(host)) {
    return AddressList{*address};
  }
  Entry& entry = entries_[host];
  // The answer to a lookup that nobody has waited for may have been outdated since its arrival.
  constexpr Duration kAbandonmentTimeout = 1s;
  const bool is_abandoned = std::exchange(entry.request_time, now) < now - kAbandonmentTimeout;
  if (entry.collect_result() && !is_abandoned) {
    return entry.result;
  }
  if (!entry.lookup.valid()) {
    if (entry.lookup_time >= now - kMaxResultAge) {
      return entry.result;
    }
    entry.lookup = start_lookup(look_up_, host);
    entry.lookup_time = now;
  }
  if (now < entry.lookup_time + kMaxRefreshWait) {
    return std::nullopt;
  }
  if (const std::optional<AddressList> known = AddressCache::get_instance().find_address(host)) {
    entry.result = *known;
  }
  return entry.result && entry.result->is_ok() ? entry.result : std::nullopt;
}

}  // namespace tessdb

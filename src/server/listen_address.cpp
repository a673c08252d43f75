#include "server/listen_address.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "io/socket.h"

namespace tessdb {
namespace {

Status check_own_address(const std::string& host) {
  TESSDB_ASSIGN_OR_RETURN(address, resolve_address(host, 0));
  return is_local_address(address)
             ? Status()
             : make_error(ErrorCode::kUnavailable, "{} does not resolve to an address of this host",
                          host);
}

}  // namespace

bool wait_for_own_address(const std::string& host, const sigset_t& stop_signals) {
  constexpr Duration kAddressTimeout = 30s;
  constexpr timespec kRetryInterval{0, 250'000'000};
  const TimePoint deadline = std::chrono::steady_clock::now() + kAddressTimeout;
  for (std::string last_error;
       !parse_numeric_address(host) && std::chrono::steady_clock::now() < deadline;) {
    const Status status = check_own_address(host);
    if (status.is_ok()) {
      break;
    }
    if (std::exchange(last_error, status.get_message()) != status.get_message()) {
      spdlog::warn("waiting up to {} s: {}", kAddressTimeout / 1s, last_error);
    }
    if (const int signal = sigtimedwait(&stop_signals, nullptr, &kRetryInterval);
        signal == SIGTERM || signal == SIGINT) {
      return false;
    }
  }
  return true;
}

}  // namespace tessdb

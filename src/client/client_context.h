#pragma once

#include <algorithm>
#include <boost/smart_ptr/local_shared_ptr.hpp>
#include <boost/smart_ptr/make_local_shared.hpp>
#include <random>
#include <set>

#include "common/backoff.h"
#include "protocol/actor.h"
#include "protocol/session_owner.h"
#include "tessdb/client_options.h"

namespace tessdb {

// Shares an object within one client. An atomic count would wait for all earlier stores.
template <typename T>
using LocalPointer = boost::local_shared_ptr<T>;

inline constexpr Duration kMaxTimeout = 24h * 365;

// A `timeout` of zero selects the default.
inline Duration resolve_timeout(Duration timeout, const ClientOptions& options) {
  return std::clamp(timeout == 0ns ? options.default_timeout : timeout, -kMaxTimeout, kMaxTimeout);
}

// The state that all components of one ClientCore share.
struct ClientContext {
  [[nodiscard]] TimePoint compute_deadline(Duration timeout = {}) const {
    const Duration resolved = resolve_timeout(timeout, options);
    return now + (timeout == 0ns && minimum_default_timeout > 0ns
                      ? std::max(resolved, minimum_default_timeout)
                      : resolved);
  }

  // Returns the time for which a request and its reply may wait for their packets.
  [[nodiscard]] Duration get_pacing_allowance() const { return 2 * transport.get_pacing_delay(); }
  [[nodiscard]] bool is_closing() const { return !closing_error.is_ok(); }

  void observe_epoch(Epoch epoch) { latest_epoch = std::max(latest_epoch, epoch); }

  // For rare events only: it looks the counter up by name.
  void count_event(std::string_view name, std::string_view help) const {
    metrics.get_counter(name, help).add();
  }

  Transport& transport;
  MetricRegistry& metrics;
  const ClientOptions options;
  std::mt19937_64 random;
  SessionOwner user = 0;  // As whom the client logs in.
  TimePoint now{};
  Duration minimum_default_timeout{};  // Of MinimumCallTimeout.
  ClusterId cluster_id{};              // Of the view.
  Epoch latest_epoch{};                // The highest that any node has reported.
  Epoch last_seen_epoch{};             // The highest of any transaction's result.
  Epoch durable_epoch{};               // The highest that any node has reported durable.
  Status closing_error{};              // If it is an error, every call fails with it.
  // The receiver of each outstanding ReadLogRequest. Only its reader closes such a connection.
  std::multiset<NodeId> log_sources{};
};

inline Status make_link_error(LinkFailure failure, std::string reason) {
  return {failure == LinkFailure::kRejected ? ErrorCode::kUnauthenticated : ErrorCode::kUnavailable,
          std::move(reason)};
}

}  // namespace tessdb

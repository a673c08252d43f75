#pragma once

#include <map>
#include <mutex>

#include "common/config.h"
#include "gateway/runtime/connection_limits.h"
#include "gateway/runtime/row_locks.h"
#include "gateway/runtime/server_certificate.h"
#include "security/login_throttle.h"
#include "security/user_store.h"

namespace tessdb::gateway {

struct CancelKey {
  friend auto operator<=>(const CancelKey&, const CancelKey&) = default;

  std::int32_t process_id = 0;
  std::int32_t secret = 0;
};

// Finds the session that a CancelRequest names. Thread-safe.
class CancelRegistry {
 public:
  // Keeps a session cancellable for its lifetime.
  class Registration {
   public:
    Registration(CancelRegistry& registry, SessionTask& task);
    Registration(const Registration&) = delete;
    ~Registration();

    [[nodiscard]] CancelKey get_key() const { return key_; }

   private:
    CancelRegistry& registry_;
    CancelKey key_;
  };

  void cancel_statement(CancelKey key);

 private:
  std::mutex mutex_;
  std::map<CancelKey, SessionTask*> tasks_;
  std::uint32_t session_count_ = 0;
};

// A serving node's answer confirms the users for this long, counted from the request.
inline constexpr Duration kUsersLease = 1s;

// What all threads of a gateway share.
struct GatewayState {
  explicit GatewayState(const ClusterConfig& config) : config(config) {}

  // Waits for at most `request_timeout` until the lease of the users is valid. Throws 57P03.
  void wait_for_users_lease(SessionTask& task) const;
  // Those of the site that has last confirmed the users.
  void set_processes(const std::vector<ProcessConfig>& processes);
  [[nodiscard]] std::vector<ProcessConfig> get_processes() const;

  const ClusterConfig& config;
  UserStore users;
  std::atomic<std::uint64_t> users_revision = 0;  // Counts the changes of `users`.
  std::atomic<TimePoint> users_lease_end{};       // `users` may be outdated from then on.
  std::atomic<bool> is_lease_refused = false;     // A renewal is not expected soon.
  std::atomic<bool> is_access_denied = false;     // The gateway's own user cannot read the users.
  Duration request_timeout{};
  std::atomic<bool> is_started = false;
  std::atomic<bool> is_draining =
      false;  // Each session ends once it is idle without a transaction.
  CertificateStore certificates;
  LoginThrottle login_throttle;
  CancelRegistry cancel_registry;
  RowLockTable row_locks;
  ConnectionLimits limits;
  std::atomic<std::size_t> socket_count = 0;  // Also of connections that have no session yet.
  std::atomic<std::uint32_t> connection_count = 0;
  std::atomic<std::uint32_t> unauthenticated_count = 0;
  std::atomic<std::int64_t> rejection_count = 0;
  MetricRegistry metrics;

 private:
  mutable std::mutex mutex_;
  std::vector<ProcessConfig> processes_;  // Guarded by `mutex_`.
};

}  // namespace tessdb::gateway

#pragma once

#include <mutex>
#include <thread>

#include "security/authenticator.h"

namespace tessdb {

// Decides who may log in to a process until it has its own replica of the cluster's users. The
// users file may be outdated, so a thread copies the users from any other configured process, to
// which it logs in with the cluster key. They are neither saved nor passed on. Thread-safe.
class ProvisionalUsers {
 public:
  // The arguments must outlive this object.
  ProvisionalUsers(const ClusterConfig& config, NodeId self, Authenticator& authenticator)
      : config_(config), self_(self), authenticator_(authenticator) {}

  // Precondition: no other thread uses this object yet.
  void start_fetching();
  // After this call, the object no longer changes the authenticator.
  void stop_fetching();

 private:
  Status fetch_users(const std::stop_token& stop);

  const ClusterConfig& config_;
  NodeId self_;
  Authenticator& authenticator_;
  std::mutex mutex_;
  std::jthread thread_;
};

}  // namespace tessdb

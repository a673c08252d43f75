#include "gateway/runtime/gateway_state.h"

#include "gateway/sql_error.h"
#include "io/poller.h"

namespace tessdb::gateway {

void GatewayState::wait_for_users_lease(SessionTask& task) const {
  const TimePoint start_time = read_clock();
  for (TimePoint now = start_time; now >= users_lease_end.load(); now = read_clock()) {
    if (is_lease_refused || now >= start_time + request_timeout) {
      throw SqlError(
          sqlstate::kCannotConnectNow,
          "no serving node has confirmed the cluster's users; the gateway's log has the cause");
    }
    task.sleep_for(1ms);
  }
}

void GatewayState::set_processes(const std::vector<ProcessConfig>& processes) {
  const std::lock_guard lock(mutex_);
  processes_ = processes;
}

std::vector<ProcessConfig> GatewayState::get_processes() const {
  const std::lock_guard lock(mutex_);
  return processes_;
}

CancelRegistry::Registration::Registration(CancelRegistry& registry, SessionTask& task)
    : registry_(registry) {
  key_.secret = load_unaligned<std::int32_t>(generate_random_bytes(sizeof(key_.secret)).data());
  const std::lock_guard lock(registry.mutex_);
  key_.process_id = static_cast<std::int32_t>(++registry.session_count_ % INT32_MAX);
  registry.tasks_[key_] = &task;
}

CancelRegistry::Registration::~Registration() {
  const std::lock_guard lock(registry_.mutex_);
  registry_.tasks_.erase(key_);
}

void CancelRegistry::cancel_statement(CancelKey key) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = tasks_.find(key); entry != tasks_.end()) {
    entry->second->request_cancel();
  }
}

}  // namespace tessdb::gateway

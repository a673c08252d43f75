#include "transfer/durable_wait.h"

#include <thread>

namespace tessdb::transfer {

Status wait_for_durable_epoch(Client& client, Epoch epoch) {
  constexpr Duration kOutageTimeout = 30s;
  constexpr Duration kRetryInterval = 100ms;
  const TimePoint deadline = std::chrono::steady_clock::now() + kOutageTimeout;
  while (true) {
    Status status = client.wait_until_durable(epoch);
    if (status.get_code() != ErrorCode::kUnavailable ||
        std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace tessdb::transfer

#pragma once

#include "common/time.h"
#include "tessdb/client.h"

namespace tessdb::bench {

// Bounds the unfinished asynchronous calls of a caller-driven client, and keeps their first error.
class CallWindow {
 public:
  CallWindow(Client& client, std::size_t capacity) : client_(client), capacity_(capacity) {}

  // Polls until there is room for a call. The callback of that call must call end_call.
  void begin_call() {
    poll_until_below(capacity_);
    ++call_count_;
  }

  void end_call(const Status& status) {
    --call_count_;
    if (status_.is_ok() && !status.is_ok()) {
      status_ = status;
    }
  }

  // Polls until all calls have ended.
  Status wait_for_calls() {
    poll_until_below(1);
    return status_;
  }

  [[nodiscard]] bool has_failed() const { return !status_.is_ok(); }
  Client& get_client() { return client_; }

 private:
  void poll_until_below(std::size_t call_count) {
    while (call_count_ >= call_count) {
      client_.poll(100ms);
    }
  }

  Client& client_;
  const std::size_t capacity_;
  std::size_t call_count_ = 0;
  Status status_;
};

}  // namespace tessdb::bench

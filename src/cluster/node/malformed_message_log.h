#pragma once

#include "protocol/actor.h"

namespace tessdb {

// Counts the messages that an actor could not decode, and logs at most one each second.
class MalformedMessageLog {
 public:
  explicit MalformedMessageLog(MetricRegistry& metrics);

  // Call after the actor has handled `message`.
  void record_if_malformed(const Message& message, TimePoint now) {
    if (message.is_malformed) [[unlikely]] {
      record_message(message, now);
    }
  }

 private:
  void record_message(const Message& message, TimePoint now);

  Metric& count_;
  TimePoint next_log_time_ = TimePoint::min();
};

}  // namespace tessdb

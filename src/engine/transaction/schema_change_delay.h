#pragma once

#include <algorithm>

#include "engine/program/change_request.h"

namespace tessdb {

// Delays the next schema change at one worker, so that the requests that the last one has made
// stale can fetch the catalog and return. The delay ends kMaxSchemaChangeDelay after that change,
// so stale requests do not starve schema changes either.
class SchemaChangeDelay {
 public:
  // Call it with the version of each primary, soon after that has changed.
  void observe_version(SchemaVersion version, TimePoint now) {
    if (version > version_) [[unlikely]] {
      version_ = version;
      max_end_time_ = now + kMaxSchemaChangeDelay;
    }
  }
  // The age doubles with each refusal, until the delay suffices.
  void record_refusal(Duration request_age, TimePoint now) {
    end_time_ = std::max(end_time_, std::min(now + request_age, max_end_time_));
  }

  [[nodiscard]] bool is_active(TimePoint now) const { return now < end_time_; }

 private:
  SchemaVersion version_;
  TimePoint max_end_time_;
  TimePoint end_time_;
};

}  // namespace tessdb

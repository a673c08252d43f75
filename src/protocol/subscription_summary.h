#pragma once

#include <optional>

#include "common/ids.h"
#include "protocol/frame.h"

namespace tessdb {

// What all subscriptions need from the log. The primary that has their rows sends it to its control
// thread, which passes it on with the epoch messages once no recovery or promotion can undo it.
struct SubscriptionSummary {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 160);
  // The epoch and the LSN of the rows' partition. Only a summary of the current generation counts.
  Epoch epoch;
  Lsn lsn = 0;
  // The records from the first close of this epoch or a later one are needed.
  std::optional<Epoch> retained_epoch;
  std::uint16_t count = 0;
  std::uint16_t failed_count = 0;

  friend bool operator==(const SubscriptionSummary&, const SubscriptionSummary&) = default;

  // Returns true if `other` is newer, and has replaced this one.
  bool merge(const SubscriptionSummary& other) {
    const bool is_newer = std::pair(other.epoch, other.lsn) > std::pair(epoch, lsn);
    if (is_newer) {
      *this = other;
    }
    return is_newer;
  }
};

}  // namespace tessdb

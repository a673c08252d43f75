#pragma once

#include <map>

#include "engine/transaction/primary_partition.h"
#include "protocol/seal_messages.h"

namespace tessdb {

// Extends a holder's copies backward while their group is offline, with the older records that
// witnesses keep for a replica that stopped earlier. That replica can then return even after the
// witnesses have restarted. The copying is paced, and takes a bounded share of the free memory.
class SealExtender {
 public:
  explicit SealExtender(PrimaryPartition& primary) : primary_(primary) { handle_view_change(); }

  void handle_view_change();
  void handle_message(const Message& message);
  // Returns the time of the next call.
  TimePoint poll();

 private:
  struct Extension {
    std::vector<Member> sources;  // The witnesses that may have older records; the last is asked.
    TimePoint request_time = TimePoint::min();
    int unanswered_count = 0;
  };

  [[nodiscard]] bool has_capacity() const;
  void request_piece(const SealedLogId& log, Extension& extension);
  void handle_piece(Member sender, const WitnessTailResponse& response);

  PrimaryPartition& primary_;
  std::map<SealedLogId, Extension> extensions_;
};

}  // namespace tessdb

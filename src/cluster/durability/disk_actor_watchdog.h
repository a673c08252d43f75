#pragma once

#include <map>

#include "protocol/actor.h"

namespace tessdb {

// Control thread to a checkpoint actor, which returns it.
struct DiskActorProbe {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 52);
};

// Detects a checkpoint actor that is blocked in a file operation. These actors read the files of a
// restore, which has no other timeout.
class DiskActorWatchdog {
 public:
  explicit DiskActorWatchdog(const ActorContext& context) : context_(context) {}

  void handle_message(const Message& message);
  // Sends the probes that are due. Returns true if one has been unanswered for disk_timeout.
  bool detect_stall(TimePoint now);

 private:
  ActorContext context_;
  std::map<ActorIndex, TimePoint> probe_times_;  // Of the unanswered probes.
  TimePoint next_probe_time_ = TimePoint::min();
};

}  // namespace tessdb

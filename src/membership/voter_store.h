#pragma once

#include "common/file_system.h"
#include "protocol/actor.h"

namespace tessdb {

// The actor of kVoterStoreLane. It reads and syncs the voter state for the control thread.
class VoterStore final : public Actor {
 public:
  VoterStore(const ActorContext& context, FileSystem& file_system);

  void handle_message(const Message& message, TimePoint now) override;
  TimePoint poll(TimePoint now) override;
};

}  // namespace tessdb

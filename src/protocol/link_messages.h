#pragma once

#include "protocol/actor.h"

namespace tessdb {

// A worker to itself: `worker` has left a request unanswered, so the failure detector tests the
// link.
struct WorkerLinkCheck {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 56);
  Endpoint worker;
};

}  // namespace tessdb

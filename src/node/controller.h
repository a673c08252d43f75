#pragma once

#include <memory>

#include "protocol/actor.h"

namespace tessdb {

// The actor of the control thread of a data node or the arbitrator: membership, administrative
// requests and, on a data node, the epoch protocol.
class Controller final : public Actor {
 public:
  explicit Controller(const ActorContext& context);
  ~Controller() override;

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace tessdb

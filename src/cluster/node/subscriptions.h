#pragma once

#include <map>

#include "protocol/actor.h"
#include "protocol/admin_messages.h"

namespace tessdb {

// Sends views and epochs to the clients that have subscribed to them.
class Subscriptions {
 public:
  explicit Subscriptions(const ActorContext& context) : context_(context) {}

  // Answers with the state of the last call of publish_state.
  void add_subscriber(Endpoint client, const SubscribeRequest& request);
  void remove_subscriber(Endpoint client) { includes_epochs_by_client_.erase(client); }
  // Notifies the subscribers of what has changed since the last call.
  void publish_state(const std::optional<View>& view, const EpochNotification& epochs);

 private:
  void encode_view(const View& view);
  void notify_client(Endpoint client, bool includes_view);

  ActorContext context_;
  std::map<Endpoint, bool> includes_epochs_by_client_;
  ViewNumber view_number_;
  Buffer view_frame_;
  EpochNotification epochs_;
};

}  // namespace tessdb

#pragma once

#include <map>

#include "cluster/node/cluster_clock.h"
#include "protocol/actor.h"
#include "protocol/admin_messages.h"

namespace tessdb {

// Sends views, epochs and the time to the clients that have subscribed to them.
class Subscriptions {
 public:
  Subscriptions(const ActorContext& context, const ClusterClock& clock)
      : context_(context), clock_(clock) {}

  // Answers with the state of the last call of publish_state.
  void add_subscriber(Endpoint client, const SubscribeRequest& request, TimePoint now);
  void remove_subscriber(Endpoint client) { request_by_client_.erase(client); }
  // Notifies the subscribers of what has changed since the last call.
  void publish_state(const std::optional<View>& view, const EpochNotification& epochs,
                     TimePoint now);

 private:
  void encode_view(const View& view);
  void notify_client(Endpoint client, bool includes_view, TimePoint now);

  ActorContext context_;
  const ClusterClock& clock_;
  std::map<Endpoint, SubscribeRequest> request_by_client_;
  ViewNumber view_number_;
  Buffer view_frame_;
  Buffer forkless_view_frame_;  // For the clients without SubscribeRequest::knows_forks.
  Epoch min_durable_;
  EpochNotification epochs_;
};

}  // namespace tessdb

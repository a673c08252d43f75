#include "cluster/node/subscriptions.h"

namespace tessdb {

void Subscriptions::add_subscriber(Endpoint client, const SubscribeRequest& request,
                                   TimePoint now) {
  request_by_client_[client] = request;
  notify_client(client, view_number_ > request.known_view, now);
}

void Subscriptions::publish_state(const std::optional<View>& view, const EpochNotification& epochs,
                                  TimePoint now) {
  const bool has_new_view = view && view->number != view_number_;
  const bool concerns_all = has_new_view || epochs.is_serving != epochs_.is_serving;
  if (!concerns_all && epochs.announced == epochs_.announced && epochs.durable == epochs_.durable) {
    return;
  }
  epochs_ = epochs;
  if (has_new_view) {
    encode_view(*view);
  }
  for (const auto& [client, request] : request_by_client_) {
    if (concerns_all || request.includes_epochs) {
      notify_client(client, has_new_view, now);
    }
  }
}

void Subscriptions::encode_view(const View& view) {
  // An address in this node's file takes precedence, as it does for the node's own connections.
  ViewNotification notification{view};
  for (const ProcessConfig& process : context_.config.processes) {
    if (view.topology.has_process(process.id)) {
      NodeDescription& description = notification.view.topology.nodes[process.id.value].description;
      description.host = process.host;
      description.port = process.port;
    }
  }
  // The client protocol lists only data nodes as witnesses.
  const auto is_arbitrator = [](Member member) { return member.node == kArbitratorId; };
  for (GroupView& group : notification.view.groups) {
    std::erase_if(group.witnesses, is_arbitrator);
    group.former_witnesses.clear();
  }
  view_number_ = view.number;
  view_frame_.clear();
  append_frame(view_frame_, notification);
}

void Subscriptions::notify_client(Endpoint client, bool includes_view, TimePoint now) {
  Buffer& output = context_.transport.get_send_buffer(client, Urgency::kImmediate);
  if (includes_view) {
    output.append(view_frame_.get_view());
  }
  EpochNotification notification = epochs_;
  notification.cluster_microseconds = clock_.get_cluster_microseconds(now);
  notification.request_send_time = request_by_client_.at(client).send_time;
  append_frame(output, notification);
}

}  // namespace tessdb

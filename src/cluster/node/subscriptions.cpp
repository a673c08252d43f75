#include "cluster/node/subscriptions.h"

#include "protocol/epoch_numbers.h"

namespace tessdb {
namespace {

// Makes is_foreign_epoch true for the epochs up to the last fork, so that a client which would call
// a forked epoch durable or lost reports an error.
void hide_forked_generations(View& view) {
  for (Epoch& epoch : view.restart_epochs) {
    if (get_cluster_alias(view, epoch.generation) !=
        get_cluster_alias(view, view.get_generation())) {
      epoch = {};
    }
  }
  view.cluster_id = get_cluster_alias(view, view.get_generation());
  view.forks.clear();
}

}  // namespace

void Subscriptions::add_subscriber(Endpoint client, const SubscribeRequest& request,
                                   TimePoint now) {
  request_by_client_[client] = request;
  notify_client(client, view_number_ > request.known_view, now);
}

void Subscriptions::publish_state(const std::optional<View>& view, const EpochNotification& epochs,
                                  TimePoint now) {
  const bool has_new_view = view && view->number != view_number_;
  const bool concerns_all = has_new_view || epochs.is_serving != epochs_.is_serving ||
                            epochs.lacks_quorum != epochs_.lacks_quorum;
  if (!concerns_all && epochs.announced == epochs_.announced && epochs.durable == epochs_.durable &&
      epochs.protected_epoch == epochs_.protected_epoch) {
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
  // A client keeps the highest durable epoch that it was told, which a declaration may have
  // revoked.
  const Epoch first = get_first_epoch(view);
  min_durable_ =
      view.declaration_views.empty() ? Epoch{} : Epoch{first.generation, first.number - 1};
  hide_forked_generations(notification.view);
  forkless_view_frame_.clear();
  append_frame(forkless_view_frame_, notification);
}

void Subscriptions::notify_client(Endpoint client, bool includes_view, TimePoint now) {
  Buffer& output = context_.transport.get_send_buffer(client, Urgency::kImmediate);
  const SubscribeRequest& request = request_by_client_.at(client);
  if (includes_view) {
    output.append((request.knows_forks ? view_frame_ : forkless_view_frame_).get_view());
  }
  EpochNotification notification = epochs_;
  notification.durable = std::max(notification.durable, min_durable_);
  notification.cluster_microseconds = clock_.get_cluster_microseconds(now);
  notification.request_send_time = request.send_time;
  append_frame(output, notification);
}

}  // namespace tessdb

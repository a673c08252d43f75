#include "client/router.h"

namespace tessdb {
namespace {

using State = WorkerLink::State;

// After this many link timeouts, a new connection replaces one that is in retransmission backoff.
constexpr int kReconnectTimeoutFactor = 3;

}  // namespace

WorkerLink* Router::find_link(Endpoint endpoint) {
  const std::size_t worker = endpoint.actor_index - kFirstWorkerActor;
  return endpoint.node.value < node_links_.size() &&
                 worker < node_links_[endpoint.node.value].size()
             ? node_links_[endpoint.node.value][worker]
             : nullptr;
}

void Router::handle_view_change() {
  const Topology& topology = views_.get_view()->topology;
  routes_.resize(topology.get_partition_count());
  node_links_.resize(std::max(node_links_.size(), topology.nodes.size()));
  for (const NodeId node : topology.list_members()) {
    for (auto& links = node_links_[node.value]; links.size() < topology.get_worker_count(node);) {
      links.push_back(&links_.emplace_back(WorkerLink{get_worker_endpoint(node, links.size())}));
    }
  }
  for (PartitionId partition; partition.value < routes_.size(); ++partition.value) {
    if (get_primary(partition) != get_route(partition).primary) {
      // What is known about the link may date from before the node's restart or resumption.
      WorkerLink& link = get_primary_link(partition);
      link.state = State::kReachable;
      link.probe_time = kNever;
    }
  }
  for (WorkerLink& link : links_) {
    if (link.has_answered && !is_live(link)) {
      send_probe(link);  // If the node is cut off, this closes the connection before it returns.
    }
  }
  update_routes();
  next_poll_time_ = context_.now;
}

void Router::reset_links() {
  for (WorkerLink& link : links_) {
    context_.transport.close_link(link.endpoint);
    reset_connection(link);
    link.state = State::kReachable;
    link.silence_start = context_.now;
  }
}

void Router::mark_reachable(Endpoint sender) {
  last_sender_ = sender;
  last_contact_time_ = context_.now;
  WorkerLink* link = find_link(sender);
  if (link == nullptr) {
    return;
  }
  link->has_answered = true;
  link->silence_start = context_.now;
  link->probe_time = kNever;
  if (std::exchange(link->state, State::kReachable) != State::kReachable) {
    update_routes();
  }
}

void Router::handle_link_failure(Endpoint peer) {
  WorkerLink* link = find_link(peer);
  if (link == nullptr) {
    return;
  }
  reset_connection(*link);
  if (link->state == State::kReachable) {
    link->state = State::kReconnecting;
    link->silence_start = context_.now;
    send_probe(*link);
    views_.verify_subscriptions();
    update_routes();
  }
  next_poll_time_ = std::min(next_poll_time_, context_.now + context_.options.probe_delay);
}

void Router::reset_connection(WorkerLink& link) {
  ++link.connection_number;
  has_route_change_ = true;  // A large read may still wait on a link that no route uses.
  link.has_answered = false;
  link.window = {};
  link.probe_time = kNever;
  link.registered_programs.clear();
  last_sender_ = {};
}

void Router::send_ping(WorkerLink& link) {
  link.window.record_ping(context_.now);
  context_.transport.send(link.endpoint, Ping{});
}

void Router::handle_pong(Endpoint sender, const Pong& pong) {
  if (WorkerLink* link = find_link(sender)) {
    link->window.record_pong(context_.now, pong.has_idle_time,
                             context_.transport.get_pacing_delay());
  }
}

bool Router::is_live(const WorkerLink& link) const {
  const NodeId node = link.endpoint.node;
  const View& view = *views_.get_view();
  return view.topology.is_member(node) && find_member(view.get_group(node).live, node) != nullptr &&
         link.endpoint.actor_index - kFirstWorkerActor < view.topology.get_worker_count(node);
}

void Router::send_probe(WorkerLink& link) {
  if (link.probe_time == kNever) {
    link.probe_time = context_.now;
    send_ping(link);
  }
}

void Router::poll() {
  if (context_.now < next_poll_time_) {
    return;
  }
  const Duration lateness = context_.now - next_poll_time_;
  bool needs_check = false;
  bool has_unreachable_link = false;
  for (WorkerLink& link : links_) {
    extend_probe(link, lateness);
    needs_check |=
        link.state == State::kReachable ? check_reachable_link(link) : check_failed_link(link);
    has_unreachable_link |= link.state == State::kUnreachable;
  }
  if (has_unreachable_link) {
    update_routes();
  }
  next_poll_time_ = needs_check ? context_.now + context_.options.probe_delay : kNever;
}

// The worker is not blamed for the time in which this client was paused or busy, nor for the time
// in which the probe is queued behind a large request.
void Router::extend_probe(WorkerLink& link, Duration poll_lateness) {
  if (link.probe_time != kNever) {
    link.probe_time = std::min(link.probe_time + poll_lateness, context_.now);
    const std::size_t queued_bytes = context_.transport.get_queued_bytes(link.endpoint);
    if (queued_bytes < std::exchange(link.queued_bytes, queued_bytes)) {
      link.probe_time = context_.now;
    }
  }
}

bool Router::check_reachable_link(WorkerLink& link) {
  if (link.unanswered_count == 0 && !link.window.has_unanswered_ping()) {
    return false;
  }
  if (link.probe_time != kNever ||
      context_.now - link.silence_start >=
          context_.options.probe_delay + context_.get_pacing_allowance()) {
    send_probe(link);
    views_.verify_subscriptions();
    if (context_.now - link.probe_time >= context_.options.link_timeout) {
      link.state = State::kUnreachable;
    }
  }
  return true;
}

bool Router::check_failed_link(WorkerLink& link) {
  const Duration timeout = context_.options.link_timeout;
  if (context_.now - link.silence_start >= timeout) {
    link.state = State::kUnreachable;
  }
  const Duration reconnect_timeout = is_live(link) ? kReconnectTimeoutFactor * timeout : timeout;
  if (link.has_answered && link.probe_time != kNever &&
      context_.now - link.probe_time >= reconnect_timeout) {
    context_.transport.close_link(link.endpoint);
    reset_connection(link);
  }
  if (is_live(link)) {
    send_probe(link);
  }
  return is_live(link);
}

Member Router::get_primary(PartitionId partition) const {
  const View& view = *views_.get_view();
  const GroupView& group = view.get_group(partition);
  return group.is_offline() ? Member() : *find_member(group.live, view.get_primary(partition));
}

PartitionId Router::choose_online_partition() {
  const std::size_t start = context_.random() % routes_.size();
  std::size_t index = start;
  while (routes_[index].is_offline && (index = (index + 1) % routes_.size()) != start) {
  }
  return {static_cast<std::uint16_t>(index)};
}

WorkerLink& Router::get_primary_link(PartitionId partition) {
  const View& view = *views_.get_view();
  return *find_link(get_partition_endpoint(view.topology, partition, view.get_primary(partition)));
}

void Router::update_routes() {
  for (PartitionId partition; partition.value < routes_.size(); ++partition.value) {
    const bool is_offline = views_.get_view()->get_group(partition).is_offline();
    WorkerLink* link = is_offline ? nullptr : choose_link(partition);
    const Route route{link, link != nullptr ? link->connection_number : 0, get_primary(partition),
                      is_offline};
    has_route_change_ |= std::exchange(routes_[partition.value], route) != route;
  }
}

WorkerLink* Router::choose_link(PartitionId partition) {
  WorkerLink& primary_link = get_primary_link(partition);
  if (primary_link.state != State::kUnreachable) {
    return primary_link.state == State::kReachable ? &primary_link : nullptr;
  }
  WorkerLink* forwarder = nullptr;
  const std::vector<NodeId> serving_nodes = views_.list_serving_nodes();
  for (const NodeId node : serving_nodes) {
    WorkerLink* link =
        find_link(get_partition_endpoint(views_.get_view()->topology, partition, node));
    if (link->state != State::kReachable) {
      continue;
    }
    if (link == get_route(partition).link) {
      return link;
    }
    forwarder = link;
  }
  if (forwarder == nullptr && !serving_nodes.empty()) {
    forwarder = find_other_forwarder(partition);
  }
  if (forwarder != nullptr && forwarder != get_route(partition).link) {
    context_.count_event("client_forwarded_routes_total",
                         "Routes through another node because the primary was unreachable");
  }
  return forwarder;
}

WorkerLink* Router::find_other_forwarder(PartitionId partition) {
  if (WorkerLink* current = get_route(partition).link;
      current != nullptr && current->state == State::kReachable && is_live(*current)) {
    return current;
  }
  const View& view = *views_.get_view();
  for (const Member& member : list_live_nodes(view)) {
    WorkerLink& link = *find_link(get_partition_endpoint(view.topology, partition, member.node));
    if (link.state == State::kReachable) {
      if (link.has_answered) {
        return &link;
      }
      send_probe(link);
    }
  }
  return nullptr;
}

}  // namespace tessdb

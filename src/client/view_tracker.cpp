#include "client/view_tracker.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::ptrdiff_t kSubscriptionCount = 2;
// If every subscription is silent, a whole rack may be gone, and most other candidates with it.
constexpr std::ptrdiff_t kSearchWidth = 10;
constexpr Duration kKeepaliveInterval = 1s;
// Reconnecting avoids TCP's retransmission backoff after a network partition.
constexpr Duration kReconnectTimeout = 1s;
constexpr Duration kConfirmationLifetime = 200ms;
constexpr Duration kFailureRetryDelay = 50ms;
constexpr Duration kRejectionRetryDelay = 1s;
// A node needs about a second to notice a split, and every call must end within 3 s of it.
constexpr Duration kCutOffDelay = 1s;
// Longer than a failover, so that the arbitrator is not asked by every client in each of them.
constexpr Duration kArbitratorQueryDelay = 500ms;
// The arbitrator also lacks a quorum while the nodes are only paused, so its report ends calls as
// late as those 3 s allow. A split cannot have begun before the last notification of a node.
constexpr Duration kMaxSilenceDuration = 2800ms;
constexpr Duration kMaxPollLateness = 100ms;
constexpr Duration kMaxTakeoverDelay = 2s;
constexpr Duration kMaxSiteChangeDelay = 5s;

}  // namespace

ViewTracker::ViewTracker(ClientContext& context, const std::vector<NodeId>& seed_nodes)
    : context_(context), seed_nodes_(seed_nodes), other_site_(context, seed_nodes) {
  if (std::erase(seed_nodes_, kArbitratorId) > 0) {
    arbitrator_ = Source{kArbitratorId};
  }
  set_sources(seed_nodes_);
}

void ViewTracker::set_sources(const std::vector<NodeId>& nodes) {
  std::vector<Source> sources;
  for (const NodeId node : nodes) {
    Source* existing = find_source(node);
    sources.push_back(existing != nullptr ? std::exchange(*existing, {node}) : Source{node});
    // A random order spreads the subscriptions of many clients over the nodes.
    std::swap(sources.back(), sources[context_.random() % sources.size()]);
  }
  for (Source& removed : sources_) {
    disconnect(removed);
  }
  sources_ = std::move(sources);
  next_poll_time_ = TimePoint::min();
  unavailable_time_ = kNever;
}

void ViewTracker::update_sources() {
  const Topology& topology = view_.value().topology;
  std::vector<NodeId> nodes = topology.list_members();
  std::erase_if(seed_nodes_, [&](NodeId node) { return node.value < topology.nodes.size(); });
  nodes.insert(nodes.end(), seed_nodes_.begin(), seed_nodes_.end());
  set_sources(nodes);
}

ViewTracker::Source* ViewTracker::find_source(NodeId node) {
  if (node == kArbitratorId && arbitrator_) {
    return &*arbitrator_;
  }
  const auto source = std::ranges::find(sources_, node, &Source::node);
  return source == sources_.end() ? nullptr : &*source;
}

bool ViewTracker::supersedes_current_view(NodeId sender, const View& view) const {
  const View& current = view_.value();
  if (view.topology.partitions.size() != current.topology.partitions.size()) {
    return false;
  }
  if (!have_histories_diverged(view.declaration_views, current.declaration_views)) {
    return view.number > current.number;
  }
  bool is_sender_serving = false;
  for (const Source& source : sources_) {
    if (is_serving(source) && !source.serves_earlier_generation) {
      return false;
    }
    is_sender_serving |= source.node == sender && source.serves_earlier_generation;
  }
  // Only a node that serves replaces a history that serves, or one with higher numbers.
  return is_sender_serving ? view.cluster_id == current.cluster_id
                           : view.number > current.number && list_serving_nodes().empty();
}

bool ViewTracker::install_view(NodeId sender, View view) {
  if (!is_well_formed(view) || (view_ && !supersedes_current_view(sender, view))) {
    return false;
  }
  if (view_ && view.get_generation() < view_->get_generation()) {
    for (Source& source : sources_) {
      source.serves_earlier_generation = false;
    }
  }
  const bool have_members_changed =
      !view_ || view.topology.list_members() != view_->topology.list_members();
  if (!arbitrator_) {
    const NodeDescription& description = view.topology.get_description(kArbitratorId);
    context_.transport.set_address(kArbitratorId, description.host, description.port);
    arbitrator_ = Source{kArbitratorId};
  }
  update_takeover_deadlines(view);
  if (view_ && (view.site.promoted_pairing != view_->site.promoted_pairing ||
                view.site.role > view_->site.role)) {
    site_change_deadline_ = context_.now + kMaxSiteChangeDelay;
    unavailable_time_ = cut_off_time_ = kNever;
  }
  other_site_.install_view(view);
  context_.cluster_id = view.cluster_id;
  view_ = std::move(view);
  if (have_members_changed) {
    update_sources();
  }
  return true;
}

void ViewTracker::reset_sources() {
  for (Source& source : sources_) {
    if (!get_control_endpoint(source.node).is_seed()) {
      context_.transport.close_link(get_control_endpoint(source.node));
      source = {source.node};
    }
  }
  context_.transport.close_link(get_control_endpoint(kArbitratorId));
  const NodeDescription& description = view_.value().topology.get_description(kArbitratorId);
  context_.transport.set_address(kArbitratorId, description.host, description.port);
  arbitrator_ = Source{kArbitratorId};
  std::erase_if(seed_nodes_, [](NodeId node) { return !get_control_endpoint(node).is_seed(); });
  takeover_deadlines_.clear();
  echoes_.clear();
  update_sources();
}

void ViewTracker::update_takeover_deadlines(const View& next_view) {
  const std::size_t group_count =
      view_ ? std::min(view_->groups.size(), next_view.groups.size()) : 0;
  for (GroupId id; id.value < group_count; ++id.value) {
    if (!next_view.groups[id.value].is_offline()) {
      takeover_deadlines_.erase(id);
    } else if (!view_.value().groups[id.value].is_offline() &&
               next_view.groups[id.value].seal.value().expects_takeover) {
      takeover_deadlines_[id] = context_.now + kMaxTakeoverDelay;
    }
  }
}

bool ViewTracker::expects_takeover(std::optional<GroupId> group) const {
  const auto is_catching_up = [&](GroupId offline) {
    return group.value_or(offline) == offline &&
           view_.value().groups[offline.value].seal.value().is_replica_catching_up;
  };
  if (view_ && std::ranges::any_of(list_offline_groups(*view_), is_catching_up)) {
    return true;
  }
  return std::ranges::any_of(takeover_deadlines_, [&](const auto& entry) {
    return group.value_or(entry.first) == entry.first && context_.now < entry.second;
  });
}

void ViewTracker::request_echo(NodeId node, std::function<void()> callback) {
  constexpr std::size_t kMaxEchoCount = 64;
  const Source* source = find_source(node);
  if (source != nullptr && context_.now >= source->retry_time &&
      echoes_[node].size() < kMaxEchoCount) {
    echoes_[node].push_back({context_.now.time_since_epoch(), std::move(callback)});
    send_request(*source, includes_epochs_ && source->state != State::kDisconnected);
  }
}

void ViewTracker::finish_echoes(NodeId sender, Duration send_time) {
  if (const auto entry = echoes_.find(sender); entry != echoes_.end()) {
    for (std::deque<Echo>& echoes = entry->second;
         !echoes.empty() && echoes.front().send_time <= send_time; echoes.pop_front()) {
      echoes.front().callback();
    }
  }
}

void ViewTracker::handle_notification(NodeId sender, const EpochNotification& notification) {
  finish_echoes(sender, notification.request_send_time);
  Source* source = find_source(sender);
  if (source == nullptr || source->state == State::kDisconnected) {
    return;
  }
  const State state = notification.is_serving ? State::kServing : State::kNotServing;
  if (state == State::kNotServing && source->state != state) {
    needs_verification_ = true;
  }
  if (notification.is_serving && source->awaits_reply) {
    confirmation_time_ = std::max(confirmation_time_, source->event_time);
  }
  const bool had_earlier_generation = source->serves_earlier_generation;
  *source = {.node = sender,
             .state = state,
             .serves_earlier_generation =
                 notification.is_serving && view_ && !view_->declaration_views.empty() &&
                 notification.announced.generation < view_->get_generation(),
             .lacks_quorum = notification.lacks_quorum,
             .event_time = context_.now};
  if (source->serves_earlier_generation && !had_earlier_generation) {
    subscribe(*source);
  }
  if (notification.is_serving) {
    context_.observe_epoch(notification.announced);
    outage_start_time_ = unavailable_time_ = cut_off_time_ = kNever;
    last_serving_time_ = context_.now;
    if (view_ && !std::exchange(seed_nodes_, {}).empty()) {
      update_sources();
    }
  }
  next_poll_time_ = context_.now;
}

void ViewTracker::handle_link_failure(NodeId node, LinkFailure failure, std::string_view reason) {
  other_site_.handle_link_failure(node);
  echoes_.erase(node);
  Source* source = find_source(node);
  if (source == nullptr) {
    return;
  }
  const bool is_rejected = failure == LinkFailure::kRejected;
  *source = {.node = node,
             .has_stopped = failure == LinkFailure::kRefused,
             .retry_time = context_.now + (is_rejected ? kRejectionRetryDelay : kFailureRetryDelay),
             .failure = make_link_error(failure, std::string(reason))};
  next_poll_time_ = context_.now;
}

void ViewTracker::verify_subscriptions() {
  needs_verification_ = true;
  next_poll_time_ = context_.now;
}

bool ViewTracker::confirm_view() {
  if (confirmation_time_ <= context_.now - kConfirmationLifetime / 2) {
    for (Source& source : sources_) {
      if (source.is_subscribed() && !source.awaits_reply) {
        subscribe(source);
        next_poll_time_ = context_.now;
      }
    }
  }
  return confirmation_time_ > context_.now - kConfirmationLifetime;
}

void ViewTracker::request_notification(bool includes_epochs) {
  includes_epochs_ = includes_epochs;
  for (Source& source : sources_) {
    if (source.state != State::kDisconnected) {
      subscribe(source);
    }
  }
  next_poll_time_ = context_.now;
}

bool ViewTracker::is_silent(const Source& source) const {
  return source.awaits_reply &&
         context_.now - source.event_time >= 2 * context_.options.probe_delay;
}

bool ViewTracker::is_serving(const Source& source) const {
  return source.state == State::kServing && !is_silent(source);
}

void ViewTracker::send_request(const Source& source, bool includes_epochs) {
  // A node sends its view only if the number is higher.
  const ViewNumber known_view =
      view_ && !source.serves_earlier_generation ? view_->number : ViewNumber{};
  context_.transport.send(get_control_endpoint(source.node),
                          SubscribeRequest{known_view, includes_epochs,
                                           context_.now.time_since_epoch(), /*knows_forks=*/true});
}

void ViewTracker::subscribe(Source& source) {
  send_request(source, includes_epochs_);
  source.state = std::max(source.state, State::kConnecting);
  source.request_time = context_.now;
  if (!std::exchange(source.awaits_reply, true)) {
    source.event_time = context_.now;
  }
}

void ViewTracker::disconnect(Source& source) {
  if (std::exchange(source.state, State::kDisconnected) != State::kDisconnected) {
    if (!context_.log_sources.contains(source.node)) {
      context_.transport.close_link(get_control_endpoint(source.node));
      echoes_.erase(source.node);
    }
    source.awaits_reply = false;
  }
}

bool ViewTracker::is_cut_off() const { return is_unavailable() && context_.now >= cut_off_time_; }

void ViewTracker::postpone_outdated_unavailability() {
  if (unavailable_time_ != kNever &&
      context_.now - last_poll_time_ > context_.options.probe_delay + kMaxPollLateness) {
    last_poll_time_ = context_.now;
    unavailable_time_ =
        std::max(unavailable_time_, context_.now + context_.options.unavailable_timeout);
  }
}

TimePoint ViewTracker::poll() {
  last_poll_time_ = context_.now;
  if (context_.now < next_poll_time_) {
    return next_poll_time_;
  }
  check_subscriptions();
  update_arbitrator_subscription();
  const bool has_enough = std::ssize(list_serving_nodes()) >= kSubscriptionCount;
  if (has_enough) {
    remove_surplus_subscriptions();
  } else {
    add_subscriptions();
    update_availability();
  }
  if (view_) {
    other_site_.poll(*view_, !list_serving_nodes().empty(), seed_nodes_.empty());
  }
  const bool is_settled = has_enough && std::ranges::none_of(sources_, &Source::awaits_reply);
  // The jitter separates the keepalives of clients that started together.
  const Duration jitter(context_.random() % (kKeepaliveInterval / 4).count());
  next_poll_time_ =
      context_.now + (is_settled ? kKeepaliveInterval + jitter : context_.options.probe_delay);
  return next_poll_time_;
}

void ViewTracker::check_subscriptions() {
  const Duration interval =
      std::exchange(needs_verification_, false) ? context_.options.probe_delay : kKeepaliveInterval;
  for (Source& source : sources_) {
    // Only a write reveals that the node lost its power after it had received the request.
    if (source.state == State::kConnecting &&
        context_.now - source.request_time >= kReconnectTimeout) {
      subscribe(source);
    }
    if (!source.is_subscribed()) {
      continue;
    }
    const Duration elapsed = context_.now - source.event_time;
    if (source.awaits_reply && elapsed >= kReconnectTimeout) {
      disconnect(source);
    } else if (!source.awaits_reply && elapsed >= interval) {
      subscribe(source);
    }
  }
}

void ViewTracker::add_subscriptions() {
  std::ptrdiff_t count = std::ranges::count_if(sources_, [this](const Source& source) {
    return is_serving(source) || (source.state == State::kConnecting && !is_silent(source));
  });
  const bool is_searching = count == 0 && std::ranges::any_of(sources_, &Source::is_subscribed);
  const std::ptrdiff_t target_count = is_searching ? kSearchWidth : kSubscriptionCount;
  for (std::size_t step = 0; step < sources_.size() && count < target_count; ++step) {
    Source& source = sources_[next_source_index_++ % sources_.size()];
    if (source.state == State::kDisconnected && context_.now >= source.retry_time) {
      subscribe(source);
      ++count;
    }
  }
}

void ViewTracker::remove_surplus_subscriptions() {
  std::ptrdiff_t serving_count = 0;
  for (Source& source : sources_) {
    if (!is_serving(source) || ++serving_count > kSubscriptionCount) {
      disconnect(source);
    }
  }
}

bool ViewTracker::have_all_sources_failed() const {
  return std::ranges::none_of(sources_, &Status::is_ok, &Source::failure);
}

// Nodes whose hosts refuse connections are not cut off, and their restart settles open writes.
bool ViewTracker::is_split_reported_by_arbitrator() const {
  return arbitrator_ && arbitrator_->is_subscribed() && arbitrator_->lacks_quorum &&
         !std::ranges::all_of(sources_, &Source::has_stopped);
}

void ViewTracker::update_arbitrator_subscription() {
  if (!arbitrator_) {
    return;
  }
  if (!have_all_sources_failed() && !is_unavailable() &&
      context_.now - kArbitratorQueryDelay < outage_start_time_) {
    disconnect(*arbitrator_);
  } else if (arbitrator_->state == State::kDisconnected &&
             context_.now >= arbitrator_->retry_time) {
    subscribe(*arbitrator_);
  }
}

// Silence alone proves nothing: every process may be paused, and then resumes without loss.
void ViewTracker::update_availability() {
  if (!list_serving_nodes().empty()) {
    return;
  }
  outage_start_time_ = std::min(outage_start_time_, context_.now);
  const TimePoint time =
      std::max(context_.now + context_.options.unavailable_timeout, site_change_deadline_);
  const bool is_refused = std::ranges::count(sources_, State::kNotServing, &Source::state) > 0;
  if (is_refused) {
    cut_off_time_ = std::min(cut_off_time_, time + kCutOffDelay);
  } else if (is_split_reported_by_arbitrator()) {
    const TimePoint deadline =
        std::min(last_serving_time_, outage_start_time_) + kMaxSilenceDuration;
    unavailable_time_ = std::min(unavailable_time_, std::max(time, deadline));
    cut_off_time_ = std::min(cut_off_time_, std::max(time + kCutOffDelay, deadline));
  } else {
    cut_off_time_ = kNever;
  }
  const bool awaits_first_view = !view_ && arbitrator_ && arbitrator_->awaits_reply &&
                                 arbitrator_->failure.is_ok() &&
                                 context_.now - arbitrator_->event_time < kReconnectTimeout;
  if (is_refused || (have_all_sources_failed() && !awaits_first_view)) {
    unavailable_time_ = std::min(unavailable_time_, time);
  }
}

std::vector<NodeId> ViewTracker::list_serving_nodes() const {
  std::vector<NodeId> nodes;
  for (const Source& source : sources_) {
    if (is_serving(source)) {
      nodes.push_back(source.node);
    }
  }
  return nodes;
}

Status ViewTracker::describe_unavailability() const {
  if (std::ranges::count(sources_, State::kNotServing, &Source::state) > 0) {
    return {ErrorCode::kUnavailable, view_ && view_->site.role == SiteRole::kFenced
                                         ? "the site is fenced, and no node of the other one serves"
                                         : "no reachable node is serving"};
  }
  std::string_view reason = "timeout";
  for (const Source& source : sources_) {
    if (source.failure.get_code() == ErrorCode::kUnauthenticated) {
      return source.failure;
    }
    if (!source.failure.is_ok()) {
      reason = source.failure.get_message();
    }
  }
  return make_error(ErrorCode::kUnavailable, "none of {} nodes is reachable: {}", sources_.size(),
                    reason);
}

}  // namespace tessdb

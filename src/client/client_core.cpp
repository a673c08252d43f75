#include "client/client_core.h"

#include "client/client_components.h"
#include "common/errors.h"

namespace tessdb {

ClientCore::ClientCore(ClientEnvironment environment, const ClientOptions& options)
    : components_(std::make_unique<ClientComponents>(environment, options)),
      addressed_nodes_(environment.seed_nodes.begin(), environment.seed_nodes.end()) {
  components_->context.closing_error = std::move(environment.refusal);
}

ClientCore::~ClientCore() = default;

void ClientCore::submit(const Submission& submission, TransactionCallback&& callback) {
  submit_encoded(submission, {}, std::move(callback));
}

void ClientCore::submit_encoded(const Submission& submission, ByteView encoded_parameters,
                                TransactionCallback&& callback) {
  ++call_count_;
  ProgramCall& call = components_->scheduler.acquire_call();
  call.initialize(submission, encoded_parameters, std::move(callback));
  components_->scheduler.enqueue(call);
}

void ClientCore::post(std::function<void(ClientComponents&)> task) {
  ++call_count_;
  tasks_.push_back(std::move(task));
}

Timestamp ClientCore::get_cluster_time() const {
  return components_->cluster_time.get_time(components_->context.now);
}

void ClientCore::run_tasks() {
  for (const auto& task : std::exchange(tasks_, {})) {
    task(*components_);
  }
  auto& delayed_tasks = components_->delayed_tasks;
  while (!delayed_tasks.empty() && (delayed_tasks.begin()->first <= components_->context.now ||
                                    components_->context.is_closing())) {
    delayed_tasks.extract(delayed_tasks.begin()).mapped()();
  }
}

// A client that is polled gets an epoch every second. A session in an earlier one would have less
// than the outcome retention left, or be closed. The next catalog brings a current one.
inline void ClientCore::advance_time(TimePoint now) {
  constexpr Duration kMaxEpochAge = 5s;
  if (now - std::exchange(components_->context.now, now) > kMaxEpochAge) [[unlikely]] {
    components_->catalog.invalidate_catalog();
  }
}

void ClientCore::start_calls(TimePoint now) {
  advance_time(now);
  account_for_idle_time();
  components_->scheduler.run_batch();
}

void ClientCore::account_for_idle_time() {
  if (components_->dispatcher.is_idle() && components_->epochs.is_idle()) {
    components_->views.postpone_outdated_unavailability();
  }
}

TimePoint ClientCore::get_next_poll_time() const {
  const ClientComponents& client = *components_;
  return std::max(
      client.context.now,
      std::min({tasks_.empty() ? next_timer_time_ : client.context.now,
                client.router.get_next_poll_time(), client.dispatcher.get_next_poll_time(),
                client.scheduler.get_next_batch_time(), client.read_confirmer.get_next_poll_time(),
                client.group_confirmer.get_next_poll_time(), client.sequences.get_next_poll_time(),
                client.delayed_tasks.empty() ? kNever : client.delayed_tasks.begin()->first}));
}

void ClientCore::handle_message(const Message& message, TimePoint now) {
  advance_time(now);
  if (get_family(message.type) == MessageFamily::kClient) [[likely]] {
    components_->router.record_contact(message.sender);
    if (message.type == UnconfirmedReply::kType) {
      components_->read_confirmer.handle_reply(message);
    } else if (message.type == TermConfirmation::kType) {
      dispatch_message<TermConfirmation>(message, [&](const TermConfirmation& confirmation) {
        components_->read_confirmer.handle_confirmation(message.sender, confirmation);
        components_->group_confirmer.handle_confirmation(message.sender.node, confirmation.ticket);
      });
    } else if (message.type == Pong::kType) {
      components_->router.handle_pong(message.sender,
                                      decode<Pong>(message.payload).value_or(Pong{}));
    } else {
      components_->dispatcher.handle_message(message);
    }
  } else {
    handle_admin_message(message);
  }
}

void ClientCore::handle_admin_message(const Message& message) {
  ClientComponents& client = *components_;
  dispatch_message<ViewNotification>(message, [&](ViewNotification& notification) {
    const std::optional<View>& view = client.views.get_view();
    const std::uint32_t previous_generation = view ? view->get_generation() : 0;
    // Only a seed can be at another site than the known addresses.
    const bool is_other_site =
        message.sender.is_seed() &&
        (!view || view->site.promoted_pairing != notification.view.site.promoted_pairing);
    if (!client.views.install_view(message.sender.node, std::move(notification.view))) {
      return;
    }
    if (is_other_site) {
      addressed_nodes_.clear();
      client.views.reset_sources();
      client.router.reset_links();
    }
    if (is_other_site && previous_generation != 0) {
      client.sequences.discard_cached_state();  // A promotion can lose durable reservations.
    }
    const Topology& topology = client.get_topology();
    client.context.transport.set_topology(topology);
    for (const NodeId node : topology.list_members()) {
      if (addressed_nodes_.insert(node).second) {
        const NodeDescription& description = topology.get_description(node);
        client.context.transport.set_address(node, description.host, description.port);
      }
    }
    client.router.handle_view_change();
    client.read_confirmer.handle_view_change();
    client.group_confirmer.handle_view_change();
    if (view.value().get_generation() < previous_generation) {
      discard_history(view.value().get_generation());
    }
  });
  dispatch_message<EpochNotification>(message, [&](const EpochNotification& notification) {
    client.cluster_time.handle_notification(message.sender.node, notification, client.context.now);
    client.views.handle_notification(message.sender.node, notification);
    client.epochs.handle_notification(notification);
  });
  dispatch_message<ReadLogReply>(message, [&](const ReadLogReply& reply) {
    client.readers.handle_reply(message.sender.node, reply);
  });
}

void ClientCore::discard_history(std::uint32_t generation) {
  ClientComponents& client = *components_;
  client.context.latest_epoch = {generation, 0};
  client.context.last_seen_epoch = client.context.durable_epoch = {};
  client.catalog.invalidate_catalog();
  client.sessions.close_sessions();
  client.sequences.discard_cached_state();
  client.dispatcher.fail_requests(
      {ErrorCode::kUnavailable, "a declaration has discarded the history that this client used"});
}

void ClientCore::handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                                     TimePoint now) {
  advance_time(now);
  if (peer.actor_index == kControlActor) {
    components_->views.handle_link_failure(peer.node, failure, reason);
    components_->readers.handle_link_failure(peer.node,
                                             make_link_error(failure, std::string(reason)));
    return;
  }
  if (failure == LinkFailure::kOverloaded) {
    components_->context.transport.close_link(peer);  // Discards frames queued since the failure.
    components_->dispatcher.handle_connection_refusal(
        peer, make_error(ErrorCode::kOverloaded, "node {}: {}", peer.node, reason));
  }
  components_->router.handle_link_failure(peer);
}

TimePoint ClientCore::poll(TimePoint now) {
  ClientComponents& client = *components_;
  advance_time(now);
  account_for_idle_time();
  client.router.poll();
  client.read_confirmer.poll();
  client.group_confirmer.poll();
  client.dispatcher.poll();
  client.group_confirmer.free_released_replies();
  client.read_confirmer.free_released_replies();
  client.sequences.poll();
  client.programs.release_outdated_programs(client.catalog);
  run_tasks();
  if (now >= client.scheduler.get_next_batch_time()) {
    client.scheduler.run_batch();
  }
  // A braced list is evaluated in order, and each of these can bring the later times forward.
  next_timer_time_ =
      std::min({client.readers.poll(), client.scans.poll(), client.sessions.poll(),
                client.epochs.poll(), client.context.is_closing() ? kNever : client.views.poll()});
  return get_next_poll_time();
}

void ClientCore::cancel_calls() {
  ClientComponents& client = *components_;
  client.context.closing_error = {ErrorCode::kCancelled, "the client was destroyed"};
  // A callback may start further calls. The limit ends those that repeat a cancelled call forever.
  constexpr std::uint64_t kMaxFurtherCallCount = 100'000;
  constexpr int kRoundsPerCall = 16;  // A step of a call may start its next step.
  const std::uint64_t call_limit = call_count_ + kMaxFurtherCallCount;
  for (int round = 0; round < kRoundsPerCall; ++round) {
    const std::uint64_t previous_call_count = call_count_;
    run_tasks();
    client.scheduler.run_batch();
    client.dispatcher.fail_requests(client.context.closing_error);
    client.sequences.poll();
    client.readers.poll();
    client.epochs.poll();
    client.scans.poll();
    if (call_count_ != previous_call_count && call_count_ <= call_limit) {
      round = 0;
    }
  }
  client.sessions.poll();
}

}  // namespace tessdb

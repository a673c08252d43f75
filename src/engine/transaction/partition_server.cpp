#include "engine/transaction/partition_server.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "common/prefetch.h"
#include "engine/program/change_request.h"
#include "engine/storage/row_prefetcher.h"

namespace tessdb {
namespace {

// The rows of a larger message would leave the cache before they are used.
constexpr std::size_t kMaxPrefetchedMessageSize = 4 * kKiB;
constexpr Duration kSealedDecisionRetryInterval = 500ms;

}  // namespace

void decline_handoff(WorkerEnvironment& environment, const Handoff& handoff) {
  if (!handoff.steps.empty()) {
    const SentStep initiator = *handoff.steps.begin();
    environment.context.transport.send(initiator.receiver,
                                       DiscardNotice{initiator.partition, handoff.attempt.decider});
  }
}

void decline_message(WorkerEnvironment& environment, const Message& message) {
  Transport& transport = environment.context.transport;
  dispatch_message<ParticipantRequest>(
      message, [&](const ParticipantRequest& step) { decline_step(environment, step); });
  dispatch_message<Handoff>(message,
                            [&](const Handoff& handoff) { decline_handoff(environment, handoff); });
  dispatch_message<CommitStatusRequest>(message, [&](const CommitStatusRequest& request) {
    transport.send(request.sender_endpoint, DiscardNotice{request.sender, request.partition});
  });
}

PartitionServer::PartitionServer(WorkerEnvironment& environment, PartitionId partition,
                                 PartitionState& state, PrimaryLog& log, ReplicaScans& scans)
    : primary_(environment, partition, state, log), scans_(primary_, outcomes_, scans) {
  resolve_from_seals();
}

void PartitionServer::prefetch_for(const ParticipantRequest& step,
                                   RowPrefetcher& prefetcher) const {
  prefetcher.add_accesses(primary_.state.get_store(),
                          step.accesses.substr(0, kMaxPrefetchedMessageSize));
  prefetcher.add_index_changes(primary_.state.get_store(),
                               step.index_changes.substr(0, kMaxPrefetchedMessageSize));
}

void PartitionServer::prefetch_for(const Vote& vote, RowPrefetcher& /*prefetcher*/) const {
  coordinator_.prefetch_transaction(vote.id.attempt);
}

void PartitionServer::prefetch_for(const Handoff& handoff, RowPrefetcher& prefetcher) const {
  prefetcher.add_row(primary_.state.get_store(), handoff.predicted_row.table,
                     handoff.predicted_row.key);
}

void PartitionServer::prefetch_for(const Resolution& resolution, RowPrefetcher& prefetcher) const {
  coordinator_.prefetch_transaction(resolution.attempt);
  if (const Prepare* prepare =
          primary_.state.get_prepare_table().find_first_prepare(resolution.attempt)) {
    prefetch_memory(prepare, sizeof(Prepare));
  }
  if (resolution.decision &&
      resolution.decision->remote_effects.size() <= kMaxPrefetchedMessageSize) {
    visit_remote_writes(*resolution.decision, primary_.id, [&](const RemoteWrite& write) {
      prefetcher.add_writes(primary_.state.get_store(), write.write_set);
    });
  }
}

void PartitionServer::handle_message(const ParticipantRequest& step) {
  is_backlogged() ? decline_step(primary_.environment, step) : participant_.handle_step(step);
}

void PartitionServer::handle_message(const Handoff& handoff) {
  if (is_backlogged() || handoff.attempt.term > primary_.log.get_term() ||
      !primary_.environment.admit_message(handoff)) [[unlikely]] {
    decline_handoff(primary_.environment, handoff);
  } else {
    coordinator_.handle_handoff(handoff);
  }
}

// The initiator of a handoff must learn the decision: a retry could report a commit as a failure.
void PartitionServer::handle_message(const Resolution& resolution) {
  // A sealed log keeps its prepares through a cluster recovery, and the network may keep a decision
  // that the recovery has discarded. The participant asks again.
  if (resolution.decision && is_epoch_lost(primary_.environment.view.restart_epochs,
                                           resolution.decision->commit_epoch)) [[unlikely]] {
    return;
  }
  if (primary_.environment.admit_message(resolution)) {
    participant_.handle_resolution(resolution);
    coordinator_.handle_resolution(resolution);
  }
}

void PartitionServer::resolve_from_seals() {
  const bool is_complete = participant_.resolve_from_seals(
      [&](const Resolution& resolution) { handle_message(resolution); });
  seal_retry_time_ = is_complete ? kNever : primary_.environment.now + kSealedDecisionRetryInterval;
}

bool PartitionServer::handle_request(const Requester& requester, const Message& message) {
  if (message.type == HintRequest::kType) {
    return dispatch_message<HintRequest>(message, [&](const auto& request) {
      hint_requests_.emplace_back(requester.endpoint, request);
    });
  }
  const TransactionSettings& settings = primary_.environment.settings;
  if (primary_.replies.get_queued_bytes() >= settings.pending_reply_bytes ||
      catalog_requesters_.size() >= settings.max_lock_waiters) {
    primary_.environment.refuse_request(
        requester, RefusalReason::kOverloaded,
        make_error(ErrorCode::kOverloaded,
                   "partition {} has reached pending_reply_bytes ({}), or max_lock_waiters ({}) "
                   "for the catalog",
                   primary_.id, settings.pending_reply_bytes, settings.max_lock_waiters));
    return true;
  }
  return dispatch_message<CatalogRequest>(
             message, [&](const auto&) { catalog_requesters_.push_back(requester); }) ||
         dispatch_message<SchemaChangeRequest>(
             message,
             [&](const auto& request) { start_schema_change(requester, request, message.user); }) ||
         dispatch_message<OutcomeRequest>(
             message,
             [&](const auto& request) { outcomes_.handle_outcome_request(requester, request); }) ||
         dispatch_message<OpenScanRequest>(
             message, [&](const auto& request) { scans_.open_scan(requester, request); }) ||
         dispatch_message<ScanPageRequest>(
             message, [&](const auto& request) { scans_.request_page(requester, request); }) ||
         dispatch_message<SliceRequest>(message,
                                        [&](const auto& request) {
                                          slices_.handle_request(requester, request,
                                                                 message.payload);
                                        }) ||
         dispatch_message<DigestRequest>(message,
                                         [&](const auto&) { digests_.add_request(requester); });
}

void PartitionServer::handle_notification(const Message& message) {
  if (dispatch_message<CommitAcknowledgement>(message, [&](const auto& acknowledgement) {
        if (primary_.environment.admit_message(acknowledgement)) {
          decisions_.handle_acknowledgement(acknowledgement);
        }
      })) [[likely]] {
    return;
  }
  if (is_backlogged()) {
    decline_message(primary_.environment, message);
  } else {
    dispatch_message<ResolutionRequest>(
        message, [&](const auto& request) { coordinator_.handle_resolution_request(request); });
    dispatch_message<CommitStatusRequest>(
        message, [&](const auto& request) { answer_status_request(request); });
  }
  dispatch_message<CommitStatusReply>(
      message, [&](const auto& reply) { status_poller_.handle_reply(reply); });
  dispatch_message<DiscardNotice>(
      message, [&](const auto& notice) { status_poller_.handle_message_loss(notice.sender); });
  dispatch_message<ReplicaDigestReply>(
      message, [&](const auto& reply) { digests_.handle_reply(message.sender.node, reply); });
  dispatch_message<ReleaseLeases>(
      message, [&](const auto& release) { primary_.leases.release_leases(release.owner); });
  if (message.role >= Role::kGateway) {
    dispatch_message<RenewSlices>(
        message, [&](const auto& renewal) { slices_.renew_slices(renewal.owner); });
  }
  scans_.handle_message(message);
  seal_holder_.handle_message(message);
  seal_extender_.handle_message(message);
  resume_woken_waiters();
}

void PartitionServer::answer_status_request(const CommitStatusRequest& request) {
  if (request.sender.value >= primary_.environment.topology.get_partition_count()) {
    return;
  }
  CommitStatusReply reply{request.sender, primary_.id, request.send_time};
  for (const PendingStep& step : request.steps) {
    if (primary_.waiters.is_waiting(step.id.attempt)) {
      reply.waiting_attempts.push_back(step.id.attempt);
    } else {
      reply.unknown_steps.push_back(step);
    }
  }
  for (const OverduePrepare& prepare : request.prepares) {
    coordinator_.handle_overdue_prepare(prepare, request.sender);
    if (prepare.attempt.initiator == request.sender && coordinator_.is_running(prepare.attempt)) {
      reply.waiting_attempts.push_back(prepare.attempt);
    }
  }
  for (const AttemptId& attempt : request.decisions) {
    if (primary_.state.get_prepare_table().find_first_prepare(attempt) == nullptr) {
      participant_.acknowledge_decision(attempt);
    }
  }
  if (request.count_items() == 0) {
    primary_.replies.queue_direct_message(request.sender_endpoint, reply);
  } else {
    primary_.replies.queue_message(request.sender_endpoint, reply);
  }
}

void PartitionServer::handle_epoch_update() {
  epoch_logger_.advance_to_announced_epoch();
  subscription_reporter_.report_changes();
  if (primary_.id == PartitionId{0} && primary_.state.get_catalog().needs_char_migration()) {
    primary_.environment.context.process.request_char_migration();
  }
}

void PartitionServer::handle_link_failure(Endpoint peer) {
  if (peer.is_client()) {
    scans_.handle_client_failure(peer);
    return;
  }
  coordinator_.handle_route_change(peer);
  status_poller_.handle_link_failure(peer.node);
}

void PartitionServer::handle_view_change() {
  coordinator_.handle_route_change(std::nullopt);
  status_poller_.handle_view_change();
  resolve_from_seals();
  seal_holder_.handle_view_change();
  seal_extender_.handle_view_change();
}

void PartitionServer::refuse_all(RefusalReason reason, const Status& status) {
  answer_hint_requests();  // A hint promises nothing.
  batch_.refuse_all(reason, status);
  coordinator_.refuse_all(reason, status);
  scans_.refuse_all(reason, status);
  digests_.refuse_all(reason, status);
  slices_.refuse_all(reason, status);
  primary_.environment.refuse_requests(std::exchange(catalog_requesters_, {}), reason, status);
  primary_.replies.interrupt_requests(status);
}

TimePoint PartitionServer::poll() {
  primary_.replies.release_confirmed_messages();
  answer_hint_requests();
  if (primary_.environment.now >= seal_retry_time_) [[unlikely]] {
    resolve_from_seals();
  }
  const TimePoint wake_time = std::min({row_expirer_.poll(), slices_.poll(), poll_coordinator(),
                                        status_poller_.poll(), decisions_.poll()});
  epoch_logger_.close_epochs(decisions_);
  answer_catalog_requests();
  return std::min({wake_time, scans_.poll(), digests_.poll(), seal_holder_.poll(),
                   seal_extender_.poll(), seal_retry_time_});
}

void PartitionServer::answer_hint_requests() {
  if (hint_requests_.empty()) {
    return;
  }
  const RowStore& store = primary_.state.get_store();
  RowPrefetcher prefetcher;
  for (const auto& [sender, request] : hint_requests_) {
    prefetcher.add_row(store, request.index_table, request.key.bytes);
  }
  prefetcher.prefetch_all();
  for (const auto& [sender, request] : hint_requests_) {
    const UniqueKeyHint hint = store.find_hint({request.index_table, request.key.bytes});
    primary_.environment.context.transport.send(
        sender, HintReply{request.header.request_id, {hint.value_or(ByteView())}});
  }
  hint_requests_.clear();
}

void PartitionServer::start_schema_change(const Requester& requester,
                                          const SchemaChangeRequest& request,
                                          std::string_view user) {
  if (const std::optional<ChangeRequest> decoded = decode_change_request(request.change.bytes)) {
    spdlog::info("audit: schema change requested by {}: {}",
                 requester.endpoint.is_client()
                     ? fmt::format("user {}", user)
                     : fmt::format("a client of node {}", requester.endpoint.node),
                 describe_change(decoded->change));
  }
  coordinator_.start_transaction(&requester, TransactionRequest(request));
}

void PartitionServer::answer_catalog_requests() {
  if (catalog_requesters_.empty() || primary_.state.get_prepare_table().is_catalog_locked()) {
    return;
  }
  const std::string catalog = encode_to_string(primary_.state.get_catalog());
  for (const Requester& requester : std::exchange(catalog_requesters_, {})) {
    primary_.replies.queue_reply(
        requester, CatalogReply{requester.request_id, primary_.state.get_epoch(), {catalog}});
  }
}

TimePoint PartitionServer::poll_coordinator() {
  primary_.leases.poll(primary_.environment.now, [&] { resume_woken_waiters(); });
  // A timer can wake waiters, and a resumed waiter can set a timer or take a lease.
  TimePoint wake_time = coordinator_.poll();
  while (primary_.waiters.has_woken_waiters()) {
    resume_woken_waiters();
    wake_time = coordinator_.poll();
  }
  return std::min(wake_time, primary_.leases.update_poll_time(primary_.environment.now));
}

void PartitionServer::resume_woken_waiters() {
  if (!primary_.waiters.has_woken_waiters()) [[likely]] {
    return;
  }
  while (const std::optional<LockWaiter> waiter = primary_.waiters.pop_woken_waiter()) {
    if (const std::optional<ParticipantRequest> step = decode<ParticipantRequest>(waiter->step)) {
      participant_.handle_step(*step);
    } else {
      coordinator_.handle_lock_release(waiter->attempt);
    }
  }
}

}  // namespace tessdb

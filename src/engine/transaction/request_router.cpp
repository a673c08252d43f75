#include "engine/transaction/request_router.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "engine/program/import_log_table.h"
#include "protocol/session_owner.h"

namespace tessdb {
namespace {

// Returns std::nullopt unless `type` is a request, other than ExecuteRequest, that has a reply.
std::optional<Role> find_required_role(MessageType type) {
  if (type == DigestRequest::kType) {
    return Role::kAdmin;
  }
  if (type == SchemaChangeRequest::kType || type == SliceRequest::kType) {
    return Role::kGateway;
  }
  if (type == OutcomeRequest::kType) {
    return Role::kWrite;
  }
  const bool is_read = type == HintRequest::kType || type == CatalogRequest::kType ||
                       type == OpenScanRequest::kType || type == ScanPageRequest::kType ||
                       type == ResumableScanPageRequest::kType;
  return is_read ? std::optional(Role::kRead) : std::nullopt;
}

bool can_be_granted(MessageType type) {
  return type == OutcomeRequest::kType || find_required_role(type) == Role::kRead;
}

// Only the node that receives the request from the client knows its user and address.
void write_audit_record(const Message& message) {
  Decoder decoder(Decoder(message.payload).read<SchemaChangeRequest>().change.bytes);
  if (const auto change = decoder.read<CatalogChange>(); decoder.is_ok()) {
    spdlog::info("audit: {} requested by user \"{}\" from {}", describe_change(change),
                 message.user, message.host);
  }
}

// A claim without an owner would lease rows without the role that it needs.
bool is_valid_claim(const LeaseClaim& claim) {
  return claim.owner <= INT64_MAX && claim.mode <= LeaseMode::kExclusiveIfFree &&
         (claim.owner != 0 || claim.mode == LeaseMode::kNone);
}

// Refuses the request before it is copied and compiled, unless the worker has capacity for it.
bool admit_large_request(WorkerEnvironment& environment, const QueuedRequest& queued) {
  constexpr std::size_t kMinLimitBytes = 16 * kMiB;
  const std::size_t limit_bytes =
      std::max(environment.settings.running_transaction_bytes, kMinLimitBytes);
  const bool is_admitted =
      is_below_limit(environment.large_request_bytes, limit_bytes, queued.request);
  if (!is_admitted) {
    environment.refuse_request(
        queued.requester, RefusalReason::kOverloaded,
        make_error(ErrorCode::kOverloaded,
                   "the worker of partition {} has {} bytes of large requests; the limit is {} "
                   "(running_transaction_bytes)",
                   queued.request.header.partition, environment.large_request_bytes, limit_bytes));
  }
  return is_admitted;
}

}  // namespace

void RequestRouter::handle_message(const Message& message) {
  Transport& transport = environment_.context.transport;
  if (const std::optional<Role> required_role = find_required_role(message.type)) {
    handle_partition_request(message, *required_role);
  } else if (message.type == TermConfirmationRequest::kType) {
    dispatch_message<TermConfirmationRequest>(message, [&](TermConfirmationRequest& request) {
      request.ticket.term = environment_.find_own_term();
      transport.send(message.sender, TermConfirmation{request.ticket});
    });
  } else if (message.type == Ping::kType) {
    if (message.sender.is_client()) {
      pinging_clients_.insert(message.sender);
    }
    // A worker that waits for another one pauses its clients, although it has idle time.
    constexpr Duration kBacklogMemory = 250ms;
    transport.send(message.sender, Pong{environment_.admission.has_idle_time() &&
                                        environment_.traffic.last_backlog_time <
                                            environment_.now - kBacklogMemory});
  } else if (is_scan_replica_message(message.type) && !message.sender.is_client()) {
    ReplicaRegistry::Replica* replica =
        registry_.find_replica(Decoder(message.payload).read<PartitionId>());
    if (replica != nullptr && environment_.has_view()) {
      replica->scans.handle_replica_message(message);
    }
  } else if (!dispatch_message<RegisterProgram>(message, [&](const auto& registration) {
               environment_.programs.register_program(message.sender, registration);
             })) {
    if (message.sender.is_client()) {
      refuse_malformed_request(
          message, {message.sender, Decoder(message.payload).read<RequestId>(), environment_.now});
    } else {
      forwarder_.relay_answer(message);
    }
  }
}

void RequestRouter::send_keepalives() {
  constexpr Duration kKeepaliveInterval = 100ms;
  if (environment_.now < next_keepalive_time_) {
    return;
  }
  next_keepalive_time_ = environment_.now + kKeepaliveInterval;
  // No request has the ID 0.
  const Refusal keepalive{
      0, RefusalReason::kOverloaded, {ErrorCode::kOverloaded, "input is paused"}};
  for (const Endpoint client : pinging_clients_) {
    environment_.context.transport.send(client, keepalive, Urgency::kDeferred);
  }
}

void RequestRouter::handle_execute_request(const Message& message) {
  QueuedRequest queued{.payload = message.payload};
  ExecuteRequest& request = queued.request;
  Decoder decoder(message.payload);
  decoder.read_into(request);
  const bool is_write = request.mode == ExecuteMode::kWrite;
  queued.requester = {message.sender, request.header.request_id, environment_.now,
                      (request.flags & kReplyWhenDurableFlag) != 0};
  if (!decoder.is_complete() || request.mode > ExecuteMode::kDryRun ||
      !is_valid_claim(request.flags.lease) || is_write != request.identity.has_value() ||
      (request.flags.slice_owner != 0 && !is_write)) [[unlikely]] {
    refuse_malformed_request(message, queued.requester);
    return;
  }
  const bool needs_writer = is_write || request.flags.lease.owner != 0;
  const bool needs_grants = message.role < (needs_writer ? Role::kWrite : Role::kRead);
  if ((needs_grants && needs_writer &&
       !admit_if_permitted(queued.requester, grants_.check_writer(message))) ||
      !admit_request(message, queued.requester, request.header, Role::kRestricted)) [[unlikely]] {
    return;
  }
  if (is_write && !admit_session_owner(message, queued.requester, request.identity->session))
      [[unlikely]] {
    return;
  }
  if (message.payload.size() > kMaxSmallMessageSize && !admit_large_request(environment_, queued))
      [[unlikely]] {
    return;
  }
  queued.program = environment_.programs.find_program(message.sender, request);
  if (queued.program == nullptr) [[unlikely]] {
    environment_.refuse_request(
        queued.requester, RefusalReason::kUnknownProgram,
        make_error(ErrorCode::kNotFound, "program_id {} is not registered", request.program_id));
  } else if ((needs_grants &&
              !admit_if_permitted(
                  queued.requester,
                  grants_.check_program(message, *queued.program, request.parameters.bytes,
                                        environment_.view.get_generation()))) ||
             ((queued.program->hidden_writes != HiddenWrites::kNone ||
               request.flags.slice_owner != 0) &&
              !admit_request(message, queued.requester, request.header,
                             queued.program->hidden_writes == HiddenWrites::kAdmin
                                 ? Role::kAdmin
                                 : Role::kGateway))) [[unlikely]] {
    return;
  } else if (PartitionServer* server = find_server(request.header.partition)) [[likely]] {
    if (is_write && environment_.release_condition != nullptr) {
      queued.requester.release_number = environment_.release_condition->request_release(
          request.read_ticket ? request.read_ticket->term : ViewNumber());
    }
    server->get_batch().add_request(queued);
  } else {
    request.program_id = kInlineProgramId;
    request.inline_program = queued.program->encoded;
    forward_request(queued.requester, request.header, message.type, encode_to_string(request));
  }
}

void RequestRouter::handle_partition_request(const Message& message, Role required_role) {
  Decoder decoder(message.payload);
  const auto header = decoder.read<RequestHeader>();
  const Requester requester{message.sender, header.request_id, environment_.now};
  if (!decoder.is_ok()) {
    refuse_malformed_request(message, requester);
    return;
  }
  if ((message.type == SchemaChangeRequest::kType || message.type == OutcomeRequest::kType) &&
      !admit_session_owner(message, requester,
                           Decoder(decoder.get_remainder()).read<SessionId>())) {
    return;
  }
  if (message.type == SchemaChangeRequest::kType && message.role == Role::kWrite) {
    decoder.read<WriteIdentity>();
    required_role = creates_import_log(decoder.get_remainder()) ? Role::kWrite : required_role;
  }
  const bool needs_grants = message.role < required_role && can_be_granted(message.type);
  if (!admit_request(message, requester, header,
                     needs_grants ? Role::kRestricted : required_role) ||
      (needs_grants && !admit_by_grants(message, requester, header))) {
    return;
  }
  if (message.type == SchemaChangeRequest::kType && message.sender.is_client()) {
    write_audit_record(message);
  }
  if (message.type == ResumableScanPageRequest::kType) {
    handle_page_request(message, requester);
  } else if (PartitionServer* server = find_server(header.partition); server == nullptr) {
    forward_request(requester, header, message.type, message.payload);
  } else if (!server->handle_request(requester, message)) {
    refuse_malformed_request(message, requester);
  }
}

// The primary is asked first, and other replicas only by a replica that lacks the scan.
void RequestRouter::handle_page_request(const Message& message, const Requester& requester) {
  const bool is_valid =
      dispatch_message<ResumableScanPageRequest>(message, [&](ResumableScanPageRequest& request) {
        const RequestHeader& header = request.header;
        ReplicaRegistry::Replica* replica = registry_.find_replica(header.partition);
        const bool is_delegated = !message.sender.is_client() && !request.tried_nodes.empty();
        if (find_server(header.partition) == nullptr && (replica == nullptr || !is_delegated)) {
          forward_request(requester, header, message.type, message.payload);
        } else if (const auto next_replica = replica->scans.request_page(requester, request)) {
          forwarder_.forward_request(requester, header, message.type, encode_to_string(request),
                                     next_replica);
        }
      });
  if (!is_valid) {
    refuse_malformed_request(message, requester);
  }
}

bool RequestRouter::admit_request(const Message& message, const Requester& requester,
                                  const RequestHeader& header, Role required_role) {
  const std::uint32_t partition_count = environment_.topology.get_partition_count();
  if (message.role < required_role) [[unlikely]] {
    environment_.refuse_request(
        requester, RefusalReason::kInvalid,
        make_error(ErrorCode::kPermissionDenied, "user {} needs the role {} for this request",
                   message.user, required_role == Role::kWrite ? "write" : "admin"));
  } else if (environment_.has_view() && header.partition.value >= partition_count) [[unlikely]] {
    environment_.refuse_request(
        requester, RefusalReason::kInvalid,
        make_error(ErrorCode::kInvalidArgument, "partition is {}; expected less than {}",
                   header.partition, partition_count));
  } else if (!environment_.serving_status.is_ok()) [[unlikely]] {
    environment_.refuse_request(requester, RefusalReason::kNotServing, environment_.serving_status);
  } else if (!has_current_users(message)) [[unlikely]] {
    environment_.refuse_request(
        requester,
        message.sender.is_client() ? RefusalReason::kNotServing : RefusalReason::kNotPrimary,
        make_error(
            ErrorCode::kUnavailable, "node {} may lack a change of the cluster's users",
            message.sender.is_client() ? environment_.context.self.node : message.sender.node));
  } else {
    return true;
  }
  return false;
}

// A change waits only for live nodes, and a node that was paused forwards before it learns of its
// suspension.
bool RequestRouter::has_current_users(const Message& message) const {
  if (message.sender.is_client()) [[likely]] {
    return are_users_confirmed_;
  }
  const View& view = environment_.view;
  const NodeId node = message.sender.node;
  return view.topology.is_member(node) &&
         contains_member(view.get_group(node).live, {node, message.incarnation});
}

bool RequestRouter::admit_if_permitted(const Requester& requester, const Status& permission) {
  if (!permission.is_ok()) {
    environment_.refuse_request(requester,
                                permission.get_code() == ErrorCode::kUnavailable
                                    ? RefusalReason::kNotServing
                                    : RefusalReason::kInvalid,
                                permission);
  }
  return permission.is_ok();
}

bool RequestRouter::admit_session_owner(const Message& message, const Requester& requester,
                                        const SessionId& session) {
  return admit_if_permitted(requester, check_session_owner(session, message.role, message.user));
}

// Every user may read the catalog, and the pages of a scan whose random ID it knows.
bool RequestRouter::admit_by_grants(const Message& message, const Requester& requester,
                                    const RequestHeader& header) {
  if (message.type == HintRequest::kType) {
    const ReplicaRegistry::Replica* replica = registry_.find_replica(header.partition);
    const TableId index_table = Decoder(message.payload).read<HintRequest>().index_table;
    if (replica != nullptr &&
        grants_.may_read_hint(message, replica->state.get_catalog(), index_table)) {
      return true;
    }
    environment_.context.transport.send(message.sender, HintReply{header.request_id});
    return false;
  }
  return admit_if_permitted(requester,
                            message.type == OutcomeRequest::kType    ? grants_.check_writer(message)
                            : message.type == OpenScanRequest::kType ? grants_.check_scan(message)
                                                                     : Status());
}

void RequestRouter::forward_request(const Requester& requester, const RequestHeader& header,
                                    MessageType type, ByteView payload) {
  const Endpoint self = environment_.context.self;
  if (environment_.has_view() && environment_.is_offline(header.partition)) {
    environment_.refuse_request(requester, RefusalReason::kGroupOffline,
                                make_offline_error(environment_.view, header.partition));
    return;
  }
  if (requester.endpoint.is_client() && environment_.has_view() &&
      environment_.get_primary_endpoint(header.partition) != self) {
    forwarder_.forward_request(requester, header, type, payload);
    return;
  }
  environment_.refuse_request(
      requester, RefusalReason::kNotPrimary,
      make_error(ErrorCode::kUnavailable, "node {} is not serving as the primary of partition {}",
                 self.node, header.partition));
}

void RequestRouter::refuse_malformed_request(const Message& message, const Requester& requester) {
  message.is_malformed = true;
  environment_.refuse_request(
      requester, RefusalReason::kInvalid,
      make_error(ErrorCode::kInvalidArgument,
                 "malformed or unknown request of type {:#06x} and {} bytes",
                 static_cast<unsigned>(message.type), message.payload.size()));
}

PartitionServer* RequestRouter::find_server(PartitionId partition) {
  ReplicaRegistry::Replica* replica = registry_.find_replica(partition);
  if (replica == nullptr) {
    return nullptr;
  }
  ++replica->request_count;
  return replica->server.get();
}

}  // namespace tessdb

#include "engine/transaction/request_forwarder.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr Duration kForwardSweepInterval = 1s;

}  // namespace

RequestForwarder::RequestForwarder(WorkerEnvironment& environment)
    : environment_(environment), next_request_id_(environment.random() / 2) {}

template <typename Predicate>
void RequestForwarder::interrupt_requests_if(const Status& status, Predicate&& is_interrupted) {
  std::erase_if(requests_, [&](const auto& entry) {
    if (!is_interrupted(entry.second)) {
      return false;
    }
    environment_.refuse_request(entry.second.requester, RefusalReason::kInterrupted, status);
    return true;
  });
}

void RequestForwarder::forward_request(const Requester& requester, const RequestHeader& header,
                                       MessageType type, ByteView payload) {
  const TransactionSettings& settings = environment_.settings;
  const Endpoint primary = environment_.get_primary_endpoint(header.partition);
  if (requests_.size() >= settings.max_running_transactions ||
      environment_.context.transport.get_queued_bytes(primary) >=
          settings.running_transaction_bytes) {
    // The primary may be unreachable and about to be replaced, so the client must keep trying.
    environment_.refuse_request(
        requester, RefusalReason::kNotPrimary,
        make_error(ErrorCode::kOverloaded,
                   "node {} is forwarding {} requests; max_running_transactions is {} and "
                   "running_transaction_bytes is {}",
                   environment_.context.self.node, requests_.size(),
                   settings.max_running_transactions, settings.running_transaction_bytes));
    return;
  }
  environment_.metrics.forwarded_requests.add();
  // The margin lets the primary's own refusal arrive first.
  const TimePoint deadline =
      environment_.now + header.timeout_milliseconds * 1ms + kForwardSweepInterval;
  requests_.emplace(next_request_id_,
                    ForwardedRequest{requester, header.partition, primary, deadline});
  send_with_id(primary, type, next_request_id_++, payload);
}

void RequestForwarder::relay_answer(const Message& message) {
  Decoder decoder(message.payload);
  const auto entry = requests_.find(decoder.read<RequestId>());
  if (decoder.is_ok() && entry != requests_.end() && entry->second.primary == message.sender) {
    const Requester& requester = entry->second.requester;
    send_with_id(requester.endpoint, message.type, requester.request_id, message.payload);
    requests_.erase(entry);
  }
}

void RequestForwarder::handle_link_failure(Endpoint peer) {
  interrupt_requests_if(
      make_error(ErrorCode::kUnavailable, "the link from node {} to the primary, node {}, failed",
                 environment_.context.self.node, peer.node),
      [&](const ForwardedRequest& request) { return request.primary == peer; });
}

void RequestForwarder::handle_view_change() {
  interrupt_requests_if(
      make_error(ErrorCode::kUnavailable, "view {} changed the primary", environment_.view.number),
      [&](const ForwardedRequest& request) {
        return request.primary != environment_.get_primary_endpoint(request.partition) ||
               environment_.is_offline(request.partition);
      });
}

void RequestForwarder::interrupt_all(const Status& status) {
  interrupt_requests_if(status, [](const ForwardedRequest&) { return true; });
}

TimePoint RequestForwarder::poll() {
  if (requests_.empty()) {
    return kNever;
  }
  if (environment_.now >= next_sweep_time_) {
    next_sweep_time_ = environment_.now + kForwardSweepInterval;
    interrupt_requests_if(
        {ErrorCode::kDeadlineExceeded, "the primary did not answer a forwarded request in time"},
        [&](const ForwardedRequest& request) { return request.deadline <= environment_.now; });
  }
  return next_sweep_time_;
}

void RequestForwarder::send_with_id(Endpoint receiver, MessageType type, RequestId request_id,
                                    ByteView payload) {
  Buffer& output = environment_.context.transport.get_send_buffer(receiver, Urgency::kPaced);
  const std::size_t offset = begin_frame(output, type);
  encode(output, request_id, TrailingBytes{payload.substr(sizeof(request_id))});
  finish_frame(output, offset);
}

}  // namespace tessdb

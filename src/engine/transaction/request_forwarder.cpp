#include "engine/transaction/request_forwarder.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr Duration kForwardSweepInterval = 1s;
// The client may have heard from the primary by then, and have sent the request there itself.
constexpr Duration kMaxForwardWaitTime = 500ms;
// A request counts once more toward the window for each such part of its size.
constexpr std::size_t kForwardedBytesPerWindowUnit = 2 * kKiB;

}  // namespace

RequestForwarder::RequestForwarder(WorkerEnvironment& environment)
    : environment_(environment), next_request_id_(environment.random() / 2) {}

// The primary may be unreachable and about to be replaced, so the client must keep trying.
void RequestForwarder::refuse_unsent_request(const Requester& requester, const Status& status) {
  environment_.refuse_request(requester, RefusalReason::kNotPrimary, status);
}

template <typename Predicate>
void RequestForwarder::interrupt_requests_if(const Status& status, Predicate&& is_interrupted) {
  std::erase_if(requests_, [&](const auto& entry) {
    if (!is_interrupted(entry.second)) {
      return false;
    }
    environment_.refuse_request(entry.second.requester, RefusalReason::kInterrupted, status);
    --links_.at(entry.second.primary).unanswered_count;
    return true;
  });
  for (auto& entry : links_) {
    PrimaryLink& link = entry.second;
    std::erase_if(link.waiters, [&](const WaitingRequest& request) {
      if (!is_interrupted(request)) {
        return false;
      }
      refuse_unsent_request(request.requester, status);
      link.waiter_bytes -= request.body.size();
      return true;
    });
    // Its Pings may have been lost.
    if (link.unanswered_count == 0) {
      link.window = PrimaryLink().window;
    }
  }
  std::erase_if(links_, [](const auto& entry) {
    return entry.second.unanswered_count == 0 && entry.second.waiters.empty();
  });
}

void RequestForwarder::forward_request(const Requester& requester, const RequestHeader& header,
                                       MessageType type, ByteView payload,
                                       std::optional<Endpoint> replica) {
  const TransactionSettings& settings = environment_.settings;
  const Duration timeout = header.timeout_milliseconds * 1ms;
  const ForwardedRequest request{
      requester, header.partition,
      replica ? *replica : environment_.get_primary_endpoint(header.partition),
      environment_.now + timeout};
  PrimaryLink& link = links_[request.primary];
  const std::size_t count = link.unanswered_count + link.waiters.size();
  if (count >= settings.max_running_transactions ||
      link.waiter_bytes >= settings.running_transaction_bytes) {
    return refuse_unsent_request(
        requester,
        make_error(ErrorCode::kOverloaded,
                   "node {} is forwarding {} requests; max_running_transactions is {} and "
                   "running_transaction_bytes is {}",
                   environment_.context.self.node, count, settings.max_running_transactions,
                   settings.running_transaction_bytes));
  }
  Decoder decoder(payload);
  decoder.read<RequestHeader>();
  const ByteView body = decoder.get_remainder();
  if (link.waiters.empty() && link.window.is_open()) {
    return send_request(link, request, type, body);
  }
  link.waiters.push_back({request, environment_.now + std::min(timeout / 2, kMaxForwardWaitTime),
                          type, std::string(body)});
  link.waiter_bytes += body.size();
}

void RequestForwarder::send_request(PrimaryLink& link, const ForwardedRequest& request,
                                    MessageType type, ByteView body) {
  Transport& transport = environment_.context.transport;
  environment_.metrics.forwarded_requests.add();
  ++link.unanswered_count;
  requests_.emplace(next_request_id_, request);
  const RequestHeader header{
      next_request_id_++, request.partition,
      static_cast<std::uint32_t>((request.deadline - environment_.now) / 1ms)};
  Buffer& output = transport.get_send_buffer(request.primary, Urgency::kPaced);
  const std::size_t offset = begin_frame(output, type);
  encode(output, header, TrailingBytes{body});
  finish_frame(output, offset);
  if (link.window.record_request(1 + body.size() / kForwardedBytesPerWindowUnit)) {
    link.window.record_ping(environment_.now);
    transport.send(request.primary, Ping{});
  }
}

void RequestForwarder::resume_waiters(PrimaryLink& link) {
  for (; !link.waiters.empty(); link.waiters.pop_front()) {
    const WaitingRequest& request = link.waiters.front();
    if (environment_.now >= request.refusal_time) {
      refuse_unsent_request(
          request.requester,
          make_error(ErrorCode::kOverloaded,
                     "node {} does not read the requests that node {} forwards in time",
                     request.primary.node, environment_.context.self.node));
    } else if (link.window.is_open()) {
      send_request(link, request, request.type, request.body);
    } else {
      return;
    }
    link.waiter_bytes -= request.body.size();
  }
}

void RequestForwarder::relay_answer(const Message& message) {
  Transport& transport = environment_.context.transport;
  Decoder decoder(message.payload);
  if (message.type == Pong::kType) {
    if (const auto link = links_.find(message.sender); link != links_.end()) {
      link->second.window.record_pong(environment_.now, decoder.read<Pong>().has_idle_time,
                                      transport.get_pacing_delay());
    }
    return;
  }
  const auto entry = requests_.find(decoder.read<RequestId>());
  if (decoder.is_ok() && entry != requests_.end() && entry->second.primary == message.sender) {
    const Requester& requester = entry->second.requester;
    Buffer& output = transport.get_send_buffer(requester.endpoint, Urgency::kPaced);
    const std::size_t offset = begin_frame(output, message.type);
    encode(output, requester.request_id, TrailingBytes{decoder.get_remainder()});
    finish_frame(output, offset);
    --links_.at(message.sender).unanswered_count;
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
  if (links_.empty()) [[likely]] {
    return kNever;
  }
  if (environment_.now >= next_sweep_time_) {
    next_sweep_time_ = environment_.now + kForwardSweepInterval;
    // The margin lets the primary's own refusal arrive first.
    interrupt_requests_if(
        {ErrorCode::kDeadlineExceeded, "the primary did not answer a forwarded request in time"},
        [&](const ForwardedRequest& request) {
          return request.deadline + kForwardSweepInterval <= environment_.now;
        });
  }
  TimePoint wake_time = next_sweep_time_;
  for (auto& [primary, link] : links_) {
    resume_waiters(link);
    if (!link.waiters.empty()) {
      wake_time = std::min(wake_time, link.waiters.front().refusal_time);
    }
  }
  return wake_time;
}

}  // namespace tessdb

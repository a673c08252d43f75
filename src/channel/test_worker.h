#pragma once

// Support for tests: a worker's ChannelTransport between a recording actor and a recording
// transport.

#include "channel/channel_transport.h"

namespace tessdb {

class ChannelTestWorker final : public Actor, private Transport {
 public:
  static constexpr Endpoint kSelf{NodeId{1}, kFirstWorkerActor};

  struct Request {
    Endpoint sender;
    Role role;
    std::string user;
    std::string payload;
  };

  explicit ChannelTestWorker(const NetworkSettings& settings = {})
      : channels(*this, {kSelf, 1, 0, settings}, metrics) {
    channels.set_actor(*this);
  }

  // Delivers a segment of the client with the number `connection`, as a multiplexer does.
  void receive_segment(ActorIndex connection, const ChannelSegment& segment) {
    const std::string& payload = inputs_.emplace_back(encode_to_string(IncomingSegment{
        {kClientNodeId, connection}, {}, Role::kRead, "reader", "10.0.0.7", segment}));
    channels.handle_message({.sender = get_multiplexer_endpoint(kSelf.node),
                             .type = IncomingSegment::kType,
                             .payload = payload},
                            now);
  }
  TimePoint run_iteration() {
    const TimePoint deadline = channels.poll(now);
    inputs_.clear();
    return deadline;
  }
  // Returns the segments that the worker has sent so far.
  [[nodiscard]] std::vector<OutgoingSegment> list_sent_segments() const {
    std::vector<OutgoingSegment> segments;
    ByteView remainder = output_.get_view();
    while (const std::optional<Frame> frame = consume_frame(remainder)) {
      segments.push_back(decode<OutgoingSegment>(frame->payload).value());
    }
    return segments;
  }

  void handle_message(const Message& message, TimePoint /*now*/) override {
    messages_.push_back(message);
  }
  void handle_link_failure(Endpoint peer, LinkFailure /*failure*/, std::string_view reason,
                           TimePoint /*now*/) override {
    failures.emplace_back(peer, reason);
  }
  // Copying here, not in handle_message, checks that the views stay valid until poll.
  TimePoint poll(TimePoint /*now*/) override {
    for (const Message& message : std::exchange(messages_, {})) {
      requests.push_back(
          {message.sender, message.role, std::string(message.user), std::string(message.payload)});
    }
    return kNever;
  }

  MetricRegistry metrics;
  ChannelTransport channels;
  TimePoint now{1h};
  std::vector<Request> requests;
  std::vector<std::pair<Endpoint, std::string>> failures;

 private:
  Buffer& get_send_buffer(Endpoint /*receiver*/, Urgency /*urgency*/) override { return output_; }
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint /*receiver*/) const override { return 0; }
  void close_link(Endpoint /*peer*/) override {}

  std::deque<std::string> inputs_;
  std::vector<Message> messages_;
  Buffer output_;
};

}  // namespace tessdb

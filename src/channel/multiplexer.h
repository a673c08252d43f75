#pragma once

#include <map>

#include "channel/messages.h"

namespace tessdb {

// Owns shared connections, and passes the segments of channels between them and the workers. The
// channels' windows bound what it forwards, so it never waits for a worker.
class Multiplexer final : public Actor {
 public:
  // `transport` must outlive the multiplexer.
  Multiplexer(Transport& transport, NodeId node, std::uint32_t worker_count)
      : transport_(transport), node_(node), worker_count_(worker_count) {}

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint /*now*/) override { return kNever; }

 private:
  void forward_to_worker(const Message& message, const ChannelSegment& segment);
  void reset_link(Endpoint peer, TimePoint now);

  Transport& transport_;
  NodeId node_;
  std::uint32_t worker_count_;
  std::map<Endpoint, TimePoint> earliest_reset_times_;
};

// Returns whether `node` accepts shared connections.
bool has_multiplexers(const Topology& topology, NodeId node);

}  // namespace tessdb

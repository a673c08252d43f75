#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>
#include <vector>

#include "channel/channel.h"

namespace tessdb {

struct ChannelOptions {
  Endpoint self;                        // A worker, or a client with any actor index.
  std::uint32_t multiplexer_count = 0;  // Of this process; 0 in a client.
  std::uint32_t first_channel_id = 0;   // It should differ from that of an earlier incarnation.
  NetworkSettings settings;
};

// The transport of a worker or a client whose links to the workers of other nodes share one
// connection for each node. It is the actor of the transport below it, and passes on all other
// links. The workers of a group that replicate to each other keep their own connections. See
// journal/shared_connections.md. Performs no I/O. Not thread-safe.
class ChannelTransport final : public Transport, public Actor {
 public:
  // `links` and `metrics` must outlive this object.
  ChannelTransport(Transport& links, ChannelOptions options, MetricRegistry& metrics);

  // Sets the receiver of messages and link failures.
  void set_actor(Actor& actor) { actor_ = &actor; }
  // Passes the queued frames to the transport below. Each poll also does.
  void flush();

  Buffer& get_send_buffer(Endpoint receiver, Urgency urgency) override;
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint receiver) const override;
  [[nodiscard]] std::uint32_t count_lost_packets(Endpoint receiver) const override {
    return links_.count_lost_packets(receiver);
  }
  [[nodiscard]] Duration get_pacing_delay() const override { return links_.get_pacing_delay(); }
  [[nodiscard]] Duration get_congestion_interval() const override {
    return links_.get_congestion_interval();
  }
  [[nodiscard]] Duration get_busy_time() const override { return links_.get_busy_time(); }
  void set_client_input_paused(bool is_paused) override;
  void close_link(Endpoint peer) override;
  bool reset_link(Endpoint peer) override;
  void set_topology(const Topology& topology) override;
  void set_address(NodeId node, const std::string& host, std::uint16_t port) override;
  void set_remote_site_key(const std::string& key) override { links_.set_remote_site_key(key); }

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  // Returns true if flush or poll has work that no event will announce.
  [[nodiscard]] bool has_pending_work() const;

 private:
  using ChannelPointer = std::shared_ptr<Channel>;

  struct NodeShape {
    std::uint32_t worker_count = 0;  // 0 if the node accepts no shared connection.
    GroupId group;
  };

  [[nodiscard]] bool is_client() const { return options_.self.is_client(); }
  [[nodiscard]] bool may_use_channel(Endpoint peer) const;
  [[nodiscard]] bool should_open_channel(Endpoint worker) const;
  [[nodiscard]] ChannelPointer find_channel(Endpoint endpoint) const;
  // Returns null for a link of the transport below.
  ChannelPointer open_channel(Endpoint worker);
  void release_shared_link(NodeId node);

  void schedule_flush(const ChannelPointer& channel, Urgency urgency);
  void flush_channel(const ChannelPointer& channel, Urgency urgency);
  void send_segment(Channel& channel, SegmentKind kind, ByteView bytes, Urgency urgency);
  void send_on_path(const ChannelPath& path, const ChannelSegment& segment, Urgency urgency);
  TimePoint probe_blocked_channels(TimePoint now);

  void handle_segment(const IncomingSegment& incoming, ActorIndex multiplexer_actor_index,
                      TimePoint now);
  // Returns null if the segment belongs to no open channel and opens none.
  ChannelPointer find_or_accept_channel(const IncomingSegment& incoming, const ChannelPath& path);
  void receive_bytes(const ChannelPointer& channel, ByteView bytes, TimePoint now);
  [[nodiscard]] bool may_deliver(const Channel& channel) const;
  // Returns the number of bytes that it has delivered or discarded.
  std::size_t deliver_frames(const ChannelPointer& channel, ByteView bytes, TimePoint now);
  void mark_ready(const ChannelPointer& channel);
  void serve_ready_channel(const ChannelPointer& channel, TimePoint now);
  void update_credit(const ChannelPointer& channel);

  void fail_shared_link(Endpoint peer, ActorIndex multiplexer_actor_index,
                        const ChannelFailure& failure);
  // Closes this end. A `failure` is reported to the actor, if it sends on the channel.
  // Precondition: `channel` is not an element of a map, from which this erases it.
  void end_channel(const ChannelPointer& channel, std::optional<ChannelFailure> failure);
  // Closes both ends, and discards the queued input.
  void abort_channel(const ChannelPointer& channel, SegmentKind kind, const std::string& reason);
  void account_client_buffers(Channel& channel);
  void limit_client_buffers();

  Transport& links_;
  const ChannelOptions options_;
  Actor* actor_ = nullptr;
  std::vector<NodeShape> nodes_;  // Indexed by NodeId.

  // The channels on which the actor sends. A null entry keeps a link of the transport below, so
  // that a new topology does not reorder its frames.
  boost::unordered_flat_map<Endpoint, ChannelPointer> sending_channels_;
  boost::unordered_flat_map<ChannelPath, ChannelPointer> accepted_channels_;
  std::vector<ChannelPointer> flushed_channels_;
  std::vector<ChannelPointer> blocked_channels_;
  std::deque<ChannelPointer> ready_channels_;
  std::deque<ChannelPointer> ready_client_channels_;  // They take turns within the read budget.
  std::vector<ChannelPointer> retained_channels_;     // Delivered messages point into them.
  std::vector<Buffer> spare_buffers_;
  std::uint32_t next_channel_id_;
  ActorIndex next_client_actor_index_;
  bool is_client_input_paused_ = false;
  std::size_t client_read_size_ = 0;  // In this iteration.
  TimePoint probe_time_ = kNever;

  Metric& received_frame_count_;
  Metric& segment_count_;
  Metric& dropped_count_;
  Metric& client_buffer_bytes_;
};

}  // namespace tessdb

#pragma once

// A channel is a stream of frames between a worker and another worker or a client. It behaves like
// a TCP connection, but travels in segments over the connection that their two processes share.

#include "protocol/actor.h"

namespace tessdb {

// The bytes that a channel may send beyond its credit.
inline constexpr std::size_t kChannelWindow = 512 * kKiB;

enum class SegmentKind : std::uint8_t {
  kData,    // The first one opens the channel. An empty one only carries the credit.
  kProbe,   // Asks for the credit.
  kClose,   // Its bytes are the reason.
  kReject,  // The same, because the receiver of this segment has broken a rule.
};

struct ChannelHeader {
  SegmentKind kind{};
  bool is_from_opener = false;
  std::uint8_t source_actor_index = 0;  // A client has kControlActor.
  std::uint8_t target_actor_index = 0;
  std::uint32_t channel_id = 0;  // The opener increments it, and it may wrap around.
  std::uint64_t offset = 0;      // The bytes that the sender has sent before.
  std::uint64_t credit = 0;      // The bytes that the sender has consumed.
};

// The only message on a shared connection.
struct ChannelSegment {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 128);
  ChannelHeader header;
  TrailingBytes bytes;
};

// The remaining messages are between a worker and a multiplexer of its process. Each `peer` is the
// other end of a shared connection.

struct OutgoingSegment {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 128);
  Endpoint peer;
  Urgency urgency{};
  ChannelSegment segment;
};

struct IncomingSegment {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 129);
  Endpoint peer;
  Incarnation incarnation;
  Role role{};
  ByteView user;
  ByteView host;
  ChannelSegment segment;
};

// To every worker.
struct SharedLinkFailure {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 130);
  Endpoint peer;
  LinkFailure failure{};
  ByteView reason;
};

// Asks for Transport::reset_link.
struct SharedLinkReset {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 131);
  Endpoint peer;
};

// Asks for Transport::set_address.
struct SharedLinkAddress {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 132);
  NodeId node;
  std::string host;
  std::uint16_t port = 0;
};

constexpr Endpoint get_multiplexer_endpoint(NodeId node) { return {node, kFirstMultiplexerActor}; }

// Returns the actor that owns the connection with `node`.
constexpr ActorIndex select_multiplexer_actor(NodeId node, std::uint32_t multiplexer_count) {
  return kFirstMultiplexerActor + node.value % multiplexer_count;
}

}  // namespace tessdb

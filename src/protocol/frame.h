#pragma once

// A frame is a 4-byte payload size, a 2-byte MessageType and the payload. A message is an aggregate
// with a `static constexpr MessageType kType`; its payload is its encoding.

#include <optional>

#include "protocol/codec.h"

namespace tessdb {

// The high byte of a MessageType. Client connections may send only kSession, kClient and kAdmin.
enum class MessageFamily : std::uint8_t {
  kSession = 0,  // Handshake and connection errors; never delivered to an actor.
  kClient,       // Between clients and workers.
  kAdmin,        // Between clients and control threads.
  kTransaction,
  kReplication,
  kMembership,
  kDurability,
  kLocal,  // Between the control thread and the workers of one process.
};

enum class MessageType : std::uint16_t {};

constexpr MessageType make_message_type(MessageFamily family, std::uint8_t number) {
  return static_cast<MessageType>(static_cast<unsigned>(family) << 8 | number);
}

constexpr MessageFamily get_family(MessageType type) {
  return static_cast<MessageFamily>(static_cast<unsigned>(type) >> 8);
}

// Control messages can grow. Those on the request path stay positional.
template <typename M>
requires(std::is_same_v<decltype(M::kType), const MessageType>) &&
    (get_family(M::kType) == MessageFamily::kAdmin ||
     get_family(M::kType) ==
         MessageFamily::kMembership) inline constexpr bool kHasExtensionArea<M> = true;

inline constexpr std::size_t kFrameHeaderSize = 6;
// The largest payload that a node accepts from a client, and that anyone accepts from a node.
inline constexpr std::size_t kMaxClientPayloadSize = 20 * kMiB;
inline constexpr std::size_t kMaxNodePayloadSize = 128 * kMiB;

struct Frame {
  MessageType type{};
  ByteView payload;
};

// Appends a frame header and returns its offset. The caller appends the payload and then calls
// finish_frame with that offset.
inline std::size_t begin_frame(Buffer& output, MessageType type) {
  store_unaligned(output.extend(kFrameHeaderSize) + sizeof(std::uint32_t), type);
  return output.size() - kFrameHeaderSize;
}

inline void finish_frame(Buffer& output, std::size_t offset) {
  store_unaligned(output.data() + offset,
                  static_cast<std::uint32_t>(output.size() - offset - kFrameHeaderSize));
}

template <typename M>
void append_frame(Buffer& output, const M& message) {
  const std::size_t offset = begin_frame(output, M::kType);
  encode(output, message);
  finish_frame(output, offset);
}

// Returns the payload size that the first frame of `input` declares, or 0 for an incomplete header.
inline std::size_t peek_payload_size(ByteView input) {
  return input.size() < kFrameHeaderSize ? 0 : load_unaligned<std::uint32_t>(input.data());
}

// Removes the first frame from `input`. Returns std::nullopt if that frame is incomplete.
inline std::optional<Frame> consume_frame(ByteView& input) {
  const std::size_t payload_size = peek_payload_size(input);
  if (input.size() < kFrameHeaderSize + payload_size) {
    return std::nullopt;
  }
  const Frame frame{load_unaligned<MessageType>(input.data() + sizeof(std::uint32_t)),
                    input.substr(kFrameHeaderSize, payload_size)};
  input.remove_prefix(kFrameHeaderSize + payload_size);
  return frame;
}

}  // namespace tessdb

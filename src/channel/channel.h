#pragma once

#include <optional>

#include "channel/messages.h"
#include "common/output_queue.h"

namespace tessdb {

// The way to the other end of a channel.
struct ChannelPath {
  Endpoint peer;                           // The other end of the shared connection.
  ActorIndex multiplexer_actor_index = 0;  // Of this process; 0 in a client.
  ActorIndex remote_actor_index = 0;

  friend bool operator==(const ChannelPath&, const ChannelPath&) = default;
  friend std::size_t hash_value(const ChannelPath& path) {
    return hash_value(path.peer) ^ std::size_t{path.multiplexer_actor_index} << 48 ^
           std::size_t{path.remote_actor_index} << 24;
  }
};

// The sending half of a channel: it cuts the frames into segments, as the window permits.
class ChannelWriter {
 public:
  Buffer& get_buffer() { return queue_.get_tail(); }
  [[nodiscard]] std::size_t get_queued_bytes() const { return queue_.get_size(); }
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

  // Returns true if `credit` has opened the window further.
  bool add_credit(std::uint64_t credit) {
    const bool is_higher = credit > credit_ && credit <= offset_;
    credit_ = is_higher ? credit : credit_;
    return is_higher;
  }
  // Calls `send` with the bytes of each segment, which start at get_offset.
  template <typename Sender>
  void send_segments(Sender&& send);
  void discard_queue() { queue_ = {}; }

 private:
  // Other channels can interleave their segments with those of a large frame.
  static constexpr std::size_t kMaxSegmentSize = 64 * kKiB;

  OutputQueue queue_;
  std::uint64_t offset_ = 0;
  std::uint64_t credit_ = 0;
};

// The receiving half of a channel: it queues the bytes that could not be delivered at once.
class ChannelReader {
 public:
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }
  [[nodiscard]] ByteView get_queue() const { return queue_.get_view().substr(queue_offset_); }

  // Counts received bytes. Returns false if they exceed the window.
  [[nodiscard]] bool record_segment(std::size_t size) {
    offset_ += size;
    return offset_ - announced_credit_ <= kChannelWindow;
  }
  void append_to_queue(ByteView bytes) { queue_.append(bytes); }
  // Removes delivered bytes from the queue. They stay valid until the next append or release.
  void consume_queue(std::size_t size) { queue_offset_ += size; }
  void release_consumed_bytes();

  // Credits all bytes but the complete frames at the front of the queue, and what follows them.
  void update_credit();
  [[nodiscard]] bool is_credit_due() const {
    return credit_ - announced_credit_ >= kChannelWindow / 4;
  }
  std::uint64_t announce_credit() { return announced_credit_ = credit_; }

 private:
  Buffer queue_;
  std::size_t queue_offset_ = 0;
  std::uint64_t offset_ = 0;
  std::uint64_t credit_ = 0;
  std::uint64_t announced_credit_ = 0;
};

struct ChannelFailure {
  LinkFailure kind{};
  std::string reason;
};

// One end of a channel. Between workers only the opener sends frames; a client's channel carries
// both directions.
struct Channel {
  Endpoint endpoint;  // The other end, as the actor sees it.
  ChannelPath path;
  std::uint32_t id = 0;
  bool is_opener = false;
  bool is_closed = false;
  bool is_ready = false;           // It is in a list of channels with queued input or a failure.
  bool is_blocked = false;         // It is in the list of channels that wait for credit.
  std::optional<Urgency> urgency;  // Present while it is in the list of channels to flush.
  std::uint32_t probe_count = 0;   // Since the last new credit.
  ChannelWriter writer;
  ChannelReader reader;
  Incarnation incarnation;
  Role role = Role::kNode;
  std::string user;
  std::string host;
  std::size_t accounted_bytes = 0;        // A client's share of total_client_buffer_bytes.
  std::optional<ChannelFailure> failure;  // It is reported after the queued frames.
};

template <typename Sender>
void ChannelWriter::send_segments(Sender&& send) {
  // Returns the number of bytes that the window has admitted.
  const auto send_bytes = [&](ByteView bytes) {
    bytes = bytes.substr(0, credit_ + kChannelWindow - offset_);
    for (std::size_t start = 0; start < bytes.size(); start += kMaxSegmentSize) {
      const ByteView segment = bytes.substr(start, kMaxSegmentSize);
      send(segment);
      offset_ += segment.size();
    }
    return bytes.size();
  };
  if (queue_.has_backlog()) [[unlikely]] {
    const std::uint64_t start_offset = offset_;
    queue_.visit_backlog([&](ByteView chunk) { return send_bytes(chunk) == chunk.size(); });
    queue_.consume_backlog(offset_ - start_offset);
  }
  if (queue_.has_backlog()) [[unlikely]] {
    return queue_.move_full_tail_to_backlog();
  }
  Buffer& tail = queue_.get_tail();
  if (const std::size_t size = send_bytes(tail.get_view()); size < tail.size()) {
    queue_.move_tail_to_backlog();
    queue_.consume_backlog(size);
  }
  tail.clear();
}

}  // namespace tessdb

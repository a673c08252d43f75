#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>

#include "common/ids.h"
#include "engine/partition/byte_queue.h"
#include "protocol/codec.h"

namespace tessdb {

struct RetainedReply {
  std::uint32_t sequence = 0;
  Epoch epoch;
  ByteView reply;
};

// The replies that one home keeps for the resent writes of one session, in log order. A sequence
// has at most one.
class RetainedReplies {
 public:
  RetainedReplies() = default;
  // Precondition: `encoded` is a sequence of RetainedReply values.
  explicit RetainedReplies(ByteView encoded) { replies_.get_tail().append(encoded); }

  void add_reply(const RetainedReply& reply) {
    encode(replies_.get_tail(), reply);
    replies_.prefetch_tail(kPrefetchedSize);
  }
  // Takes amortized constant time. The result is valid until this object changes.
  [[nodiscard]] std::optional<RetainedReply> find_reply(std::uint32_t sequence) const;
  // Takes amortized constant time if `sequence` has the newest reply, or none.
  void erase_reply(std::uint32_t sequence);
  [[nodiscard]] ByteView get_encoding() const { return replies_.get_view(); }
  [[nodiscard]] std::size_t get_byte_count() const { return replies_.size(); }

  // Frees the oldest reply for as long as is_obsolete(reply) is true.
  template <typename Predicate>
  void free_replies_while(Predicate&& is_obsolete) {
    while (!replies_.empty()) {
      Decoder decoder(replies_.get_view());
      if (!is_obsolete(decoder.read<RetainedReply>())) {
        return;
      }
      free_bytes(replies_.size() - decoder.get_remainder().size());
    }
  }

 private:
  static constexpr std::size_t kPrefetchedSize = 128;

  // Exists only after a search. Offsets count from the oldest reply when the index was created.
  struct ReplyIndex {
    std::size_t initial_bytes = 0;  // The index is dropped once these are freed.
    std::size_t freed_bytes = 0;
    std::size_t indexed_bytes = 0;
    boost::unordered_flat_map<std::uint32_t, std::size_t> offsets_by_sequence;
  };

  // Returns the offset of the reply of `sequence` in `replies_`.
  [[nodiscard]] std::optional<std::size_t> find_offset(std::uint32_t sequence) const;

  void free_bytes(std::size_t count) {
    replies_.pop_front(count);
    if (index_ && (index_->freed_bytes += count) >= index_->initial_bytes) {
      index_.reset();
    }
  }

  ByteQueue replies_;
  mutable std::unique_ptr<ReplyIndex> index_;
};

}  // namespace tessdb

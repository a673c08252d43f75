#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <roaring/roaring.hh>

#include "common/ids.h"
#include "partition/byte_queue.h"
#include "protocol/codec.h"

namespace tessdb {

struct RetainedReply {
  std::uint32_t sequence = 0;
  Epoch epoch;
  ByteView reply;
};

// The outcomes and retained replies of one client session at one home. Sequences are dense and
// mostly commit, so the bitmaps hold only the exceptions.
class SessionOutcomes {
 public:
  [[nodiscard]] bool has_outcome(std::uint32_t sequence) const {
    return sequence < end_sequence_ && !undecided_.contains(sequence);
  }
  // Precondition: has_outcome(sequence).
  [[nodiscard]] bool is_committed(std::uint32_t sequence) const {
    return !aborted_.contains(sequence);
  }
  [[nodiscard]] std::uint64_t get_outcome_count() const {
    return end_sequence_ - undecided_.cardinality();
  }
  [[nodiscard]] std::uint64_t get_abort_count() const { return aborted_.cardinality(); }

  // Precondition: `sequence` <= kMaxSequence has no outcome.
  void add_outcome(std::uint32_t sequence, bool is_committed);
  // Precondition: has_outcome(sequence).
  void remove_outcome(std::uint32_t sequence);

  // Precondition: called once after each add_outcome.
  void retain_reply(const RetainedReply& reply) { encode(replies_.get_tail(), reply); }
  // Takes amortized constant time. The result is valid until this object changes.
  [[nodiscard]] std::optional<RetainedReply> find_reply(std::uint32_t sequence) const;
  [[nodiscard]] std::size_t get_reply_bytes() const { return replies_.size(); }
  // Frees the oldest reply for as long as is_obsolete(reply) is true.
  template <typename Predicate>
  void free_replies_while(Predicate&& is_obsolete) {
    while (!replies_.empty()) {
      Decoder decoder(replies_.get_view());
      if (!is_obsolete(decoder.read<RetainedReply>())) {
        return;
      }
      free_reply_bytes(replies_.size() - decoder.get_remainder().size());
    }
  }
  void release_reply_buffer() { replies_ = ByteQueue(); }

 private:
  friend struct Codec<SessionOutcomes>;

  // Exists only after a resend. Offsets count from the oldest reply when the index was created.
  struct ReplyIndex {
    std::size_t initial_bytes = 0;  // The index is dropped once these are freed.
    std::size_t freed_bytes = 0;
    std::size_t indexed_bytes = 0;
    boost::unordered_flat_map<std::uint32_t, std::size_t> offsets_by_sequence;
  };

  void free_reply_bytes(std::size_t count) {
    replies_.pop_front(count);
    if (reply_index_ && (reply_index_->freed_bytes += count) >= reply_index_->initial_bytes) {
      reply_index_.reset();
    }
  }

  std::uint32_t end_sequence_ = 0;  // No sequence from this one on has an outcome.
  Roaring undecided_;               // The lower sequences that have none.
  Roaring aborted_;
  ByteQueue replies_;  // Encoded RetainedReplies in log order.
  mutable std::unique_ptr<ReplyIndex> reply_index_;
};

template <>
struct Codec<SessionOutcomes> {
  static void write(Buffer& output, const SessionOutcomes& session);
  static void read(Decoder& input, SessionOutcomes& session);
};

}  // namespace tessdb

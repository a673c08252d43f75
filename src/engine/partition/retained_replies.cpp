#include "engine/partition/retained_replies.h"

namespace tessdb {

std::optional<RetainedReply> RetainedReplies::find_reply(std::uint32_t sequence) const {
  const std::optional<std::size_t> offset = find_offset(sequence);
  if (!offset) {
    return std::nullopt;
  }
  return Decoder(replies_.get_view().substr(*offset)).read<RetainedReply>();
}

void RetainedReplies::erase_reply(std::uint32_t sequence) {
  const std::optional<std::size_t> offset = find_offset(sequence);
  if (!offset) {
    return;
  }
  Decoder decoder(replies_.get_view().substr(*offset));
  decoder.read<RetainedReply>();
  const std::size_t size = replies_.size() - *offset - decoder.get_remainder().size();
  if (decoder.get_remainder().empty()) {
    index_->offsets_by_sequence.erase(sequence);
    index_->indexed_bytes -= size;
  } else {
    index_.reset();
  }
  replies_.erase_bytes(*offset, size);
}

std::optional<std::size_t> RetainedReplies::find_offset(std::uint32_t sequence) const {
  if (!index_) {
    index_ = std::make_unique<ReplyIndex>();
    index_->initial_bytes = replies_.size();
  }
  ReplyIndex& index = *index_;
  index.indexed_bytes = std::max(index.indexed_bytes, index.freed_bytes);
  for (Decoder decoder(replies_.get_view().substr(index.indexed_bytes - index.freed_bytes));
       !decoder.get_remainder().empty();) {
    index.offsets_by_sequence[decoder.read<RetainedReply>().sequence] = index.indexed_bytes;
    index.indexed_bytes = index.freed_bytes + replies_.size() - decoder.get_remainder().size();
  }
  const auto entry = index.offsets_by_sequence.find(sequence);
  if (entry == index.offsets_by_sequence.end() || entry->second < index.freed_bytes) {
    return std::nullopt;
  }
  return entry->second - index.freed_bytes;
}

}  // namespace tessdb

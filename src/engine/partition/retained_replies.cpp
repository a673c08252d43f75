#include "engine/partition/retained_replies.h"

namespace tessdb {

std::optional<RetainedReply> RetainedReplies::find_reply(std::uint32_t sequence) const {
  if (!index_) {
    index_ = std::make_unique<ReplyIndex>();
    index_->initial_bytes = replies_.size();
  }
  ReplyIndex& index = *index_;
  const auto open_replies = [&](std::size_t offset) {
    return Decoder(replies_.get_view().substr(offset - index.freed_bytes));
  };
  for (Decoder decoder = open_replies(index.indexed_bytes); !decoder.get_remainder().empty();) {
    // An earlier reply with the same sequence belongs to a removed outcome.
    index.offsets_by_sequence[decoder.read<RetainedReply>().sequence] = index.indexed_bytes;
    index.indexed_bytes = index.freed_bytes + replies_.size() - decoder.get_remainder().size();
  }
  const auto entry = index.offsets_by_sequence.find(sequence);
  if (entry == index.offsets_by_sequence.end() || entry->second < index.freed_bytes) {
    return std::nullopt;
  }
  return open_replies(entry->second).read<RetainedReply>();
}

}  // namespace tessdb

#include "partition/session_outcomes.h"

#include "protocol/client_messages.h"

namespace tessdb {

template <>
struct Codec<Roaring> {
  static void write(Buffer& output, const Roaring& bitmap) {
    const std::size_t size = bitmap.getSizeInBytes();
    encode_varint(output, size);
    bitmap.write(output.extend(size));
  }
  static void read(Decoder& input, Roaring& bitmap) {
    const auto bytes = input.read<ByteView>();
    // The size check comes first because the deserializer prints its errors.
    roaring_bitmap_t* parsed =
        !bytes.empty() &&
                roaring_bitmap_portable_deserialize_size(bytes.data(), bytes.size()) == bytes.size()
            ? roaring_bitmap_portable_deserialize_safe(bytes.data(), bytes.size())
            : nullptr;
    if (parsed == nullptr) {
      input.set_failed();
      return;
    }
    bitmap = Roaring(parsed);
  }
};

void SessionOutcomes::add_outcome(std::uint32_t sequence, bool is_committed) {
  if (sequence < end_sequence_) {
    undecided_.remove(sequence);
  } else {
    if (sequence > end_sequence_) {
      undecided_.addRange(end_sequence_, sequence);
    }
    end_sequence_ = sequence + 1;
  }
  if (!is_committed) {
    aborted_.add(sequence);
  }
}

void SessionOutcomes::remove_outcome(std::uint32_t sequence) {
  undecided_.add(sequence);
  aborted_.remove(sequence);
}

std::optional<RetainedReply> SessionOutcomes::find_reply(std::uint32_t sequence) const {
  if (!reply_index_) {
    reply_index_ = std::make_unique<ReplyIndex>();
    reply_index_->initial_bytes = replies_.size();
  }
  ReplyIndex& index = *reply_index_;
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

void Codec<SessionOutcomes>::write(Buffer& output, const SessionOutcomes& session) {
  encode(output, session.end_sequence_, session.undecided_, session.aborted_,
         session.replies_.get_view());
}

void Codec<SessionOutcomes>::read(Decoder& input, SessionOutcomes& session) {
  input.read_into(session.end_sequence_, session.undecided_, session.aborted_);
  session.replies_.clear();
  session.reply_index_.reset();
  session.replies_.get_tail().append(input.read<ByteView>());
  if (session.end_sequence_ > kMaxSequence + 1) {
    input.set_failed();
  }
}

}  // namespace tessdb

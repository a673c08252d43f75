#include "channel/channel.h"

namespace tessdb {

void ChannelReader::release_consumed_bytes() {
  if (queue_offset_ > 0 && queue_offset_ >= get_queue().size()) {
    Buffer remainder;
    remainder.append(get_queue());
    queue_ = std::move(remainder);
    queue_offset_ = 0;
  }
}

// An incomplete frame counts as consumed, because it may be larger than the window.
void ChannelReader::update_credit() {
  ByteView remainder = get_queue();
  const std::size_t size = remainder.size();
  credit_ = std::max(credit_, offset_ - (consume_frame(remainder) ? size : 0));
}

}  // namespace tessdb

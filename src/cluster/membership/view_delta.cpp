#include "cluster/membership/view_delta.h"

#include <lz4.h>
#include <xxhash.h>

#include "common/errors.h"

namespace tessdb {
namespace {

// A smaller message fits in one Ethernet packet. The commits of the leader's node queue behind one
// copy for each receiver.
constexpr std::size_t kMinCompressedFrameSize = 1400;
constexpr std::size_t kMaxExpandedSize = 16 * kMiB;

void append_delta_frame(Buffer& output, const View& base, const Frame& frame) {
  const std::string dictionary = encode_to_string(base);
  const int size = static_cast<int>(frame.payload.size());
  std::string bytes(LZ4_compressBound(size), '\0');
  const auto stream = std::make_unique<LZ4_stream_t>();
  LZ4_initStream(stream.get(), sizeof(LZ4_stream_t));
  LZ4_loadDict(stream.get(), dictionary.data(), static_cast<int>(dictionary.size()));
  const int compressed_size = LZ4_compress_fast_continue(
      stream.get(), frame.payload.data(), bytes.data(), size, static_cast<int>(bytes.size()), 1);
  TESSDB_CHECK(compressed_size > 0, "LZ4 has failed to compress {} bytes", size);
  bytes.resize(compressed_size);
  append_frame(output,
               ViewDelta{get_instance(base), XXH3_64bits(dictionary.data(), dictionary.size()),
                         frame.type, static_cast<std::uint32_t>(size), bytes});
}

}  // namespace

ByteView ViewBroadcast::get_frame(bool has_base) {
  const bool sends_delta = has_base && whole_frame_.size() >= kMinCompressedFrameSize;
  if (sends_delta && delta_frame_.empty()) {
    ByteView frames = whole_frame_.get_view();
    append_delta_frame(delta_frame_, base_, consume_frame(frames).value());
  }
  return (sends_delta ? delta_frame_ : whole_frame_).get_view();
}

std::optional<std::string> expand_view_delta(const View& view, const ViewDelta& delta) {
  constexpr std::array kTypes{VoteRequest::kType, ProvisionalView::kType, ChosenView::kType};
  if (delta.base != get_instance(view) || std::ranges::count(kTypes, delta.type) == 0 ||
      delta.payload_size > kMaxExpandedSize) {
    return std::nullopt;
  }
  const std::string dictionary = encode_to_string(view);
  if (XXH3_64bits(dictionary.data(), dictionary.size()) != delta.base_hash) {
    return std::nullopt;
  }
  std::string payload(delta.payload_size, '\0');
  const int size = LZ4_decompress_safe_usingDict(
      delta.bytes.data(), payload.data(), static_cast<int>(delta.bytes.size()),
      static_cast<int>(payload.size()), dictionary.data(), static_cast<int>(dictionary.size()));
  return size == std::ssize(payload) ? std::optional(std::move(payload)) : std::nullopt;
}

}  // namespace tessdb

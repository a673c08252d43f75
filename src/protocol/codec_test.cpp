#include "protocol/codec.h"

#include <gtest/gtest.h>

#include <map>

#include "protocol/actor.h"
#include "protocol/local_messages.h"
#include "protocol/log_record.h"

namespace tessdb {
namespace {

struct Sample {
  TransactionId id;
  std::optional<std::string> text;
  std::map<NodeId, std::vector<Epoch>> epochs;
  std::variant<std::monostate, bool, double> choice;
  Duration timeout{};
  std::array<std::uint8_t, 2> digest{};

  friend bool operator==(const Sample&, const Sample&) = default;
};

Sample make_sample() {
  return {{{{1, 2}, 3}, {4}, 5}, std::string(200, 'x'), {{NodeId{7}, {{1, 9}}}}, 2.5, 3ms, {1, 2}};
}

TEST(CodecTest, RoundTripsNestedAggregates) {
  EXPECT_EQ(decode<Sample>(encode_to_string(make_sample())), make_sample());
}

TEST(CodecTest, RejectsEveryTruncationAndTrailingBytes) {
  const std::string bytes = encode_to_string(make_sample());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Sample>(ByteView(bytes).substr(0, size))) << size;
  }
  EXPECT_FALSE(decode<Sample>(bytes + "x"));
}

TEST(CodecTest, RejectsCountAboveInputSize) {
  Buffer buffer;
  encode_varint(buffer, std::uint64_t{1} << 60);
  EXPECT_FALSE(decode<std::vector<std::uint64_t>>(buffer.get_view()));
}

TEST(FrameTest, ConsumesOnlyCompleteFrames) {
  Buffer buffer;
  append_frame(buffer, ServingUpdate{true, "reason"});
  append_frame(buffer, InstallView{});
  ByteView input = buffer.get_view().substr(0, buffer.size() - 1);
  const std::optional<Frame> frame = consume_frame(input);
  ASSERT_TRUE(frame);
  EXPECT_EQ(frame->type, ServingUpdate::kType);
  EXPECT_EQ(decode<ServingUpdate>(frame->payload)->reason, "reason");
  EXPECT_FALSE(consume_frame(input));
}

TEST(LogRecordTest, HasTheDocumentedHeaderSize) {
  Buffer buffer;
  append_log_record(buffer, {RecordType::kEpochClose, {Term{3}, 9}, "abc"});
  EXPECT_EQ(buffer.size(), kRecordHeaderSize + 3);
  ByteView input = buffer.get_view();
  EXPECT_EQ(consume_log_record(input)->position, (LogPosition{Term{3}, 9}));
  EXPECT_TRUE(input.empty());
}

TEST(CodecTest, VarintOfEachWidthRoundTripsAndFailsIfTruncated) {
  for (unsigned bit_count = 0; bit_count < 64; ++bit_count) {
    const std::uint64_t power = std::uint64_t{1} << bit_count;
    for (const std::uint64_t value : {power - 1, power, power + (power - 1)}) {
      Buffer buffer;
      encode_varint(buffer, value);
      Decoder decoder(buffer.get_view());
      EXPECT_EQ(decoder.read_varint(), value);
      EXPECT_TRUE(decoder.is_complete());
      Decoder truncated(buffer.get_view().substr(0, buffer.size() - 1));
      EXPECT_EQ(truncated.read_varint(), 0);
      EXPECT_FALSE(truncated.is_ok());
    }
  }
  const std::string overlong = std::string(10, '\x80') + '\0';
  EXPECT_FALSE(decode<ByteView>(overlong));
}

TEST(CodecTest, StringOfEachShortSizeIsCopiedAndComparedWhole) {
  for (std::string text; text.size() < 140; text += static_cast<char>(text.size())) {
    EXPECT_EQ(decode<std::string>(encode_to_string(text)), text);
    EXPECT_TRUE(are_keys_equal(text, std::string(text)));
    EXPECT_FALSE(are_keys_equal(text, text + '\0'));
    for (std::size_t index = 0; index < text.size(); ++index) {
      std::string changed = text;
      changed[index] ^= 1;
      ASSERT_FALSE(are_keys_equal(text, changed)) << index << " of " << text.size();
    }
  }
}

struct OldSettings {
  static constexpr bool kIsExtensible = true;
  std::string name;
};

struct NewSettings {
  static constexpr bool kIsExtensible = true;
  std::string name;
  std::uint32_t limit = 7;
};

TEST(CodecTest, ExtensibleStructSkipsUnknownFieldsAndDefaultsAbsentOnes) {
  const auto old_pair =
      decode<std::pair<OldSettings, int>>(encode_to_string(NewSettings{"a", 9}, 5));
  ASSERT_TRUE(old_pair);
  EXPECT_EQ(old_pair->first.name, "a");
  EXPECT_EQ(old_pair->second, 5);

  const auto new_pair = decode<std::pair<NewSettings, int>>(encode_to_string(OldSettings{"b"}, 6));
  ASSERT_TRUE(new_pair);
  EXPECT_EQ(new_pair->first.name, "b");
  EXPECT_EQ(new_pair->first.limit, 7);
  EXPECT_EQ(new_pair->second, 6);
}

TEST(CodecTest, ExtensibleStructRejectsATruncatedSectionOrField) {
  std::string encoded = encode_to_string(NewSettings{"a", 9});
  encoded.pop_back();
  EXPECT_FALSE(decode<NewSettings>(encoded));
  --encoded[0];
  EXPECT_FALSE(decode<NewSettings>(encoded));
}

}  // namespace
}  // namespace tessdb

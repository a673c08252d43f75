#include "cluster/durability/chunk_file.h"

#include <gtest/gtest.h>

#include "testing/sim_kernel/disk.h"

namespace tessdb {
namespace {

constexpr std::uint64_t kFileId = 7;

class ChunkFileTest : public testing::Test {
 protected:
  std::string write_file(const std::vector<std::string>& payloads) {
    const auto files = disk_.mount();
    const auto file = files->open_file("file", {.create = true, .direct = true});
    ChunkWriter writer(**file, kFileId, 0);
    for (const std::string& payload : payloads) {
      writer.append_chunk(payload, &payload == &payloads.back());
      EXPECT_TRUE(writer.write_blocks().is_ok());
    }
    return disk_.get_image().at("file");
  }

  ChunkReader open_reader(const std::string& content, std::uint64_t file_id = kFileId) {
    disk_.set_image({{"file", content}});
    return *ChunkReader::open(*disk_.mount(), "file", file_id);
  }

  sim::Disk disk_{1};
};

TEST_F(ChunkFileTest, ReadsChunksThatSpanBlocks) {
  const std::vector<std::string> payloads{"",
                                          std::string(4065, 'a'),
                                          std::string(20000, 'b'),
                                          std::string(kMiB, 'c'),
                                          std::string(3 * kMiB, 'd'),
                                          "e"};
  const std::string content = write_file(payloads);
  ChunkReader reader = open_reader(content);
  std::uint64_t offset = 0;
  for (const std::string& payload : payloads) {
    const Chunk chunk = *reader.read_chunk(offset);
    EXPECT_EQ(chunk.payload, payload);
    offset = chunk.next_offset;
  }
  EXPECT_EQ(offset, content.size());
  EXPECT_EQ(reader.read_chunk(offset).get_code(), ErrorCode::kCorruption);
}

TEST_F(ChunkFileTest, DetectsEveryChangedByteAndEveryTruncation) {
  const std::string content = write_file({"payload"});
  for (std::size_t index = 0; index < kChunkHeaderSize + 7; ++index) {
    std::string damaged = content;
    damaged[index] ^= 0x10;
    EXPECT_EQ(open_reader(damaged).read_chunk(0).get_code(), ErrorCode::kCorruption) << index;
    EXPECT_EQ(open_reader(content.substr(0, index)).read_chunk(0).get_code(),
              ErrorCode::kCorruption);
  }
}

TEST_F(ChunkFileTest, DetectsABlockOfAnotherFileOrOffset) {
  const std::string content = write_file({"payload"});
  EXPECT_EQ(open_reader(content, kFileId + 1).read_chunk(0).get_code(), ErrorCode::kCorruption);
  EXPECT_EQ(open_reader(content + content).read_chunk(kDiskBlockSize).get_code(),
            ErrorCode::kCorruption);
}

}  // namespace
}  // namespace tessdb

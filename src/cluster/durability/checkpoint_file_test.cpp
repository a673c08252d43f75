#include "cluster/durability/checkpoint_file.h"

#include <gtest/gtest.h>

#include "testing/sim_kernel/disk.h"

namespace tessdb {
namespace {

constexpr const char* kName = "checkpoint-3-00000000000000ab";

std::vector<std::string> make_pieces() { return {"first", std::string(9000, 'x'), "last"}; }

Status write_checkpoint(FileSystem& files) {
  CheckpointHeader header{.partition = {3}, .id = {0xAB}};
  TESSDB_ASSIGN_OR_RETURN(writer, CheckpointWriter::create(files, header.partition, header.id, 1));
  for (const std::string& piece : make_pieces()) {
    TESSDB_RETURN_IF_ERROR(writer.append_piece(piece));
  }
  return writer.finish(header);
}

Result<std::vector<std::string>> read_checkpoint(FileSystem& files) {
  TESSDB_ASSIGN_OR_RETURN(reader, CheckpointReader::open(files, kName));
  for (std::vector<std::string> pieces;;) {
    TESSDB_ASSIGN_OR_RETURN(piece, reader.read_piece(kDiskBlockSize));
    if (!piece) {
      return pieces;
    }
    pieces.emplace_back(*piece);
  }
}

TEST(CheckpointFileTest, IsCompleteOrAbsentAfterAPowerLoss) {
  int written_count = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    sim::Disk disk(seed);
    std::uint64_t operation_count = seed % 10;
    disk.set_observer([&](sim::DiskOperation, const std::string&) {
      if (operation_count-- == 0) {
        disk.lose_power();
      }
    });
    const bool is_written = write_checkpoint(*disk.mount()).is_ok();
    written_count += is_written ? 1 : 0;
    disk.set_observer(nullptr);
    disk.lose_power(0);
    if (is_written || disk.get_image().contains(kName)) {
      EXPECT_EQ(*read_checkpoint(*disk.mount()), make_pieces()) << seed;
    }
  }
  EXPECT_GT(written_count, 0);
}

TEST(CheckpointFileTest, DetectsADamagedTruncatedOrMissingFile) {
  sim::Disk disk(1);
  ASSERT_TRUE(write_checkpoint(*disk.mount()).is_ok());
  const std::string content = disk.get_image().at(kName);
  const std::vector<sim::DiskImage> images{
      {{kName, std::string(content).replace(9000, 1, "?")}},
      {{kName, content.substr(0, content.size() - kDiskBlockSize)}},
      {}};
  for (const sim::DiskImage& image : images) {
    disk.set_image(image);
    EXPECT_EQ(read_checkpoint(*disk.mount()).get_code(), ErrorCode::kCorruption);
  }
}

TEST(CheckpointFileTest, ParsesOnlyCanonicalNames) {
  EXPECT_EQ(parse_checkpoint_name(kName), CheckpointId{0xAB});
  EXPECT_EQ(parse_segment_name("log-000000000012"), 12);
  for (const char* name : {"", "checkpoint-3.partial", "checkpoint-3-ab", "log-12", "watermark"}) {
    EXPECT_FALSE(parse_checkpoint_name(name) || parse_segment_name(name)) << name;
  }
}

}  // namespace
}  // namespace tessdb

#include "cluster/durability/watermark_file.h"

namespace tessdb {
namespace {

constexpr std::uint64_t kFileId = 0;
constexpr std::uint64_t kSlotsPerFile = 2;
constexpr std::uint64_t kCopiesPerSlot = 2;

}  // namespace

Result<std::optional<WatermarkRecord>> WatermarkFile::read_record() {
  std::optional<WatermarkRecord> newest;
  auto reader = ChunkReader::open(files_, kWatermarkFileName, kFileId);
  if (reader.get_code() == ErrorCode::kCorruption) {
    return newest;
  }
  TESSDB_RETURN_IF_ERROR(reader.get_status());
  for (std::uint64_t block = 0; block < kSlotsPerFile * kCopiesPerSlot; ++block) {
    std::uint32_t format_version = 0;
    const auto record =
        read_file_header<WatermarkRecord>(*reader, block * kDiskBlockSize, &format_version);
    if (record.get_code() == ErrorCode::kCorruption) {
      continue;
    }
    TESSDB_RETURN_IF_ERROR(record.get_status());
    if (!newest || record->sequence > newest->sequence) {
      newest = *record;
      synced_sequence_ = record->sequence;
      format_version_ = format_version;
    }
  }
  return newest;
}

Status WatermarkFile::write_record(WatermarkRecord record) {
  if (!file_) {
    TESSDB_RETURN_IF_ERROR(open_for_writing());
  }
  record.sequence = synced_sequence_ + 1;
  const std::string payload = encode_file_header(record, format_version_);
  // After an error the file is opened again, and created if it was deleted.
  std::unique_ptr<File> file = std::move(file_);
  ChunkWriter writer(*file, kFileId,
                     record.sequence % kSlotsPerFile * kCopiesPerSlot * kDiskBlockSize);
  for (std::uint64_t copy = 0; copy < kCopiesPerSlot; ++copy) {
    writer.append_chunk(payload, /*is_padded=*/true);
  }
  TESSDB_RETURN_IF_ERROR(writer.write_blocks());
  TESSDB_RETURN_IF_ERROR(file->sync());
  file_ = std::move(file);
  synced_sequence_ = record.sequence;
  return {};
}

// An earlier process may have died before it synced the newest slot. That slot must be durable
// before the other one is overwritten.
Status WatermarkFile::open_for_writing() {
  TESSDB_ASSIGN_OR_RETURN(file,
                          files_.open_file(kWatermarkFileName, {.create = true, .direct = true}));
  TESSDB_RETURN_IF_ERROR(file->sync());
  TESSDB_RETURN_IF_ERROR(files_.sync_directory());
  file_ = std::move(file);
  return {};
}

}  // namespace tessdb

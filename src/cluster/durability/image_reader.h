#pragma once

#include "cluster/durability/checkpoint_file.h"
#include "cluster/durability/partition_file_index.h"

namespace tessdb {

enum class ImageDataKind : std::uint8_t { kPiece, kRecords, kEnd };

struct ImageData {
  ImageDataKind kind = ImageDataKind::kEnd;
  ByteView bytes;  // One snapshot piece, or whole log records.
};

// Reads what a RestorePlan names: the checkpoint's pieces, then exactly the records to replay.
// It returns them in the current format.
class ImageReader {
 public:
  ImageReader(FileSystem& files, PartitionId partition, RestorePlan plan, std::size_t read_bytes,
              FormatUpgrader upgrader);

  // Returns kCorruption if a file is damaged or missing. The bytes are valid until the next call.
  Result<ImageData> read_next();

  // Returns the checkpoint until all of it has been read.
  [[nodiscard]] const std::optional<CheckpointHeader>& get_unread_checkpoint() const {
    return plan_.checkpoint;
  }
  // Returns the position of the last record that the data read so far includes.
  [[nodiscard]] LogPosition get_position() const { return position_; }
  // Returns the location of the entry that the last records came from.
  [[nodiscard]] EntryLocation get_entry_location() const { return entry_location_; }

 private:
  Result<std::optional<ByteView>> read_piece(const CheckpointHeader& checkpoint);
  // Reads the first entry of `extent`, removes it from the extent and returns its records to
  // replay.
  Result<ByteView> read_entry(LogExtent& extent);
  Result<ByteView> select_records(ByteView records, Lsn last_lsn);
  Result<ByteView> upgrade_data(StoredData kind, std::uint32_t format_version, ByteView bytes);

  FileSystem& files_;
  PartitionId partition_;
  RestorePlan plan_;
  std::size_t read_bytes_;
  FormatUpgrader upgrader_;
  std::string upgraded_data_;
  std::optional<CheckpointReader> checkpoint_reader_;
  std::optional<SegmentReader> segment_reader_;
  Buffer records_;
  std::size_t extent_index_ = 0;
  LogPosition position_;
  EntryLocation entry_location_;
  bool has_reached_stop_epoch_ = false;
};

}  // namespace tessdb

#include "cluster/durability/image_reader.h"

#include "cluster/durability/entry_compression.h"

namespace tessdb {

ImageReader::ImageReader(FileSystem& files, PartitionId partition, RestorePlan plan,
                         std::size_t read_bytes, FormatUpgrader upgrader)
    : files_(files),
      partition_(partition),
      plan_(std::move(plan)),
      read_bytes_(read_bytes),
      upgrader_(upgrader),
      position_(plan_.checkpoint ? plan_.checkpoint->start : plan_.start) {}

Result<ImageData> ImageReader::read_next() {
  if (plan_.checkpoint) {
    TESSDB_ASSIGN_OR_RETURN(piece, read_piece(*plan_.checkpoint));
    if (piece) {
      TESSDB_ASSIGN_OR_RETURN(
          bytes, upgrade_data(StoredData::kSnapshotPiece, checkpoint_reader_->get_format_version(),
                              *piece));
      return ImageData{ImageDataKind::kPiece, bytes};
    }
    plan_.checkpoint.reset();
    checkpoint_reader_.reset();
  }
  while (!has_reached_stop_epoch_ && extent_index_ < plan_.extents.size()) {
    LogExtent& extent = plan_.extents[extent_index_];
    if (position_.lsn >= extent.last_lsn) {
      ++extent_index_;
      continue;
    }
    TESSDB_ASSIGN_OR_RETURN(records, read_entry(extent));
    if (!records.empty()) {
      TESSDB_ASSIGN_OR_RETURN(bytes, upgrade_data(StoredData::kLogRecords,
                                                  segment_reader_->get_format_version(), records));
      return ImageData{ImageDataKind::kRecords, bytes};
    }
  }
  if (plan_.stop_epoch && !has_reached_stop_epoch_) {
    return make_error(ErrorCode::kCorruption,
                      "the log of partition {} ends at LSN {} without closing epoch {}", partition_,
                      position_.lsn, *plan_.stop_epoch);
  }
  return ImageData{};
}

Result<std::optional<ByteView>> ImageReader::read_piece(const CheckpointHeader& checkpoint) {
  if (!checkpoint_reader_) {
    const std::string name = format_checkpoint_name(partition_, checkpoint.id);
    TESSDB_ASSIGN_OR_RETURN(reader, CheckpointReader::open(files_, name));
    checkpoint_reader_ = std::move(reader);
  }
  return checkpoint_reader_->read_piece(read_bytes_);
}

Result<ByteView> ImageReader::read_entry(LogExtent& extent) {
  EntryLocation& location = extent.location;
  if (!segment_reader_ || segment_reader_->get_segment() != location.segment) {
    TESSDB_ASSIGN_OR_RETURN(reader, SegmentReader::open(files_, location.segment));
    TESSDB_RETURN_IF_ERROR(reader.read_header().get_status());
    segment_reader_ = std::move(reader);
  }
  const std::size_t read_ahead_bytes =
      std::min(read_bytes_, location.next_offset - location.offset);
  TESSDB_ASSIGN_OR_RETURN(located, segment_reader_->read_entry(location.offset, read_ahead_bytes));
  location.offset = located.location.next_offset;
  if (located.entry.partition != partition_ || located.entry.image != plan_.image ||
      located.entry.last_lsn <= position_.lsn) {
    return ByteView();
  }
  entry_location_ = located.location;
  TESSDB_ASSIGN_OR_RETURN(records, decompress_records(located.entry, records_));
  return select_records(restore_lsns(records, located.entry.first_lsn, records_), extent.last_lsn);
}

Result<ByteView> ImageReader::select_records(ByteView records, Lsn last_lsn) {
  const Lsn first_lsn = position_.lsn + 1;
  ByteView remainder = records;
  while (!remainder.empty() && !has_reached_stop_epoch_ && position_.lsn < last_lsn) {
    const std::optional<LogRecord> record = consume_log_record(remainder);
    if (record && position_.lsn < first_lsn && record->position.lsn < first_lsn) {
      records = remainder;  // The checkpoint includes this record.
      continue;
    }
    if (!record || record->position.lsn != position_.lsn + 1) {
      return make_error(ErrorCode::kCorruption, "the log of partition {} lacks LSN {}", partition_,
                        position_.lsn + 1);
    }
    position_ = record->position;
    has_reached_stop_epoch_ = plan_.stop_epoch && record->type == RecordType::kEpochClose &&
                              Decoder(record->payload).read<Epoch>() >= plan_.stop_epoch;
  }
  records.remove_suffix(remainder.size());
  return records;
}

Result<ByteView> ImageReader::upgrade_data(StoredData kind, std::uint32_t format_version,
                                           ByteView bytes) {
  if (format_version >= kMinCompatibleFormatVersion) {
    return bytes;
  }
  TESSDB_ASSIGN_OR_RETURN(upgraded, upgrader_(kind, format_version, bytes));
  upgraded_data_ = std::move(upgraded);
  return ByteView(upgraded_data_);
}

}  // namespace tessdb

#include "transfer/archive/segment_file.h"

#include <lz4.h>
#include <unistd.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/durable_file.h"
#include "common/errors.h"
#include "engine/program/hidden_tables.h"
#include "engine/records/stored_records.h"
#include "engine/records/write_set.h"
#include "transfer/block_file.h"

namespace tessdb::transfer {
namespace {

constexpr std::string_view kSegmentMagic = "TESSDBAC";
constexpr std::uint32_t kSegmentVersion = 1;
constexpr std::size_t kWriteBlockBytes = kMiB;

struct StartBlock {
  static constexpr bool kIsExtensible = true;
  Epoch start_epoch;
  Catalog catalog;
};

struct WriteBlock {
  std::uint32_t uncompressed_bytes = 0;
  TrailingBytes lz4_block;
};

struct CatalogChangeBlock {
  TrailingBytes logged_change;
};

// An ArchivePoint starts the batch that ends there.
using SegmentBlock = std::variant<StartBlock, ArchivePoint, WriteBlock, CatalogChangeBlock>;

// Returns false if the visitor has ended the reading.
Result<bool> visit_block(const SegmentBlock& block, const BlockReader& reader, Buffer& storage,
                         SegmentVisitor& visitor) {
  if (const auto* point = std::get_if<ArchivePoint>(&block)) {
    return visitor.start_batch(*point);
  }
  Status status;
  if (const auto* start = std::get_if<StartBlock>(&block)) {
    status = visitor.start_segment(start->catalog);
  } else if (const auto* change = std::get_if<CatalogChangeBlock>(&block)) {
    status = visitor.apply_catalog_change(change->logged_change.bytes);
  } else if (const auto& [size, compressed] = std::get<WriteBlock>(block);
             const auto writes =
                 expand_records(compressed.bytes, size & ~kRecordDeltaFlag, storage)) {
    status = visitor.apply_writes(*writes);
  } else {
    status = {ErrorCode::kCorruption, "the compressed writes are malformed"};
  }
  return status.is_ok() ? Result<bool>(true) : reader.make_corruption_error(status.get_message());
}

}  // namespace

Result<SegmentFileWriter> SegmentFileWriter::create(const std::filesystem::path& directory,
                                                    Epoch start_epoch, const Catalog& catalog) {
  const std::string path = directory / ArchivedSegment{start_epoch}.get_file_name();
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_system_error("create", path);
  }
  SegmentFileWriter writer(path, std::move(file), start_epoch);
  TESSDB_RETURN_IF_ERROR(writer.append_bytes(encode_signature(kSegmentMagic, kSegmentVersion)));
  TESSDB_RETURN_IF_ERROR(
      writer.append_block(encode_to_string(SegmentBlock(StartBlock{start_epoch, catalog}))));
  TESSDB_RETURN_IF_ERROR(sync_parent_directory(path));
  return writer;
}

Status SegmentFileWriter::append_batch(const BatchContents& batch) {
  segment_.end = {batch.epoch, batch.time.time_since_epoch().count()};
  TESSDB_RETURN_IF_ERROR(append_block(encode_to_string(SegmentBlock(segment_.end))));
  for (const BatchStep& step : batch.steps) {
    TESSDB_RETURN_IF_ERROR(append_step(step));
  }
  return append_writes();
}

Status SegmentFileWriter::append_step(const BatchStep& step) {
  boost::unordered_flat_map<TableId, bool> is_reference_by_table;
  for (const auto& [name, table] : step.catalog.get_tables()) {
    if (!is_hidden_table(name)) {
      is_reference_by_table[table->id] = table->schema.is_reference;
    }
    if (table->sequences != nullptr) {
      is_reference_by_table[table->sequences->id] = false;
    }
  }
  for (PartitionId partition; partition.value < step.write_sets.size(); ++partition.value) {
    for (Decoder decoder(step.write_sets[partition.value]); !decoder.get_remainder().empty();) {
      const ByteView bytes = decoder.get_remainder();
      const auto table = is_reference_by_table.find(decoder.read<RowWrite>().table);
      if (!decoder.is_ok()) {
        return {ErrorCode::kCorruption, "the log has a malformed write set"};
      }
      if (table != is_reference_by_table.end() &&
          (!table->second || partition == kReferencePartition)) {
        writes_.append(bytes.substr(0, bytes.size() - decoder.get_remainder().size()));
      }
      if (writes_.size() >= kWriteBlockBytes) {
        TESSDB_RETURN_IF_ERROR(append_writes());
      }
    }
  }
  if (step.catalog_change.empty()) {
    return {};
  }
  TESSDB_RETURN_IF_ERROR(append_writes());
  return append_block(encode_to_string(SegmentBlock(CatalogChangeBlock{{step.catalog_change}})));
}

Status SegmentFileWriter::append_writes() {
  if (writes_.empty()) {
    return {};
  }
  const int size = static_cast<int>(writes_.size());
  const int capacity = LZ4_compressBound(size);
  payload_.clear();
  encode(payload_, SegmentBlock(WriteBlock{static_cast<std::uint32_t>(size), {}}));
  const std::size_t offset = payload_.size();
  payload_.truncate(offset + LZ4_compress_fast(writes_.data(), payload_.extend(capacity), size,
                                               capacity, /*acceleration=*/4));
  writes_.clear();
  return append_block(payload_.get_view());
}

Status SegmentFileWriter::append_block(ByteView payload) {
  TESSDB_RETURN_IF_ERROR(append_bytes(encode_block_header(payload, last_checksum_)));
  return append_bytes(payload);
}

Status SegmentFileWriter::append_bytes(ByteView bytes) {
  segment_.byte_count += bytes.size();
  return write_fully(file_.get(), bytes, path_);
}

Status SegmentFileWriter::sync_file() {
  return fdatasync(file_.get()) == 0 ? Status() : make_system_error("sync", path_);
}

Result<bool> read_segment_file(const std::filesystem::path& directory,
                               const ArchivedSegment& segment, SegmentVisitor& visitor) {
  Result<InputFile> file = InputFile::open(directory / segment.get_file_name());
  if (!file.is_ok()) {
    return Status(ErrorCode::kCorruption, file.get_status().get_message());
  }
  BlockReader reader(*file, "archive segment");
  TESSDB_RETURN_IF_ERROR(reader.read_signature(kSegmentMagic, kSegmentVersion).get_status());
  Buffer storage;
  for (bool is_first = true; is_first || reader.get_offset() < segment.byte_count;
       is_first = false) {
    TESSDB_ASSIGN_OR_RETURN(payload, reader.read_payload());
    const std::optional<SegmentBlock> block = decode<SegmentBlock>(payload);
    const auto* start = block ? std::get_if<StartBlock>(&*block) : nullptr;
    if (!block || is_first != (start != nullptr) ||
        (is_first && start->start_epoch != segment.start_epoch)) {
      return reader.make_corruption_error("the block is malformed, or belongs to another file");
    }
    TESSDB_ASSIGN_OR_RETURN(continues, visit_block(*block, reader, storage, visitor));
    if (!continues) {
      return false;
    }
  }
  return true;
}

}  // namespace tessdb::transfer

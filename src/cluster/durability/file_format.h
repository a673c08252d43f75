#pragma once

// The names and headers of the durability files. docs/design/file_formats.md describes them; a
// change here needs a new kFileFormatVersion.

#include <optional>
#include <string>

#include "cluster/durability/chunk_file.h"
#include "common/errors.h"
#include "protocol/format_upgrade.h"
#include "protocol/log_record.h"

namespace tessdb {

// An image is one history of a partition on a disk: a run of log records without a gap, and the
// checkpoints taken during it. Each streamed copy starts a new image. Both IDs are random.
using LogHistoryId = StrongId<struct LogHistoryIdTag, std::uint64_t>;
using CheckpointId = StrongId<struct CheckpointIdTag, std::uint64_t>;

// From version 6 on, entries of this image have records that a peer has supplied for the consumers
// of the log. No restore reads them.
inline constexpr LogHistoryId kRetainedLogImage{0x7265'7461'696e'6564};

struct LogOffset {
  std::uint64_t segment = 0;  // Segments count from 1.
  std::uint64_t offset = 0;

  friend constexpr auto operator<=>(const LogOffset&, const LogOffset&) = default;
};

struct SegmentHeader {
  static constexpr std::string_view kMagic = "tessdb-log";
  LogOffset previous_end;  // Bytes after it in the previous segment are not part of the log.
};

// One chunk of a segment: consecutive committed records of one partition. An entry whose
// `first_lsn` is already in its image replaces the records from that LSN on.
struct LogEntry {
  PartitionId partition;
  LogHistoryId image;
  std::uint32_t generation = 0;
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
  Epoch closed_epoch;  // The last epoch that `records` close, or Epoch{}.
  // If not 0, `records` is an LZ4 block, or record deltas if it includes kRecordDeltaFlag.
  std::uint32_t uncompressed_bytes = 0;
  TrailingBytes records;
};

// Follows the last entry of a full segment, so that a starting node need not read the entries. It
// is not synced: a segment without a valid index is scanned.
struct SegmentIndex {
  static constexpr std::string_view kMagic = "tessdb-log-index";
  struct Item {
    std::uint64_t next_offset = 0;
    std::string entry;  // An encoded LogEntry without records.
  };
  std::vector<Item> items;
};

struct CheckpointHeader {
  static constexpr std::string_view kMagic = "tessdb-checkpoint";
  PartitionId partition;
  CheckpointId id;
  LogHistoryId image;
  LogPosition start;  // Replay begins after this record.
  Lsn end_lsn = 0;    // The last record whose effects a piece may show.
  Epoch epoch;        // The earliest epoch that the checkpoint can restore.
  std::uint64_t file_bytes = 0;
};

struct WatermarkRecord {
  static constexpr std::string_view kMagic = "tessdb-watermark";
  std::uint64_t sequence = 0;
  ClusterId cluster_id;
  NodeId node;
  Epoch watermark;
  Term covered_term;  // See DiskSummary.
  LogOffset log_end;  // The log was synced at least up to here.
  // The last RetainLog::subscription_epoch. It applies after a restart, until the cluster tells
  // one.
  std::optional<Epoch> subscription_epoch{};
};

// Files before format 5, and those without subscriptions, lack the last field.
template <>
struct Codec<WatermarkRecord> {
  static void write(Buffer& output, const WatermarkRecord& record) {
    encode(output, record.sequence, record.cluster_id, record.node, record.watermark,
           record.covered_term, record.log_end);
    if (record.subscription_epoch) {
      encode(output, *record.subscription_epoch);
    }
  }
  static void read(Decoder& input, WatermarkRecord& record) {
    input.read_into(record.sequence, record.cluster_id, record.node, record.watermark,
                    record.covered_term, record.log_end);
    if (!input.get_remainder().empty()) {
      record.subscription_epoch = input.read<Epoch>();
    }
  }
};

inline constexpr const char* kWatermarkFileName = "watermark";

std::string format_segment_name(std::uint64_t segment);
std::optional<std::uint64_t> parse_segment_name(std::string_view name);

std::string format_checkpoint_name(PartitionId partition, CheckpointId id);
std::optional<CheckpointId> parse_checkpoint_name(std::string_view name);

// The name of the checkpoint of `partition` that is being written.
std::string format_partial_checkpoint_name(PartitionId partition);

template <typename Header>
std::string encode_file_header(const Header& header,
                               std::uint32_t format_version = kFileFormatVersion) {
  return encode_to_string(Header::kMagic, format_version, header);
}

// Decodes the `payload` of the chunk at `offset` of `reader`. Returns kFailedPrecondition for an
// intact header of a later format version. `format_version` receives the version of the file.
template <typename Header>
Result<Header> decode_file_header(const ChunkReader& reader, std::uint64_t offset, ByteView payload,
                                  std::uint32_t* format_version = nullptr) {
  Decoder decoder(payload);
  const bool has_magic = decoder.read<ByteView>() == Header::kMagic;
  const auto version = decoder.read<std::uint32_t>();
  if (has_magic) {
    TESSDB_RETURN_IF_ERROR(check_format_version(reader.get_name(), version));
  }
  if (format_version != nullptr) {
    *format_version = version;
  }
  const auto header = decoder.read<Header>();
  if (!has_magic || !decoder.is_complete()) {
    return make_error(ErrorCode::kCorruption, "{}: offset {} holds no {} header", reader.get_name(),
                      offset, Header::kMagic);
  }
  return header;
}

// For headers that are the same in all format versions.
template <typename Header>
Result<Header> read_file_header(ChunkReader& reader, std::uint64_t offset = 0,
                                std::uint32_t* format_version = nullptr) {
  TESSDB_ASSIGN_OR_RETURN(chunk, reader.read_chunk(offset));
  return decode_file_header<Header>(reader, offset, chunk.payload, format_version);
}

}  // namespace tessdb

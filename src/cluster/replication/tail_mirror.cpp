#include "cluster/replication/tail_mirror.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

// Starts the file. MirroredBatches follow.
struct MirrorHeader {
  ProtocolVersion version{kMirrorFormatVersion};
  std::vector<MirroredPiece> unsynced_pieces;
  WitnessPieceHeader start;  // Its base precedes the first batch.
  AckCoverage coverage;
};

struct MirroredBatch {
  ViewNumber view;
  Epoch min_restart_epoch;
  Lsn commit_lsn = 0;
  ByteView records;
};

std::string format_mirror_prefix(Incarnation incarnation) {
  return fmt::format("{:016x}.", incarnation.value);
}

// Returns false unless `records` are whole and continue `buffer`.
bool try_append_records(ByteView records, LogBuffer& buffer) {
  while (const std::optional<LogRecord> record = consume_log_record(records)) {
    if (record->position.lsn != buffer.get_tail().lsn + 1 ||
        record->position.term < buffer.get_tail().term) {
      return false;
    }
    buffer.append(*record);
  }
  return records.empty();
}

}  // namespace

TailMirror::TailMirror(const ReplicationContext& context, PartitionId partition,
                       const WitnessLog& log)
    : context_(context),
      partition_(partition),
      log_(log),
      name_(fmt::format("{}{}", format_mirror_prefix(context.actor.incarnation), partition)) {}

void TailMirror::set_coverage(AckCoverage coverage) {
  is_coverage_written_ &= std::exchange(coverage_, coverage) == coverage;
}

void TailMirror::update_file(TimePoint now) {
  const bool is_check_due = health_.start_check(now);
  if (!health_.is_complete() && !is_check_due) {
    return;
  }
  const bool needs_new_file = !file_ || !is_coverage_written_ ||
                              !log_.get_recent_records().contains(tail_) || should_compact() ||
                              (is_check_due && is_mirror_file_lost(*context_.shared_memory, name_));
  const Status status = needs_new_file ? replace_file() : append_records();
  if (health_.set_complete(status.is_ok()) && !status.is_ok()) {
    spdlog::error("partition {}: a crash would lose the end of the witness log: {}", partition_,
                  status);
  }
  if (!status.is_ok()) {
    unlink_file();
  }
}

void TailMirror::remove_file() {
  unlink_file();
  health_.set_complete(true);
}

void TailMirror::unlink_file() {
  std::ignore = context_.shared_memory->remove_file(name_ + std::string(kPartialMirrorSuffix));
  const Status status = context_.shared_memory->remove_file(name_);
  TESSDB_CHECK(!file_ || status.is_ok() || status.get_code() == ErrorCode::kNotFound, "{}", status);
  file_.reset();
}

// The worker copies the unsynced records, so it waits for a backlog of the disk to shrink.
bool TailMirror::should_compact() const {
  constexpr std::uint64_t kMaxCopiedBytes = 4 * kMiB;
  const LogArchive& archive = log_.get_archive();
  const std::uint64_t unsynced_bytes =
      archive.get_memory_bytes() +
      log_.get_recent_records().count_bytes_after(archive.get_end().lsn);
  return file_bytes_ > (unsynced_bytes > kMaxCopiedBytes ? 8 : 2) * unsynced_bytes +
                           std::max(context_.settings.copy_piece_bytes, kDiskBlockSize);
}

Status TailMirror::replace_file() {
  const LogArchive& archive = log_.get_archive();
  tail_ = archive.get_end();
  MirrorHeader header{.start = make_write_request(context_, partition_, tail_, tail_, {}).header,
                      .coverage = coverage_};
  is_coverage_written_ = true;
  for (const WriteWitnessPiece& request : archive.list_unsynced_pieces()) {
    header.unsynced_pieces.push_back({request.header, std::string(request.records.bytes)});
  }
  const std::string bytes = encode_to_string(header);
  const std::string partial_name = name_ + std::string(kPartialMirrorSuffix);
  TESSDB_ASSIGN_OR_RETURN(file, context_.shared_memory->open_file(partial_name, {.create = true}));
  file_ = std::move(file);
  file_bytes_ = bytes.size();
  TESSDB_RETURN_IF_ERROR(file_->write_at(0, bytes));
  TESSDB_RETURN_IF_ERROR(append_records());
  return context_.shared_memory->rename_file(partial_name, name_);
}

Status TailMirror::append_records() {
  if (tail_ == log_.get_tail() && commit_lsn_ == log_.get_commit_lsn() &&
      view_ == context_.view.number) {
    return {};
  }
  RecordRange range{.last_lsn = tail_.lsn};
  view_ = context_.view.number;
  tail_ = log_.get_tail();
  commit_lsn_ = log_.get_commit_lsn();
  do {
    if (range.last_lsn < tail_.lsn) {
      range = log_.get_recent_records().read(range.last_lsn, tail_.lsn,
                                             context_.settings.copy_piece_bytes);
    }
    const std::string bytes = encode_to_string(
        MirroredBatch{view_, find_min_restart_epoch(context_.view.get_group(partition_), tail_),
                      std::min(commit_lsn_, range.last_lsn), range.bytes});
    TESSDB_RETURN_IF_ERROR(file_->write_at(file_bytes_, bytes));
    file_bytes_ += bytes.size();
  } while (range.last_lsn < tail_.lsn);
  return {};
}

bool is_mirror_of(const std::string& name, Incarnation incarnation) {
  return name.starts_with(format_mirror_prefix(incarnation));
}

Result<std::vector<MirroredPiece>> read_tail_mirror(FileSystem& shared_memory,
                                                    const std::string& name,
                                                    std::size_t piece_bytes) {
  if (name.ends_with(kPartialMirrorSuffix)) {
    return std::vector<MirroredPiece>();
  }
  Result<std::string> contents = read_mirror_file(shared_memory, name);
  if (contents.get_code() == ErrorCode::kCorruption) {
    return std::vector<MirroredPiece>();
  }
  TESSDB_ASSIGN_OR_RETURN(bytes, std::move(contents));
  Decoder decoder(bytes);
  auto mirror = decoder.read<MirrorHeader>();
  if (!decoder.is_ok() || mirror.version.value != kMirrorFormatVersion) {
    return std::vector<MirroredPiece>();  // An incompatible release has written it.
  }
  WitnessPieceHeader header = mirror.start;
  LogBuffer buffer;
  buffer.reset(header.base);
  Lsn commit_lsn = header.base.lsn;
  bool is_valid = header.base == header.last;
  // A batch that the crash has torn was not acknowledged.
  visit_encoded<MirroredBatch>(decoder.get_remainder(), [&](const MirroredBatch& batch) {
    is_valid = is_valid && try_append_records(batch.records, buffer);
    header.view = batch.view;
    header.min_restart_epoch = batch.min_restart_epoch;
    commit_lsn = batch.commit_lsn;
  });
  if (!is_valid || commit_lsn > buffer.get_tail().lsn) {
    spdlog::warn("discarding the malformed file {} in shared memory", name);
    return std::vector<MirroredPiece>();
  }
  std::vector<MirroredPiece> pieces = std::move(mirror.unsynced_pieces);
  const auto add_piece = [&](Lsn last_lsn, std::size_t target_bytes) {
    LogPiece piece = buffer.copy_records(header.last.lsn, last_lsn, target_bytes);
    header.base = piece.base;
    header.last = buffer.get_position(piece.last_lsn);
    pieces.push_back({header, std::move(piece.records)});
  };
  while (header.last.lsn < commit_lsn) {
    add_piece(commit_lsn, piece_bytes);
  }
  header.coverage = mirror.coverage;
  add_piece(buffer.get_tail().lsn, std::numeric_limits<std::size_t>::max());
  return pieces;
}

}  // namespace tessdb

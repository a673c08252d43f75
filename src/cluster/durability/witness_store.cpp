#include "cluster/durability/witness_store.h"

#include <spdlog/spdlog.h>

#include <set>

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::string_view kFilePrefix = "witness.";

}  // namespace

WitnessStore::WitnessStore(const ActorContext& context, FileSystem& files)
    : context_(context),
      files_(files),
      file_bytes_gauge_(context.metrics.get_gauge(
          "witness_log_disk_bytes", "Size of the files that hold the logs of other groups")) {}

void WitnessStore::handle_message(const Message& message, TimePoint /*now*/) {
  dispatch_message<WriteWitnessPiece>(message, [&](const WriteWitnessPiece& request) {
    const Status status = write_piece(request);
    if (!status.is_ok()) {
      close_file(request.partition);
    }
    report_error(status);
    context_.transport.send(message.sender,
                            WitnessPieceWritten{request.partition, request.id, status.is_ok()});
  });
  dispatch_message<ReadWitnessPiece>(message, [&](const ReadWitnessPiece& request) {
    if (const Status status = read_piece(request, message.sender); !status.is_ok()) {
      report_error(status);
      context_.transport.send(message.sender, WitnessPieceRead{request.partition, request.id});
    }
  });
  dispatch_message<DiscardWitnessPieces>(
      message, [&](const DiscardWitnessPieces& request) { discard_pieces(request); });
}

TimePoint WitnessStore::poll(TimePoint now) {
  if (has_unused_files_ && now >= removal_time_) {
    const Status status = remove_unused_files();
    report_error(status);
    has_unused_files_ = !status.is_ok();
    removal_time_ = status.is_ok() ? now : now + context_.config.durability.disk_retry_interval;
  }
  file_bytes_gauge_.set(static_cast<std::int64_t>(file_bytes_));
  return has_unused_files_ ? removal_time_ : kNever;
}

std::string WitnessStore::format_file_name(FileNumber number) const {
  return fmt::format("{}{:016x}.{}", kFilePrefix, context_.incarnation.value, number);
}

Status WitnessStore::remove_unused_files() {
  std::set<std::string> used_names;
  for (const auto& [number, use] : file_uses_) {
    used_names.insert(format_file_name(number));
  }
  TESSDB_ASSIGN_OR_RETURN(names, files_.list_files());
  for (const std::string& name : names) {
    if (name.starts_with(kFilePrefix) && !used_names.contains(name)) {
      TESSDB_RETURN_IF_ERROR(files_.remove_file(name));
    }
  }
  return {};
}

Status WitnessStore::write_piece(const WriteWitnessPiece& request) {
  if (!open_files_.contains(request.partition)) {
    const FileNumber number = ++last_file_number_;
    TESSDB_ASSIGN_OR_RETURN(
        file, files_.open_file(format_file_name(number), {.create = true, .direct = true}));
    ChunkWriter writer(*file, number, 0);
    open_files_.emplace(request.partition, OpenFile{number, std::move(file), std::move(writer)});
    file_uses_[number] = {};
  }
  OpenFile& open_file = open_files_.at(request.partition);
  const ByteView records = request.records.bytes;
  const std::uint64_t offset = open_file.writer.append_chunk(records, /*is_padded=*/true);
  TESSDB_RETURN_IF_ERROR(open_file.writer.write_blocks());
  locations_[{request.partition, request.id}] = {open_file.number, offset, records.size()};
  FileUse& use = file_uses_.at(open_file.number);
  ++use.piece_count;
  use.byte_count = open_file.writer.get_end_offset();
  file_bytes_ += use.byte_count - offset;
  if (use.byte_count >= context_.config.durability.log_segment_bytes) {
    close_file(request.partition);
  }
  return {};
}

Status WitnessStore::read_piece(const ReadWitnessPiece& request, Endpoint worker) {
  const Location& location = locations_.at({request.partition, request.id});
  TESSDB_ASSIGN_OR_RETURN(
      reader, ChunkReader::open(files_, format_file_name(location.file), location.file));
  TESSDB_ASSIGN_OR_RETURN(chunk,
                          reader.read_chunk(location.offset, kChunkHeaderSize + location.size));
  context_.transport.send(worker, WitnessPieceRead{request.partition, request.id, {chunk.payload}});
  return {};
}

void WitnessStore::discard_pieces(const DiscardWitnessPieces& request) {
  for (const WitnessPieceId id : request.ids) {
    const auto entry = locations_.extract({request.partition, id});
    if (!entry || --file_uses_.at(entry.mapped().file).piece_count > 0) {
      continue;
    }
    const auto open_file = open_files_.find(request.partition);
    if (open_file != open_files_.end() && open_file->second.number == entry.mapped().file) {
      open_files_.erase(open_file);
    }
    release_file(entry.mapped().file);
  }
}

void WitnessStore::close_file(PartitionId partition) {
  const auto entry = open_files_.extract(partition);
  if (entry && file_uses_.at(entry.mapped().number).piece_count == 0) {
    release_file(entry.mapped().number);
  }
}

void WitnessStore::release_file(FileNumber number) {
  file_bytes_ -= file_uses_.extract(number).mapped().byte_count;
  has_unused_files_ = true;
}

void WitnessStore::report_error(const Status& status) {
  if (!std::exchange(has_failed_, !status.is_ok()) && has_failed_) {
    spdlog::error("the files of the witness logs are inaccessible: {}", status);
  }
}

}  // namespace tessdb

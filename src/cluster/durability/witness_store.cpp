#include "cluster/durability/witness_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/replication/idle_marker.h"
#include "cluster/replication/tail_mirror.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// Reads wait for a sync, so one sync covers the writes of this time.
constexpr Duration kWitnessSyncDelay = 50ms;

bool is_newer_tail(const WitnessPieceHeader& left, const WitnessPieceHeader& right) {
  return std::tie(left.view, left.last, left.coverage.value().last_term) >
         std::tie(right.view, right.last, right.coverage.value().last_term);
}

}  // namespace

WitnessStore::WitnessStore(const ActorContext& context, FileSystem& files)
    : context_(context),
      files_(files),
      shared_memory_(context.self.node == kArbitratorId ? files.get_shared_memory() : nullptr),
      file_bytes_gauge_(context.metrics.get_gauge(
          "witness_log_disk_bytes", "Size of the files that hold the logs of other groups")) {}

void WitnessStore::handle_message(const Message& message, TimePoint now) {
  dispatch_message<WriteWitnessPiece>(message, [&](const WriteWitnessPiece& request) {
    if (const Status status = write_piece(request, message.sender, now); !status.is_ok()) {
      close_file(request.header.partition);
      report_error(status);
      context_.transport.send(message.sender,
                              WitnessPieceWritten{request.header.partition, request.id});
    }
  });
  dispatch_message<ReadWitnessPiece>(
      message, [&](const ReadWitnessPiece& request) { read_piece(request, message.sender); });
  dispatch_message<RaiseWitnessLogLimit>(message, [&](const RaiseWitnessLogLimit& request) {
    max_group_bytes_ = std::max(max_group_bytes_, request.max_group_bytes);
  });
  dispatch_message<DiscardWitnessPieces>(message, [&](const DiscardWitnessPieces& request) {
    for (const WitnessPieceId id : request.ids) {
      discard_piece({request.partition, id});
    }
  });
}

TimePoint WitnessStore::poll(TimePoint now) {
  if (now >= sync_time_) {
    sync_time_ = kNever;
    sync_files();
    evict_oldest_pieces();
  }
  const auto has_work = [&] { return !has_published_earlier_logs_ || !unused_names_.empty(); };
  if (has_work() && now >= retry_time_) {
    const Status status = unused_names_.empty() ? read_next_earlier_file() : remove_unused_files();
    if (!status.is_ok()) {
      report_error(status);
      retry_time_ = now + context_.config.durability.disk_retry_interval;
      send_to_workers(WitnessFilesRead{});  // The cluster must not wait for a failed disk.
    }
  }
  file_bytes_gauge_.set(static_cast<std::int64_t>(file_bytes_));
  return std::min(sync_time_, has_work() ? std::max(now, retry_time_) : kNever);
}

std::string WitnessStore::make_file_name(FileNumber number) const {
  return fmt::format("{}{:016x}.{}", kWitnessFilePrefix, context_.incarnation.value, number);
}

// After an error, such as a full disk, the other files are still read. The next start tries again.
void WitnessStore::import_tail_mirrors() {
  const Result<std::vector<std::string>> names = shared_memory_->list_files();
  if (!names.is_ok()) {
    spdlog::error("cannot find the ends of earlier witness logs: {}", names.get_status());
    return;
  }
  for (const std::string& name : *names) {
    if (is_mirror_of(name, context_.incarnation) || is_idle_marker(name)) {
      continue;
    }
    const std::string file_name = make_file_name(++last_file_number_);
    if (const Status status = import_tail_mirror(name, file_name); !status.is_ok()) {
      spdlog::error("cannot restore the end of a witness log: {}", status);
      unused_names_.push_back(file_name);
    } else {
      unread_names_.value().push_back(file_name);
    }
  }
}

Status WitnessStore::import_tail_mirror(const std::string& mirror_name,
                                        const std::string& file_name) {
  TESSDB_ASSIGN_OR_RETURN(pieces, read_tail_mirror(*shared_memory_, mirror_name,
                                                   context_.config.replication.copy_piece_bytes));
  TESSDB_ASSIGN_OR_RETURN(writer, WitnessFileWriter::create(files_, file_name));
  for (MirroredPiece& piece : pieces) {
    piece.header.sequence = ++last_sequence_;
    TESSDB_RETURN_IF_ERROR(writer.append_piece(piece.header, piece.records).get_status());
  }
  TESSDB_RETURN_IF_ERROR(writer.sync_pieces(files_));
  return shared_memory_->remove_file(mirror_name);
}

// One file for each call, so that the writes of the workers continue meanwhile.
Status WitnessStore::read_next_earlier_file() {
  if (!unread_names_) {
    TESSDB_ASSIGN_OR_RETURN(names, files_.list_files());
    std::erase_if(names, [](const auto& name) { return !name.starts_with(kWitnessFilePrefix); });
    for (const auto& [number, use] : file_uses_) {
      std::erase(names, use.name);
    }
    unread_names_ = std::move(names);
  }
  // Their pieces are the newest, so their sequence numbers follow those of all files.
  if (unread_names_->empty() && shared_memory_ != nullptr &&
      !std::exchange(has_imported_mirrors_, true)) {
    import_tail_mirrors();
    return {};
  }
  if (unread_names_->empty()) {
    return publish_earlier_logs();
  }
  const auto pieces = list_witness_pieces(files_, unread_names_->back());
  if (pieces.get_code() != ErrorCode::kCorruption) {
    TESSDB_RETURN_IF_ERROR(pieces.get_status());
  }
  const FileNumber number = ++last_file_number_;
  file_uses_[number].name = std::move(unread_names_->back());
  unread_names_->pop_back();
  if (pieces.is_ok()) {
    for (const LocatedWitnessPiece& piece : *pieces) {
      add_piece(++last_earlier_piece_, {number, piece});
      last_sequence_ = std::max(last_sequence_, std::abs(piece.header.sequence));
    }
  }
  release_file_if_unused(number);
  return {};
}

Status WitnessStore::publish_earlier_logs() {
  std::map<std::pair<ClusterId, PartitionId>, StoredWitnessLog> logs;
  std::vector<PieceKey> obsolete_tails;
  for (const auto& [key, location] : locations_) {
    if (key.second <= kMaxWorkerPieceId) {
      continue;
    }
    const WitnessPieceHeader& header = location.piece.header;
    StoredWitnessLog& log = logs[{header.cluster_id, header.partition}];
    log.partition = header.partition;
    log.cluster_id = header.cluster_id;
    log.view = std::max(log.view, header.view);
    if (!header.coverage) {
      log.pieces.push_back({key.second, header});
      continue;
    }
    auto records = read_witness_records(files_, file_uses_.at(location.file).name, location.piece);
    if (records.get_code() == ErrorCode::kCorruption ||
        (log.tail && !is_newer_tail(header, log.tail->header))) {
      obsolete_tails.push_back(key);
      continue;
    }
    TESSDB_RETURN_IF_ERROR(records.get_status());
    if (log.tail) {
      obsolete_tails.emplace_back(log.partition, log.tail->id);
    }
    log.tail = {key.second, header};
    log.tail_records = *std::move(records);
  }
  for (const PieceKey& key : obsolete_tails) {
    discard_piece(key);
  }
  for (const auto& [key, log] : logs) {
    send_to_workers(log);
  }
  send_to_workers(WitnessFilesRead{});
  has_published_earlier_logs_ = true;
  return {};
}

Status WitnessStore::remove_unused_files() {
  for (; !unused_names_.empty(); unused_names_.pop_back()) {
    if (Status status = files_.remove_file(unused_names_.back());
        status.get_code() != ErrorCode::kNotFound) {
      TESSDB_RETURN_IF_ERROR(std::move(status));
    }
  }
  return {};
}

Status WitnessStore::write_piece(const WriteWitnessPiece& request, Endpoint worker, TimePoint now) {
  WitnessPieceHeader header = request.header;
  if (!open_files_.contains(header.partition)) {
    const FileNumber number = open_files_[header.partition] = ++last_file_number_;
    FileUse& use = file_uses_[number];
    use.name = make_file_name(number);
    TESSDB_ASSIGN_OR_RETURN(writer, WitnessFileWriter::create(files_, use.name));
    use.writer.emplace(std::move(writer));
  }
  const FileNumber number = open_files_.at(header.partition);
  FileUse& use = file_uses_.at(number);
  ++last_sequence_;
  header.sequence = request.is_backfilled ? -last_sequence_ : last_sequence_;
  TESSDB_ASSIGN_OR_RETURN(piece, use.writer.value().append_piece(header, request.records.bytes));
  add_piece(request.id, {number, piece});
  unsynced_writes_[number].push_back({worker, {header.partition, request.id}});
  const bool is_awaited = request.is_backfilled || header.coverage ||
                          2 * unsynced_writes_[number].size() >= kMaxWritingPieceCount;
  sync_time_ = std::min(sync_time_, is_awaited ? now : now + kWitnessSyncDelay);
  if (use.byte_count >= context_.config.durability.log_segment_bytes) {
    close_file(header.partition);
  }
  return {};
}

void WitnessStore::sync_files() {
  for (const auto& [number, writes] : std::exchange(unsynced_writes_, {})) {
    FileUse& use = file_uses_.at(number);
    const Status status = use.writer.value().sync_pieces(files_);
    report_error(status);
    const auto open_file = open_files_.find(writes.front().key.first);
    const bool is_open = open_file != open_files_.end() && open_file->second == number;
    if (is_open && !status.is_ok()) {
      open_files_.erase(open_file);
    }
    if (!is_open || !status.is_ok()) {
      use.writer.reset();
    }
    release_file_if_unused(number);
    for (const auto& [worker, key] : writes) {
      if (!status.is_ok()) {
        discard_piece(key);
      }
      context_.transport.send(worker, WitnessPieceWritten{key.first, key.second, status.is_ok()});
    }
  }
}

void WitnessStore::evict_oldest_pieces() {
  for (const auto& [group, log] : group_logs_) {
    while (log.record_bytes > max_group_bytes_) {
      const PieceKey key = std::get<PieceKey>(*log.pieces.begin());
      discard_piece(key);
      send_to_workers(WitnessPieceEvicted{key.first, key.second});
    }
  }
}

void WitnessStore::read_piece(const ReadWitnessPiece& request, Endpoint worker) {
  const auto entry = locations_.find({request.partition, request.id});
  if (entry == locations_.end()) {
    context_.transport.send(worker, WitnessPieceRead{request.partition, request.id});
    return;
  }
  const Result<std::string> records =
      read_witness_records(files_, file_uses_.at(entry->second.file).name, entry->second.piece);
  if (!records.is_ok()) {
    report_error(records.get_status());
  }
  context_.transport.send(
      worker, WitnessPieceRead{request.partition,
                               request.id,
                               !records.is_ok() && records.get_code() != ErrorCode::kCorruption,
                               {records.is_ok() ? ByteView(*records) : ByteView()}});
}

void WitnessStore::add_piece(WitnessPieceId id, const Location& location) {
  const WitnessPieceHeader& header = location.piece.header;
  const PieceKey key{header.partition, id};
  TESSDB_CHECK(!locations_.contains(key), "witness piece {} is already stored", id);
  locations_[key] = location;
  max_group_bytes_ = std::max(max_group_bytes_, header.max_group_bytes);
  if (!header.coverage) {
    GroupLog& log = group_logs_[header.group];
    log.pieces.emplace(header.last.term, header.sequence, key);
    log.record_bytes += header.record_bytes;
  }
  FileUse& use = file_uses_.at(location.file);
  ++use.piece_count;
  const std::uint64_t end_offset =
      round_up_to_block(location.piece.records_offset + kChunkHeaderSize + header.record_bytes);
  file_bytes_ += end_offset - std::exchange(use.byte_count, end_offset);
}

void WitnessStore::discard_piece(PieceKey key) {
  const auto entry = locations_.extract(key);
  if (!entry) {
    return;
  }
  if (const WitnessPieceHeader& header = entry.mapped().piece.header; !header.coverage) {
    GroupLog& log = group_logs_.at(header.group);
    log.pieces.erase({header.last.term, header.sequence, key});
    log.record_bytes -= header.record_bytes;
  }
  --file_uses_.at(entry.mapped().file).piece_count;
  release_file_if_unused(entry.mapped().file);
}

void WitnessStore::close_file(PartitionId partition) {
  const FileNumber number = open_files_.extract(partition).mapped();
  if (!unsynced_writes_.contains(number)) {
    file_uses_.at(number).writer.reset();
    release_file_if_unused(number);
  }
}

void WitnessStore::release_file_if_unused(FileNumber number) {
  if (file_uses_.at(number).piece_count > 0 || unsynced_writes_.contains(number)) {
    return;
  }
  std::erase_if(open_files_, [&](const auto& entry) { return entry.second == number; });
  const auto entry = file_uses_.extract(number);
  file_bytes_ -= entry.mapped().byte_count;
  unused_names_.push_back(entry.mapped().name);
}

void WitnessStore::report_error(const Status& status) {
  if (!std::exchange(has_failed_, !status.is_ok()) && has_failed_) {
    spdlog::error("the files of the witness logs are inaccessible: {}", status);
  }
}

}  // namespace tessdb

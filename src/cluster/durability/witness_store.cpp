#include "cluster/durability/witness_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/durability/damage_report.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// Reads wait for a sync, so one sync covers the writes of this time.
constexpr Duration kWitnessSyncDelay = 50ms;
// The watermark waits for increments. Those of one epoch arrive at about the same time.
constexpr Duration kIncrementSyncDelay = 2ms;
constexpr Duration kSpaceInterval = 1s;

bool counts_toward_limit(const WitnessPieceHeader& header) {
  return !header.coverage && !header.is_increment;
}

bool is_newer_tail(const WitnessPieceHeader& left, const WitnessPieceHeader& right) {
  // Of two tails with one end, the longer one needs less of the disk's log.
  return std::tie(left.view, left.last, left.coverage.value().last_term, right.base) >
         std::tie(right.view, right.last, right.coverage.value().last_term, left.base);
}

}  // namespace

WitnessStore::WitnessStore(const ActorContext& context, FileSystem& files)
    : context_(context),
      files_(files),
      shared_memory_(context.self.node == kArbitratorId ? files.get_shared_memory() : nullptr),
      file_bytes_gauge_(context.metrics.get_gauge(
          "witness_log_disk_bytes", "Size of the files that hold the logs of other groups")) {}

void WitnessStore::handle_message(const Message& message, TimePoint now) {
  record_sync_duration(now);
  dispatch_message<WriteWitnessPiece>(message, [&](const WriteWitnessPiece& request) {
    WitnessPieceHeader header = request.header;
    ++last_sequence_;
    header.sequence = request.is_backfilled ? -last_sequence_ : last_sequence_;
    write_piece(request.id, header, request.records.bytes, message.sender, now);
    schedule_sync(request, now);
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
  record_sync_duration(now);
  // The files that wait for their removal would count as those of another program.
  if (now >= space_time_ && has_published_earlier_logs_ && unused_names_.empty()) {
    measure_space(now);
  }
  if (now >= sync_time_ && due_files_.empty()) {
    sync_time_ = kNever;
    round_piece_counts_.clear();
    for (const auto& [number, writes] : unsynced_writes_) {
      due_files_.insert(number);
    }
  }
  if (!due_files_.empty()) {
    sync_start_time_ = now;
    sync_file(due_files_.extract(due_files_.begin()).value());
    evict_oldest_pieces();
  }
  const auto has_work = [&] {
    return !has_published_earlier_logs_ || !unused_names_.empty() || !pending_imports_.empty();
  };
  if (has_work() && now >= retry_time_ && due_files_.empty()) {
    if (const Status status = do_file_work(); !status.is_ok()) {
      report_error(status);
      retry_time_ = now + context_.config.durability.disk_retry_interval;
    }
  }
  file_bytes_gauge_.set(static_cast<std::int64_t>(file_bytes_));
  if (sync_start_time_) {
    return now;
  }
  const TimePoint scrub_time = scrub_files(now);
  return std::max(now, std::min({sync_time_, scrub_time, has_work() ? retry_time_ : space_time_}));
}

// A file that cannot be read now may have the only copy of commits, so the workers wait for it.
// They wait for no removal and no import.
Status WitnessStore::do_file_work() {
  // Under load, every round of syncs can leave a file to remove.
  const Status removal = remove_unused_files();
  if (has_published_earlier_logs_) {
    return removal.is_ok() ? write_pending_imports() : removal;
  }
  Status status = read_next_earlier_file();
  context_.metrics
      .get_gauge(kUnreadWitnessFilesGauge,
                 "1 while a witness file of an earlier process is inaccessible")
      .set(status.is_ok() ? 0 : 1);
  if (!status.is_ok()) {
    send_to_workers(WitnessFilesRead{.is_ok = false});
  }
  return status;
}

std::int64_t WitnessStore::count_logs() const {
  return std::ranges::count_if(group_logs_,
                               [](const auto& entry) { return !entry.second.pieces.empty(); });
}

void WitnessStore::record_sync_duration(TimePoint now) {
  const std::optional<TimePoint> start_time = std::exchange(sync_start_time_, {});
  if (!start_time) {
    return;
  }
  const DurabilitySettings& settings = context_.config.durability;
  const Duration duration = now - *start_time;
  // With a file for each log, the syncs would delay the durable epochs.
  if (duration * count_logs() > 4 * settings.epoch_interval) {
    slow_until_ = now + settings.max_durable_lag;
    if (due_files_.size() > 2 && duration * std::ssize(due_files_) > settings.disk_timeout / 2) {
      merge_due_files(now);
    }
  }
}

// A later process may find both copies of a piece, as after a failed sync.
void WitnessStore::merge_due_files(TimePoint now) {
  for (const auto& [owner, number] : std::map(open_files_)) {
    if (!owner.group || due_files_.erase(number) == 0) {
      continue;
    }
    for (const auto& [worker, key] : unsynced_writes_.at(number)) {
      if (const auto entry = locations_.find(key); entry != locations_.end()) {
        const LocatedWitnessPiece piece = entry->second.piece;
        const auto records = read_witness_records(files_, file_uses_.at(number).name, piece);
        discard_piece(key);
        if (records.is_ok()) {
          write_piece(key.second, piece.header, *records, worker, now);
          continue;
        }
      }
      context_.transport.send(worker, WitnessPieceWritten{key.first, key.second});
    }
    unsynced_writes_.erase(number);
    close_file(owner);
    sync_time_ = now;
  }
}

void WitnessStore::measure_space(TimePoint now) {
  space_time_ = now + kSpaceInterval;
  if (const std::optional<DiskSpace> space = files_.measure_space()) {
    space_.record_disk_space(*space, file_bytes_, count_logs() * max_group_bytes_, now);
  }
  evict_oldest_pieces();
  std::map<GroupId, WitnessLogSize> sizes;
  for (auto& [group, log] : group_logs_) {
    if (log.pieces.empty()) {
      log.size = {};
    } else {
      sizes[group] = log.size;
    }
  }
  space_.publish_usage(file_bytes_, max_group_bytes_, sizes, now);
}

std::string WitnessStore::make_file_name(FileNumber number) const {
  return fmt::format("{}{:016x}.{}", kWitnessFilePrefix, context_.incarnation.value, number);
}

// One file for each call, so that the writes of the workers continue meanwhile.
Status WitnessStore::read_next_earlier_file() {
  if (!unread_names_) {
    TESSDB_ASSIGN_OR_RETURN(names, files_.list_files());
    std::erase_if(names, [](const auto& name) { return !name.starts_with(kWitnessFilePrefix); });
    for (const auto& [number, use] : file_uses_) {
      std::erase(names, use.name);
    }
    // Their writer may have crashed before it synced their names.
    TESSDB_RETURN_IF_ERROR(names.empty() ? Status() : files_.sync_directory());
    unread_names_ = std::move(names);
  }
  // Their pieces are the newest, so their sequence numbers follow those of all files.
  if (unread_names_->empty() && shared_memory_ != nullptr &&
      !std::exchange(has_loaded_mirrors_, true)) {
    load_tail_mirrors();
    report_error(write_pending_imports());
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
    auto records = read_records(location);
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
  space_.record_earlier_files(file_bytes_);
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

WitnessStore::FileOwner WitnessStore::choose_file_owner(const WitnessPieceHeader& header,
                                                        TimePoint now) const {
  // Each file costs a sync in every round, so a slow disk gets only one.
  if (now < slow_until_) {
    return {false, std::nullopt};
  }
  return {header.is_increment, header.is_increment ? std::nullopt : std::optional(header.group)};
}

std::uint64_t WitnessStore::get_max_file_bytes(FileOwner owner, TimePoint now) const {
  // The next process reads the headers of replaced increments too, so their files are small.
  const bool is_small = owner.has_increments && now >= slow_until_;
  // Dropped pieces take space until their whole file is unused.
  return std::min<std::uint64_t>(context_.config.durability.log_segment_bytes / (is_small ? 8 : 1),
                                 space_.get_limit_bytes() / 16 / (group_logs_.size() + 1));
}

void WitnessStore::write_piece(WitnessPieceId id, const WitnessPieceHeader& header,
                               ByteView records, Endpoint worker, TimePoint now) {
  const FileOwner owner = choose_file_owner(header, now);
  if (const Status status = append_piece(id, header, records, owner); !status.is_ok()) {
    close_file(owner);
    report_error(status);
    context_.transport.send(worker, WitnessPieceWritten{header.partition, id});
    return;
  }
  const FileNumber number = open_files_.at(owner);
  unsynced_writes_[number].push_back({worker, {header.partition, id}});
  if (file_uses_.at(number).byte_count >= get_max_file_bytes(owner, now)) {
    close_file(owner);
  }
}

Status WitnessStore::append_piece(WitnessPieceId id, const WitnessPieceHeader& header,
                                  ByteView records, FileOwner owner) {
  if (!open_files_.contains(owner)) {
    const FileNumber number = open_files_[owner] = ++last_file_number_;
    FileUse& use = file_uses_[number];
    use.name = make_file_name(number);
    TESSDB_ASSIGN_OR_RETURN(writer, WitnessFileWriter::create(files_, use.name));
    use.writer.emplace(std::move(writer));
  }
  const FileNumber number = open_files_.at(owner);
  TESSDB_ASSIGN_OR_RETURN(piece,
                          file_uses_.at(number).writer.value().append_piece(header, records));
  add_piece(id, {number, piece, /*is_synced=*/false});
  return {};
}

void WitnessStore::schedule_sync(const WriteWitnessPiece& request, TimePoint now) {
  const WitnessPieceHeader& header = request.header;
  const bool is_awaited = request.is_backfilled || header.coverage ||
                          2 * ++round_piece_counts_[header.partition] >= kMaxWritingPieceCount;
  // The planner must know the size of a log before it releases the former witnesses.
  space_time_ = request.is_backfilled ? now : space_time_;
  const Duration delay = header.is_increment ? kIncrementSyncDelay : kWitnessSyncDelay;
  sync_time_ = std::min(sync_time_, is_awaited && !header.is_increment ? now : now + delay);
}

void WitnessStore::sync_file(FileNumber number) {
  const std::vector<UnsyncedWrite> writes = std::move(unsynced_writes_.extract(number).mapped());
  FileUse& use = file_uses_.at(number);
  const Status status = use.writer.value().sync_pieces(files_);
  report_error(status);
  const auto open_file =
      std::ranges::find(open_files_, number, &decltype(open_files_)::value_type::second);
  const bool is_open = open_file != open_files_.end();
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
    } else if (const auto entry = locations_.find(key); entry != locations_.end()) {
      entry->second.is_synced = true;
    }
    context_.transport.send(worker, WitnessPieceWritten{key.first, key.second, status.is_ok()});
  }
}

void WitnessStore::evict_oldest_pieces() {
  while (!group_logs_.empty()) {
    GroupLog& largest = std::ranges::max_element(group_logs_, {}, [](const auto& entry) {
                          return entry.second.size.record_bytes;
                        })->second;
    const bool is_disk_full = file_bytes_ > space_.get_limit_bytes() && !largest.pieces.empty();
    if (largest.size.record_bytes <= max_group_bytes_ && !is_disk_full) {
      return;
    }
    const PieceKey key = std::get<PieceKey>(*largest.pieces.begin());
    discard_piece(key);
    largest.size.has_overflowed = true;
    send_to_workers(WitnessPieceEvicted{key.first, key.second});
  }
}

void WitnessStore::read_piece(const ReadWitnessPiece& request, Endpoint worker) {
  const auto entry = locations_.find({request.partition, request.id});
  if (entry == locations_.end()) {
    context_.transport.send(worker, WitnessPieceRead{request.partition, request.id});
    return;
  }
  const Result<std::string> records = read_records(entry->second);
  if (records.get_code() == ErrorCode::kCorruption && entry->second.is_synced) {
    report_damage(context_, records.get_status());
    discard_lost_piece(entry->first);
  } else if (!records.is_ok()) {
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
  if (counts_toward_limit(header)) {
    GroupLog& log = group_logs_[header.group];
    log.pieces.emplace(header.last.term, header.sequence, key);
    log.size.record_bytes += header.record_bytes;
  }
  FileUse& use = file_uses_.at(location.file);
  ++use.piece_count;
  record_file_end(use, location.piece);
}

void WitnessStore::record_file_end(FileUse& use, const LocatedWitnessPiece& last_piece) {
  const std::uint64_t end_offset = round_up_to_block(last_piece.records_offset + kChunkHeaderSize +
                                                     last_piece.header.record_bytes);
  file_bytes_ += end_offset - std::exchange(use.byte_count, end_offset);
}

void WitnessStore::discard_piece(PieceKey key) {
  const auto entry = locations_.extract(key);
  if (!entry) {
    return;
  }
  if (const WitnessPieceHeader& header = entry.mapped().piece.header; counts_toward_limit(header)) {
    GroupLog& log = group_logs_.at(header.group);
    log.pieces.erase({header.last.term, header.sequence, key});
    log.size.record_bytes -= header.record_bytes;
  }
  --file_uses_.at(entry.mapped().file).piece_count;
  release_file_if_unused(entry.mapped().file);
}

void WitnessStore::close_file(FileOwner owner) {
  const FileNumber number = open_files_.extract(owner).mapped();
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
  if (pending_imports_.contains(number)) {
    finish_import(number);
  } else {
    unused_names_.push_back(entry.mapped().name);
  }
}

void WitnessStore::report_error(const Status& status) {
  if (!std::exchange(has_failed_, !status.is_ok()) && has_failed_) {
    spdlog::error("the files of the witness logs are inaccessible: {}", status);
  }
}

}  // namespace tessdb

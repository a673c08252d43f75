#include "cluster/durability/data_directory.h"

#include <algorithm>
#include <limits>

#include "cluster/durability/checkpoint_file.h"

namespace tessdb {
namespace {

constexpr Epoch kLastEpoch{std::numeric_limits<std::uint32_t>::max(), 0};

// Returns the epochs that are in both lists, as disjoint ranges in ascending order.
std::vector<EpochRange> intersect_ranges(const std::vector<EpochRange>& left_ranges,
                                         const std::vector<EpochRange>& right_ranges) {
  std::multimap<Epoch, Epoch> overlaps;
  for (const EpochRange& left : left_ranges) {
    for (const EpochRange& right : right_ranges) {
      overlaps.emplace(std::max(left.first, right.first), std::min(left.last, right.last));
    }
  }
  std::vector<EpochRange> ranges;
  for (const auto& [first, last] : overlaps) {
    if (!ranges.empty() && first <= ranges.back().last) {
      ranges.back().last = std::max(ranges.back().last, last);
    } else if (first <= last) {
      ranges.push_back({first, last});
    }
  }
  return ranges;
}

}  // namespace

DataDirectory::DataDirectory(FileSystem& files, const ClusterConfig& config, NodeId node)
    : files_(files),
      settings_(config.durability),
      watermark_file_(files),
      watermark_{.node = node} {}

Result<std::unique_ptr<DataDirectory>> DataDirectory::open(FileSystem& files,
                                                           const ClusterConfig& config,
                                                           NodeId node) {
  std::unique_ptr<DataDirectory> directory(new DataDirectory(files, config, node));
  TESSDB_RETURN_IF_ERROR(directory->load_files());
  return directory;
}

Status DataDirectory::load_files() {
  TESSDB_ASSIGN_OR_RETURN(names, files_.list_files());
  std::vector<std::uint64_t> segments;
  bool has_checkpoints = false;
  for (const std::string& name : names) {
    if (const std::optional<std::uint64_t> segment = parse_segment_name(name)) {
      segments.push_back(*segment);
    } else if (parse_checkpoint_name(name)) {
      has_checkpoints = true;
      TESSDB_RETURN_IF_ERROR(load_checkpoint(name));
    }
  }
  TESSDB_RETURN_IF_ERROR(load_watermark(has_checkpoints || !segments.empty()));
  TESSDB_RETURN_IF_ERROR(load_log(segments));
  return files_.sync_directory();
}

Status DataDirectory::load_watermark(bool has_other_files) {
  TESSDB_ASSIGN_OR_RETURN(record, watermark_file_.read_record());
  if (!record) {
    if (has_other_files) {
      watermark_state_ = WatermarkState::kDamaged;
      damage_.push_back(make_error(ErrorCode::kCorruption, "{}: the file is missing or damaged",
                                   kWatermarkFileName));
    }
    return {};
  }
  if (record->node != watermark_.node) {
    return make_error(ErrorCode::kFailedPrecondition, "{} belongs to node {}; expected node {}",
                      kWatermarkFileName, record->node, watermark_.node);
  }
  watermark_ = *record;
  watermark_state_ = WatermarkState::kValid;
  return watermark_file_.write_record(watermark_);
}

Status DataDirectory::load_checkpoint(const std::string& name) {
  const auto reader = CheckpointReader::open(files_, name);
  if (reader.get_code() == ErrorCode::kCorruption) {
    damage_.push_back(reader.get_status());
    unusable_files_.push_back(name);
    return {};
  }
  TESSDB_RETURN_IF_ERROR(reader.get_status());
  const CheckpointHeader& header = reader->get_header();
  get_images(header.partition).add_checkpoint(header);
  return {};
}

Status DataDirectory::load_log(const std::vector<std::uint64_t>& segments) {
  TESSDB_ASSIGN_OR_RETURN(chain, find_segment_chain(segments));
  const PartitionMap checkpoints_only = partitions_;
  for (const LogOffset& end : chain) {
    Status status = scan_segment(end);
    if (status.get_code() != ErrorCode::kCorruption) {
      TESSDB_RETURN_IF_ERROR(std::move(status));
    } else if (&end != &chain.back()) {
      // The unreadable entries may replace earlier ones, so only later segments can be trusted.
      damage_.push_back(std::move(status));
      partitions_ = checkpoints_only;
    }
  }
  // Invalid data in the last segment is a torn write, unless it is known to have been synced.
  const LogOffset synced_end = watermark_.log_end;
  if (log_end_ < synced_end) {
    damage_.push_back(make_error(ErrorCode::kCorruption,
                                 "the redo log is valid up to segment {} offset {}; expected at "
                                 "least segment {} offset {}",
                                 log_end_.segment, log_end_.offset, synced_end.segment,
                                 synced_end.offset));
  }
  for (const std::uint64_t segment : segments) {
    next_segment_ = std::max(next_segment_, segment + 1);
    if (!segment_sizes_.contains(segment)) {
      unusable_files_.push_back(format_segment_name(segment));
    }
  }
  const std::uint64_t tail_offset = synced_end.segment == log_end_.segment ? synced_end.offset : 0;
  return chain.empty() ? Status() : rewrite_segment_tail(files_, tail_offset, log_end_);
}

Result<std::vector<LogOffset>> DataDirectory::find_segment_chain(
    const std::vector<std::uint64_t>& segments) {
  std::vector<LogOffset> chain;
  LogOffset end{.offset = std::numeric_limits<std::uint64_t>::max()};
  for (auto segment = segments.rbegin(); segment != segments.rend(); ++segment) {
    if (!chain.empty() && *segment != end.segment) {
      continue;
    }
    TESSDB_ASSIGN_OR_RETURN(reader, SegmentReader::open(files_, *segment));
    const Result<SegmentHeader> header = reader.read_header();
    if (header.get_code() != ErrorCode::kCorruption) {
      TESSDB_RETURN_IF_ERROR(header.get_status());
      chain.insert(chain.begin(), {*segment, end.offset});
      end = header->previous_end;
    } else if (!chain.empty()) {
      damage_.push_back(header.get_status());
    }
  }
  return chain;
}

Status DataDirectory::scan_segment(LogOffset end) {
  advance_log_end({end.segment, kDiskBlockSize});
  TESSDB_ASSIGN_OR_RETURN(reader, SegmentReader::open(files_, end.segment));
  if (const auto indexed_entries = reader.read_index(end.offset); indexed_entries.is_ok()) {
    for (const LocatedEntry& located : *indexed_entries) {
      index_entry(located.entry, located.location);
    }
  }
  while (log_end_ < end) {
    TESSDB_ASSIGN_OR_RETURN(located, reader.read_entry(log_end_.offset, settings_.disk_io_bytes));
    index_entry(located.entry, located.location);
  }
  return {};
}

Status DataDirectory::append_entries(std::span<const ByteView> entries) {
  if (!segment_writer_ || log_end_.offset >= settings_.log_segment_bytes) {
    TESSDB_RETURN_IF_ERROR(start_segment());
  }
  const auto locations = segment_writer_->write_batch(entries, settings_.disk_io_bytes);
  if (!locations.is_ok()) {
    segment_writer_.reset();
    return locations.get_status();
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    index_entry(Decoder(entries[index]).read<LogEntry>(), (*locations)[index]);
  }
  return {};
}

Status DataDirectory::start_segment() {
  if (auto full_segment = std::exchange(segment_writer_, std::nullopt)) {
    TESSDB_RETURN_IF_ERROR(full_segment->write_index());
  }
  if (watermark_state_ == WatermarkState::kAbsent) {
    // A log without a watermark file then always means damage.
    TESSDB_RETURN_IF_ERROR(write_watermark({}, {}, {}));
  }
  TESSDB_ASSIGN_OR_RETURN(writer, SegmentWriter::create(files_, next_segment_, {log_end_}));
  ++next_segment_;
  advance_log_end(segment_writer_.emplace(std::move(writer)).get_end());
  return {};
}

void DataDirectory::index_entry(const LogEntry& entry, EntryLocation location) {
  get_images(entry.partition).add_entry(entry, location);
  advance_log_end({location.segment, location.next_offset});
}

void DataDirectory::advance_log_end(LogOffset end) {
  appended_bytes_ += end.offset - std::exchange(segment_sizes_[end.segment], end.offset);
  log_end_ = end;
}

Status DataDirectory::write_watermark(ClusterId cluster_id, Epoch watermark, Term covered_term) {
  if (watermark_.cluster_id != ClusterId{} && watermark_.cluster_id != cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition, "{}: cluster ID is {:016x}; expected {:016x}",
                      kWatermarkFileName, watermark_.cluster_id.value, cluster_id.value);
  }
  const WatermarkRecord record{.cluster_id = cluster_id,
                               .node = watermark_.node,
                               .watermark = std::max(watermark_.watermark, watermark),
                               .covered_term = std::max(watermark_.covered_term, covered_term),
                               .log_end = log_end_,
                               .subscription_epoch = watermark_.subscription_epoch};
  TESSDB_RETURN_IF_ERROR(watermark_file_.write_record(record));
  watermark_ = record;
  watermark_state_ = WatermarkState::kValid;
  return {};
}

std::vector<std::string> DataDirectory::release_obsolete_files(
    Epoch durable_epoch, const std::vector<Epoch>& restart_epochs) {
  std::vector<std::string> names = std::exchange(unusable_files_, {});
  std::uint64_t first_segment = log_end_.segment;
  const std::optional<LogRetention> retention = get_retention();
  for (auto& [partition, images] : partitions_) {
    images.discard_obsolete(durable_epoch, restart_epochs, retention);
    if (!is_stored(partition) && images.get_closed_epoch() < durable_epoch) {
      images.discard_all();
    }
    images.retain_discarded_logs(retention);
    removed_epoch_ = std::max(removed_epoch_, images.get_removed_epoch());
    for (const CheckpointHeader& checkpoint : images.take_discarded_checkpoints()) {
      names.push_back(format_checkpoint_name(partition, checkpoint.id));
    }
    first_segment = std::min(first_segment, images.find_first_segment().value_or(first_segment));
  }
  std::erase_if(partitions_, [&](const auto& entry) {
    return !is_stored(entry.first) && entry.second.is_empty() && !entry.second.has_discarded_logs();
  });
  while (!segment_sizes_.empty() && segment_sizes_.begin()->first < first_segment) {
    names.push_back(format_segment_name(segment_sizes_.begin()->first));
    segment_sizes_.erase(segment_sizes_.begin());
  }
  if (std::ranges::all_of(counted_partitions_, [&](PartitionId partition) {
        return get_images(partition).find_current_range().has_value();
      })) {
    std::ranges::move(std::exchange(discarded_segments_, {}), std::back_inserter(names));
  }
  return names;
}

// A full disk stops all writes, and the command that would drop the consumer. So the log leaves a
// quarter of the disk free. It may always use one quarter, so that other files that fill the disk
// do not end a consumer that lags a little.
std::uint64_t DataDirectory::compute_retention_limit() const {
  const std::optional<DiskSpace> space = files_.measure_space();
  if (!space) {
    return settings_.max_retained_log_bytes;
  }
  std::uint64_t usable_bytes = space->available_bytes;
  for (const auto& [segment, byte_count] : segment_sizes_) {
    usable_bytes += byte_count;
  }
  const std::uint64_t quarter_bytes = space->total_bytes / 4;
  return std::min(settings_.max_retained_log_bytes,
                  std::max(usable_bytes, 2 * quarter_bytes) - quarter_bytes);
}

std::optional<LogRetention> DataDirectory::get_retention() const {
  if (!retained_epoch_) {
    return std::nullopt;
  }
  LogRetention retention{*retained_epoch_, log_end_.segment};
  const std::uint64_t limit_bytes = compute_retention_limit();
  std::uint64_t byte_count = 0;
  for (auto segment = segment_sizes_.rbegin(); segment != segment_sizes_.rend(); ++segment) {
    byte_count += segment->second;
    if (byte_count > limit_bytes) {
      break;
    }
    retention.first_segment = segment->first;
  }
  return retention;
}

std::uint64_t DataDirectory::sum_retained_bytes() const {
  std::uint64_t end_segment = log_end_.segment;
  for (const auto& [partition, images] : partitions_) {
    end_segment = std::min(end_segment, images.find_first_replayed_segment().value_or(end_segment));
  }
  std::uint64_t byte_count = 0;
  for (auto segment = segment_sizes_.begin();
       segment != segment_sizes_.end() && segment->first < end_segment; ++segment) {
    byte_count += segment->second;
  }
  return byte_count;
}

bool DataDirectory::discard_damaged_file(const std::string& name) {
  if (const auto segment = parse_segment_name(name); segment && segment_sizes_.contains(*segment)) {
    if (*segment == log_end_.segment) {
      segment_writer_.reset();
    }
    // As at a start, only later segments can be trusted.
    for (auto& [partition, images] : partitions_) {
      images.discard_segments(*segment);
    }
    while (!segment_sizes_.empty() && segment_sizes_.begin()->first <= *segment) {
      discarded_segments_.push_back(format_segment_name(segment_sizes_.begin()->first));
      segment_sizes_.erase(segment_sizes_.begin());
    }
    return true;
  }
  for (auto& [partition, images] : partitions_) {
    for (const CheckpointHeader& checkpoint : images.list_checkpoints()) {
      if (format_checkpoint_name(partition, checkpoint.id) == name) {
        images.discard_source(checkpoint.image, checkpoint.id);
        return true;
      }
    }
  }
  return false;
}

void DataDirectory::set_stored_partitions(const std::vector<PartitionId>& owned,
                                          const std::vector<PartitionId>& incoming) {
  counted_partitions_ = {owned.begin(), owned.end()};
  uncounted_copies_ = {incoming.begin(), incoming.end()};
  for (const std::vector<PartitionId>* partitions : {&owned, &incoming}) {
    for (const PartitionId partition : *partitions) {
      partitions_.try_emplace(partition);
    }
  }
}

void DataDirectory::count_current_copies(Epoch durable_epoch, Epoch reported_epoch) {
  // After a restart, the files of a partition that was here before must not pass for a new copy.
  reported_epoch = std::max(reported_epoch, watermark_.watermark);
  std::erase_if(uncounted_copies_, [&](PartitionId partition) {
    const std::optional<EpochRange> range = get_images(partition).find_current_range();
    return range && range->contains(durable_epoch) && range->last >= reported_epoch &&
           counted_partitions_.insert(partition).second;
  });
}

DiskSummary DataDirectory::summarize() const {
  std::optional<std::vector<EpochRange>> restorable;
  for (const PartitionId partition : counted_partitions_) {
    const std::vector<EpochRange> ranges = partitions_.at(partition).list_restorable_ranges();
    restorable = intersect_ranges(restorable.value_or(ranges), ranges);
  }
  return {watermark_state_, watermark_.watermark, watermark_.covered_term,
          restorable.value_or(std::vector{EpochRange{Epoch{}, kLastEpoch}})};
}

Epoch DataDirectory::get_closed_epoch() const {
  Epoch closed_epoch = counted_partitions_.empty() ? closing_epoch_ : kLastEpoch;
  for (const PartitionId partition : counted_partitions_) {
    closed_epoch = std::min(closed_epoch, partitions_.at(partition).get_closed_epoch());
  }
  return closed_epoch;
}

std::vector<StoredFile> DataDirectory::list_stored_files() const {
  std::vector<StoredFile> stored_files;
  stored_files.reserve(segment_sizes_.size());
  for (const auto& [segment, size] : segment_sizes_) {
    stored_files.push_back({format_segment_name(segment), segment, size});
  }
  for (const auto& [partition, images] : partitions_) {
    std::ranges::transform(images.list_checkpoints(), std::back_inserter(stored_files),
                           make_stored_file);
  }
  return stored_files;
}

std::uint64_t DataDirectory::sum_file_bytes() const {
  std::uint64_t total_bytes = 0;
  for (const StoredFile& file : list_stored_files()) {
    total_bytes += file.end_offset;
  }
  return total_bytes;
}

}  // namespace tessdb

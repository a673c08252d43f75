#include "cluster/replication/replica_mirror.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "common/streaming_copy.h"

namespace tessdb {

void ReplicaMirror::start_generation(std::uint32_t generation, std::uint32_t partition_count) {
  if (partition_count_ == 0 && actor_.shared_memory != nullptr &&
      actor_.config.durability.max_mirror_bytes > 0) {
    partition_count_ = partition_count;
    worker_.worker_count = actor_.get_worker_count();
    create_file();
  }
  if (std::exchange(worker_.generation, generation) != generation && memory_) {
    publish_worker();
  }
}

void ReplicaMirror::record_epochs(Epoch announced, Epoch durable, TimePoint now) {
  worker_.announced_epoch = announced;
  worker_.durable_epoch = durable;
  if (partition_count_ > 0 && health_.start_check(now)) {
    has_reported_error_ &= !std::exchange(can_grow_, true);
    if (!memory_ || is_mirror_file_lost(*actor_.shared_memory, get_file_name())) {
      create_file();
    } else {
      memory_->mark_unused_memory();
      measure_capacity();
    }
    byte_gauge_.set(memory_ ? static_cast<std::int64_t>(memory_->get_file_bytes()) : 0);
  }
  if (memory_) {
    memory_->release_unused_memory();
    publish_worker();
  }
}

std::string ReplicaMirror::get_file_name() const {
  return format_mirror_name(actor_.incarnation, std::to_string(actor_.get_worker_index()));
}

void ReplicaMirror::create_file() {
  memory_.reset();
  streams_.clear();
  streams_.resize(partition_count_);
  record_bytes_ = incomplete_stream_count_ = 0;
  Result<MirrorMemory> memory =
      MirrorMemory::create(*actor_.shared_memory, get_file_name(), partition_count_,
                           actor_.config.durability.max_mirror_bytes);
  is_new_file_ = memory.is_ok();
  if (memory.is_ok()) {
    memory_.emplace(*std::move(memory));
    measure_capacity();
  } else {
    report_error(memory.get_status());
    update_health();
  }
}

// The workers share the free space.
void ReplicaMirror::measure_capacity() {
  capacity_bytes_ = actor_.config.durability.max_mirror_bytes;
  if (const std::optional<DiskSpace> space = actor_.shared_memory->measure_space()) {
    capacity_bytes_ = std::min(capacity_bytes_, memory_->sum_block_bytes() +
                                                    space->available_bytes / worker_.worker_count);
  }
}

// A log within its share does not wait for the disk of another. The lowest share covers the records
// of the epochs, which no refusal stops.
std::vector<PartitionId> ReplicaMirror::list_full_logs() const {
  const auto log_count = std::ranges::count_if(
      streams_, [](const auto& stream) { return stream != nullptr && stream->has_records; });
  const std::uint64_t share_bytes = std::max<std::uint64_t>(capacity_bytes_ / 4 / log_count, kKiB);
  std::vector<PartitionId> partitions;
  for (PartitionId partition; partition.value < streams_.size(); ++partition.value) {
    const std::unique_ptr<Stream>& stream = streams_[partition.value];
    if (stream != nullptr && stream->published_bytes > share_bytes) {
      partitions.push_back(partition);
    }
  }
  return partitions;
}

void ReplicaMirror::set_dropped_lsn(Stream& stream, Lsn lsn) {
  if (stream.dropped_lsn != lsn) {
    incomplete_stream_count_ += lsn != 0 ? 1 : 0;
    incomplete_stream_count_ -= std::exchange(stream.dropped_lsn, lsn) != 0 ? 1 : 0;
    update_health();
  }
}

void ReplicaMirror::update_health() {
  health_.set_complete(memory_ && incomplete_stream_count_ == 0);
}

// With more views than the slot holds, the reader ignores the file.
void ReplicaMirror::record_views(const std::set<ViewNumber>& views) {
  const std::size_t count = std::min(views.size(), worker_.views.size());
  if (views.size() != worker_.view_count ||
      !std::equal(worker_.views.begin(), worker_.views.begin() + count, views.begin()))
      [[unlikely]] {
    worker_.view_count = static_cast<std::uint32_t>(views.size());
    std::copy_n(views.begin(), count, worker_.views.begin());
    publish_worker();
  }
}

ReplicaMirror::Stream& ReplicaMirror::get_stream(PartitionId partition) {
  std::unique_ptr<Stream>& stream = streams_.at(partition.value);
  if (stream == nullptr) [[unlikely]] {
    stream = std::make_unique<Stream>();
  }
  return *stream;
}

void ReplicaMirror::record_log(PartitionId partition, const LogBuffer& buffer, Lsn base_lsn,
                               Lsn commit_lsn, bool is_witness) {
  Stream& stream = get_stream(partition);
  MirroredLog& replica = stream.replica;
  if (stream.dropped_lsn != 0 && base_lsn >= stream.dropped_lsn) [[unlikely]] {
    set_dropped_lsn(stream, 0);
  }
  const bool is_current = stream.has_records && replica.generation == worker_.generation &&
                          replica.is_witness == is_witness;
  const bool has_base = base_lsn >= buffer.get_base().lsn;
  if (is_current && replica.end.tail == buffer.get_tail() && replica.end.commit_lsn == commit_lsn &&
      (base_lsn <= replica.base.lsn || !has_base)) {
    return;
  }
  if (!is_current || !buffer.contains(replica.end.tail) || base_lsn > replica.end.tail.lsn) {
    restart_stream(stream, has_base ? buffer.get_position(base_lsn) : buffer.get_base());
    set_dropped_lsn(stream, has_base ? 0 : buffer.get_base().lsn);
  }
  if (const Status status = append_records(stream, buffer); !status.is_ok()) [[unlikely]] {
    report_error(status);
    restart_stream(stream, buffer.get_tail());
    set_dropped_lsn(stream, buffer.get_tail().lsn);
  }
  if (has_base && base_lsn > replica.base.lsn) {
    drop_records(stream, buffer, base_lsn);
  }
  stream.has_records = true;
  replica.generation = worker_.generation;
  replica.is_witness = is_witness;
  replica.end.commit_lsn = commit_lsn;
  publish_stream(partition, stream);
}

void ReplicaMirror::record_end(PartitionId partition, std::optional<ReplicaLogEnd> end) {
  if (!memory_) {
    return;
  }
  Stream& stream = get_stream(partition);
  restart_stream(stream, end.value_or(ReplicaLogEnd{}).tail);
  set_dropped_lsn(stream, 0);
  stream.has_records = false;
  stream.replica.generation = end ? worker_.generation : 0;
  stream.replica.is_witness = false;
  stream.replica.end = end.value_or(ReplicaLogEnd{});
  publish_stream(partition, stream);
}

void ReplicaMirror::restart_stream(Stream& stream, LogPosition base) {
  unpublished_free_blocks_.insert(unpublished_free_blocks_.end(), stream.blocks.begin(),
                                  stream.blocks.end());
  stream.blocks.clear();
  stream.replica.first_offset = stream.replica.byte_count = 0;
  stream.replica.base = stream.replica.end.tail = base;
}

void ReplicaMirror::drop_records(Stream& stream, const LogBuffer& buffer, Lsn base_lsn) {
  MirroredLog& replica = stream.replica;
  const std::uint64_t kept_bytes = buffer.count_bytes_after(base_lsn);
  TESSDB_CHECK(kept_bytes <= replica.byte_count, "kept_bytes is {}; expected at most {}",
               kept_bytes, replica.byte_count);
  replica.first_offset += std::exchange(replica.byte_count, kept_bytes) - kept_bytes;
  replica.base = buffer.get_position(base_lsn);
  const std::size_t payload_bytes = memory_->get_layout().get_payload_bytes();
  for (; replica.first_offset >= payload_bytes; replica.first_offset -= payload_bytes) {
    unpublished_free_blocks_.push_back(stream.blocks.front());
    stream.blocks.pop_front();
  }
}

Status ReplicaMirror::append_records(Stream& stream, const LogBuffer& buffer) {
  const LogPosition tail = buffer.get_tail();
  for (Lsn lsn = stream.replica.end.tail.lsn; lsn < tail.lsn;) {
    const RecordRange range = buffer.read(lsn, tail.lsn, std::numeric_limits<std::size_t>::max());
    TESSDB_RETURN_IF_ERROR(append_bytes(stream, range.bytes));
    lsn = range.last_lsn;
  }
  stream.replica.end.tail = tail;
  return {};
}

Result<MirrorMemory::BlockIndex> ReplicaMirror::allocate_block() {
  const std::size_t previous_bytes = memory_->sum_block_bytes();
  const std::size_t max_bytes = is_required_ ? std::numeric_limits<std::size_t>::max()
                                             : actor_.config.durability.max_mirror_bytes;
  Result<MirrorMemory::BlockIndex> block = memory_->allocate_block(can_grow_ ? max_bytes : 0);
  if (memory_->sum_block_bytes() != previous_bytes) {
    measure_capacity();
  }
  return block;
}

// The published slot does not refer to the bytes that this writes.
Status ReplicaMirror::append_bytes(Stream& stream, ByteView bytes) {
  MirroredLog& replica = stream.replica;
  const std::size_t payload_bytes = memory_->get_layout().get_payload_bytes();
  while (!bytes.empty()) {
    std::size_t free_bytes =
        stream.blocks.size() * payload_bytes - replica.first_offset - replica.byte_count;
    if (free_bytes == 0) {
      TESSDB_ASSIGN_OR_RETURN(block, allocate_block());
      if (!stream.blocks.empty()) {
        memory_->get_next_block(stream.blocks.back()) = block;
      }
      stream.blocks.push_back(block);
      free_bytes = payload_bytes;
    }
    const std::size_t size = std::min(bytes.size(), free_bytes);
    char* const destination =
        memory_->get_payload(stream.blocks.back()) + payload_bytes - free_bytes;
    copy_past_cache(destination, bytes.substr(0, size));  // Only a successor reads them.
    bytes.remove_prefix(size);
    replica.byte_count += size;
  }
  return {};
}

void ReplicaMirror::publish_worker() {
  has_changed_ = true;
  if (!is_new_file_) {
    memory_->get_worker_slot().store_value(worker_);
  }
}

void ReplicaMirror::publish_stream(PartitionId partition, Stream& stream) {
  has_changed_ = true;
  record_bytes_ +=
      stream.replica.byte_count - std::exchange(stream.published_bytes, stream.replica.byte_count);
  stream.replica.first_block = stream.blocks.empty() ? 0 : stream.blocks.front();
  memory_->get_replica_slot(partition).store_value(stream.replica);
  for (const MirrorMemory::BlockIndex block : unpublished_free_blocks_) {
    memory_->free_block(block);
  }
  unpublished_free_blocks_.clear();
}

void ReplicaMirror::report_error(const Status& error) {
  overflow_count_.add();
  can_grow_ = false;
  if (!std::exchange(has_reported_error_, true)) {
    spdlog::warn(
        "a crash of all processes of the group could lose commits that are not durable, "
        "because they do not fit in shared memory: {}",
        error);
  }
}

}  // namespace tessdb

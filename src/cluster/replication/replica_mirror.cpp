#include "cluster/replication/replica_mirror.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "common/streaming_copy.h"

namespace tessdb {

void ReplicaMirror::start_generation(std::uint32_t generation, std::uint32_t partition_count) {
  const std::size_t max_bytes = actor_.config.durability.max_mirror_bytes;
  if (!std::exchange(has_started_, true) && actor_.shared_memory != nullptr && max_bytes > 0) {
    Result<MirrorMemory> memory = MirrorMemory::create(
        *actor_.shared_memory,
        format_mirror_name(actor_.incarnation, std::to_string(actor_.get_worker_index())),
        partition_count, max_bytes);
    if (memory.is_ok()) {
      memory_.emplace(*std::move(memory));
      worker_.worker_count = actor_.get_worker_count();
      streams_.resize(partition_count);
    } else {
      report_error(memory.get_status());
    }
  }
  if (memory_ && std::exchange(worker_.generation, generation) != generation) {
    publish_worker();
  }
}

void ReplicaMirror::record_epochs(Epoch announced, Epoch durable, TimePoint now) {
  constexpr Duration kMaintenanceInterval = 500ms;
  if (!memory_) {
    return;
  }
  worker_.announced_epoch = announced;
  worker_.durable_epoch = durable;
  publish_worker();
  if (now >= maintenance_time_) {
    maintenance_time_ = now + kMaintenanceInterval;
    has_reported_error_ &= !std::exchange(can_grow_, true);
    memory_->release_unused_memory();
    byte_gauge_.set(static_cast<std::int64_t>(memory_->get_file_bytes()));
  }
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
  const bool is_current = stream.has_records && replica.generation == worker_.generation &&
                          replica.is_witness == is_witness;
  const bool has_base = base_lsn >= buffer.get_base().lsn;
  if (is_current && replica.end.tail == buffer.get_tail() && replica.end.commit_lsn == commit_lsn &&
      (base_lsn <= replica.base.lsn || !has_base)) {
    return;
  }
  if (!is_current || !buffer.contains(replica.end.tail) || base_lsn > replica.end.tail.lsn) {
    restart_stream(stream, has_base ? buffer.get_position(base_lsn) : buffer.get_base());
  }
  if (const Status status = append_records(stream, buffer); !status.is_ok()) [[unlikely]] {
    report_error(status);
    restart_stream(stream, buffer.get_tail());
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

// The published slot does not refer to the bytes that this writes.
Status ReplicaMirror::append_bytes(Stream& stream, ByteView bytes) {
  MirroredLog& replica = stream.replica;
  const std::size_t payload_bytes = memory_->get_layout().get_payload_bytes();
  while (!bytes.empty()) {
    std::size_t free_bytes =
        stream.blocks.size() * payload_bytes - replica.first_offset - replica.byte_count;
    if (free_bytes == 0) {
      TESSDB_ASSIGN_OR_RETURN(block, memory_->allocate_block(can_grow_));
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
  memory_->get_worker_slot().store_value(worker_);
}

void ReplicaMirror::publish_stream(PartitionId partition, Stream& stream) {
  has_changed_ = true;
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

#include "cluster/replication/mirror_files.h"

#include <charconv>

#include "common/errors.h"

namespace tessdb {
namespace {

// One worker's file, which its writer no longer changes.
class MirrorReader {
 public:
  static std::optional<MirrorReader> open(FileSystem& shared_memory, const std::string& name) {
    Result<std::unique_ptr<File>> file = shared_memory.open_file(name, {});
    if (!file.is_ok()) {
      return std::nullopt;
    }
    MirrorReader reader(std::move(*file));
    reader.layout_ = reader.read_value<MirrorLayout>(0);
    const Result<std::uint64_t> file_bytes = reader.file_->get_size();
    const bool is_valid = reader.layout_.version == MirrorLayout::get_current_version() &&
                          reader.layout_.block_bytes > MirrorLayout::kBlockHeaderBytes &&
                          reader.layout_.partition_count <= UINT16_MAX && file_bytes.is_ok() &&
                          *file_bytes >= reader.layout_.get_block_offset(0);
    reader.file_bytes_ = is_valid ? *file_bytes : 0;
    return is_valid ? std::optional(std::move(reader)) : std::nullopt;
  }

  [[nodiscard]] std::uint32_t get_partition_count() const { return layout_.partition_count; }
  MirroredWorker read_worker() {
    return read_value<MirrorSlot<MirroredWorker>>(MirrorLayout::get_worker_offset()).get_value();
  }
  MirroredLog read_replica(PartitionId partition) {
    const std::size_t offset = MirrorLayout::get_replica_offset(partition.value);
    return partition.value < layout_.partition_count
               ? read_value<MirrorSlot<MirroredLog>>(offset).get_value()
               : MirroredLog{};
  }

  std::optional<std::string> read_records(const MirroredLog& replica) {
    if (replica.byte_count > file_bytes_ || replica.first_offset > layout_.get_payload_bytes()) {
      return std::nullopt;
    }
    std::string records(replica.byte_count, '\0');
    MirrorLayout::BlockIndex block = replica.first_block;
    std::size_t offset = replica.first_offset;
    for (std::span<char> remainder = records; !remainder.empty(); offset = 0) {
      const std::size_t size = std::min(remainder.size(), layout_.get_payload_bytes() - offset);
      const std::size_t block_offset = layout_.get_block_offset(block);
      if (!read_bytes(block_offset + MirrorLayout::kBlockHeaderBytes + offset,
                      remainder.first(size))) {
        return std::nullopt;
      }
      remainder = remainder.subspan(size);
      block = read_value<MirrorLayout::BlockIndex>(block_offset);
    }
    return records;
  }

 private:
  explicit MirrorReader(std::unique_ptr<File> file) : file_(std::move(file)) {}

  bool read_bytes(std::size_t offset, std::span<char> destination) {
    const Result<std::size_t> count = file_->read_at(offset, destination);
    return count.is_ok() && *count == destination.size();
  }
  // Returns T{} after an error.
  template <typename T>
  T read_value(std::size_t offset) {
    std::array<char, sizeof(T)> bytes{};
    return read_bytes(offset, bytes) ? std::bit_cast<T>(bytes) : T{};
  }

  std::unique_ptr<File> file_;
  MirrorLayout layout_;
  std::uint64_t file_bytes_ = 0;
};

std::vector<MirrorReader> open_worker_files(FileSystem& shared_memory, Incarnation writer) {
  const std::string prefix = format_mirror_name(writer, "");
  std::vector<MirrorReader> readers;
  for (const std::string& name : list_mirror_names(shared_memory)) {
    if (auto reader =
            name.starts_with(prefix) ? MirrorReader::open(shared_memory, name) : std::nullopt) {
      readers.push_back(*std::move(reader));
    }
  }
  return readers;
}

bool are_records_consecutive(ByteView records, LogPosition base, LogPosition tail) {
  while (const std::optional<LogRecord> record = consume_log_record(records)) {
    if (record->position.lsn != base.lsn + 1 || record->position.term < base.term) {
      return false;
    }
    base = record->position;
  }
  return records.empty() && base == tail;
}

}  // namespace

std::uint64_t MirrorLayout::get_current_version() {
  return (std::uint64_t{kMirrorFormatVersion} << 32) + get_replica_offset(1);
}

std::string format_mirror_name(Incarnation writer, std::string_view suffix) {
  return fmt::format("{}{:016x}.{}", kMirrorFilePrefix, writer.value, suffix);
}

void remove_mirror_files(FileSystem& shared_memory,
                         const std::function<bool(Incarnation)>& is_obsolete) {
  for (const std::string& name : list_mirror_names(shared_memory)) {
    if (name.starts_with(kMirrorFilePrefix)) {
      Incarnation writer;
      std::from_chars(name.data() + kMirrorFilePrefix.size(), name.data() + name.size(),
                      writer.value, 16);
      if (is_obsolete(writer)) {
        std::ignore = shared_memory.remove_file(name);  // The next process tries again.
      }
    }
  }
}

ExitRecord read_mirrored_ends(FileSystem& shared_memory, Incarnation writer,
                              std::uint32_t generation) {
  ExitRecord record{.incarnations = {writer},
                    .ends = {.generation = generation, .is_mirrored = true}};
  std::vector<MirrorReader> readers = open_worker_files(shared_memory, writer);
  for (MirrorReader& reader : readers) {
    const MirroredWorker worker = reader.read_worker();
    // Without a worker's entries, its witnesses would seem to have acknowledged nothing.
    if (worker.worker_count != readers.size() || worker.generation != generation ||
        worker.view_count > worker.views.size()) {
      return {.incarnations = {writer}};
    }
    record.ends.views.insert(worker.views.begin(), worker.views.begin() + worker.view_count);
    record.announced_epoch = std::max(record.announced_epoch, worker.announced_epoch);
    record.durable_epoch = std::max(record.durable_epoch, worker.durable_epoch);
    for (PartitionId partition; partition.value < reader.get_partition_count(); ++partition.value) {
      const MirroredLog replica = reader.read_replica(partition);
      if (replica.generation == generation && replica.is_witness) {
        record.ends.witnesses[partition] = replica.end.tail;
      } else if (replica.generation == generation) {
        record.ends.replicas[partition] = replica.end;
      }
    }
  }
  return record;
}

bool has_mirrored_records(FileSystem& shared_memory, Incarnation writer) {
  for (MirrorReader& reader : open_worker_files(shared_memory, writer)) {
    for (PartitionId partition; partition.value < reader.get_partition_count(); ++partition.value) {
      if (reader.read_replica(partition).byte_count > 0) {
        return true;
      }
    }
  }
  return false;
}

std::optional<MirroredTail> read_mirrored_tail(FileSystem& shared_memory, Incarnation writer,
                                               PartitionId partition, LogPosition tail) {
  for (MirrorReader& reader : open_worker_files(shared_memory, writer)) {
    const MirroredLog replica = reader.read_replica(partition);
    std::optional<std::string> records = replica.generation != 0 && replica.end.tail == tail
                                             ? reader.read_records(replica)
                                             : std::nullopt;
    if (records && are_records_consecutive(*records, replica.base, tail)) {
      return MirroredTail{{replica.base, *std::move(records), tail.lsn}, replica.end.commit_lsn};
    }
  }
  return std::nullopt;
}

}  // namespace tessdb

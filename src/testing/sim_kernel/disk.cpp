#include "testing/sim_kernel/disk.h"

#include <optional>

#include "common/errors.h"

namespace tessdb::sim {
namespace {

// The unit that a device writes atomically.
constexpr std::size_t kSectorSize = 512;

void overwrite_bytes(std::string& content, std::uint64_t offset, ByteView bytes) {
  content.resize(std::max<std::size_t>(content.size(), offset + bytes.size()));
  bytes.copy(content.data() + offset, bytes.size());
}

Status make_full_error(const std::string& name) {
  return make_error(ErrorCode::kIoError, "{}: no space left on device", name);
}

Status make_missing_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound, "{}: no such file", name);
}

}  // namespace

struct Disk::Inode {
  // A write or, if `bytes` is empty, a change of the size to `offset`.
  struct Change {
    std::uint64_t offset = 0;
    std::string bytes;

    void apply_to(std::string& target) const {
      if (bytes.empty()) {
        target.resize(offset);
      } else {
        overwrite_bytes(target, offset, bytes);
      }
    }
  };

  [[nodiscard]] bool is_unreadable(std::uint64_t offset, std::size_t size) const {
    return unreadable_offset >= offset && unreadable_offset < offset + size;
  }

  void add_change(Change change) {
    change.apply_to(content);
    if (unreadable_offset >= content.size() || is_unreadable(change.offset, change.bytes.size())) {
      unreadable_offset.reset();
    }
    unsynced_changes.push_back(std::move(change));
  }

  void lose_power(Random& random, double keep_probability) {
    for (const Change& change : std::exchange(unsynced_changes, {})) {
      const std::uint64_t end = change.offset + change.bytes.size();
      // The size can reach the disk without the data.
      if ((change.bytes.empty() || end > durable_content.size()) &&
          random.draw_bool(keep_probability)) {
        durable_content.resize(end);
      }
      for (std::uint64_t offset = change.offset; offset < end;) {
        const ByteView sector =
            ByteView(change.bytes)
                .substr(offset - change.offset, kSectorSize - offset % kSectorSize);
        if (random.draw_bool(keep_probability)) {
          overwrite_bytes(durable_content, offset, sector);
        }
        offset += sector.size();
      }
    }
    content = durable_content;
  }

  std::string content;
  std::string durable_content;
  std::vector<Change> unsynced_changes;
  std::optional<std::uint64_t> unreadable_offset;
};

class Disk::MountedFile final : public File {
 public:
  MountedFile(Disk& disk, std::string name, bool is_direct)
      : disk_(disk),
        mount_number_(disk.mount_number_),
        name_(std::move(name)),
        inode_(disk.directory_.at(name_)),
        is_direct_(is_direct) {}

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> destination) override {
    check_alignment(offset, {destination.data(), destination.size()});
    TESSDB_RETURN_IF_ERROR(disk_.begin_operation(mount_number_, DiskOperation::kRead, name_));
    if (inode_->is_unreadable(offset, destination.size())) {
      return make_error(ErrorCode::kIoError, "{}: read failed: input/output error", name_);
    }
    const std::string& content = inode_->content;
    return content.copy(destination.data(), destination.size(),
                        std::min<std::size_t>(offset, content.size()));
  }

  Status write_at(std::uint64_t offset, ByteView bytes) override {
    check_alignment(offset, bytes);
    TESSDB_RETURN_IF_ERROR(disk_.begin_operation(mount_number_, DiskOperation::kWrite, name_));
    Status status;
    if (const std::uint64_t size = inode_->content.size();
        offset + bytes.size() > size &&
        offset + bytes.size() - size > disk_.count_available_bytes()) {
      status = make_full_error(name_);
      bytes =
          bytes.substr(0, disk_.random_.draw_below(bytes.size() + 1) / kSectorSize * kSectorSize);
    }
    if (!bytes.empty()) {
      inode_->add_change({offset, std::string(bytes)});
    }
    return status;
  }

  Status truncate(std::uint64_t size) override {
    TESSDB_RETURN_IF_ERROR(disk_.begin_operation(mount_number_, DiskOperation::kTruncate, name_));
    inode_->add_change({size, {}});
    return {};
  }

  Status sync() override {
    TESSDB_RETURN_IF_ERROR(disk_.begin_operation(mount_number_, DiskOperation::kSync, name_));
    const std::vector<Inode::Change> changes = std::exchange(inode_->unsynced_changes, {});
    if (disk_.conditions_.failing_sync_count > 0) {
      --disk_.conditions_.failing_sync_count;
      return make_error(ErrorCode::kIoError, "{}: sync failed: input/output error", name_);
    }
    for (const Inode::Change& change : changes) {
      change.apply_to(inode_->durable_content);
    }
    return {};
  }

  Result<std::uint64_t> get_size() override { return inode_->content.size(); }

  Result<std::span<char>> resize_mapping(std::size_t size) override {
    TESSDB_RETURN_IF_ERROR(disk_.begin_operation(mount_number_, DiskOperation::kTruncate, name_));
    if (size > inode_->content.size() &&
        size - inode_->content.size() > disk_.count_available_bytes()) {
      return make_full_error(name_);
    }
    inode_->content.resize(size);
    return std::span(inode_->content);
  }

 private:
  void check_alignment(std::uint64_t offset, ByteView bytes) const {
    const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
    TESSDB_CHECK(!is_direct_ || (offset | bytes.size() | address) % kDiskBlockSize == 0,
                 "{}: unaligned direct I/O with offset {}, size {} and address {:#x}", name_,
                 offset, bytes.size(), address);
  }

  Disk& disk_;
  std::uint64_t mount_number_;
  std::string name_;
  std::shared_ptr<Inode> inode_;
  bool is_direct_;
};

class Disk::MountedFileSystem final : public FileSystem {
 public:
  explicit MountedFileSystem(Disk& disk) : disk_(disk), mount_number_(disk.mount_number_) {}

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    TESSDB_RETURN_IF_ERROR(disk_.begin_operation(mount_number_, DiskOperation::kOpen, name));
    if (!disk_.directory_.contains(name)) {
      if (!options.create) {
        return make_missing_error(name);
      }
      if (disk_.count_available_bytes() == 0) {
        return make_full_error(name);
      }
      disk_.change_directory({{}, name, std::make_shared<Inode>()});
    }
    return std::unique_ptr<File>(std::make_unique<MountedFile>(disk_, name, options.direct));
  }

  Result<std::vector<std::string>> list_files() override {
    TESSDB_RETURN_IF_ERROR(disk_.begin_operation(mount_number_, DiskOperation::kList, {}));
    std::vector<std::string> names;
    for (const auto& [name, inode] : disk_.directory_) {
      names.push_back(name);
    }
    return names;
  }

  Status rename_file(const std::string& old_name, const std::string& new_name) override {
    return move_entry(DiskOperation::kRename, old_name, new_name);
  }

  Status remove_file(const std::string& name) override {
    return move_entry(DiskOperation::kRemove, name, {});
  }

  Status sync_directory() override {
    TESSDB_RETURN_IF_ERROR(disk_.begin_operation(mount_number_, DiskOperation::kSyncDirectory, {}));
    disk_.durable_directory_ = disk_.directory_;
    disk_.unsynced_changes_.clear();
    return {};
  }

  std::optional<DiskSpace> measure_space() override {
    return disk_.conditions_.total_bytes ? std::optional(DiskSpace{*disk_.conditions_.total_bytes,
                                                                   disk_.count_available_bytes()})
                                         : std::nullopt;
  }

  FileSystem* get_shared_memory() override {
    if (!shared_memory_ && mount_number_ == disk_.mount_number_) {
      shared_memory_ = disk_.get_shared_memory().mount();
    }
    return shared_memory_.get();
  }

 private:
  Status move_entry(DiskOperation operation, const std::string& old_name,
                    const std::string& new_name) {
    TESSDB_RETURN_IF_ERROR(disk_.begin_operation(mount_number_, operation, old_name));
    const auto entry = disk_.directory_.find(old_name);
    if (entry == disk_.directory_.end()) {
      return make_missing_error(old_name);
    }
    disk_.change_directory({old_name, new_name, entry->second});
    return {};
  }

  Disk& disk_;
  std::uint64_t mount_number_;
  std::unique_ptr<FileSystem> shared_memory_;
};

void Disk::overwrite_file(const std::string& file_name, std::uint64_t offset, ByteView bytes) {
  Inode& inode = *directory_.at(file_name);
  overwrite_bytes(inode.content, offset, bytes);
  overwrite_bytes(inode.durable_content, offset, bytes);
}

void Disk::add_file(const std::string& file_name, const std::string& content) {
  const auto inode = std::make_shared<Inode>(Inode{content, content, {}});
  if (directory_.emplace(file_name, inode).second) {
    durable_directory_[file_name] = inode;
  }
}

void Disk::remove_file(const std::string& file_name) {
  directory_.erase(file_name);
  durable_directory_.erase(file_name);
}

void Disk::make_byte_unreadable(const std::string& file_name, std::uint64_t offset) {
  directory_.at(file_name)->unreadable_offset = offset;
}

void Disk::DirectoryChange::apply_to(Directory& directory) const {
  directory.erase(removed_name);
  if (!added_name.empty()) {
    // If an earlier rename was lost, the inode still has an older name.
    if (!removed_name.empty()) {
      std::erase_if(directory, [this](const auto& entry) { return entry.second == inode; });
    }
    directory[added_name] = inode;
  }
}

Disk::Disk(std::uint64_t seed, BlockFunction block) : random_(seed), block_(std::move(block)) {}

std::unique_ptr<FileSystem> Disk::mount() { return std::make_unique<MountedFileSystem>(*this); }

void Disk::unmount() {
  ++mount_number_;
  if (shared_memory_) {
    shared_memory_->unmount();
  }
}

Disk& Disk::get_shared_memory() {
  if (!shared_memory_) {
    shared_memory_ = std::make_unique<Disk>(/*seed=*/0);
  }
  return *shared_memory_;
}

void Disk::lose_power() { lose_power(random_.draw_element({0.0, 0.3, 0.7, 0.95})); }

void Disk::lose_power(double keep_probability) {
  unmount();
  if (shared_memory_) {
    shared_memory_->set_image({});
  }
  for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (random_.draw_bool(keep_probability)) {
      change.apply_to(durable_directory_);
    }
  }
  directory_ = durable_directory_;
  for (const auto& [name, inode] : directory_) {
    inode->lose_power(random_, keep_probability);
  }
}

std::uint64_t Disk::count_used_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [name, inode] : directory_) {
    byte_count += inode->content.size();
  }
  return byte_count;
}

std::uint64_t Disk::count_available_bytes() const {
  if (conditions_.is_full) {
    return 0;
  }
  return conditions_.total_bytes
             ? *conditions_.total_bytes - std::min(*conditions_.total_bytes, count_used_bytes())
             : std::numeric_limits<std::uint64_t>::max();
}

DiskImage Disk::get_image() const {
  DiskImage image;
  for (const auto& [name, inode] : directory_) {
    image[name] = inode->content;
  }
  return image;
}

DiskImage Disk::get_durable_image() const {
  DiskImage image;
  for (const auto& [name, inode] : durable_directory_) {
    image[name] = inode->durable_content;
  }
  return image;
}

void Disk::remove_files_with_prefix(std::string_view prefix) {
  DiskImage image = get_image();
  std::erase_if(image, [&](const auto& file) { return file.first.starts_with(prefix); });
  set_image(image);
}

void Disk::set_image(const DiskImage& image) {
  unmount();
  if (shared_memory_) {
    shared_memory_->set_image({});
  }
  directory_.clear();
  for (const auto& [name, content] : image) {
    directory_[name] = std::make_shared<Inode>(Inode{content, content, {}});
  }
  durable_directory_ = directory_;
  unsynced_changes_.clear();
}

Status Disk::begin_operation(std::uint64_t mount_number, DiskOperation operation,
                             const std::string& name) {
  if (observer_ && mount_number == mount_number_) {
    Observer{observer_}(operation, name);  // A copy, because the observer may replace itself.
  }
  if (block_ && mount_number == mount_number_) {
    const bool is_sync =
        operation == DiskOperation::kSync || operation == DiskOperation::kSyncDirectory;
    block_(random_.draw_duration(is_sync ? conditions_.sync_latency : conditions_.access_latency),
           conditions_.stalled_until);
  }
  if (mount_number != mount_number_ || conditions_.is_failing) {
    return make_error(ErrorCode::kIoError, "{}: input/output error", name);
  }
  return {};
}

void Disk::change_directory(DirectoryChange change) {
  change.apply_to(directory_);
  unsynced_changes_.push_back(std::move(change));
}

}  // namespace tessdb::sim

#include "io/shared_memory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <atomic>
#include <chrono>

#include "io/posix_file.h"

namespace tessdb {
namespace {

// Starts each file. The kernel sets the change time of a file at each write, and no program can
// choose it. So a copy that is put back has a later one than its header allows.
struct WriterStamp {
  std::uint64_t inode = 0;
  std::int64_t nanoseconds = 0;  // Since 1970. It never decreases, even if the clock is set back.
  // A resize faults pages in, and each fault sets the change time. Under memory pressure that takes
  // any time, and ends with the OOM killer.
  std::uint64_t is_resizing = 0;
};

constexpr std::size_t kStampBytes = 64;
// Covers a writer that is killed between a change and its stamp.
constexpr std::chrono::nanoseconds kMaxStampDelay = std::chrono::milliseconds(250);

class SharedMemoryFile final : public File {
 public:
  SharedMemoryFile(FileDescriptor descriptor, std::string path)
      : file_(std::move(descriptor), std::move(path), /*is_direct=*/false) {}
  ~SharedMemoryFile() override {
    if (!mapping_.empty()) {
      munmap(mapping_.data(), mapping_.size());
    }
  }

  // Makes this process the writer.
  Status map_stamp(const struct stat& attributes) {
    TESSDB_RETURN_IF_ERROR(map_file(kStampBytes, kStampBytes));
    get_stamp().inode = attributes.st_ino;
    update_stamp();
    return {};
  }

  Status check_stamp(const struct stat& attributes) {
    std::array<char, sizeof(WriterStamp)> bytes{};
    TESSDB_RETURN_IF_ERROR(file_.read_at(0, bytes).get_status());
    const auto stamp = std::bit_cast<WriterStamp>(bytes);
    const auto change_time = std::chrono::seconds(attributes.st_ctim.tv_sec) +
                             std::chrono::nanoseconds(attributes.st_ctim.tv_nsec);
    if (stamp.inode == attributes.st_ino &&
        (stamp.is_resizing != 0 || (change_time - kMaxStampDelay).count() <= stamp.nanoseconds)) {
      return {};
    }
    spdlog::warn("ignoring {}: it is a copy, or was changed after its writer had ended",
                 file_.get_path());
    return make_error(ErrorCode::kCorruption, "{} is not as its writer left it", file_.get_path());
  }

  // Calls `change` between two stamps, so that the first covers a kill before the second.
  Status change_file(const auto& change) {
    if (mapping_.empty()) {
      return make_error(ErrorCode::kIoError, "{} is open only for reading", file_.get_path());
    }
    update_stamp();
    Status status = change();
    update_stamp();
    return status;
  }

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> destination) override {
    return file_.read_at(kStampBytes + offset, destination);
  }
  Status write_at(std::uint64_t offset, ByteView bytes) override {
    return change_file([&] { return file_.write_at(kStampBytes + offset, bytes); });
  }
  Status truncate(std::uint64_t size) override {
    return change_file([&] { return file_.truncate(kStampBytes + size); });
  }
  // The page fault of a store also sets the change time.
  Status sync() override {
    if (!mapping_.empty()) {
      update_stamp();
    }
    return {};
  }
  Result<std::uint64_t> get_size() override {
    TESSDB_ASSIGN_OR_RETURN(size, file_.get_size());
    return size - std::min<std::uint64_t>(size, kStampBytes);
  }
  Result<std::span<char>> resize_mapping(std::size_t size) override {
    // The mapping extends beyond the end of the file, because each change of the address space
    // stops the page faults of all threads and interrupts their CPUs (journal/disk_limit.md).
    constexpr std::size_t kMinMappingBytes = 128 * kMiB;
    const std::size_t file_bytes = kStampBytes + size;
    TESSDB_RETURN_IF_ERROR(change_file([&] {
      get_stamp().is_resizing = 1;
      Status status = map_file(file_bytes, std::max(2 * file_bytes, kMinMappingBytes));
      update_stamp();
      get_stamp().is_resizing = 0;
      return status;
    }));
    return mapping_.subspan(kStampBytes, size);
  }

 private:
  WriterStamp& get_stamp() { return *reinterpret_cast<WriterStamp*>(mapping_.data()); }

  void update_stamp() {
    const std::chrono::nanoseconds time = std::chrono::system_clock::now().time_since_epoch();
    get_stamp().nanoseconds = std::max(get_stamp().nanoseconds, time.count());
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  // Maps the first `size` bytes, in at least `address_bytes` of address space. A store to a page
  // without reserved space would raise SIGBUS on a full file system.
  Status map_file(std::size_t size, std::size_t address_bytes) {
    const int descriptor = file_.get_descriptor();
    if (size > used_bytes_ && fallocate(descriptor, 0, used_bytes_, size - used_bytes_) != 0) {
      return make_system_error("reserve space for", file_.get_path());
    }
    if (size > mapping_.size()) {
      void* address =
          mmap(nullptr, address_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
      if (address == MAP_FAILED) {
        return make_system_error("map", file_.get_path());
      }
      if (!mapping_.empty()) {
        munmap(mapping_.data(), mapping_.size());
      }
      mapping_ = {static_cast<char*>(address), address_bytes};
    }
    if (size < used_bytes_) {
      std::ignore = file_.truncate(size);  // After an error, the file only keeps unused space.
    } else {
      // One call is cheaper than a fault for each page, which is the fallback.
      const std::size_t offset = used_bytes_ - used_bytes_ % sysconf(_SC_PAGESIZE);
      madvise(mapping_.data() + offset, size - offset, MADV_POPULATE_WRITE);
    }
    used_bytes_ = size;
    return {};
  }

  PosixFile file_;
  std::span<char> mapping_;     // Empty unless this process is the writer.
  std::size_t used_bytes_ = 0;  // Of `mapping_`.
};

class SharedMemoryFileSystem final : public FileSystem {
 public:
  SharedMemoryFileSystem(std::string prefix, uid_t owner)
      : prefix_(std::move(prefix)), owner_(owner) {}

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    TESSDB_ASSIGN_OR_RETURN(
        file, open_path(get_path(name), options.create ? O_RDWR | O_CREAT : O_RDONLY));
    return std::unique_ptr<File>(std::move(file));
  }

  Result<std::vector<std::string>> list_files() override {
    TESSDB_ASSIGN_OR_RETURN(names, list_regular_files(kDirectory));
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix_); });
    for (std::string& name : names) {
      name.erase(0, prefix_.size());
    }
    return names;
  }

  // A rename sets the change time.
  Status rename_file(const std::string& old_name, const std::string& new_name) override {
    const std::string old_path = get_path(old_name);
    const std::string new_path = get_path(new_name);
    TESSDB_ASSIGN_OR_RETURN(file, open_path(old_path, O_RDWR));
    return file->change_file([&] {
      return rename(old_path.c_str(), new_path.c_str()) == 0
                 ? Status()
                 : make_system_error("rename", old_path);
    });
  }

  Status remove_file(const std::string& name) override {
    const std::string path = get_path(name);
    return unlink(path.c_str()) == 0 ? Status() : make_system_error("remove", path);
  }

  Status sync_directory() override { return {}; }

  // A tmpfs without a limit has no blocks.
  std::optional<DiskSpace> measure_space() override {
    struct statvfs space {};
    if (statvfs(kDirectory, &space) != 0 || space.f_blocks == 0) {
      return std::nullopt;
    }
    return DiskSpace{space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize};
  }

 private:
  static constexpr const char* kDirectory = "/dev/shm";

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return fmt::format("{}/{}{}", kDirectory, prefix_, name);
  }

  [[nodiscard]] Result<std::unique_ptr<SharedMemoryFile>> open_path(const std::string& path,
                                                                    int flags) const {
    FileDescriptor descriptor(
        open(path.c_str(), flags | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
    struct stat attributes {};
    if (!descriptor.is_open() || fstat(descriptor.get(), &attributes) != 0) {
      return make_system_error("open", path);
    }
    // Every user can create files there. The owner of the directory could change its data anyway.
    if (attributes.st_uid != geteuid() && attributes.st_uid != owner_) {
      return make_error(ErrorCode::kIoError, "{} belongs to user {}; expected user {}", path,
                        attributes.st_uid, geteuid());
    }
    auto file = std::make_unique<SharedMemoryFile>(std::move(descriptor), path);
    TESSDB_RETURN_IF_ERROR(flags == O_RDONLY ? file->check_stamp(attributes)
                                             : file->map_stamp(attributes));
    return file;
  }

  std::string prefix_;
  uid_t owner_;  // Of the data directory.
};

}  // namespace

std::unique_ptr<FileSystem> open_shared_memory(const struct stat& directory) {
  return std::make_unique<SharedMemoryFileSystem>(
      fmt::format("tessdb-{}-{}.", directory.st_dev, directory.st_ino), directory.st_uid);
}

}  // namespace tessdb

#include "io/shared_memory_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/statvfs.h>

#include <atomic>
#include <chrono>

#include "common/errors.h"
#include "common/ids.h"
#include "io/exit_mark.h"

namespace tessdb {
namespace {

// Starts each file. The kernel sets the change time of a file at each write, and no program can
// choose it. So a copy that is put back has a later one than its header allows.
//
// On a disk that time proves nothing, because a store can end after a stall of any length. There
// the modification time of the empty file in /dev/shm repeats `nanoseconds`, which a copy lacks.
struct WriterStamp {
  std::uint64_t inode = 0;       // 0 in /dev/shm while the OverflowDirectory has the contents.
  std::int64_t nanoseconds = 0;  // Since 1970. It never decreases, even if the clock is set back.
  // Set during each system call that changes the file in /dev/shm. A resize faults pages in, and
  // each fault sets the change time. Under memory pressure that takes any time, and ends with the
  // OOM killer.
  std::uint64_t is_resizing = 0;
  ExitMark exit_mark;
};

constexpr std::size_t kStampBytes = 64;
static_assert(sizeof(WriterStamp) <= kStampBytes);
// Covers a writer that is killed between a change and its stamp.
constexpr std::chrono::nanoseconds kMaxStampDelay = std::chrono::milliseconds(250);
constexpr std::chrono::nanoseconds kReturnCheckInterval = std::chrono::seconds(1);

std::int64_t read_stamp_time() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

Result<WriterStamp> read_stamp(PosixFile& file) {
  std::array<char, sizeof(WriterStamp)> bytes{};
  TESSDB_RETURN_IF_ERROR(file.read_at(0, bytes).get_status());
  return std::bit_cast<WriterStamp>(bytes);
}

Result<struct stat> read_attributes(const PosixFile& file) {
  struct stat attributes {};
  if (fstat(file.get_descriptor(), &attributes) != 0) {
    return make_system_error("get the attributes of", file.get_path());
  }
  return attributes;
}

std::chrono::nanoseconds measure_delay(const WriterStamp& stamp, const timespec& time) {
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::nanoseconds(time.tv_nsec - stamp.nanoseconds);
}

// `file` has the contents. It is `memory_file` unless they have overflowed.
Status check_stamp(PosixFile& file, const PosixFile& memory_file) {
  TESSDB_ASSIGN_OR_RETURN(stamp, read_stamp(file));
  TESSDB_ASSIGN_OR_RETURN(attributes, read_attributes(file));
  TESSDB_ASSIGN_OR_RETURN(memory_attributes, read_attributes(memory_file));
  const auto delay = measure_delay(stamp, memory_attributes.st_ctim);
  const bool has_later_stamp = &file != &memory_file && stamp.is_resizing == 0 &&
                               measure_delay(stamp, memory_attributes.st_mtim).count() > 0;
  // Only the contents at the writer's end can have a change that it did not live to stamp.
  const bool may_lack_stamp = !is_armed_by_other_process(stamp.exit_mark) &&
                              (stamp.is_resizing != 0 || delay <= kMaxStampDelay);
  if (stamp.inode == attributes.st_ino && !has_later_stamp &&
      (delay.count() <= 0 || may_lack_stamp)) {
    return {};
  }
  spdlog::warn("ignoring {}: it is a copy, or was changed after its writer had ended",
               file.get_path());
  return make_error(ErrorCode::kCorruption, "{} is not as its writer left it", file.get_path());
}

// The stamp comes last, so a reader uses `target` only if it is whole. Call finish_change next.
Status copy_contents(PosixFile& source, PosixFile& target, const WriterStamp& previous) {
  TESSDB_ASSIGN_OR_RETURN(size, source.get_size());
  std::string buffer(std::min<std::uint64_t>(size, kMiB), '\0');
  for (std::uint64_t offset = kStampBytes; offset < size; offset += buffer.size()) {
    TESSDB_ASSIGN_OR_RETURN(count, source.read_at(offset, buffer));
    TESSDB_RETURN_IF_ERROR(target.write_at(offset, ByteView(buffer).substr(0, count)));
  }
  TESSDB_ASSIGN_OR_RETURN(attributes, read_attributes(target));
  const WriterStamp stamp{attributes.st_ino, std::max(previous.nanoseconds, read_stamp_time()),
                          /*is_resizing=*/1};
  std::array<char, kStampBytes> bytes{};
  std::memcpy(bytes.data(), &stamp, sizeof(stamp));
  return target.write_at(0, {bytes.data(), bytes.size()});
}

class SharedMemoryFile final : public File {
 public:
  SharedMemoryFile(std::unique_ptr<PosixFile> file, ino_t inode,
                   std::shared_ptr<OverflowDirectory> overflow)
      : memory_file_(std::move(file)), inode_(inode), overflow_(std::move(overflow)) {}
  ~SharedMemoryFile() override {
    unmap_file();
    overflow_->add_writers(is_writer_ && overflow_file_ ? -1 : 0);
  }

  Status open_contents(int flags) {
    if (overflow_->is_present()) {
      TESSDB_ASSIGN_OR_RETURN(stamp, read_stamp(*memory_file_));
      if (stamp.inode == 0) {
        auto file = overflow_->open_file(inode_, flags & O_ACCMODE);
        if (file.get_code() != ErrorCode::kNotFound) {
          TESSDB_RETURN_IF_ERROR(file.get_status());
          overflow_file_ = *std::move(file);
        }
      }
    }
    if (flags == O_RDONLY) {
      return check_stamp(get_file(), *memory_file_);
    }
    is_writer_ = (flags & O_CREAT) != 0;
    overflow_->add_writers(is_writer_ && overflow_file_ ? 1 : 0);
    TESSDB_RETURN_IF_ERROR(retry_in_overflow([&] { return map_file(kStampBytes, kStampBytes); }));
    if (!overflow_file_) {
      get_stamp().inode = inode_;
    }
    if (is_writer_) {
      finish_change();
    } else {
      begin_change();  // The caller renames the file, and then calls sync.
    }
    return {};
  }

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> destination) override {
    return get_file().read_at(kStampBytes + offset, destination);
  }
  Status write_at(std::uint64_t offset, ByteView bytes) override {
    return change_file([&] { return get_file().write_at(kStampBytes + offset, bytes); });
  }
  Status truncate(std::uint64_t size) override {
    return change_file([&] { return get_file().truncate(kStampBytes + size); });
  }
  // The page fault of a store also sets the change time.
  Status sync() override {
    if (mapping_.empty()) {
      return {};
    }
    finish_change();
    if (overflow_file_ && is_writer_ && get_stamp().nanoseconds >= return_check_time_)
        [[unlikely]] {
      return_check_time_ = get_stamp().nanoseconds + kReturnCheckInterval.count();
      return_to_memory();
      finish_change();
    }
    return {};
  }
  Result<std::uint64_t> get_size() override {
    TESSDB_ASSIGN_OR_RETURN(size, get_file().get_size());
    return size - std::min<std::uint64_t>(size, kStampBytes);
  }
  Result<std::span<char>> resize_mapping(std::size_t size) override {
    // The mapping extends beyond the end of the file, because each change of the address space
    // stops the page faults of all threads and interrupts their CPUs (journal/disk_limit.md).
    constexpr std::size_t kMinMappingBytes = 128 * kMiB;
    const std::size_t file_bytes = kStampBytes + size;
    TESSDB_RETURN_IF_ERROR(change_file(
        [&] { return map_file(file_bytes, std::max(2 * file_bytes, kMinMappingBytes)); }));
    return mapping_.subspan(kStampBytes, size);
  }

 private:
  PosixFile& get_file() { return overflow_file_ ? *overflow_file_ : *memory_file_; }
  WriterStamp& get_stamp() { return *reinterpret_cast<WriterStamp*>(mapping_.data()); }

  void update_stamp() {
    get_stamp().nanoseconds = std::max(get_stamp().nanoseconds, read_stamp_time());
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  // Until finish_change, a reader accepts any times of the file in /dev/shm.
  void begin_change() {
    get_stamp().is_resizing = 1;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  void finish_change() {
    update_stamp();
    if (overflow_file_) [[unlikely]] {
      publish_stamp();
    }
    get_stamp().is_resizing = 0;
  }

  // Sets the modification time in /dev/shm, and with it the change time. So the stamp must be
  // recent, although its store may have waited for the disk.
  void publish_stamp() {
    const auto is_recent = [&] {
      return read_stamp_time() - get_stamp().nanoseconds <= kMaxStampDelay.count() / 2;
    };
    while (true) {
      const std::int64_t time = get_stamp().nanoseconds;
      const std::array<timespec, 2> times{
          {{0, UTIME_OMIT}, {time / std::nano::den, time % std::nano::den}}};
      if (is_recent()) {
        futimens(memory_file_->get_descriptor(), times.data());  // An error rejects no contents.
        if (is_recent()) {
          return;
        }
      }
      update_stamp();
    }
  }

  Status change_file(const auto& change) {
    if (mapping_.empty()) {
      return make_error(ErrorCode::kIoError, "{} is open only for reading",
                        memory_file_->get_path());
    }
    return retry_in_overflow([&] {
      if (!overflow_file_) {
        begin_change();
      }
      Status status = change();
      finish_change();
      return status;
    });
  }

  Status retry_in_overflow(const auto& change) {
    Status status = change();
    if (status.is_ok() || overflow_file_ || !is_writer_) [[likely]] {
      return status;
    }
    if (const Status move_status = move_to_overflow(); !move_status.is_ok()) {
      overflow_->remove_file(inode_);
      return make_error(status.get_code(), "{}; {}", status, move_status);
    }
    return change();
  }

  // The truncation hands over to the new file, so a kill at any time leaves one that is current.
  Status move_to_overflow() {
    TESSDB_ASSIGN_OR_RETURN(file, overflow_->create_file(inode_));
    const WriterStamp no_stamp;
    TESSDB_RETURN_IF_ERROR(
        copy_contents(*memory_file_, *file, mapping_.empty() ? no_stamp : get_stamp()));
    overflow_file_ = std::move(file);
    overflow_->add_writers(1);
    remap_file();
    const Status status = memory_file_->truncate(0);
    TESSDB_CHECK(status.is_ok(), "{}", status);
    return {};
  }

  void return_to_memory() {
    struct statvfs space {};
    if (fstatvfs(memory_file_->get_descriptor(), &space) != 0 ||
        space.f_bavail * space.f_frsize < 2 * used_bytes_ + kMiB) {
      return;
    }
    begin_change();
    if (!copy_contents(*overflow_file_, *memory_file_, get_stamp()).is_ok()) {
      std::ignore = memory_file_->truncate(0);  // It has no stamp either way.
      return;
    }
    overflow_file_.reset();
    overflow_->add_writers(-1);
    remap_file();
    populate_pages(0, used_bytes_);
    overflow_->remove_file(inode_);
  }

  // Maps the current file at the same address.
  void remap_file() {
    if (mapping_.empty()) {
      return;
    }
    disarm_exit_mark(get_stamp().exit_mark);
    const void* address = mmap(mapping_.data(), mapping_.size(), PROT_READ | PROT_WRITE,
                               MAP_SHARED | MAP_FIXED, get_file().get_descriptor(), 0);
    TESSDB_CHECK(address != MAP_FAILED, "{}", make_system_error("map", get_file().get_path()));
    arm_stamp();
  }

  // One call is cheaper than a fault for each page, which is the fallback and sets the change time.
  void populate_pages(std::size_t begin, std::size_t end) {
    begin -= begin % sysconf(_SC_PAGESIZE);
    madvise(mapping_.data() + begin, end - begin, MADV_POPULATE_WRITE);
  }

  // On a disk, the kernel's store at the exit could fault, and so set the change time.
  void arm_stamp() {
    if (is_writer_ && !overflow_file_) {
      arm_exit_mark(get_stamp().exit_mark);
    }
  }

  void unmap_file() {
    if (!mapping_.empty()) {
      disarm_exit_mark(get_stamp().exit_mark);
      munmap(mapping_.data(), mapping_.size());
    }
  }

  // Maps the first `size` bytes, in at least `address_bytes` of address space. A store to a page
  // without reserved space would raise SIGBUS on a full file system.
  Status map_file(std::size_t size, std::size_t address_bytes) {
    PosixFile& file = get_file();
    const int descriptor = file.get_descriptor();
    if (size > used_bytes_) {
      if (errno = posix_fallocate(descriptor, used_bytes_, size - used_bytes_); errno != 0) {
        return make_system_error("reserve space for", file.get_path());
      }
    }
    const bool needs_mapping = size > mapping_.size();
    if (needs_mapping) {
      void* address =
          mmap(nullptr, address_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
      if (address == MAP_FAILED) {
        return make_system_error("map", file.get_path());
      }
      unmap_file();
      mapping_ = {static_cast<char*>(address), address_bytes};
      arm_stamp();
    }
    if (size < used_bytes_) {
      std::ignore = file.truncate(size);  // After an error, the file only keeps unused space.
    } else {
      populate_pages(needs_mapping ? 0 : used_bytes_, size);
    }
    used_bytes_ = size;
    return {};
  }

  std::unique_ptr<PosixFile> memory_file_;
  ino_t inode_;  // Of `memory_file_`.
  std::shared_ptr<OverflowDirectory> overflow_;
  std::unique_ptr<PosixFile> overflow_file_;  // If not null, it has the contents.
  bool is_writer_ = false;                    // False if the file is open only for its stamp.
  std::span<char> mapping_;                   // Empty if the file is open only for reading.
  std::size_t used_bytes_ = 0;                // Of `mapping_`.
  std::int64_t return_check_time_ = 0;
};

}  // namespace

Result<std::unique_ptr<File>> open_shared_memory_file(std::unique_ptr<PosixFile> file,
                                                      const struct stat& attributes, int flags,
                                                      std::shared_ptr<OverflowDirectory> overflow) {
  auto result =
      std::make_unique<SharedMemoryFile>(std::move(file), attributes.st_ino, std::move(overflow));
  TESSDB_RETURN_IF_ERROR(result->open_contents(flags));
  return std::unique_ptr<File>(std::move(result));
}

}  // namespace tessdb

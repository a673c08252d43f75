#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/file_system.h"
#include "testing/sim_kernel/random.h"

namespace tessdb::sim {

enum class DiskOperation : std::uint8_t {
  kOpen,
  kList,
  kRead,
  kWrite,
  kTruncate,
  kSync,
  kRename,
  kRemove,
  kSyncDirectory,
};

// May be changed at any time.
struct DiskConditions {
  DurationRange access_latency{5us, 100us};
  DurationRange sync_latency{100us, 2ms};
  TimePoint stalled_until;  // No call that starts earlier completes before this time.
  bool is_full = false;     // Creating or growing a file fails.
  bool is_failing = false;  // Every call fails.
  // The next syncs of files fail. As on Linux, the affected writes stay readable and no later sync
  // makes them durable.
  std::uint32_t failing_sync_count = 0;
  // The disk is full while its files have this size. Without it, its size is unknown.
  std::optional<std::uint64_t> total_bytes;
};

// File contents by name.
using DiskImage = std::map<std::string, std::string>;

// The data directory of one machine, with its page cache. It outlives the machine's processes.
class Disk {
 public:
  // Blocks the calling thread for `latency`, and at least until `earliest_completion`.
  using BlockFunction = std::function<void(Duration latency, TimePoint earliest_completion)>;
  // Called when a call starts, before its latency. It may crash the process or cut the power.
  using Observer = std::function<void(DiskOperation, const std::string& file_name)>;

  // Without `block`, calls complete immediately.
  explicit Disk(std::uint64_t seed, BlockFunction block = nullptr);

  // Returns a file system that works until the next unmount or lose_power. From then on its calls,
  // including those in progress, fail without an effect.
  std::unique_ptr<FileSystem> mount();
  // Models the end of the process: unsynced writes stay in the page cache.
  void unmount();
  // Keeps a random subset of the unsynced sectors and directory changes.
  void lose_power();
  // Keeps each of them with `keep_probability`.
  void lose_power(double keep_probability);

  // Returns what a reader would see, and what is certain to survive a power loss.
  [[nodiscard]] DiskImage get_image() const;
  [[nodiscard]] DiskImage get_durable_image() const;
  // Unmounts and replaces all files, which models an empty, old or damaged disk.
  void set_image(const DiskImage& image);
  void remove_files_with_prefix(std::string_view prefix);
  // Both change a file durably while it may be open. Precondition: the file exists.
  void overwrite_file(const std::string& file_name, std::uint64_t offset, ByteView bytes);
  void add_file(const std::string& file_name, const std::string& content);  // Unless it exists.
  void remove_file(const std::string& file_name);
  // Makes every read of that byte fail until it is overwritten. Precondition: the file exists.
  void make_byte_unreadable(const std::string& file_name, std::uint64_t offset);

  // Returns what backs FileSystem::get_shared_memory. Both lose_power and set_image empty it.
  Disk& get_shared_memory();
  [[nodiscard]] std::uint64_t count_used_bytes() const;
  DiskConditions& get_conditions() { return conditions_; }
  void set_observer(Observer observer) { observer_ = std::move(observer); }

 private:
  struct Inode;
  class MountedFile;
  class MountedFileSystem;
  using Directory = std::map<std::string, std::shared_ptr<Inode>>;

  // An atomic creation, removal or rename. An unused name is empty.
  struct DirectoryChange {
    std::string removed_name;
    std::string added_name;
    std::shared_ptr<Inode> inode;

    void apply_to(Directory& directory) const;
  };

  // Waits for the operation's latency. An error means that the operation must have no effect.
  Status begin_operation(std::uint64_t mount_number, DiskOperation operation,
                         const std::string& name);
  void change_directory(DirectoryChange change);
  [[nodiscard]] std::uint64_t count_available_bytes() const;

  Random random_;
  BlockFunction block_;
  Observer observer_;
  DiskConditions conditions_;
  std::uint64_t mount_number_ = 0;
  Directory directory_;
  Directory durable_directory_;
  std::vector<DirectoryChange> unsynced_changes_;
  std::unique_ptr<Disk> shared_memory_;
};

}  // namespace tessdb::sim

#pragma once

// What all files in FileSystem::get_shared_memory have in common: their writer checks them, creates
// them again, and reports the time in which they are incomplete.

#include "common/file_system.h"
#include "protocol/actor.h"

namespace tessdb {

// Raise it when the previous release could not read the files. Until then, either release takes
// over after a crash of the other.
inline constexpr std::uint16_t kMirrorFormatVersion = 5;

// The number of the process's mirrors that lack state which only its memory has. `/ready`, `tessdb
// status` and the alert all read this gauge.
inline constexpr std::string_view kIncompleteMirrorsGauge = "incomplete_mirrors";
inline constexpr std::string_view kIncompleteMirrorReason =
    "/dev/shm has no room for what a crash of this process would lose";

// One mirror's part of kIncompleteMirrorsGauge, and the schedule of its checks.
class MirrorHealth {
 public:
  explicit MirrorHealth(MetricRegistry& metrics)
      : gauge_(metrics.get_gauge(kIncompleteMirrorsGauge,
                                 "Files in shared memory that lack what a crash would lose")) {}

  // Returns true if that has changed.
  bool set_complete(bool is_complete) {
    if (std::exchange(is_complete_, is_complete) == is_complete) {
      return false;
    }
    gauge_.add(is_complete ? -1 : 1);
    return true;
  }
  [[nodiscard]] bool is_complete() const { return is_complete_; }

  // Returns true once in each interval. The writer then replaces a file that is not usable.
  bool start_check(TimePoint now) {
    constexpr Duration kCheckInterval = 500ms;
    if (now < check_time_) {
      return false;
    }
    check_time_ = now + kCheckInterval;
    return true;
  }
  [[nodiscard]] TimePoint get_check_time() const { return check_time_; }

 private:
  Metric& gauge_;
  bool is_complete_ = true;
  TimePoint check_time_ = TimePoint::min();
};

// Returns true if the file `name` is missing, or a successor would reject it.
bool is_mirror_file_lost(FileSystem& shared_memory, const std::string& name);

// Creates or replaces the file `name` atomically. After an error, the previous file remains.
Status replace_mirror_file(FileSystem& shared_memory, const std::string& name, ByteView contents);

Result<std::string> read_mirror_file(FileSystem& shared_memory, const std::string& name);

// Returns no names after an error.
std::vector<std::string> list_mirror_names(FileSystem& shared_memory);

inline constexpr std::string_view kPartialMirrorSuffix = ".partial";

}  // namespace tessdb

#pragma once

// The list of an archive's files. Only what it lists counts, so a crash leaves no partial file.

#include <filesystem>
#include <optional>
#include <vector>

#include "tessdb/ids.h"
#include "tessdb/value.h"

namespace tessdb::transfer {

// A backup has this name until the index lists it.
inline constexpr std::string_view kRunningBackupName = "backup-next";

// The end of an epoch.
struct ArchivePoint {
  [[nodiscard]] Timestamp get_time() const {
    return Timestamp(std::chrono::microseconds(microseconds));
  }

  Epoch epoch;
  std::int64_t microseconds = 0;  // Since 1970.
};

// Returns "epoch EPOCH (TIME)".
std::string format_point(const ArchivePoint& point);

// A file with all changes after `start_epoch`, up to `end`.
struct ArchivedSegment {
  static constexpr bool kIsExtensible = true;
  [[nodiscard]] std::string get_file_name() const { return "changes-" + to_string(start_epoch); }

  Epoch start_epoch;
  ArchivePoint end;
  std::uint64_t byte_count = 0;  // The file may be longer.
};

struct ArchivedBackup {
  static constexpr bool kIsExtensible = true;
  [[nodiscard]] std::string get_file_name() const { return "backup-" + to_string(point.epoch); }

  ArchivePoint point;
  // The changes after this epoch have all writes of the tables that are staged at `point`.
  Epoch stream_epoch;
  bool has_file = true;                      // Otherwise the cluster had no table.
  std::vector<std::string> staged_tables{};  // Those of which the file has the rows.
};

// Consecutive points between which the cluster's clock has gone back, or far ahead as in an outage.
struct ClockStep {
  ArchivePoint before;
  ArchivePoint after;
};

// The points that can be restored without a gap.
struct ArchiveRange {
  ArchivePoint first;
  ArchivePoint last;
};

std::string format_ranges(const std::vector<ArchiveRange>& ranges);

struct ArchiveIndex {
  static constexpr bool kIsExtensible = true;

  // Returns the consecutive segments from the one that has the changes after `epoch`.
  [[nodiscard]] std::vector<ArchivedSegment> list_segments_after(Epoch epoch) const;
  [[nodiscard]] std::vector<ArchiveRange> list_ranges() const;
  // Keeps what is needed to restore every point from `time` on. Returns true if it moves
  // anything to `unlisted_files`.
  bool remove_expired_files(Timestamp time);

  std::uint64_t sequence = 0;  // Increases with each write.
  std::string subscription;
  // The last segment ends at the subscription's position. Otherwise a gap follows it.
  bool is_following = false;
  std::vector<ArchivedSegment> segments{};  // Both are in ascending order.
  std::vector<ArchivedBackup> backups{};
  // The names of files that the archive is about to list, or has given up. It removes only those
  // and its temporary files, because an operator's file can have a name of the same form.
  std::vector<std::string> unlisted_files{};
  std::vector<ClockStep> clock_steps{};  // In the order of their epochs.
};

// Returns the newer of the two copies that is intact, or kNotFound if neither exists.
Result<ArchiveIndex> read_archive_index(const std::filesystem::path& directory);
// Increments the sequence, and durably replaces both copies.
Status write_archive_index(const std::filesystem::path& directory, ArchiveIndex& index);
// Returns true if an archive can have created a file of this name, other than its index.
bool is_archive_data_file(std::string_view name);
// Returns true for what an interrupted backup or write_archive_index leaves.
bool is_temporary_archive_file(std::string_view name);

}  // namespace tessdb::transfer

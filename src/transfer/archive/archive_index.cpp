#include "transfer/archive/archive_index.h"

#include "common/durable_file.h"
#include "common/errors.h"
#include "common/ids.h"
#include "protocol/codec.h"
#include "transfer/block_file.h"
#include "transfer/value_text.h"

namespace tessdb::transfer {
namespace {

constexpr std::string_view kIndexMagic = "TESSDBAI";
constexpr std::uint32_t kIndexVersion = 1;
constexpr std::array kIndexFileNames = {"index", "index.copy"};

Result<ArchiveIndex> read_index_file(const std::filesystem::path& path) {
  TESSDB_ASSIGN_OR_RETURN(file, InputFile::open(path));
  BlockReader reader(file, "archive index");
  TESSDB_RETURN_IF_ERROR(reader.read_signature(kIndexMagic, kIndexVersion).get_status());
  TESSDB_ASSIGN_OR_RETURN(payload, reader.read_payload());
  std::optional<ArchiveIndex> index = decode<ArchiveIndex>(payload);
  if (!index) {
    return reader.make_corruption_error("the block is malformed");
  }
  return *std::move(index);
}

}  // namespace

std::string format_point(const ArchivePoint& point) {
  Buffer time;
  append_value_text(time, point.get_time());
  return fmt::format("epoch {} ({})", point.epoch, time.get_view());
}

std::string format_ranges(const std::vector<ArchiveRange>& ranges) {
  std::string text;
  for (const ArchiveRange& range : ranges) {
    text += fmt::format("{}{} to {}", text.empty() ? "" : ", and ", format_point(range.first),
                        format_point(range.last));
  }
  return text.empty() ? "no backup yet" : text;
}

std::vector<ArchivedSegment> ArchiveIndex::list_segments_after(Epoch epoch) const {
  auto segment = std::ranges::upper_bound(segments, epoch, {}, &ArchivedSegment::start_epoch);
  if (segment == segments.begin() || std::prev(segment)->end.epoch < epoch) {
    return {};
  }
  std::vector<ArchivedSegment> chain{*std::prev(segment)};
  for (; segment != segments.end() && segment->start_epoch == chain.back().end.epoch; ++segment) {
    chain.push_back(*segment);
  }
  return chain;
}

std::vector<ArchiveRange> ArchiveIndex::list_ranges() const {
  std::vector<ArchiveRange> ranges;
  for (const ArchivedBackup& backup : backups) {
    if (ranges.empty() || ranges.back().last.epoch < backup.point.epoch) {
      if (const auto chain = list_segments_after(backup.stream_epoch); !chain.empty()) {
        ranges.push_back({backup.point, chain.back().end});
      }
    }
  }
  return ranges;
}

bool ArchiveIndex::remove_expired_files(Timestamp time) {
  const std::size_t file_count = backups.size() + segments.size();
  while (backups.size() > 1 && backups[1].point.get_time() <= time) {
    unlisted_files.push_back(backups.front().get_file_name());
    backups.erase(backups.begin());
  }
  if (!backups.empty() && !segments.empty()) {
    const Epoch needed_epoch =
        std::ranges::min(backups, {}, &ArchivedBackup::stream_epoch).stream_epoch;
    while (segments.size() > 1 && segments.front().end.epoch <= needed_epoch) {
      unlisted_files.push_back(segments.front().get_file_name());
      segments.erase(segments.begin());
    }
    std::erase_if(clock_steps,
                  [&](const ClockStep& step) { return step.after.epoch < needed_epoch; });
  }
  return backups.size() + segments.size() < file_count;
}

Result<ArchiveIndex> read_archive_index(const std::filesystem::path& directory) {
  Result<ArchiveIndex> first = read_index_file(directory / kIndexFileNames[0]);
  Result<ArchiveIndex> second = read_index_file(directory / kIndexFileNames[1]);
  if (first.is_ok() || second.is_ok()) {
    return first.is_ok() && (!second.is_ok() || first->sequence >= second->sequence) ? first
                                                                                     : second;
  }
  if (first.get_code() == ErrorCode::kNotFound && second.get_code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound, "{} is not an archive: it has no file '{}'",
                      directory.string(), kIndexFileNames[0]);
  }
  return make_error(ErrorCode::kCorruption, "{}; {}; each backup file can still be restored",
                    first.get_status().get_message(), second.get_status().get_message());
}

Status write_archive_index(const std::filesystem::path& directory, ArchiveIndex& index) {
  ++index.sequence;
  const std::string payload = encode_to_string(index);
  std::uint64_t checksum = 0;
  const std::string content = encode_signature(kIndexMagic, kIndexVersion) +
                              encode_block_header(payload, checksum) + payload;
  for (const char* name : kIndexFileNames) {
    TESSDB_RETURN_IF_ERROR(replace_file(directory / name, content, 0600));
  }
  return {};
}

bool is_temporary_archive_file(std::string_view name) {
  const std::string_view final_name = name.substr(0, name.find(".partial-"));
  return final_name == kRunningBackupName ||
         (final_name != name && std::ranges::count(kIndexFileNames, final_name) > 0);
}

bool is_archive_data_file(std::string_view name) {
  name = name.substr(0, name.find(".partial-"));
  const auto is_named_by_epoch = [&](std::string_view prefix) {
    return name.starts_with(prefix) && parse_epoch(name.substr(prefix.size())).is_ok();
  };
  return name == kRunningBackupName || is_named_by_epoch("changes-") ||
         is_named_by_epoch("backup-");
}

}  // namespace tessdb::transfer

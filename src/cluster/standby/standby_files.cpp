#include "cluster/standby/standby_files.h"

#include <spdlog/spdlog.h>

#include "cluster/durability/file_format.h"
#include "cluster/standby/standby_view.h"

namespace tessdb {
namespace {

struct DescriptionFile {
  static constexpr std::string_view kMagic = "tessdb-standby";
  static constexpr const char* kName = "standby";
  StandbyDescription description;
  PendingReset reset = PendingReset::kNone;
};

struct VoteFile {
  static constexpr std::string_view kMagic = "tessdb-standby-vote";
  static constexpr const char* kName = "standby_vote";
  StandbyVote vote;
};

template <typename Contents>
Status replace_standby_file(FileSystem& files, const Contents& contents) {
  const std::string partial_name = fmt::format("{}.partial", Contents::kName);
  TESSDB_ASSIGN_OR_RETURN(file, files.open_file(partial_name, {.create = true, .direct = true}));
  ChunkWriter writer(*file, 0, 0);
  writer.append_chunk(encode_file_header(contents), /*is_padded=*/true);
  TESSDB_RETURN_IF_ERROR(writer.write_blocks());
  TESSDB_RETURN_IF_ERROR(file->sync());
  TESSDB_RETURN_IF_ERROR(files.rename_file(partial_name, Contents::kName));
  return files.sync_directory();
}

template <typename Contents>
Result<std::optional<Contents>> read_standby_file(FileSystem& files) {
  Result<ChunkReader> reader = ChunkReader::open(files, Contents::kName, 0);
  if (reader.get_code() == ErrorCode::kCorruption) {
    return std::optional<Contents>();
  }
  TESSDB_RETURN_IF_ERROR(reader.get_status());
  Result<Contents> contents = read_file_header<Contents>(*reader);
  if (contents.get_code() == ErrorCode::kCorruption) {
    spdlog::error("ignoring a damaged file: {}", contents.get_status());
    return std::optional<Contents>();
  }
  TESSDB_RETURN_IF_ERROR(contents.get_status());
  return std::optional(*std::move(contents));
}

bool is_removed_by_reset(std::string_view name, PendingReset reset) {
  return name.starts_with("voter.") || name.starts_with("witness.") ||
         (reset == PendingReset::kAllData &&
          (name == kWatermarkFileName || name == "cluster_users" || parse_segment_name(name) ||
           name.starts_with("checkpoint-")));
}

Status complete_reset(FileSystem& files, DescriptionFile& file) {
  TESSDB_ASSIGN_OR_RETURN(names, files.list_files());
  for (const std::string& name : names) {
    if (is_removed_by_reset(name, file.reset)) {
      TESSDB_RETURN_IF_ERROR(files.remove_file(name));
    }
  }
  if (FileSystem* memory = files.get_shared_memory()) {
    TESSDB_ASSIGN_OR_RETURN(mirror_names, memory->list_files());
    for (const std::string& name : mirror_names) {
      TESSDB_RETURN_IF_ERROR(memory->remove_file(name));
    }
  }
  TESSDB_RETURN_IF_ERROR(replace_standby_file(files, VoteFile{{file.description.pairing}}));
  file.reset = PendingReset::kNone;
  return replace_standby_file(files, file);
}

Status save_standby_files(FileSystem& files, const SaveStandbyFiles& request) {
  if (const std::optional<StandbyDescription>& description = request.contents.description) {
    TESSDB_RETURN_IF_ERROR(
        replace_standby_file(files, DescriptionFile{*description, request.reset}));
  }
  const std::optional<StandbyVote>& vote = request.contents.vote;
  return vote ? replace_standby_file(files, VoteFile{*vote}) : Status();
}

}  // namespace

Result<StandbyFiles> prepare_standby_files(FileSystem& files) {
  TESSDB_ASSIGN_OR_RETURN(file, read_standby_file<DescriptionFile>(files));
  if (!file || !is_well_formed(file->description)) {
    return StandbyFiles{};
  }
  // The previous process may have ended between a rename and the sync of the directory.
  TESSDB_RETURN_IF_ERROR(files.sync_directory());
  if (file->reset != PendingReset::kNone) {
    TESSDB_RETURN_IF_ERROR(complete_reset(files, *file));
  }
  TESSDB_ASSIGN_OR_RETURN(vote_file, read_standby_file<VoteFile>(files));
  StandbyFiles contents{file->description};
  if (vote_file && vote_file->vote.pairing == file->description.pairing) {
    contents.vote = vote_file->vote;
  }
  return contents;
}

void StandbyFileStore::handle_message(const Message& message, TimePoint /*now*/) {
  dispatch_message<SaveStandbyFiles>(message, [&](const SaveStandbyFiles& request) {
    transport_.send(message.sender, StandbyFilesSaved{save_standby_files(files_, request)});
  });
}

}  // namespace tessdb

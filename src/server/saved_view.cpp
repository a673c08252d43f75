#include "server/saved_view.h"

#include "cluster/membership/voter_file.h"
#include "config/text_file.h"

namespace tessdb {

std::optional<View> read_saved_view(const std::filesystem::path& data_directory) {
  VoterRecord newest;
  for (std::size_t index = 0; index < kVoterFileCount; ++index) {
    const Result<std::string> contents =
        read_text_file(data_directory / get_voter_file_name(index));
    const Result<VoterRecord> record =
        contents.is_ok() ? decode_voter_file(*contents) : contents.get_status();
    if (record.is_ok() && record->sequence > newest.sequence) {
      newest = *record;
    }
  }
  return newest.state.chosen ? std::optional(newest.state.chosen->view) : std::nullopt;
}

}  // namespace tessdb

#include "cluster/membership/voter_store.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/vote_mirror.h"
#include "common/errors.h"
#include "common/unreadable_blocks.h"

namespace tessdb {

VoterStore::VoterStore(const ActorContext& context, FileSystem& file_system,
                       FormatUpgrader upgrader)
    : context_(context), file_system_(file_system), upgrader_(upgrader) {}

void VoterStore::handle_message(const Message& message, TimePoint /*now*/) {
  dispatch_message<LoadVoterState>(message, [&](const LoadVoterState&) {
    Result<VoterState> state = load_state();
    context_.transport.send(
        message.sender,
        VoterStateLoaded{state.get_status(),
                         state.is_ok() ? recover_mirrored_state(context_, *state) : VoterState{}});
  });
  dispatch_message<SaveVoterState>(message, [&](SaveVoterState& request) {
    const Status status = save_state(std::move(request.state));
    context_.transport.send(message.sender, VoterStateSaved{status});
    if (status.is_ok()) {
      remove_mirrors_if_changed();
    }
  });
}

TimePoint VoterStore::poll(TimePoint now) {
  if (now < next_check_time_) {
    return next_check_time_;
  }
  if (saved_state_) {
    const std::string file_name = get_voter_file_name(sequence_ % files_.size());
    const ErrorCode code = read_record(file_name).get_code();
    if (code == ErrorCode::kNotFound || code == ErrorCode::kCorruption) {
      files_ = {};
      spdlog::error("{} is missing or damaged; saving the voter state again: {}", file_name,
                    save_state(*saved_state_));
    }
  }
  next_check_time_ = now + context_.config.durability.disk_timeout;
  return next_check_time_;
}

void VoterStore::remove_mirrors_if_changed() {
  const VoterState& state = saved_state_.value();
  if (std::exchange(mirror_writers_, state.exit_record.incarnations) !=
      state.exit_record.incarnations) {
    remove_obsolete_mirrors(context_, state);
  }
}

Result<VoterState> VoterStore::load_state() {
  VoterRecord newest;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    Result<VoterRecord> record = read_record(get_voter_file_name(index));
    if (record.is_ok()) {
      TESSDB_RETURN_IF_ERROR(check_identity(*record));
      if (record->sequence > newest.sequence) {
        newest = std::move(*record);
      }
    } else if (record.get_code() == ErrorCode::kCorruption) {
      spdlog::warn("ignoring {}: {}", get_voter_file_name(index), record.get_status());
      context_.metrics
          .get_counter("damaged_voter_files_total", "Voter state files that were torn or damaged")
          .add();
    } else if (record.get_code() != ErrorCode::kNotFound) {
      return record.get_status();
    }
  }
  // The previous process may have written this record without syncing it. It must be durable
  // before the other file is overwritten.
  if (newest.sequence > 0) {
    sequence_ = newest.sequence - 1;
    TESSDB_RETURN_IF_ERROR(save_state(newest.state));
  }
  return std::move(newest.state);
}

Result<VoterRecord> VoterStore::read_record(const std::string& file_name) {
  TESSDB_ASSIGN_OR_RETURN(file, file_system_.open_file(file_name, {}));
  TESSDB_ASSIGN_OR_RETURN(size, file->get_size());
  std::string contents(std::min<std::uint64_t>(size, kMaxNodePayloadSize), '\0');
  TESSDB_ASSIGN_OR_RETURN(read_size, read_or_detect_damage(file_system_, *file, 0, contents));
  return decode_voter_file(ByteView(contents).substr(0, read_size), upgrader_);
}

Status VoterStore::check_identity(const VoterRecord& record) const {
  const std::string& directory = context_.config.get_process(context_.self.node).data_directory;
  if (record.node != context_.self.node) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "data_directory {} belongs to node {}; expected node {}", directory,
                      record.node, context_.self.node);
  }
  return record.state.chosen ? check_compatibility(record.state.chosen->view, context_.self.node)
                             : Status();
}

// After a failure the next call rewrites the same file completely, so a retry never relies on pages
// that a failed sync has dropped.
Status VoterStore::save_state(VoterState state) {
  const VoterRecord record{sequence_ + 1, context_.self.node, std::move(state)};
  const std::size_t index = record.sequence % files_.size();
  if (files_[index] == nullptr) {
    TESSDB_ASSIGN_OR_RETURN(file,
                            file_system_.open_file(get_voter_file_name(index), {.create = true}));
    TESSDB_RETURN_IF_ERROR(file_system_.sync_directory());
    files_[index] = std::move(file);
  }
  // After an error the file is opened again, and created if it was deleted.
  std::unique_ptr<File> file = std::move(files_[index]);
  TESSDB_RETURN_IF_ERROR(file->write_at(0, encode_voter_file(record)));
  TESSDB_RETURN_IF_ERROR(file->sync());
  files_[index] = std::move(file);
  saved_state_ = record.state;
  sequence_ = record.sequence;
  return {};
}

}  // namespace tessdb

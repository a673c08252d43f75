#include "cluster/membership/vote_mirror.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/quorum.h"
#include "cluster/replication/mirror_files.h"
#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::string_view kVoteSuffix = "votes";

Result<VoterRecord> read_vote_mirror(FileSystem& files, Incarnation writer) {
  TESSDB_ASSIGN_OR_RETURN(contents,
                          read_mirror_file(files, format_mirror_name(writer, kVoteSuffix)));
  return decode_voter_file(contents, refuse_format_upgrade);
}

// A node of a group without partitions has only witness logs.
std::size_t count_logs(const ExitRecord& record) {
  return record.ends.replicas.size() + record.ends.witnesses.size();
}

// Returns true if `earlier` has the last records of a replica that `writer` was still restoring.
bool has_missing_tail(FileSystem& files, Incarnation earlier, Incarnation writer,
                      const LogEnds& ends) {
  return std::ranges::any_of(ends.replicas, [&](const auto& entry) {
    const auto has_records = [&](Incarnation process) {
      const auto tail = read_mirrored_tail(files, process, entry.first, entry.second.tail);
      return tail && !tail->piece.records.empty();
    };
    return has_records(earlier) && !has_records(writer);
  });
}

}  // namespace

void VoteMirror::write_state(const VoterState& state) {
  if (!is_enabled()) {
    return;
  }
  FileSystem& files = *context_.shared_memory;
  const std::string name = format_mirror_name(context_.incarnation, kVoteSuffix);
  const std::string contents = encode_voter_file({0, context_.self.node, state});
  Status status = replace_mirror_file(files, name, contents);
  if (!status.is_ok() && has_file_) {
    // A successor would trust the outdated file.
    if (const Status removal = files.remove_file(name);
        !removal.is_ok() && removal.get_code() != ErrorCode::kNotFound) {
      return context_.process.request_exit(removal);
    }
    status = replace_mirror_file(files, name, contents);  // It may fit in the freed space.
  }
  has_file_ = status.is_ok();
  if (health_.set_complete(has_file_) && !has_file_) {
    spdlog::warn(
        "a crash of all processes of the group could lose commits that are not durable, "
        "because the voter state does not fit in shared memory: {}",
        status);
  }
}

void VoteMirror::repair_file(const VoterState& state, TimePoint now) {
  if (is_enabled() && health_.start_check(now) &&
      (!has_file_ || is_mirror_file_lost(*context_.shared_memory,
                                         format_mirror_name(context_.incarnation, kVoteSuffix)))) {
    write_state(state);
  }
}

VoterState recover_mirrored_state(const ActorContext& context, VoterState saved) {
  if (context.shared_memory == nullptr || saved.incarnations.empty()) {
    return saved;
  }
  // The mirror of an earlier process would lack the votes of its successors.
  const Incarnation writer = saved.incarnations.back();
  Result<VoterRecord> mirror = read_vote_mirror(*context.shared_memory, writer);
  if (!mirror.is_ok() || mirror->node != context.self.node || !mirror->state.chosen) {
    return saved;
  }
  VoterState& state = mirror->state;
  const View& view = state.chosen.value().view;
  if (context.self.node == kArbitratorId) {
    // Its votes are complete, but its logs may not be, so it counts as after a cluster stop.
    state.watermark = std::max(state.watermark, saved.watermark);
    // A view that this state lacks may list any of them.
    std::erase_if(state.mirrored_incarnations, [&](Incarnation incarnation) {
      return std::ranges::count(state.incarnations, incarnation) == 0;
    });
    state.mirrored_incarnations.push_back(writer);
    return state;
  }
  ExitRecord& record = state.exit_record;
  if (state.stopped_incarnation == writer || record.covers(writer)) {
    // An exit that succeeds removes the mirror, so this one has failed or was interrupted.
    record.ends.is_mirrored = true;
    return state;
  }
  // While the view lists a predecessor, its successor acknowledges nothing.
  if (const Member* listed = find_member(view, context.self.node);
      listed != nullptr && record.covers(listed->incarnation)) {
    record.incarnations.push_back(writer);
    return state;
  }
  // A learner still has its predecessors' record, although a view may have admitted it.
  ExitRecord mirrored = read_mirrored_ends(*context.shared_memory, writer, view.get_generation());
  spdlog::info("the last process has crashed; shared memory has the ends of {} of its logs",
               count_logs(mirrored));
  if (count_logs(mirrored) == 0) {
    return record.incarnations.empty() ? saved : state;
  }
  // The files of the others are then removed, so that a crash loop does not fill shared memory.
  const Member* voter = find_voter(view, context.self.node);
  std::erase_if(record.incarnations, [&](Incarnation earlier) {
    return (voter == nullptr || voter->incarnation != earlier) &&
           !has_missing_tail(*context.shared_memory, earlier, writer, mirrored.ends);
  });
  mirrored.incarnations.insert(mirrored.incarnations.begin(), record.incarnations.begin(),
                               record.incarnations.end());
  record = std::move(mirrored);
  return state;
}

void remove_obsolete_mirrors(const ActorContext& context, const VoterState& saved) {
  if (context.shared_memory != nullptr) {
    remove_mirror_files(*context.shared_memory, [&](Incarnation writer) {
      return writer != context.incarnation && !saved.exit_record.covers(writer);
    });
  }
}

}  // namespace tessdb

#include "cluster/membership/vote_mirror.h"

#include <spdlog/spdlog.h>

#include "cluster/replication/mirror_files.h"
#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::string_view kVoteSuffix = "votes";

Status replace_file(FileSystem& files, const std::string& name, ByteView contents) {
  const std::string partial_name = name + ".partial";
  TESSDB_ASSIGN_OR_RETURN(file, files.open_file(partial_name, {.create = true}));
  TESSDB_RETURN_IF_ERROR(file->write_at(0, contents));
  return files.rename_file(partial_name, name);
}

Result<VoterRecord> read_vote_mirror(FileSystem& files, Incarnation writer) {
  TESSDB_ASSIGN_OR_RETURN(file, files.open_file(format_mirror_name(writer, kVoteSuffix), {}));
  TESSDB_ASSIGN_OR_RETURN(size, file->get_size());
  std::string contents(std::min<std::uint64_t>(size, kMaxNodePayloadSize), '\0');
  TESSDB_RETURN_IF_ERROR(file->read_at(0, contents).get_status());
  return decode_voter_file(contents, refuse_format_upgrade);
}

}  // namespace

void write_vote_mirror(const ActorContext& context, const VoterState& state) {
  if (context.shared_memory == nullptr || context.config.durability.max_mirror_bytes == 0) {
    return;
  }
  const std::string name = format_mirror_name(context.incarnation, kVoteSuffix);
  const Status status =
      replace_file(*context.shared_memory, name, encode_voter_file({0, context.self.node, state}));
  if (status.is_ok()) {
    return;
  }
  const Status removal = context.shared_memory->remove_file(name);
  if (removal.is_ok()) {
    spdlog::warn(
        "a crash of all processes of the group could lose commits that are not durable, "
        "because the voter state does not fit in shared memory: {}",
        status);
  } else if (removal.get_code() != ErrorCode::kNotFound) {
    context.process.request_exit(removal);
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
    if (state.stopped_incarnation != view.arbitrator.incarnation) {
      state.stopped_incarnation = writer;
    }
    return state;
  }
  ExitRecord& record = state.exit_record;
  if (state.stopped_incarnation == writer || record.covers(writer)) {
    return state;  // The crash has interrupted an exit.
  }
  if (record.incarnations.empty()) {
    record = read_mirrored_ends(*context.shared_memory, writer, view.get_generation());
    // A node of a group without partitions has only witness logs.
    const std::size_t log_count = record.ends.replicas.size() + record.ends.witnesses.size();
    spdlog::info("the last process has crashed; shared memory has the ends of {} of its logs",
                 log_count);
    return log_count == 0 ? saved : state;
  }
  // While the view lists a predecessor, its successor acknowledges nothing.
  if (const Member* listed = find_member(view, context.self.node);
      listed != nullptr && record.covers(listed->incarnation)) {
    record.incarnations.push_back(writer);
  }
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

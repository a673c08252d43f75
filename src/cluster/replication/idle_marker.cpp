#include "cluster/replication/idle_marker.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::string_view kIdleMarkerPrefix = "idle.";

std::string format_idle_marker_prefix(Incarnation incarnation) {
  return fmt::format("{}{:016x}.", kIdleMarkerPrefix, incarnation.value);
}

// The file contains the first view in which its writer was idle.
Result<std::optional<ViewNumber>> read_idle_marker(FileSystem& files, const std::string& name) {
  TESSDB_ASSIGN_OR_RETURN(file, files.open_file(name, {}));
  TESSDB_ASSIGN_OR_RETURN(size, file->get_size());
  std::string bytes(size, '\0');
  TESSDB_RETURN_IF_ERROR(file->read_at(0, bytes).get_status());
  return decode<ViewNumber>(bytes);
}

}  // namespace

bool is_idle_marker(const std::string& name) { return name.starts_with(kIdleMarkerPrefix); }

// With another worker count, a worker has other partitions.
std::string IdleMarker::format_name(Incarnation incarnation) const {
  return fmt::format("{}{}.{}", format_idle_marker_prefix(incarnation),
                     context_.actor.get_worker_index(), context_.actor.get_worker_count());
}

void IdleMarker::install_view() {
  const View& view = context_.view;
  if (context_.shared_memory == nullptr || view.arbitrator != context_.get_self()) {
    return;
  }
  if (!std::exchange(is_admitted_, true)) {
    remove_earlier_files();
  }
  if (std::ranges::any_of(view.groups, [&](const GroupView& group) {
        return contains_member(group.list_log_holders(), view.arbitrator);
      })) {
    remove_file();
  } else if (!std::exchange(has_file_, true)) {
    if (const Status status = create_file(); !status.is_ok()) {
      spdlog::warn("cannot record that the arbitrator holds no log: {}", status);
      remove_file();
    }
  }
}

Status IdleMarker::create_file() {
  TESSDB_ASSIGN_OR_RETURN(file, context_.shared_memory->open_file(
                                    format_name(context_.actor.incarnation), {.create = true}));
  return file->write_at(0, encode_to_string(context_.view.number));
}

void IdleMarker::remove_file() {
  if (std::exchange(has_file_, false)) {
    const std::string name = format_name(context_.actor.incarnation);
    const Status status = context_.shared_memory->remove_file(name);
    TESSDB_CHECK(status.is_ok() || !read_idle_marker(*context_.shared_memory, name).is_ok(), "{}",
                 status);
  }
}

void IdleMarker::remove_earlier_files() {
  const Result<std::vector<std::string>> names = context_.shared_memory->list_files();
  if (!names.is_ok()) {
    return;
  }
  for (const std::string& name : *names) {
    if (is_idle_marker(name) &&
        !name.starts_with(format_idle_marker_prefix(context_.actor.incarnation))) {
      std::ignore = context_.shared_memory->remove_file(name);
    }
  }
}

bool IdleMarker::was_predecessor_idle(const GroupView& group) const {
  if (context_.shared_memory == nullptr) {
    return false;
  }
  const Result<std::optional<ViewNumber>> first_view =
      read_idle_marker(*context_.shared_memory, format_name(context_.view.arbitrator.incarnation));
  return first_view.is_ok() && first_view->has_value() &&
         std::ranges::all_of(group.list_witness_sets(), [&](const WitnessSet& set) {
           return *first_view < set.term || !contains_member(set.members, context_.view.arbitrator);
         });
}

}  // namespace tessdb

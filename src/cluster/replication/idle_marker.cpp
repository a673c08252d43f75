#include "cluster/replication/idle_marker.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::string_view kIdleMarkerPrefix = "idle.";

std::string format_idle_marker_prefix(Incarnation incarnation) {
  return fmt::format("{}{:016x}.", kIdleMarkerPrefix, incarnation.value);
}

using FirstIdleViews = std::vector<std::optional<ViewNumber>>;

Result<std::optional<FirstIdleViews>> read_idle_marker(FileSystem& files, const std::string& name) {
  TESSDB_ASSIGN_OR_RETURN(file, files.open_file(name, {}));
  TESSDB_ASSIGN_OR_RETURN(size, file->get_size());
  std::string bytes(size, '\0');
  TESSDB_RETURN_IF_ERROR(file->read_at(0, bytes).get_status());
  return decode<FirstIdleViews>(bytes);
}

}  // namespace

bool is_idle_marker(const std::string& name) { return name.starts_with(kIdleMarkerPrefix); }

// With another worker count, a worker has other partitions.
std::string IdleMarker::format_name(Incarnation incarnation) const {
  return fmt::format("{}{}.{}", format_idle_marker_prefix(incarnation),
                     context_.actor.get_worker_index(), context_.actor.get_worker_count());
}

std::string IdleMarker::format_admission_marker_name(Incarnation incarnation,
                                                     Incarnation replaced) const {
  return fmt::format("{}.replaces.{:016x}", format_name(incarnation), replaced.value);
}

void IdleMarker::update_admission_marker() {
  std::string name = format_admission_marker_name(context_.actor.incarnation,
                                                  context_.view.arbitrator.incarnation);
  if (is_admitted_ || name == admission_marker_name_) {
    return;
  }
  remove_admission_marker();
  admission_marker_name_ = std::move(name);
  if (const auto file = context_.shared_memory->open_file(admission_marker_name_, {.create = true});
      !file.is_ok()) {
    spdlog::warn("cannot record that the arbitrator is not admitted: {}", file.get_status());
  }
}

void IdleMarker::remove_admission_marker() {
  if (const std::string name = std::exchange(admission_marker_name_, {}); !name.empty()) {
    const Status status = context_.shared_memory->remove_file(name);
    TESSDB_CHECK(status.is_ok() || !context_.shared_memory->open_file(name, {}).is_ok(), "{}",
                 status);
  }
}

bool IdleMarker::has_predecessor_missed_admission(Incarnation replaced) const {
  const std::string name =
      format_admission_marker_name(context_.view.arbitrator.incarnation, replaced);
  return context_.shared_memory != nullptr && context_.shared_memory->open_file(name, {}).is_ok();
}

void IdleMarker::update_file(bool should_remove_held_groups) {
  const View& view = context_.view;
  if (context_.shared_memory == nullptr || context_.actor.self.node != kArbitratorId) {
    return;
  }
  if (view.arbitrator != context_.get_self()) {
    return update_admission_marker();
  }
  if (should_remove_held_groups && !std::exchange(is_admitted_, true)) {
    remove_admission_marker();
    remove_earlier_files();
  }
  FirstIdleViews first_views = first_idle_views_;
  first_views.resize(view.groups.size());
  for (std::size_t index = 0; index < view.groups.size(); ++index) {
    if (!contains_member(view.groups[index].list_log_holders(), view.arbitrator)) {
      first_views[index] = first_views[index].value_or(view.number);
    } else if (should_remove_held_groups) {
      first_views[index].reset();
    }
  }
  if (first_views == first_idle_views_) {
    return;
  }
  if (std::ranges::none_of(first_views, [](const auto& first) { return first.has_value(); })) {
    return remove_file();
  }
  first_idle_views_ = std::move(first_views);
  has_file_ = true;
  if (const Status status = replace_file(); !status.is_ok()) {
    spdlog::warn("cannot record that the arbitrator holds no log of some groups: {}", status);
    remove_file();
  }
}

Status IdleMarker::replace_file() {
  FileSystem& files = *context_.shared_memory;
  const std::string name = format_name(context_.actor.incarnation);
  const std::string partial_name = name + ".partial";
  std::ignore = files.remove_file(partial_name);  // An earlier error may have left it.
  TESSDB_ASSIGN_OR_RETURN(file, files.open_file(partial_name, {.create = true}));
  TESSDB_RETURN_IF_ERROR(file->write_at(0, encode_to_string(first_idle_views_)));
  return files.rename_file(partial_name, name);
}

void IdleMarker::remove_file() {
  remove_admission_marker();
  first_idle_views_.clear();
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

bool IdleMarker::was_predecessor_idle(GroupId group_id) const {
  if (context_.shared_memory == nullptr) {
    return false;
  }
  const Result<std::optional<FirstIdleViews>> marker =
      read_idle_marker(*context_.shared_memory, format_name(context_.view.arbitrator.incarnation));
  if (!marker.is_ok()) {
    return false;
  }
  const FirstIdleViews first_views = marker->value_or(FirstIdleViews{});
  const std::optional<ViewNumber> first_view =
      group_id.value < first_views.size() ? first_views[group_id.value] : std::nullopt;
  const GroupView& group = context_.view.groups[group_id.value];
  return first_view.has_value() &&
         std::ranges::all_of(group.list_witness_sets(), [&](const WitnessSet& set) {
           return *first_view < set.term || !contains_member(set.members, context_.view.arbitrator);
         });
}

}  // namespace tessdb

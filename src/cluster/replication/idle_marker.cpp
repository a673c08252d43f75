#include "cluster/replication/idle_marker.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::string_view kIdleMarkerPrefix = "idle.";

std::string format_idle_marker_prefix(Incarnation incarnation) {
  return fmt::format("{}{:016x}.", kIdleMarkerPrefix, incarnation.value);
}

using FirstIdleViews = std::vector<std::optional<ViewNumber>>;

}  // namespace

bool is_idle_marker(const std::string& name) { return name.starts_with(kIdleMarkerPrefix); }

bool is_idle_marker_of(const std::string& name, Incarnation incarnation) {
  return name.starts_with(format_idle_marker_prefix(incarnation));
}

// With another worker count, a worker has other partitions.
std::string IdleMarker::format_name(Incarnation incarnation) const {
  return fmt::format("{}{}.{}", format_idle_marker_prefix(incarnation),
                     context_.actor.get_worker_index(), context_.actor.get_worker_count());
}

std::string IdleMarker::format_admission_marker_prefix(Incarnation incarnation) const {
  return format_name(incarnation) + ".replaces.";
}

void IdleMarker::replace_marker(const std::string& name, ByteView contents) {
  const Status status = replace_mirror_file(*context_.shared_memory, name, contents);
  if (!status.is_ok()) {
    remove_marker(name);
  }
  if (health_.set_complete(status.is_ok()) && !status.is_ok()) {
    spdlog::warn("cannot record which logs the arbitrator holds: {}", status);
  }
}

void IdleMarker::remove_marker(const std::string& name) {
  const Status status = context_.shared_memory->remove_file(name);
  TESSDB_CHECK(status.is_ok() || !context_.shared_memory->open_file(name, {}).is_ok(), "{}",
               status);
}

void IdleMarker::update_admission_marker() {
  if (is_admitted_) {
    return;
  }
  const View& view = context_.view;
  const std::string name =
      fmt::format("{}{:016x}", format_admission_marker_prefix(context_.actor.incarnation),
                  view.arbitrator.incarnation.value);
  if (name != admission_marker_name_) {
    remove_admission_marker();
    admission_marker_name_ = name;
  }
  std::vector<Term> terms;
  for (const GroupView& group : view.groups) {
    terms.push_back(contains_member(group.list_log_holders(), view.arbitrator) ? group.term
                                                                               : Term{});
  }
  replace_marker(name, encode_to_string(terms));
}

void IdleMarker::remove_admission_marker() {
  if (const std::string name = std::exchange(admission_marker_name_, {}); !name.empty()) {
    remove_marker(name);
  }
}

// The marker of release 0.5.0 is empty, and so requires every term.
std::optional<AckCoverage> IdleMarker::read_admission_marker(Incarnation process,
                                                             GroupId group_id) const {
  const std::string prefix = format_admission_marker_prefix(process);
  for (const std::string& name : list_mirror_names(*context_.shared_memory)) {
    if (!name.starts_with(prefix) || name.ends_with(kPartialMirrorSuffix)) {
      continue;
    }
    if (const auto bytes = read_mirror_file(*context_.shared_memory, name); bytes.is_ok()) {
      const auto terms = decode<std::vector<Term>>(*bytes).value_or(std::vector<Term>());
      AckCoverage required{{}, group_id.value < terms.size() ? terms[group_id.value] : kLastTerm};
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(),
                      required.incarnation.value, 16);
      return required;
    }
  }
  return std::nullopt;
}

std::vector<AckCoverage> IdleMarker::list_sufficient_coverages(GroupId group_id) const {
  const View& view = context_.view;
  std::vector<AckCoverage> coverages{
      {view.arbitrator.incarnation, view.groups[group_id.value].term}};
  while (context_.shared_memory != nullptr && !view.is_discarding_epochs &&
         coverages.back().last_term != Term{}) {
    const auto replaced = read_admission_marker(coverages.back().incarnation, group_id);
    if (!replaced ||
        std::ranges::count(coverages, replaced->incarnation, &AckCoverage::incarnation) > 0) {
      break;
    }
    coverages.push_back(*replaced);
  }
  return coverages;
}

void IdleMarker::update_file(bool should_remove_held_groups) {
  const View& view = context_.view;
  if (context_.shared_memory == nullptr || context_.actor.self.node != kArbitratorId) {
    return;
  }
  if (view.arbitrator != context_.get_self()) {
    if (!should_remove_held_groups) {
      update_admission_marker();
    }
    return;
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
  if (should_remove_held_groups && !std::exchange(is_admitted_, true)) {
    remove_admission_marker();
    remove_earlier_files();
  }
  if (std::ranges::none_of(first_views, [](const auto& first) { return first.has_value(); })) {
    first_views.clear();
  }
  if (std::exchange(first_idle_views_, first_views) != first_views) {
    write_file();
  }
}

void IdleMarker::write_file() {
  const std::string name = format_name(context_.actor.incarnation);
  if (first_idle_views_.empty()) {
    remove_marker(name);
  } else {
    replace_marker(name, encode_to_string(first_idle_views_));
  }
}

TimePoint IdleMarker::poll(TimePoint now) {
  if (health_.start_check(now)) {
    FileSystem& files = *context_.shared_memory;
    if (!admission_marker_name_.empty() && is_mirror_file_lost(files, admission_marker_name_)) {
      update_admission_marker();
    } else if (!first_idle_views_.empty() &&
               is_mirror_file_lost(files, format_name(context_.actor.incarnation))) {
      write_file();
    } else {
      health_.set_complete(true);
    }
  }
  return health_.get_check_time();
}

void IdleMarker::remove_file() {
  remove_admission_marker();
  if (!std::exchange(first_idle_views_, {}).empty()) {
    write_file();
  }
}

void IdleMarker::remove_earlier_files() {
  for (const std::string& name : list_mirror_names(*context_.shared_memory)) {
    if (is_idle_marker(name) && !is_idle_marker_of(name, context_.actor.incarnation)) {
      std::ignore = context_.shared_memory->remove_file(name);
    }
  }
}

bool IdleMarker::was_process_idle(Incarnation process, GroupId group_id) const {
  if (context_.shared_memory == nullptr) {
    return false;
  }
  const Result<std::string> bytes = read_mirror_file(*context_.shared_memory, format_name(process));
  if (!bytes.is_ok()) {
    return false;
  }
  const FirstIdleViews first_views = decode<FirstIdleViews>(*bytes).value_or(FirstIdleViews{});
  const std::optional<ViewNumber> first_view =
      group_id.value < first_views.size() ? first_views[group_id.value] : std::nullopt;
  const GroupView& group = context_.view.groups[group_id.value];
  return first_view.has_value() &&
         std::ranges::all_of(group.list_witness_sets(), [&](const WitnessSet& set) {
           return *first_view < set.term || !contains_member(set.members, context_.view.arbitrator);
         });
}

}  // namespace tessdb

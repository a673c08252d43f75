#include "cluster/standby/protection_tracker.h"

namespace tessdb {
namespace {

// The longest time for which one node delays the protection of an epoch that its peer has.
constexpr Duration kMaxNodeDelay = 500ms;

// Returns the highest value that at least `count` of `values` reach, or `fallback`.
template <typename T>
T find_value_of_count(std::vector<T> values, std::size_t count, T fallback) {
  if (values.size() < count) {
    return fallback;
  }
  std::ranges::nth_element(values, values.begin() + count - 1, std::greater<>());
  return values[count - 1];
}

}  // namespace

void ProtectionTracker::record_report(Member sender, const StandbyReport& report,
                                      TimePoint echo_time, TimePoint now) {
  Process& process = processes_[sender.node];
  if (process.incarnation != sender.incarnation) {
    process = {.incarnation = sender.incarnation, .first_report_time = now, .target_time = now};
  }
  if (report.released_term != process.report.released_term) {
    process.release_time = now;
  }
  process.report = report;
  process.report_time = now;
  process.echo_time = echo_time;
  if (is_voter(process)) {
    watermark_ = std::max(watermark_, report.watermark);
    request_release(report.released_term);
  }
}

// A process could otherwise lose its release with its disk before the next one is made.
FailoverTerm ProtectionTracker::find_released_term() const {
  TimePoint last_release_time = TimePoint::min();
  std::vector<TimePoint> echo_times;
  for (const auto& [node, process] : processes_) {
    if (is_voter(process) && process.report.released_term == requested_release_) {
      last_release_time = std::max(last_release_time, process.release_time);
      echo_times.push_back(process.echo_time);
    }
  }
  return find_value_of_count(echo_times, description_.get_majority(), TimePoint::min()) >
                 last_release_time
             ? requested_release_
             : FailoverTerm{};
}

DiskEpochs ProtectionTracker::collect_disks(TimePoint now) const {
  DiskEpochs disks;
  for (const auto& [node, process] : processes_) {
    if (node != kArbitratorId && process.report.pairing == description_.pairing &&
        now - process.report_time < kMaxNodeDelay) {
      disks[node] = process.report.restorable;
    }
  }
  return disks;
}

bool ProtectionTracker::update_epochs(TimePoint now, std::optional<Epoch> min_epoch) {
  const std::vector<Epoch>& restart_epochs = description_.primary_view.restart_epochs;
  const DiskEpochs disks = collect_disks(now);
  const Epoch last_common = find_last_common_epoch(description_, disks);
  Epoch candidate = last_common;
  for (const auto& [node, restorable] : disks) {
    Process& process = processes_.at(node);
    const Epoch last = find_surviving_epoch(restart_epochs, restorable.get_last());
    if (last >= process.target) {
      process.has_reached_last_target =
          process.target != Epoch{} && now - process.target_time < kMaxNodeDelay;
      process.target = last_common;
      process.target_time = now;
    }
    const bool keeps_up = process.has_reached_last_target || last >= watermark_;
    if (keeps_up && now - process.target_time < kMaxNodeDelay && last != Epoch{}) {
      candidate = std::min(candidate, last);
    }
  }
  if (description_.is_paired() &&
      (watermark_ != Epoch{} || (min_epoch && candidate >= *min_epoch)) &&
      list_groups_without_epoch(description_.topology, disks, candidate).empty()) {
    watermark_ = std::max(watermark_, candidate);
  }
  const bool has_new_watermarks = record_watermarks(now);
  confirm_watermarks();
  return has_new_watermarks;
}

bool ProtectionTracker::record_watermarks(TimePoint now) {
  constexpr std::size_t kMaxUnconfirmedCount = 256;
  ReportedWatermarks reported{now};
  std::vector<Epoch> epochs;
  for (const auto& [node, process] : processes_) {
    if (is_voter(process)) {
      reported.watermarks[{node, process.incarnation}] = process.report.watermark;
      epochs.push_back(process.report.watermark);
    }
  }
  reported.majority_epoch = find_value_of_count(epochs, description_.get_majority(), Epoch{});
  if (reported.majority_epoch <= protected_epoch_ ||
      (!unconfirmed_watermarks_.empty() &&
       unconfirmed_watermarks_.back().watermarks == reported.watermarks)) {
    return false;
  }
  const bool is_new_epoch = unconfirmed_watermarks_.empty() ||
                            unconfirmed_watermarks_.back().majority_epoch < reported.majority_epoch;
  if (unconfirmed_watermarks_.size() == kMaxUnconfirmedCount) {
    unconfirmed_watermarks_.pop_front();
  }
  unconfirmed_watermarks_.push_back(std::move(reported));
  return is_new_epoch;
}

void ProtectionTracker::confirm_watermarks() {
  for (const ReportedWatermarks& reported : unconfirmed_watermarks_) {
    std::vector<Epoch> epochs;
    for (const auto& [member, watermark] : reported.watermarks) {
      const Process& process = processes_.at(member.node);
      if (process.incarnation == member.incarnation && is_voter(process) &&
          process.echo_time >= reported.time) {
        epochs.push_back(watermark);
      }
    }
    protected_epoch_ = std::max(protected_epoch_,
                                find_value_of_count(epochs, description_.get_majority(), Epoch{}));
  }
  std::erase_if(unconfirmed_watermarks_, [&](const ReportedWatermarks& reported) {
    return reported.majority_epoch <= protected_epoch_;
  });
}

Epoch ProtectionTracker::get_retained_epoch() const {
  Epoch epoch = protected_epoch_;
  for (const NodeId node : description_.topology.list_members()) {
    const auto process = processes_.find(node);
    epoch =
        std::min(epoch, process == processes_.end() ? Epoch{}
                                                    : process->second.report.restorable.get_last());
  }
  return epoch;
}

ProtocolVersion ProtectionTracker::find_common_version(TimePoint now) const {
  ProtocolVersion version = get_supported_versions().max;
  for (const NodeId node : description_.topology.list_processes()) {
    const auto process = processes_.find(node);
    // A silent process may start again with another release.
    const bool is_silent =
        process == processes_.end() || now - process->second.report_time >= kMaxNodeDelay;
    version = std::min(version, is_silent ? ProtocolVersion{} : process->second.report.max_version);
  }
  return version;
}

TimePoint ProtectionTracker::get_unfrozen_time() const {
  std::vector<TimePoint> times;
  for (const auto& [node, process] : processes_) {
    if (is_voter(process) && !process.report.is_frozen) {
      times.push_back(process.echo_time);
    }
  }
  return find_value_of_count(times, description_.get_majority(), TimePoint::min());
}

bool ProtectionTracker::can_protect(TimePoint now) const {
  DiskEpochs disks = collect_disks(now);
  for (auto& [node, restorable] : disks) {
    restorable = {{{Epoch{}, Epoch{}}}};
  }
  return get_unfrozen_time() > now - kMaxNodeDelay &&
         list_groups_without_epoch(description_.topology, disks, Epoch{}).empty();
}

std::optional<Incarnation> ProtectionTracker::find_admissible_process(NodeId node) const {
  const auto entry = processes_.find(node);
  if (entry == processes_.end() || entry->second.report.is_voter ||
      get_unfrozen_time() <= entry->second.first_report_time) {
    return std::nullopt;
  }
  return entry->second.incarnation;
}

bool ProtectionTracker::needs_description(NodeId node) const {
  const auto entry = processes_.find(node);
  return entry != processes_.end() &&
         (entry->second.report.pairing == PairingId{} ||
          entry->second.report.primary_view < description_.primary_view.number);
}

}  // namespace tessdb

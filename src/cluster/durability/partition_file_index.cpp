#include "cluster/durability/partition_file_index.h"

#include <algorithm>
#include <limits>

namespace tessdb {
namespace {

// Entries at most this far apart share an extent: reading the gap costs less than a seek, and the
// index of an idle partition does not grow with every epoch.
constexpr std::uint64_t kMaxExtentGapBytes = 16 * kKiB;
// A read that starts inside an extent scans the entries before its start.
constexpr std::uint64_t kMaxExtentBytes = kMiB;

// Returns the epoch at which the records of `generation` end, if a recovery ended it.
std::optional<Epoch> find_generation_end(const std::vector<Epoch>& restart_epochs,
                                         std::uint32_t generation) {
  if (generation == 0 || generation > restart_epochs.size()) {
    return std::nullopt;
  }
  return restart_epochs[generation - 1];
}

}  // namespace

bool PartitionFileIndex::Image::has_complete_log() const {
  return !extents.empty() && extents.front().first_lsn == 1;
}

bool PartitionFileIndex::Image::has_log_for(const CheckpointHeader& checkpoint) const {
  return !extents.empty() && extents.front().first_lsn - 1 <= checkpoint.start.lsn &&
         checkpoint.end_lsn <= extents.back().last_lsn;
}

const CheckpointHeader* PartitionFileIndex::Image::find_checkpoint(
    std::optional<Epoch> max_epoch) const {
  const auto found =
      std::find_if(checkpoints.rbegin(), checkpoints.rend(), [&](const auto& checkpoint) {
        return has_log_for(checkpoint) && (!max_epoch || checkpoint.epoch <= *max_epoch);
      });
  return found == checkpoints.rend() ? nullptr : &*found;
}

std::optional<EpochRange> PartitionFileIndex::Image::find_restorable_range() const {
  if (has_complete_log()) {
    return EpochRange{Epoch{}, closed_epoch};
  }
  for (const CheckpointHeader& checkpoint : checkpoints) {
    if (has_log_for(checkpoint) && checkpoint.epoch <= closed_epoch) {
      return EpochRange{checkpoint.epoch, closed_epoch};
    }
  }
  return std::nullopt;
}

std::optional<RestorePlan> PartitionFileIndex::Image::make_plan(
    std::optional<Epoch> stop_epoch) const {
  const CheckpointHeader* checkpoint = find_checkpoint(stop_epoch);
  if ((stop_epoch && *stop_epoch > closed_epoch) ||
      (checkpoint == nullptr && !has_complete_log())) {
    return std::nullopt;
  }
  RestorePlan plan{.image = id, .extents = extents, .stop_epoch = stop_epoch};
  if (checkpoint != nullptr) {
    plan.checkpoint = *checkpoint;
    std::erase_if(plan.extents, [&](const LogExtent& extent) {
      return extent.last_lsn <= checkpoint->start.lsn;
    });
  }
  return plan;
}

PartitionFileIndex::Image PartitionFileIndex::Image::copy_prefix(Lsn lsn) const {
  Image prefix = *this;
  std::erase_if(prefix.extents,
                [&](const LogExtent& extent) { return extent.first_lsn - 1 > lsn; });
  for (LogExtent& extent : prefix.extents) {
    extent.last_lsn = std::min(extent.last_lsn, lsn);
  }
  return prefix;
}

template <typename Predicate>
void PartitionFileIndex::discard_checkpoints(Image& image, Predicate predicate) {
  std::copy_if(image.checkpoints.begin(), image.checkpoints.end(),
               std::back_inserter(discarded_checkpoints_), predicate);
  std::erase_if(image.checkpoints, predicate);
}

template <typename Predicate>
void PartitionFileIndex::discard_images(Predicate predicate) {
  for (auto image = images_.begin(); image != images_.end();) {
    if (predicate(*image)) {
      discard_checkpoints(*image, [](const CheckpointHeader&) { return true; });
      discarded_logs_.push_back(std::move(*image));
      image = images_.erase(image);
    } else {
      ++image;
    }
  }
}

void PartitionFileIndex::add_entry(const LogEntry& entry, EntryLocation location) {
  const bool is_retained = entry.image == kRetainedLogImage;
  Image& image = is_retained ? find_or_add_retained_log() : make_current(entry.image);
  if (is_retained && !image.extents.empty() &&
      image.extents.back().last_lsn + 1 != entry.first_lsn) {
    image = {.id = entry.image};  // Another copy starts.
  }
  image.generation = entry.generation;
  image.closed_epoch = std::max(image.closed_epoch, entry.closed_epoch);

  std::vector<LogExtent>& extents = image.extents;
  const Lsn previous_lsn = entry.first_lsn - 1;
  if (!extents.empty() && extents.back().last_lsn == previous_lsn &&
      extents.back().location.segment == location.segment &&
      location.offset - extents.back().location.next_offset <= kMaxExtentGapBytes &&
      location.offset - extents.back().location.offset <= kMaxExtentBytes) {
    extents.back().location.next_offset = location.next_offset;
    extents.back().last_lsn = entry.last_lsn;
    extents.back().closed_epoch = image.closed_epoch;
    return;
  }
  // Remove the records that the entry replaces. Records before a gap are useless too.
  while (!extents.empty() &&
         (extents.back().first_lsn > previous_lsn || extents.back().last_lsn < previous_lsn)) {
    extents.pop_back();
  }
  if (!extents.empty()) {
    extents.back().last_lsn = previous_lsn;
  }
  extents.push_back({location, entry.first_lsn, entry.last_lsn, image.closed_epoch});
}

void PartitionFileIndex::add_checkpoint(const CheckpointHeader& checkpoint) {
  std::vector<CheckpointHeader>& checkpoints = find_or_add_image(checkpoint.image)->checkpoints;
  const auto successor =
      std::find_if(checkpoints.begin(), checkpoints.end(),
                   [&](const auto& other) { return other.start.lsn > checkpoint.start.lsn; });
  checkpoints.insert(successor, checkpoint);
}

Result<RestorePlan> PartitionFileIndex::plan_restore(RestoreTarget target,
                                                     const std::vector<Epoch>& restart_epochs,
                                                     std::optional<SealedLogEnd> sealed_end) {
  discard_lost_checkpoints(restart_epochs);
  const bool is_recovery = target != RestoreTarget::kEndOfLog;
  const Epoch restart_epoch = restart_epochs.empty() ? Epoch{} : restart_epochs.back();
  if (is_recovery && restart_epoch == Epoch{}) {
    return RestorePlan{};
  }
  for (auto image = images_.rbegin(); image != images_.rend(); ++image) {
    const std::optional<Epoch> stop_epoch =
        is_recovery ? restart_epoch : find_generation_end(restart_epochs, image->generation);
    const bool is_sealed =
        !is_recovery && stop_epoch && sealed_end && image->generation >= sealed_end->generation;
    // All records of a replica that left before the end of its generation have survived.
    const bool is_prefix = !is_recovery && stop_epoch > image->closed_epoch;
    std::optional<RestorePlan> plan = is_sealed ? image->copy_prefix(sealed_end->lsn).make_plan({})
                                      : is_prefix ? image->make_plan({})
                                                  : image->make_plan(stop_epoch);
    // An image of a later generation than the caller's view must not be rewound for that view.
    if (plan && image->generation <= restart_epochs.size() + (is_recovery ? 0 : 1)) {
      // Nothing has read a newer checkpoint, so it must not replace the files of the plan.
      discard_checkpoints(make_current(image->id), [&](const CheckpointHeader& other) {
        return !plan->checkpoint ||
               (other.id != plan->checkpoint->id && other.start.lsn >= plan->checkpoint->start.lsn);
      });
      return *std::move(plan);
    }
  }
  return make_error(ErrorCode::kNotFound, "the disk has no checkpoint and log that restore {}",
                    is_recovery ? "epoch " + to_string(restart_epoch) : "a prefix of the log");
}

Result<RestorePlan> PartitionFileIndex::plan_continued_restore(LogHistoryId image,
                                                               Epoch restart_epoch) const {
  const auto found = std::ranges::find(images_, image, &Image::id);
  if (std::optional<RestorePlan> plan =
          found == images_.end() ? std::nullopt : found->make_plan(restart_epoch)) {
    return *std::move(plan);
  }
  return make_error(ErrorCode::kNotFound, "the files that restored epoch {} are damaged",
                    restart_epoch);
}

Result<RestorePlan> PartitionFileIndex::plan_record_read(LogPosition position) const {
  const Lsn first_lsn = get_lsn_range().first;
  const auto starts_at_position = [&](const CheckpointHeader& checkpoint) {
    return checkpoint.start == position;
  };
  if (first_lsn == 0 || first_lsn - 1 > position.lsn ||
      (first_lsn > position.lsn && position.lsn > 0 &&
       std::ranges::none_of(images_.back().checkpoints, starts_at_position))) {
    return make_error(ErrorCode::kNotFound, "the log starts at LSN {}; expected at most LSN {}",
                      first_lsn, position.lsn);
  }
  const std::vector<LogExtent>& extents = images_.back().extents;
  return RestorePlan{
      .image = images_.back().id,
      .extents = {std::ranges::lower_bound(extents, position.lsn, {}, &LogExtent::last_lsn),
                  extents.end()},
      .start = {.lsn = std::max(position.lsn, first_lsn) - 1}};
}

Result<RestorePlan> PartitionFileIndex::plan_earlier_read(LogPosition position,
                                                          std::uint32_t first_generation) const {
  const Image* longest = nullptr;
  for (const std::vector<Image>* logs : {&images_, &discarded_logs_}) {
    for (const Image& log : *logs) {
      if (!log.extents.empty() && log.extents.front().first_lsn <= position.lsn &&
          position.lsn < log.extents.back().last_lsn && log.generation >= first_generation &&
          (longest == nullptr || log.closed_epoch > longest->closed_epoch)) {
        longest = &log;
      }
    }
  }
  if (longest == nullptr) {
    return make_error(ErrorCode::kNotFound, "the log starts at LSN {}; expected at most LSN {}",
                      get_lsn_range().first, position.lsn);
  }
  const std::vector<LogExtent>& extents = longest->extents;
  return RestorePlan{
      .image = longest->id,
      .extents = {std::ranges::lower_bound(extents, position.lsn, {}, &LogExtent::last_lsn),
                  extents.end()},
      .start = {.lsn = position.lsn - 1}};
}

Result<RestorePlan> PartitionFileIndex::plan_recent_read(Epoch epoch) const {
  if (!images_.empty()) {
    const std::vector<LogExtent>& extents = images_.back().extents;
    const auto first = std::ranges::lower_bound(extents, epoch, {}, &LogExtent::closed_epoch);
    if (first != extents.end()) {
      return RestorePlan{.image = images_.back().id,
                         .extents = {first, extents.end()},
                         .start = {.lsn = first->first_lsn - 1}};
    }
  }
  return make_error(ErrorCode::kUnavailable, "the disk has closed epoch {}; expected {}",
                    get_closed_epoch(), epoch);
}

std::vector<const PartitionFileIndex::Image*> PartitionFileIndex::list_overlapping_logs(
    std::uint32_t first_generation) const {
  std::vector<const Image*> chain;
  for (const Image* next = get_lsn_range().first == 0 ? nullptr : &images_.back();
       next != nullptr;) {
    const Lsn first_lsn =
        chain.emplace_back(std::exchange(next, nullptr))->extents.front().first_lsn;
    for (const std::vector<Image>* logs : {&images_, &discarded_logs_}) {
      for (const Image& log : *logs) {
        if (!log.extents.empty() && log.generation >= first_generation &&
            log.extents.front().first_lsn < first_lsn && log.extents.back().last_lsn >= first_lsn) {
          next = &log;
        }
      }
    }
  }
  return chain;
}

Lsn PartitionFileIndex::find_first_readable_lsn() const {
  const std::vector<const Image*> chain = list_overlapping_logs(0);
  return chain.empty() ? 0 : chain.back()->extents.front().first_lsn;
}

Result<RestorePlan> PartitionFileIndex::plan_retained_read(Epoch epoch,
                                                           std::uint32_t first_generation) const {
  Result<RestorePlan> plan = plan_recent_read(epoch);
  for (const Image* log : list_overlapping_logs(first_generation)) {
    const auto first = std::ranges::lower_bound(log->extents, epoch, {}, &LogExtent::closed_epoch);
    if (plan.is_ok() && first != log->extents.end() && first->first_lsn <= plan->start.lsn) {
      plan = RestorePlan{.image = log->id,
                         .extents = {first, log->extents.end()},
                         .start = {.lsn = first->first_lsn - 1}};
    }
  }
  return plan;
}

Result<RestorePlan> PartitionFileIndex::plan_base_read(
    Epoch durable_epoch, const std::vector<Epoch>& restart_epochs) const {
  if (!images_.empty()) {
    const Image& image = images_.back();
    const CheckpointHeader* checkpoint = image.find_checkpoint(durable_epoch);
    if (checkpoint != nullptr && !is_epoch_lost(restart_epochs, checkpoint->epoch)) {
      return RestorePlan{.image = image.id, .checkpoint = *checkpoint};
    }
    if (image.has_complete_log()) {
      return RestorePlan{.image = image.id};
    }
  }
  return make_error(ErrorCode::kUnavailable, "the disk has no checkpoint that restores epoch {}",
                    durable_epoch);
}

void PartitionFileIndex::discard_source(LogHistoryId image,
                                        std::optional<CheckpointId> checkpoint) {
  if (checkpoint) {
    discard_checkpoints(*find_or_add_image(image),
                        [&](const CheckpointHeader& header) { return header.id == checkpoint; });
  } else {
    discard_images([&](const Image& candidate) { return candidate.id == image; });
    std::erase_if(discarded_logs_, [&](const Image& log) { return log.id == image; });
  }
}

void PartitionFileIndex::discard_segments(std::uint64_t last_segment) {
  for (std::vector<Image>* logs : {&images_, &discarded_logs_}) {
    for (Image& log : *logs) {
      std::erase_if(log.extents, [&](const LogExtent& extent) {
        return extent.location.segment <= last_segment;
      });
    }
  }
}

void PartitionFileIndex::discard_obsolete(Epoch durable_epoch,
                                          const std::vector<Epoch>& restart_epochs,
                                          std::optional<LogRetention> retention) {
  discard_lost_checkpoints(restart_epochs);
  // Until a copy is complete, the witnesses can extend only the image that it replaces.
  const auto newest_usable = std::find_if(images_.rbegin(), images_.rend(), [](const Image& image) {
    return image.find_restorable_range().has_value();
  });
  const LogHistoryId kept_id = newest_usable == images_.rend() ? LogHistoryId{} : newest_usable->id;
  // An earlier image may be the only one in the group that restores the durable epoch.
  discard_images([&](const Image& image) {
    const std::optional<EpochRange> range = image.find_restorable_range();
    return &image != &images_.back() && image.id != kept_id &&
           (!range || range->last < durable_epoch);
  });
  for (Image& image : images_) {
    if (const auto* base = image.find_checkpoint(std::min(durable_epoch, image.closed_epoch))) {
      const Lsn start_lsn = base->start.lsn;
      discard_checkpoints(image, [&, base_id = base->id](const CheckpointHeader& other) {
        return other.start.lsn <= start_lsn && other.id != base_id;
      });
      remove_extents(image, start_lsn, retention);
    }
  }
}

void PartitionFileIndex::remove_extents(Image& image, Lsn lsn,
                                        std::optional<LogRetention> retention) {
  const auto needed = std::ranges::find_if(image.extents, [&](const LogExtent& extent) {
    return extent.last_lsn > lsn || (retention && extent.closed_epoch >= retention->epoch &&
                                     extent.location.segment >= retention->first_segment);
  });
  if (needed != image.extents.begin()) {
    removed_epoch_ = std::max(removed_epoch_, std::prev(needed)->closed_epoch);
    image.extents.erase(image.extents.begin(), needed);
  }
}

void PartitionFileIndex::retain_discarded_logs(std::optional<LogRetention> retention) {
  for (Image& log : discarded_logs_) {
    remove_extents(log, std::numeric_limits<Lsn>::max(), retention);
  }
  std::erase_if(discarded_logs_, [](const Image& log) { return log.extents.empty(); });
}

void PartitionFileIndex::discard_all() {
  discard_images([](const Image&) { return true; });
}

std::vector<CheckpointHeader> PartitionFileIndex::take_discarded_checkpoints() {
  return std::exchange(discarded_checkpoints_, {});
}

std::vector<EpochRange> PartitionFileIndex::list_restorable_ranges() const {
  std::vector<EpochRange> ranges;
  for (const Image& image : images_) {
    if (const std::optional<EpochRange> range = image.find_restorable_range()) {
      ranges.push_back(*range);
    }
  }
  return ranges;
}

Epoch PartitionFileIndex::get_closed_epoch() const {
  return images_.empty() ? Epoch{} : images_.back().closed_epoch;
}

bool PartitionFileIndex::can_restore_lsn(LogHistoryId image, Lsn lsn) const {
  const auto found = std::ranges::find(images_, image, &Image::id);
  return lsn == 0 ||
         (found != images_.end() && found->make_plan({}) && found->extents.back().last_lsn >= lsn);
}

std::pair<Lsn, Lsn> PartitionFileIndex::get_lsn_range() const {
  if (images_.empty() || images_.back().extents.empty()) {
    return {};
  }
  return {images_.back().extents.front().first_lsn, images_.back().extents.back().last_lsn};
}

std::optional<std::uint64_t> PartitionFileIndex::find_first_replayed_segment() const {
  if (images_.empty()) {
    return std::nullopt;
  }
  const Image& image = images_.back();
  const Lsn start_lsn = image.checkpoints.empty() ? 0 : image.checkpoints.front().start.lsn;
  const auto extent = std::ranges::upper_bound(image.extents, start_lsn, {}, &LogExtent::last_lsn);
  return extent == image.extents.end() ? std::nullopt : std::optional(extent->location.segment);
}

bool PartitionFileIndex::lacks_base() const {
  if (images_.empty()) {
    return false;
  }
  const Image& image = images_.back();
  return !image.has_complete_log() &&
         std::ranges::none_of(image.checkpoints, [&](const CheckpointHeader& checkpoint) {
           return image.extents.empty() ||
                  image.extents.front().first_lsn - 1 <= checkpoint.start.lsn;
         });
}

std::size_t PartitionFileIndex::count_current_checkpoints() const {
  return images_.empty() ? 0 : images_.back().checkpoints.size();
}

std::optional<std::uint64_t> PartitionFileIndex::find_first_segment() const {
  std::optional<std::uint64_t> first_segment;
  for (const std::vector<Image>* logs : {&images_, &discarded_logs_}) {
    for (const Image& log : *logs) {
      if (!log.extents.empty()) {
        const std::uint64_t segment = log.extents.front().location.segment;
        first_segment = std::min(first_segment.value_or(segment), segment);
      }
    }
  }
  return first_segment;
}

std::uint64_t PartitionFileIndex::get_data_bytes() const {
  return images_.empty() || images_.back().checkpoints.empty()
             ? 0
             : images_.back().checkpoints.back().file_bytes;
}

std::vector<CheckpointHeader> PartitionFileIndex::list_checkpoints() const {
  std::vector<CheckpointHeader> checkpoints;
  for (const Image& image : images_) {
    checkpoints.insert(checkpoints.end(), image.checkpoints.begin(), image.checkpoints.end());
  }
  return checkpoints;
}

std::vector<PartitionFileIndex::Image>::iterator PartitionFileIndex::find_or_add_image(
    LogHistoryId id) {
  const auto found = std::find_if(images_.begin(), images_.end(),
                                  [&](const Image& image) { return image.id == id; });
  return found != images_.end() ? found : images_.insert(images_.end(), Image{.id = id});
}

PartitionFileIndex::Image& PartitionFileIndex::make_current(LogHistoryId id) {
  const auto image = find_or_add_image(id);
  std::rotate(image, image + 1, images_.end());
  return images_.back();
}

PartitionFileIndex::Image& PartitionFileIndex::find_or_add_retained_log() {
  const auto found = std::ranges::find(discarded_logs_, kRetainedLogImage, &Image::id);
  return found != discarded_logs_.end()
             ? *found
             : discarded_logs_.emplace_back(Image{.id = kRetainedLogImage});
}

void PartitionFileIndex::discard_lost_checkpoints(const std::vector<Epoch>& restart_epochs) {
  for (Image& image : images_) {
    discard_checkpoints(image, [&](const CheckpointHeader& checkpoint) {
      return is_epoch_lost(restart_epochs, checkpoint.epoch);
    });
  }
}

}  // namespace tessdb

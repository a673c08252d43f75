#include "cluster/durability/partition_images.h"

#include <algorithm>

namespace tessdb {
namespace {

// Entries at most this far apart share an extent: reading the gap costs less than a seek, and the
// index of an idle partition does not grow with every epoch.
constexpr std::uint64_t kMaxExtentGapBytes = 16 * kKiB;

// Returns the epoch at which the records of `generation` end, if a recovery ended it.
std::optional<Epoch> find_generation_end(const std::vector<Epoch>& restart_epochs,
                                         std::uint32_t generation) {
  if (generation == 0 || generation > restart_epochs.size()) {
    return std::nullopt;
  }
  return restart_epochs[generation - 1];
}

}  // namespace

bool PartitionImages::Image::has_complete_log() const {
  return !extents.empty() && extents.front().first_lsn == 1;
}

bool PartitionImages::Image::has_log_for(const CheckpointHeader& checkpoint) const {
  return !extents.empty() && extents.front().first_lsn - 1 <= checkpoint.start.lsn &&
         checkpoint.end_lsn <= extents.back().last_lsn;
}

const CheckpointHeader* PartitionImages::Image::find_checkpoint(
    std::optional<Epoch> max_epoch) const {
  const auto found =
      std::find_if(checkpoints.rbegin(), checkpoints.rend(), [&](const auto& checkpoint) {
        return has_log_for(checkpoint) && (!max_epoch || checkpoint.epoch <= *max_epoch);
      });
  return found == checkpoints.rend() ? nullptr : &*found;
}

std::optional<EpochRange> PartitionImages::Image::find_restorable_range() const {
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

std::optional<RestorePlan> PartitionImages::Image::make_plan(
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

PartitionImages::Image PartitionImages::Image::copy_prefix(Lsn lsn) const {
  Image prefix = *this;
  std::erase_if(prefix.extents,
                [&](const LogExtent& extent) { return extent.first_lsn - 1 > lsn; });
  for (LogExtent& extent : prefix.extents) {
    extent.last_lsn = std::min(extent.last_lsn, lsn);
  }
  return prefix;
}

template <typename Predicate>
void PartitionImages::discard_checkpoints(Image& image, Predicate predicate) {
  std::copy_if(image.checkpoints.begin(), image.checkpoints.end(),
               std::back_inserter(discarded_checkpoints_), predicate);
  std::erase_if(image.checkpoints, predicate);
}

template <typename Predicate>
void PartitionImages::discard_images(Predicate predicate) {
  for (auto image = images_.begin(); image != images_.end();) {
    if (predicate(*image)) {
      discard_checkpoints(*image, [](const CheckpointHeader&) { return true; });
      image = images_.erase(image);
    } else {
      ++image;
    }
  }
}

void PartitionImages::add_entry(const LogEntry& entry, EntryLocation location) {
  Image& image = make_current(entry.image);
  image.generation = entry.generation;
  image.closed_epoch = std::max(image.closed_epoch, entry.closed_epoch);

  std::vector<LogExtent>& extents = image.extents;
  const Lsn previous_lsn = entry.first_lsn - 1;
  if (!extents.empty() && extents.back().last_lsn == previous_lsn &&
      extents.back().location.segment == location.segment &&
      location.offset - extents.back().location.next_offset <= kMaxExtentGapBytes) {
    extents.back().location.next_offset = location.next_offset;
    extents.back().last_lsn = entry.last_lsn;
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
  extents.push_back({location, entry.first_lsn, entry.last_lsn});
}

void PartitionImages::add_checkpoint(const CheckpointHeader& checkpoint) {
  std::vector<CheckpointHeader>& checkpoints = find_or_add_image(checkpoint.image)->checkpoints;
  const auto successor =
      std::find_if(checkpoints.begin(), checkpoints.end(),
                   [&](const auto& other) { return other.start.lsn > checkpoint.start.lsn; });
  checkpoints.insert(successor, checkpoint);
}

Result<RestorePlan> PartitionImages::plan_restore(RestoreTarget target,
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

Result<RestorePlan> PartitionImages::plan_continued_restore(ImageId image,
                                                            Epoch restart_epoch) const {
  const auto found = std::ranges::find(images_, image, &Image::id);
  if (std::optional<RestorePlan> plan =
          found == images_.end() ? std::nullopt : found->make_plan(restart_epoch)) {
    return *std::move(plan);
  }
  return make_error(ErrorCode::kNotFound, "the files that restored epoch {} are damaged",
                    restart_epoch);
}

void PartitionImages::discard_source(ImageId image, std::optional<CheckpointId> checkpoint) {
  if (checkpoint) {
    discard_checkpoints(*find_or_add_image(image),
                        [&](const CheckpointHeader& header) { return header.id == checkpoint; });
  } else {
    discard_images([&](const Image& candidate) { return candidate.id == image; });
  }
}

void PartitionImages::discard_segments(std::uint64_t last_segment) {
  for (Image& image : images_) {
    std::erase_if(image.extents,
                  [&](const LogExtent& extent) { return extent.location.segment <= last_segment; });
  }
}

void PartitionImages::discard_obsolete(Epoch durable_epoch,
                                       const std::vector<Epoch>& restart_epochs) {
  discard_lost_checkpoints(restart_epochs);
  // Until a copy is complete, the witnesses can extend only the image that it replaces.
  const auto newest_usable = std::find_if(images_.rbegin(), images_.rend(), [](const Image& image) {
    return image.find_restorable_range().has_value();
  });
  const ImageId kept_id = newest_usable == images_.rend() ? ImageId{} : newest_usable->id;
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
      std::erase_if(image.extents,
                    [&](const auto& extent) { return extent.last_lsn <= start_lsn; });
    }
  }
}

void PartitionImages::discard_all() {
  discard_images([](const Image&) { return true; });
}

std::vector<CheckpointHeader> PartitionImages::take_discarded_checkpoints() {
  return std::exchange(discarded_checkpoints_, {});
}

std::vector<EpochRange> PartitionImages::list_restorable_ranges() const {
  std::vector<EpochRange> ranges;
  for (const Image& image : images_) {
    if (const std::optional<EpochRange> range = image.find_restorable_range()) {
      ranges.push_back(*range);
    }
  }
  return ranges;
}

Epoch PartitionImages::get_closed_epoch() const {
  return images_.empty() ? Epoch{} : images_.back().closed_epoch;
}

bool PartitionImages::lacks_base() const {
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

std::size_t PartitionImages::count_current_checkpoints() const {
  return images_.empty() ? 0 : images_.back().checkpoints.size();
}

std::optional<std::uint64_t> PartitionImages::find_first_segment() const {
  std::optional<std::uint64_t> first_segment;
  for (const Image& image : images_) {
    if (!image.extents.empty()) {
      const std::uint64_t segment = image.extents.front().location.segment;
      first_segment = std::min(first_segment.value_or(segment), segment);
    }
  }
  return first_segment;
}

std::uint64_t PartitionImages::get_data_bytes() const {
  return images_.empty() || images_.back().checkpoints.empty()
             ? 0
             : images_.back().checkpoints.back().file_bytes;
}

std::vector<CheckpointHeader> PartitionImages::list_checkpoints() const {
  std::vector<CheckpointHeader> checkpoints;
  for (const Image& image : images_) {
    checkpoints.insert(checkpoints.end(), image.checkpoints.begin(), image.checkpoints.end());
  }
  return checkpoints;
}

std::vector<PartitionImages::Image>::iterator PartitionImages::find_or_add_image(ImageId id) {
  const auto found = std::find_if(images_.begin(), images_.end(),
                                  [&](const Image& image) { return image.id == id; });
  return found != images_.end() ? found : images_.insert(images_.end(), Image{.id = id});
}

PartitionImages::Image& PartitionImages::make_current(ImageId id) {
  const auto image = find_or_add_image(id);
  std::rotate(image, image + 1, images_.end());
  return images_.back();
}

void PartitionImages::discard_lost_checkpoints(const std::vector<Epoch>& restart_epochs) {
  for (Image& image : images_) {
    discard_checkpoints(image, [&](const CheckpointHeader& checkpoint) {
      return is_epoch_lost(restart_epochs, checkpoint.epoch);
    });
  }
}

}  // namespace tessdb

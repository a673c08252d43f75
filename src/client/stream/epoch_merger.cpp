#include "client/stream/epoch_merger.h"

#include <set>

#include "common/errors.h"
#include "engine/program/staged_table_name.h"
#include "engine/records/write_set.h"
#include "protocol/version.h"

namespace tessdb {
namespace {

bool has_sequence_write(const BatchStep& step) {
  std::set<TableId> sequence_tables;
  for (const auto& [name, table] : step.catalog.get_tables()) {
    if (table->sequences != nullptr) {
      sequence_tables.insert(table->sequences->id);
    }
  }
  bool has_write = false;
  for (const std::string& write_set : step.write_sets) {
    visit_writes(write_set, [&](const RowWrite& write) {
      has_write = has_write || sequence_tables.contains(write.table);
    });
  }
  return has_write;
}

}  // namespace

EpochMerger::EpochMerger(Start start, std::size_t partition_count)
    : subscription_(std::move(start.subscription)),
      decoders_(partition_count),
      merged_(start.resume_point),
      resume_point_(std::move(start.resume_point)),
      staged_writes_(merged_->staged_writes),
      position_(start.position),
      last_change_epoch_(start.last_change_epoch),
      time_(start.time) {
  rewind_decoders();
}

void EpochMerger::rewind_decoders() {
  for (std::size_t index = 0; index < decoders_.size(); ++index) {
    decoders_[index] = merged_->marks.empty()
                           ? PartitionDecoder()
                           : PartitionDecoder(merged_->marks[index], merged_->epoch);
  }
}

Epoch EpochMerger::get_closed_epoch() const {
  return std::ranges::min_element(decoders_, {}, &PartitionDecoder::get_closed_epoch)
      ->get_closed_epoch();
}

Result<std::shared_ptr<const BatchContents>> EpochMerger::merge_batch(const View& view) {
  if (merged_->marks.empty()) {
    return find_first_resume_point(view);
  }
  // A position in a forked epoch would not tell which of its two histories the consumer has.
  const auto can_end_batch = [&] {
    return merged_->epoch > position_ && !is_epoch_forked(view, merged_->epoch);
  };
  for (const Epoch closed = get_closed_epoch();
       merged_->epoch < closed &&
       !((has_visible_step_ || has_hidden_change_ || has_clock_step_) && can_end_batch());) {
    const Epoch epoch = limit_to_clock_step(find_next_epoch(closed), view, can_end_batch());
    if (epoch == merged_->epoch) {
      break;
    }
    TESSDB_RETURN_IF_ERROR(merge_epoch(epoch));
    if (merged_->epoch <= position_) {
      steps_.clear();
      has_hidden_change_ = false;
      if (std::exchange(has_visible_step_, false)) {
        last_change_epoch_ = std::max(last_change_epoch_, merged_->epoch);
      }
    }
  }
  return can_end_batch() ? finish_batch(view) : nullptr;
}

std::shared_ptr<const BatchContents> EpochMerger::find_first_resume_point(const View& view) {
  const Epoch closed = get_closed_epoch();
  bool is_complete = closed >= merged_->epoch && !is_epoch_forked(view, closed);
  update_time(closed);
  for (PartitionDecoder& decoder : decoders_) {
    const std::optional<Epoch> first_cut = decoder.find_first_cut();
    is_complete &= first_cut && *first_cut <= closed;
    if (first_cut) {
      decoder.take_effects(closed);
    }
  }
  if (!is_complete) {
    return nullptr;
  }
  set_merged_point(closed, merged_->catalog);
  last_change_epoch_ = closed;
  return finish_batch(view);
}

Epoch EpochMerger::find_next_epoch(Epoch closed_epoch) const {
  for (const PartitionDecoder& decoder : decoders_) {
    closed_epoch = std::min(closed_epoch, decoder.find_next_epoch().value_or(closed_epoch));
  }
  return closed_epoch;
}

Epoch EpochMerger::limit_to_clock_step(Epoch epoch, const View& view, bool can_end_batch) {
  has_clock_step_ = false;
  for (const PartitionDecoder& decoder : decoders_) {
    if (const auto step = decoder.find_clock_step(epoch, view.restart_epochs);
        step && step->second > merged_->epoch) {
      has_clock_step_ = true;
      epoch = step->first > merged_->epoch ? step->first
              : can_end_batch              ? merged_->epoch
                                           : step->second;
    }
  }
  return epoch;
}

// A partition without effects may have been offline, and have left the epoch much later. The nodes
// follow a step of the clock at different times, so the time goes back only with the last one.
void EpochMerger::update_time(Epoch epoch) {
  std::optional<Timestamp> first_end;
  Timestamp last_end = Timestamp::min();
  Timestamp last_write_end = Timestamp::min();
  for (const PartitionDecoder& decoder : decoders_) {
    const std::optional<Timestamp> end = decoder.find_end_time(epoch);
    last_end = std::max(last_end, end.value_or(time_));
    if (end) {
      first_end = std::min(first_end.value_or(*end), *end);
      if (decoder.find_next_epoch() == epoch) {
        last_write_end = std::max(last_write_end, *end);
      }
    }
  }
  if (first_end) {
    const bool has_stepped_back = last_end + kMaxIgnoredStepBack < time_;
    has_clock_step_ |= has_stepped_back;
    time_ = std::max({has_stepped_back ? *first_end : time_, *first_end, last_write_end});
  }
}

// A catalog change is a barrier in every partition, so all have the same changes in each epoch.
Status EpochMerger::merge_epoch(Epoch epoch) {
  update_time(epoch);
  std::vector<std::vector<PartitionDecoder::Section>> sections;
  std::size_t step_count = 0;
  for (PartitionDecoder& decoder : decoders_) {
    step_count = std::max(step_count, sections.emplace_back(decoder.take_effects(epoch)).size());
  }
  Catalog catalog = merged_->catalog;
  for (std::size_t index = 0; index < step_count; ++index) {
    BatchStep& step = steps_.emplace_back(BatchStep{catalog});
    for (std::vector<PartitionDecoder::Section>& partition_sections : sections) {
      partition_sections.resize(step_count);
      auto& [write_set, catalog_change] = partition_sections[index];
      if (step.write_sets.empty()) {
        step.catalog_change = std::move(catalog_change);
      } else if (catalog_change != step.catalog_change) {
        return make_error(ErrorCode::kCorruption,
                          "partitions 0 and {} have different schema changes in epoch {}",
                          step.write_sets.size(), epoch);
      }
      step.write_sets.push_back(std::move(write_set));
    }
    if (!step.catalog_change.empty()) {
      TESSDB_ASSIGN_OR_RETURN(next_catalog, catalog.replay_logged_change(step.catalog_change));
      catalog = std::move(next_catalog);
      has_hidden_change_ = true;
    }
    step.next_catalog = catalog;
    track_staged_tables(step);
    has_visible_step_ = has_visible_step_ || has_visible_change(step, *subscription_);
    // Only a subscription of all tables can feed an archive.
    if (!has_visible_step_ && !has_hidden_change_ && subscription_->tables.empty()) {
      has_hidden_change_ = has_sequence_write(step);
    }
  }
  set_merged_point(epoch, std::move(catalog));
  return {};
}

// The rows of a staged table belong to the transaction that publishes it.
void EpochMerger::track_staged_tables(BatchStep& step) {
  std::map<TableId, const Table*> tables;
  if (!staged_writes_.empty()) {
    for (const auto& [name, table] : step.catalog.get_tables()) {
      if (staged_writes_.contains(table->id)) {
        tables[table->id] = table.get();
      }
    }
    Buffer encoded;
    for (PartitionId partition; partition.value < step.write_sets.size(); ++partition.value) {
      visit_writes(step.write_sets[partition.value], [&](const RowWrite& write) {
        if (const auto table = tables.find(write.table);
            table != tables.end() &&
            (!table->second->schema.is_reference || partition == kReferencePartition)) {
          encoded.clear();
          encode(encoded, write);
          staged_writes_[write.table].append(encoded.get_view());
        }
      });
    }
  }
  if (step.catalog_change.empty()) {
    return;
  }
  std::map<TableId, std::string> previous_writes = std::exchange(staged_writes_, {});
  for (const auto& [name, table] : step.next_catalog.get_tables()) {
    auto previous = previous_writes.extract(table->id);
    if (!is_staged_table_name(name)) {
      step.staged_writes.insert(std::move(previous));
    } else if (previous) {
      staged_writes_.insert(std::move(previous));
    } else if (subscription_->includes_table(get_real_table_name(name)) &&
               table->id >= step.catalog.get_next_table_id()) {
      staged_writes_.try_emplace(table->id);
    }
  }
}

void EpochMerger::set_merged_point(Epoch epoch, Catalog catalog) {
  ResumePoint point{epoch, {}, std::move(catalog)};
  std::ranges::transform(decoders_, std::back_inserter(point.marks), &PartitionDecoder::get_mark);
  merged_ = std::make_shared<const ResumePoint>(std::move(point));
  if (staged_writes_.empty()) {
    resume_point_ = merged_;
  }
}

std::shared_ptr<const BatchContents> EpochMerger::finish_batch(const View& view) {
  position_ = merged_->epoch;
  has_hidden_change_ = has_clock_step_ = false;
  std::size_t staged_bytes = 0;
  for (const auto& [table, writes] : staged_writes_) {
    staged_bytes += sizeof(table) + sizeof(std::size_t) + writes.size();
  }
  // Before the finalization, a consumer may return to a library that cannot decode staged writes.
  if (staged_bytes > 0 && staged_bytes <= kMaxResumedStagedBytes &&
      view.active_version >= kVersion6) {
    resume_point_ = std::make_shared<const ResumePoint>(
        ResumePoint{merged_->epoch, merged_->marks, merged_->catalog, staged_writes_,
                    resume_point_->unstaged_epoch});
  }
  if (std::exchange(has_visible_step_, false)) {
    last_change_epoch_ = position_;
  }
  return std::make_shared<const BatchContents>(
      BatchContents{subscription_, position_, time_, std::exchange(steps_, {}), merged_->catalog,
                    last_change_epoch_, resume_point_});
}

}  // namespace tessdb

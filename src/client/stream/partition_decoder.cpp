#include "client/stream/partition_decoder.h"

#include "common/errors.h"
#include "engine/records/record_dispatch.h"
#include "protocol/view.h"

namespace tessdb {

PartitionDecoder::PartitionDecoder(const LogMark& mark, Epoch skipped_epoch)
    : position_(mark.position),
      epoch_(mark.partition_epoch),
      closed_epoch_(mark.closed_epoch),
      skipped_epoch_(skipped_epoch),
      first_cut_(skipped_epoch),
      marks_{mark},
      first_timed_epoch_(mark.partition_epoch) {}

Status PartitionDecoder::decode_records(ByteView records,
                                        const std::vector<Epoch>& restart_epochs) {
  restart_epochs_ = &restart_epochs;
  while (!records.empty()) {
    const std::optional<LogRecord> record = consume_log_record(records);
    if (!record || (position_.lsn != 0 && record->position.lsn != position_.lsn + 1)) {
      return make_error(ErrorCode::kCorruption, "the reply lacks LSN {}", position_.lsn + 1);
    }
    position_ = record->position;
    if (!dispatch_record(*record, [&](const auto& payload) { return decode_payload(payload); })) {
      return make_error(ErrorCode::kCorruption, "invalid record of type {} at LSN {}",
                        static_cast<int>(record->type), position_.lsn);
    }
  }
  return {};
}

bool PartitionDecoder::decode_payload(const DecisionRecord& record) {
  return add_effects({record.write_set}, epoch_, position_.lsn) &&
         (!record.outcome || decode_payload(*record.outcome));
}

bool PartitionDecoder::decode_payload(const PrepareView& record) {
  // No record resolves a prepare of a lost epoch.
  if (!record.effects.is_empty() && !marks_.empty() && !is_epoch_lost(*restart_epochs_, epoch_)) {
    prepares_.try_emplace(
        prepares_.end(), position_.lsn,
        Section{std::string(record.effects.write_set), std::string(record.effects.catalog_change)});
  }
  return true;
}

bool PartitionDecoder::decode_payload(const ResolveRecord& record) {
  bool is_valid = true;
  if (const auto prepare = prepares_.find(record.prepare_lsn); prepare != prepares_.end()) {
    const Section& section = prepare->second;
    is_valid = !record.commit_epoch || add_effects({section.write_set, section.catalog_change},
                                                   *record.commit_epoch, record.prepare_lsn);
    prepares_.erase(prepare);
  }
  return is_valid && (!record.commit_epoch ||
                      (add_effects({record.write_set}, *record.commit_epoch, position_.lsn) &&
                       (!record.outcome || add_effects(record.outcome->effects,
                                                       *record.commit_epoch, position_.lsn))));
}

bool PartitionDecoder::decode_payload(const EpochAdvanceRecord& record) {
  epoch_ = record.epoch;
  advances_.emplace_back(record.epoch, record.cluster_microseconds);
  return true;
}

bool PartitionDecoder::decode_payload(const EpochCloseRecord& record) {
  if (is_epoch_lost(*restart_epochs_, record.closed_epoch) ||
      (marks_.empty() && (epoch_ == Epoch{} || record.closed_epoch < first_mark_epoch_))) {
    return true;
  }
  closed_epoch_ = std::max(closed_epoch_, record.closed_epoch);
  marks_.push_back({position_, closed_epoch_, epoch_});
  // Each prepare before the first mark is resolved by now, and in no later epoch than this one.
  if (!first_cut_ && closed_epoch_ >= marks_.front().partition_epoch) {
    first_cut_ = epoch_;
  }
  return true;
}

bool PartitionDecoder::add_effects(const Effects& effects, Epoch epoch, Lsn lsn) {
  if (effects.is_empty() || epoch <= skipped_epoch_ || marks_.empty() ||
      is_epoch_lost(*restart_epochs_, epoch)) {
    return true;
  }
  const bool is_last = !effects_.empty() && effects_.rbegin()->first == epoch;
  EpochEffects& target = is_last ? effects_.rbegin()->second
                                 : effects_.try_emplace(epoch, EpochEffects{lsn}).first->second;
  target.first_lsn = std::min(target.first_lsn, lsn);
  if (target.sections.empty() || !target.sections.back().catalog_change.empty()) {
    target.sections.emplace_back();
  }
  target.sections.back().write_set.append(effects.write_set);
  if (!effects.catalog_change.empty()) {
    target.sections.back().catalog_change = effects.catalog_change;
  }
  effect_bytes_ += effects.write_set.size() + effects.catalog_change.size();
  return epoch > closed_epoch_;
}

std::optional<Epoch> PartitionDecoder::find_next_epoch() const {
  return effects_.empty() ? std::nullopt : std::optional(effects_.begin()->first);
}

std::optional<Timestamp> PartitionDecoder::find_end_time(Epoch epoch) const {
  const auto next =
      std::ranges::upper_bound(advances_, epoch, {}, &std::pair<Epoch, std::int64_t>::first);
  if (epoch < first_timed_epoch_ || next == advances_.end() || next->second == 0) {
    return std::nullopt;
  }
  return Timestamp(std::chrono::microseconds(next->second));
}

std::optional<std::pair<Epoch, Epoch>> PartitionDecoder::find_clock_step(
    Epoch last_epoch, const std::vector<Epoch>& restart_epochs) const {
  Epoch previous_epoch;
  std::int64_t previous_end = advances_.empty() ? 0 : advances_.front().second;
  for (std::size_t index = 0; index + 1 < advances_.size() && advances_[index].first <= last_epoch;
       ++index) {
    const Epoch epoch = advances_[index].first;
    const std::int64_t end = advances_[index + 1].second;
    if (end == 0 || is_epoch_lost(restart_epochs, epoch)) {
      continue;
    }
    if (const std::chrono::microseconds length(end - previous_end);
        previous_end != 0 && (length < -kMaxIgnoredStepBack || length > kMaxOrdinaryEpochLength)) {
      return std::pair(previous_epoch, epoch);
    }
    previous_epoch = epoch;
    previous_end = end;
  }
  return std::nullopt;
}

std::size_t PartitionDecoder::get_buffered_bytes() const {
  return effect_bytes_ + marks_.size() * (sizeof(LogMark) + sizeof(advances_.front()));
}

std::vector<PartitionDecoder::Section> PartitionDecoder::take_effects(Epoch epoch) {
  std::vector<Section> sections;
  for (; !effects_.empty() && effects_.begin()->first <= epoch; effects_.erase(effects_.begin())) {
    auto& [effect_epoch, effects] = *effects_.begin();
    for (const Section& section : effects.sections) {
      effect_bytes_ -= section.write_set.size() + section.catalog_change.size();
    }
    if (effect_epoch == epoch) {
      sections = std::move(effects.sections);
    }
  }
  while (!advances_.empty() && advances_.front().first <= epoch) {
    advances_.pop_front();
  }
  Lsn first_lsn = prepares_.empty() ? position_.lsn + 1 : prepares_.begin()->first;
  for (const auto& [later_epoch, effects] : effects_) {
    first_lsn = std::min(first_lsn, effects.first_lsn);
  }
  while (marks_.size() > 1 && marks_[1].closed_epoch <= epoch &&
         marks_[1].position.lsn < first_lsn) {
    marks_.pop_front();
  }
  return sections;
}

}  // namespace tessdb

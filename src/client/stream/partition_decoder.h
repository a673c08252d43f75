#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "client/stream/batch_contents.h"
#include "engine/records/state_records.h"

namespace tessdb {

// Sorts the committed effects in one partition's log by their commit epochs. The log has another
// order: the effects of a prepare belong to the epoch that its resolve record names.
class PartitionDecoder {
 public:
  // The writes under one catalog, and the change that ends it.
  struct Section {
    std::string write_set;
    std::string catalog_change;
  };

  // Continues after `mark`, and drops the effects up to `skipped_epoch`.
  PartitionDecoder(const LogMark& mark, Epoch skipped_epoch);
  // Starts at an arbitrary record. See find_first_cut.
  PartitionDecoder() = default;

  // `records` follow get_position, unless that is still empty.
  Status decode_records(ByteView records, const std::vector<Epoch>& restart_epochs);
  // Makes a decoder without a mark ignore the close records before that of `epoch`.
  void set_first_mark_epoch(Epoch epoch) { first_mark_epoch_ = epoch; }

  [[nodiscard]] LogPosition get_position() const { return position_; }
  // All effects up to this epoch are decoded.
  [[nodiscard]] Epoch get_closed_epoch() const { return closed_epoch_; }
  // Once known: an epoch after which no effect comes from a prepare before the first record.
  [[nodiscard]] std::optional<Epoch> find_first_cut() const { return first_cut_; }
  // Returns the lowest epoch that has effects.
  [[nodiscard]] std::optional<Epoch> find_next_epoch() const;
  // Returns when the partition left `epoch`, if that is known.
  [[nodiscard]] std::optional<Timestamp> find_end_time(Epoch epoch) const;
  // Returns the first two consecutive epochs up to `last_epoch` between whose ends the clock has
  // stepped. The first is Epoch{} if it is that of the last take_effects.
  [[nodiscard]] std::optional<std::pair<Epoch, Epoch>> find_clock_step(
      Epoch last_epoch, const std::vector<Epoch>& restart_epochs) const;
  [[nodiscard]] std::size_t get_buffered_bytes() const;

  // Removes and returns the effects of `epoch`, and drops the earlier ones.
  // Precondition: `epoch` is closed.
  std::vector<Section> take_effects(Epoch epoch);
  // Returns the last mark that precedes all effects after the last epoch of take_effects.
  // Precondition: find_first_cut has a result.
  [[nodiscard]] const LogMark& get_mark() const { return marks_.front(); }

 private:
  struct EpochEffects {
    Lsn first_lsn = 0;  // Of the records that hold them.
    std::vector<Section> sections;
  };

  bool decode_payload(const OutcomeRecord& record) {
    return add_effects(record.effects, epoch_, position_.lsn);
  }
  bool decode_payload(const WriteRecord& record) {
    return add_effects({record.write_set.bytes}, epoch_, position_.lsn);
  }
  bool decode_payload(const DecisionRecord& record);
  bool decode_payload(const PrepareView& record);
  bool decode_payload(const ResolveRecord& record);
  bool decode_payload(const EpochAdvanceRecord& record);
  bool decode_payload(const EpochCloseRecord& record);
  static bool decode_payload(const auto& /*record*/) { return true; }
  // Returns false if `epoch` is closed already.
  bool add_effects(const Effects& effects, Epoch epoch, Lsn lsn);

  const std::vector<Epoch>* restart_epochs_ = nullptr;  // Only within decode_records.
  LogPosition position_;
  Epoch epoch_;
  Epoch closed_epoch_;
  Epoch skipped_epoch_;
  Epoch first_mark_epoch_;
  std::optional<Epoch> first_cut_;
  absl::btree_map<Lsn, Section> prepares_;  // The open ones that have effects.
  std::map<Epoch, EpochEffects> effects_;
  std::size_t effect_bytes_ = 0;
  std::deque<LogMark> marks_;
  std::deque<std::pair<Epoch, std::int64_t>> advances_;  // With their microseconds.
  Epoch first_timed_epoch_;  // The partition left the earlier ones before the first record.
};

}  // namespace tessdb

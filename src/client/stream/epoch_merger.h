#pragma once

#include "client/stream/partition_decoder.h"
#include "protocol/view.h"

namespace tessdb {

// Joins the decoded logs of all partitions into batches. Performs no I/O.
class EpochMerger {
 public:
  // Where a subscription continues.
  struct Start {
    std::shared_ptr<const SubscriptionIdentity> subscription;
    // Without marks, the decoders start at arbitrary records, and the first batch is empty and has
    // a complete resume point. It is no earlier than this one's epoch, and has its catalog.
    std::shared_ptr<const ResumePoint> resume_point;
    Epoch position;  // The first batch follows this epoch, which is at least that of the point.
    Epoch last_change_epoch;
    Timestamp time;  // Of `position`.
  };

  EpochMerger(Start start, std::size_t partition_count);

  // Drops everything after the last merged epoch, because a new generation may have lost it.
  void rewind_decoders();
  PartitionDecoder& get_decoder(PartitionId partition) { return decoders_[partition.value]; }
  // Returns the last epoch that all decoders have closed.
  [[nodiscard]] Epoch get_closed_epoch() const;
  [[nodiscard]] Epoch get_merged_epoch() const { return merged_->epoch; }
  // Returns the last epoch that the consumer has.
  [[nodiscard]] Epoch get_position() const { return position_; }
  [[nodiscard]] const SubscriptionIdentity& get_subscription() const { return *subscription_; }

  // Returns the next epoch that changes visible rows, the catalog or a sequence, or else all closed
  // ones as one batch, or null. Its steps have every write since the previous batch. After an error
  // the merger is unusable.
  Result<std::shared_ptr<const BatchContents>> merge_batch(const View& view);

 private:
  std::shared_ptr<const BatchContents> find_first_resume_point(const View& view);
  [[nodiscard]] Epoch find_next_epoch(Epoch closed_epoch) const;
  // Returns the last epoch up to `epoch` that the batch may include, which may be the merged one.
  // Sets `has_clock_step_` if the batch must end there.
  Epoch limit_to_clock_step(Epoch epoch, const View& view, bool can_end_batch);
  void update_time(Epoch epoch);
  // Appends the steps of `epoch` to `steps_`.
  Status merge_epoch(Epoch epoch);
  void track_staged_tables(BatchStep& step);
  void set_merged_point(Epoch epoch, Catalog catalog);
  std::shared_ptr<const BatchContents> finish_batch(const View& view);

  std::shared_ptr<const SubscriptionIdentity> subscription_;
  std::vector<PartitionDecoder> decoders_;
  std::shared_ptr<const ResumePoint> merged_;
  std::shared_ptr<const ResumePoint> resume_point_;  // The last one whose staged writes fit.
  std::map<TableId, std::string> staged_writes_;
  Epoch position_;
  Epoch last_change_epoch_;
  Timestamp time_;
  std::vector<BatchStep> steps_;  // Those after `position_`.
  bool has_visible_step_ = false;
  // Those steps change the catalog or a sequence, which an archive must date exactly.
  bool has_hidden_change_ = false;
  bool has_clock_step_ = false;
};

}  // namespace tessdb

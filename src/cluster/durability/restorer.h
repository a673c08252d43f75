#pragma once

#include "cluster/durability/disk_channel.h"
#include "engine/partition/replicated_state.h"

namespace tessdb {

// The point from which a restored partition appends.
struct RestoredImage {
  std::optional<LogHistoryId> image;  // std::nullopt for the empty log.
  LogPosition position;
};

// The worker's side of restoring one partition. It installs at most restore_window_bytes between
// two polls of the worker. If a source is damaged, it restarts from the next best one. After an
// error of the whole disk, it restarts until that works.
class Restorer {
 public:
  // Both arguments outlive this object.
  Restorer(DiskChannel& channel, ReplicatedState& state) : channel_(channel), state_(state) {}

  // Precondition: the state is empty, or is at `applied`, which precedes the end of the restore.
  void start(RestoreTarget target, const View& view, std::optional<RestoredImage> applied = {});
  void set_kept_record_bytes(std::size_t byte_count) { kept_record_bytes_ = byte_count; }
  // Lets a restore of kDeferredRestartEpoch read.
  void resume();
  void cancel();
  // For kDeferredRestartEpoch: the image of the first plan. No later attempt uses another one.
  [[nodiscard]] std::optional<LogHistoryId> get_continued_image() const {
    return request_.continued_image;
  }
  // Returns the outcome once, when the restore has ended. After an error the state is empty.
  std::optional<Result<RestoredImage>> take_outcome() { return std::exchange(outcome_, {}); }
  // See ReplicaStore::take_restored_records.
  std::optional<LogBuffer> take_records() { return std::exchange(last_records_, {}); }

  void handle_message(const Message& message, TimePoint now);
  TimePoint poll(TimePoint now);

 private:
  void handle_plan(RestorePlanned planned);
  // Removes what the state already has from `planned`, or else clears the state.
  void continue_from_state(const RestoredImage& applied, RestorePlanned& planned);
  void handle_data(const RestoreData& data, TimePoint now);
  void handle_end(const RestoreEnded& ended, TimePoint now);
  Status replay_records(ByteView records);
  // `checkpoint` is set if `error` occurred in the checkpoint rather than in the log.
  void fail_attempt(const Status& error, std::optional<CheckpointId> checkpoint, TimePoint now);

  DiskChannel& channel_;
  ReplicatedState& state_;
  PlanRestore request_;                   // Replies with another restore_id are ignored.
  std::optional<RestoredImage> applied_;  // Until the first plan.
  bool is_deferred_ = false;
  std::optional<RestorePlanned> deferred_read_;
  std::optional<LogHistoryId> image_;
  std::optional<CheckpointId> checkpoint_;
  std::size_t kept_record_bytes_ = 0;
  std::optional<LogBuffer> last_records_;
  std::uint64_t consumed_bytes_ = 0;
  bool has_reported_io_error_ = false;
  TimePoint retry_time_ = kNever;
  std::optional<Result<RestoredImage>> outcome_;
};

}  // namespace tessdb

#pragma once

#include <optional>

#include "cluster/replication/follower.h"
#include "cluster/replication/witness_log.h"
#include "protocol/seal_messages.h"

namespace tessdb {

// Stores the log of another group's partition, without applying it, while the view lists this node
// as a current or former witness. A new witness acknowledges the primary's stream at once, and
// meanwhile copies the older records from the primary and the other holders: the backfill.
class Witness {
 public:
  // Precondition: the context's view lists this node as a log holder of `partition`.
  Witness(ReplicationContext& context, PartitionId partition);

  // Acts on the context's view, which has just changed. Returns false if it releases this log.
  [[nodiscard]] bool install_view();
  // Handles replication messages and the replies of the witness lane.
  void handle_message(Member sender, const Message& message, TimePoint now);
  // While `is_memory_full`, it acknowledges nothing, so the group's commits wait for this disk.
  TimePoint poll(bool is_memory_full, TimePoint now);

  // Returns true if this log makes those of the former witnesses unnecessary.
  [[nodiscard]] bool has_whole_log() const;
  [[nodiscard]] bool has_overflowed() const { return log_.get_archive().has_dropped_piece(); }
  WitnessLog& get_log() { return log_; }

 private:
  struct Backfill {
    TimePoint request_time = TimePoint::min();    // Of the next request or repetition.
    std::optional<TimePoint> first_request_time;  // For the next piece.
    Duration response_delay{};                    // Of the last piece.
    std::optional<Member> source;  // Sent the last piece, and alone is asked for the next one.
    std::vector<Member> exhausted_holders;
    bool has_reached_oldest_record = false;
    bool is_primary_exhausted = false;
  };

  [[nodiscard]] const GroupView& get_group() const { return context_.view.get_group(partition_); }
  void update_role();
  void send_fetched_pieces(Member requester, FetchRequest request, Lsn after_lsn);
  [[nodiscard]] bool has_all_commits() const;
  // Returns true if an absent replica's disk may lack records that only its peers have.
  [[nodiscard]] bool awaits_first_backfill() const;
  [[nodiscard]] bool has_installed_seal(const SealedLogId& log) const;
  void answer_holder(Member sender, const WitnessTailRequest& request);
  void answer_backfill_request(Member sender, const BackfillRequest& request);
  void handle_backfill_response(Member sender, BackfillResponse& response, TimePoint now);
  // Returns for how long the next piece has been requested, up to a limit.
  [[nodiscard]] Duration measure_backfill_delay(TimePoint now) const;
  TimePoint poll_backfill(TimePoint now);

  ReplicationContext& context_;
  PartitionId partition_;
  std::uint32_t generation_;
  Term witness_term_;  // Of the last installed view.
  WitnessLog log_;
  std::optional<Follower> follower_;  // Absent in a former witness.
  // Present while another holder may have older records. A former witness sends no requests.
  std::optional<Backfill> backfill_;
};

}  // namespace tessdb

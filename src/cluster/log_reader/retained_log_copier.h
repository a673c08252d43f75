#pragma once

#include <deque>

#include "cluster/durability/log_read_plan.h"

namespace tessdb {

// The part of a data node's control thread that gives its disk the log that the subscriptions still
// need. A copy of a partition has only the later records, so this reads the earlier ones from a
// peer, as a consumer does, one partition at a time.
class RetainedLogCopier {
 public:
  explicit RetainedLogCopier(const ActorContext& context) : context_(context) {}

  // Returns true if `message` belongs to this object.
  bool handle_message(const Message& message, TimePoint now);
  // `view` is as for LogReadService::poll.
  TimePoint poll(const View* view, const SubscriptionSummary& subscriptions, TimePoint now);

  // Returns true while a peer's disk may have needed records that this one lacks.
  [[nodiscard]] bool is_pending() const { return is_pending_; }

 private:
  struct Copy {
    Lsn own_first_lsn = 0;  // 0 until the log actor has answered.
    std::vector<NodeId> sources{};
    NodeId first_source{};                  // It has answered the request without a position.
    std::optional<LogPosition> position{};  // Of the last record that was read.
    Lsn last_close_lsn = 0;                 // Among the stored records.
    bool has_stale_sources = true;          // They were not made from the current `peers_`.
    bool has_absent_peer = false;           // A member of the group is missing from `sources`.
  };

  void send_request(const View& view, TimePoint now);
  void handle_reply(const ReadLogReply& reply, TimePoint now);
  void store_records(ByteView records, TimePoint now);
  void finish_source();
  void finish_partition();
  // Continues with the next partition, and repeats this one when `peers_` change.
  void postpone_partition();
  void start_next_partition();
  void update_peers(const View& view);

  ActorContext context_;
  std::uint32_t generation_ = 0;  // 0 unless the node is live and has subscriptions.
  Epoch retained_epoch_;
  std::deque<PartitionId> partitions_;  // `copy_` belongs to the first.
  Copy copy_;
  std::vector<Member> peers_;  // The other counted disks of the group.
  std::vector<PartitionId> postponed_partitions_;
  bool has_stored_records_ = false;  // Since `partitions_` was last empty.
  std::map<PartitionId, Lsn> checked_first_lsns_;
  bool is_pending_ = false;
  std::uint64_t request_id_ = 0;
  bool awaits_disk_ = false;
  TimePoint request_time_ = TimePoint::min();  // Of the next one.
  Buffer records_;
};

}  // namespace tessdb

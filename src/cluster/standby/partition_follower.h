#pragma once

#include <deque>
#include <set>

#include "cluster/durability/partition_store.h"
#include "cluster/standby/standby_messages.h"
#include "common/silence_timeout.h"
#include "protocol/log_read_messages.h"

namespace tessdb {

// What the followers of one worker share.
struct FollowerContext {
  const ActorContext& actor;
  View primary_view;
  View standby_view;
  ProtectionUpdate protection;
  std::uint64_t last_request_id = 0;
  SilenceTimeout silence_timeout;
  SubscriptionSummary subscriptions;
};

// Keeps one partition of a standby node a replica of the primary's: it restores the disk or copies
// a base image, and then reads the log. Records reach the disk at once. The state stops before the
// first epoch that is not protected, so that a promotion can continue from it.
class PartitionFollower {
 public:
  // All arguments outlive the follower.
  PartitionFollower(FollowerContext& context, PartitionStore& store, ReplicatedState& state);

  // Call when the primary starts a generation. The state may have epochs that are lost now.
  void start_restore();
  // Call for the replies of all partitions, because each one shows that its connection works.
  void handle_reply(Endpoint sender, const ReadLogReply& reply, TimePoint now);
  void handle_link_failure(Endpoint peer, std::string_view reason, TimePoint now);
  TimePoint poll(TimePoint now);

  [[nodiscard]] PartitionId get_partition() const { return store_.get_partition(); }
  void add_to_report(FollowerReport& report) const;

 private:
  enum class Phase : std::uint8_t {
    kRestoring,
    kAwaitingBase,
    kCopyingPieces,
    kCompletingCopy,  // It applies the records up to `copy_end_lsn_`.
    kFollowing,
  };

  struct StoredRecords {
    std::shared_ptr<Buffer> storage;
    ByteView unapplied;
  };

  void poll_restore();
  void reset_position(LogPosition position);
  [[nodiscard]] const std::vector<Member>& get_sources() const {
    return context_.primary_view.get_group(get_partition()).live;
  }
  [[nodiscard]] TimePoint get_reply_deadline() const {
    return silence_start_ + context_.silence_timeout.get_duration();
  }
  void send_request(TimePoint now);
  void fail_request(const Status& error, TimePoint now);
  void request_copy(const Status& cause);
  Status install_pieces(const ReadLogReply& reply);
  Status store_records(const ReadLogReply& reply);
  // Applies a bounded amount. Returns true if more can be applied.
  Result<bool> apply_records();

  FollowerContext& context_;
  PartitionStore& store_;
  ReplicatedState& state_;
  Phase phase_ = Phase::kRestoring;
  LogPosition stored_;
  LogPosition applied_;
  Lsn copy_end_lsn_ = 0;
  std::deque<StoredRecords> records_;
  std::size_t unapplied_bytes_ = 0;
  Epoch complete_epoch_;

  NodeId source_;
  std::size_t source_index_;
  std::uint64_t request_id_ = 0;  // 0 while no request is outstanding.
  TimePoint silence_start_;       // The time of that request, or of a reply to an earlier one.
  TimePoint next_request_time_ = TimePoint::min();
  std::set<NodeId> sources_without_log_;
  std::size_t failure_count_ = 0;  // Since the last success.
  std::string error_;
};

}  // namespace tessdb

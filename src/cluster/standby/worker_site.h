#pragma once

#include <functional>
#include <list>

#include "cluster/durability/worker_durability.h"
#include "cluster/standby/partition_follower.h"
#include "protocol/local_messages.h"

namespace tessdb {

// The part of a worker that concerns the other site: the followers of a standby, and the lease of a
// primary. It handles the families kAdmin and kLocal, after the worker's other components.
class WorkerSite {
 public:
  using StateLookup = std::function<ReplicatedState&(PartitionId)>;

  // `transactions` is the worker's transaction service. It and `durability` outlive this object.
  WorkerSite(const ActorContext& context, Actor& transactions, StateLookup get_state,
             WorkerDurability& durability)
      : context_(context),
        transactions_(transactions),
        get_state_(std::move(get_state)),
        durability_(durability) {}

  void handle_message(const Message& message, TimePoint now);
  // Returns true if `peer` is at the other site.
  bool handle_link_failure(Endpoint peer, std::string_view reason, TimePoint now);

  // Call before the transaction service executes or answers anything at `now`.
  void check_lease(TimePoint now) {
    if (now >= lease_deadline_) [[unlikely]] {
      end_lease(now);
    }
  }
  TimePoint poll(TimePoint now) { return followers_.empty() ? kNever : poll_followers(now); }

 private:
  void handle_lease(const ServiceLease& lease, TimePoint now);
  void end_lease(TimePoint now);
  void follow_primary(const StandbyDescription& description, TimePoint now);
  void stop_following(const View& view);
  TimePoint poll_followers(TimePoint now);
  void send_report();
  template <typename M>
  void send_to_transactions(const M& message, TimePoint now);

  ActorContext context_;
  Actor& transactions_;
  StateLookup get_state_;
  WorkerDurability& durability_;

  TimePoint lease_deadline_ = kNever;  // Also kNever once the lease has ended.
  bool has_lease_ended_ = false;
  std::string refusal_;
  ServingUpdate serving_;  // The last one from the control thread.

  FollowerContext follower_context_{context_};
  std::list<PartitionFollower> followers_;
  std::optional<FollowerReport> last_report_;
};

}  // namespace tessdb

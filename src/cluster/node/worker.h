#pragma once

#include "cluster/durability/worker_durability.h"
#include "cluster/membership/worker_monitor.h"
#include "cluster/node/malformed_message_log.h"
#include "cluster/replication/replication_service.h"
#include "cluster/standby/worker_site.h"
#include "engine/transaction/transaction_service.h"

namespace tessdb {

// The actor of a worker thread. It connects the components that serve the worker's partitions.
class Worker final : public Actor {
 public:
  explicit Worker(const ActorContext& context);

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  class GuardCondition final : public ReleaseCondition {
   public:
    explicit GuardCondition(WriteGuard& guard) : guard_(guard) {}

    ReleaseNumber request_release(ViewNumber confirmed_view) override {
      return guard_.request_release(confirmed_view);
    }
    [[nodiscard]] bool is_released(ReleaseNumber number) const override {
      return guard_.is_released(number);
    }

   private:
    WriteGuard& guard_;
  };

  // Calls `function` for each component. In this order the transaction service knows a view before
  // it becomes primary in it, and a record is sent and stored in the poll that appends it.
  template <typename Function>
  void visit_components(Function&& function) {
    function(transactions_);
    function(replication_);
    function(durability_);
    function(monitor_);
  }

  // Adds this worker's own reason to refuse writes to those of the control thread.
  void handle_epoch_update(const Message& message, const EpochUpdate& update, TimePoint now);
  void update_backlog_refusal();
  TimePoint poll_components(TimePoint now);
  // Adds and removes replicas. The transaction service has the view, and replication gets it next.
  void install_topology(const Topology& topology, TimePoint now);

  ActorContext context_;
  ReplicaMirror mirror_{context_};
  std::vector<PartitionId> partitions_;  // Those that the worker stores, in ascending order.
  Status log_refusal_;                   // Of the last EpochUpdate.
  MalformedMessageLog malformed_messages_;
  // Later members refer to earlier ones.
  TransactionService transactions_;
  WorkerDurability durability_;
  WorkerMonitor monitor_;
  ReplicationService replication_;
  GuardCondition guard_condition_{replication_.get_write_guard()};
  WorkerSite site_{context_, transactions_,
                   [this](PartitionId partition) -> ReplicatedState& {
                     return transactions_.get_state(partition);
                   },
                   durability_};
};

}  // namespace tessdb

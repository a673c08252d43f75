#pragma once

#include <list>
#include <memory>

#include "cluster/node/admin_operations.h"
#include "cluster/node/cluster_clock.h"
#include "cluster/node/load_monitor.h"
#include "cluster/node/malformed_message_log.h"
#include "cluster/node/process_exit.h"
#include "cluster/node/subscriptions.h"
#include "cluster/standby/site_service.h"

namespace tessdb {

struct ViewDelta;

// The actor of the control thread of a data node or the arbitrator: membership, administrative
// requests and, on a data node, the epoch protocol.
class Controller final : public Actor {
 public:
  // `process_start_time` is that of NodeStatus.
  explicit Controller(const ActorContext& context,
                      std::optional<std::uint64_t> process_start_time = {},
                      StandbyFiles standby_files = {});

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  // Returns the status as of the last poll, without metrics.
  [[nodiscard]] NodeStatus get_status() const { return membership_.get_status(last_poll_time_); }
  [[nodiscard]] const MembershipService& get_membership() const { return membership_; }
  [[nodiscard]] const SiteService& get_site() const { return site_; }

 private:
  struct RunningCommand {
    Endpoint client;
    std::uint64_t request_id = 0;
    std::unique_ptr<AdminOperation> operation;
  };

  void handle_view_delta(Message message, const ViewDelta& delta, TimePoint now);
  void handle_admin_message(const Message& message, TimePoint now);
  void request_view_of_unknown_node(const Message& message);
  void refuse_unknown_request(const Message& message);
  void start_command(const Message& message, const AdminRequest& request, TimePoint now);
  void cancel_commands(Endpoint client);
  // Returns true if the command has ended.
  bool poll_command(RunningCommand& command, TimePoint now);
  void handle_cluster_stopped(Member sender, const ClusterStopped& stopped, TimePoint now);
  void finish_cluster_stop(TimePoint now);

  ActorContext context_;
  std::optional<std::uint64_t> process_start_time_;
  MalformedMessageLog malformed_messages_;
  std::unique_ptr<ControlDurability> durability_;  // nullptr on the arbitrator.
  MembershipService membership_;
  SiteService site_;
  LoadMonitor load_monitor_{context_};
  ClusterClock clock_{context_};
  Subscriptions subscriptions_{context_, clock_};
  std::list<RunningCommand> commands_;
  bool is_intent_final_ = false;  // A command has ended the process.
  TimePoint last_poll_time_;
  bool has_stopped_arbitrator_ = false;
  ProcessExit exit_{context_, membership_, durability_.get()};
};

}  // namespace tessdb

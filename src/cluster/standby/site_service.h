#pragma once

#include "cluster/log_reader/log_reader.h"
#include "cluster/log_reader/retained_log_copier.h"
#include "cluster/log_reader/subscription_tracker.h"
#include "cluster/standby/primary_site.h"
#include "cluster/standby/standby_process.h"

namespace tessdb {

// The part of a control thread that concerns the other site. A process is a standby process from
// BecomeStandby until it gets the view of a promotion, and otherwise belongs to a primary.
class SiteService {
 public:
  // `durability` is nullptr on the arbitrator. It and `membership` outlive this object.
  SiteService(const ActorContext& context, MembershipService& membership,
              ControlDurability* durability, StandbyFiles files);

  // Both return true if no other component may see the event.
  bool handle_message(const Message& message, TimePoint now);
  bool handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason);
  // Call after the poll of `membership`, and before that of `durability`.
  TimePoint poll(TimePoint now);
  // Call after the poll of `durability`.
  TimePoint poll_log_reads(TimePoint now);

  [[nodiscard]] Readiness get_readiness() const;
  // Returns nullptr unless this is a standby process.
  [[nodiscard]] const StandbyDescription* find_standby() const;
  StandbyProcess* find_standby_process() { return find_standby() != nullptr ? &standby_ : nullptr; }
  [[nodiscard]] bool is_serving() const {
    return membership_.is_serving() && primary_.get_refusal().empty();
  }
  [[nodiscard]] bool is_fenced() const { return has_view() && primary_.is_fenced(); }
  [[nodiscard]] Epoch get_protected_epoch() const { return primary_.get_protected_epoch(); }
  [[nodiscard]] ProtocolVersion find_standby_version(TimePoint now) const {
    return primary_.find_standby_version(now);
  }
  ConsumerVersionTracker& get_consumer_versions() { return log_reads_.get_consumer_versions(); }
  void fill_status(NodeStatus& status) const;

 private:
  struct PendingReply {
    Endpoint client;
    std::uint64_t request_id = 0;
  };

  [[nodiscard]] bool has_view() const { return membership_.get_view().has_value(); }
  [[nodiscard]] Epoch get_durable_epoch() const {
    return durability_ != nullptr ? durability_->get_epochs().durable : Epoch{};
  }
  void answer_observer(const Message& message, const ObserverPing& ping, TimePoint now);
  bool refuse_cluster_stop(const Message& message);
  bool intercept_as_standby(const Message& message);
  void answer_admin_request(const Message& message, const AdminRequest& request);
  void handle_request(const Message& message, const SiteRequest& request, TimePoint now);
  Status run_command(const SiteCommand& command, TimePoint now);
  Status become_standby(const BecomeStandby& command);
  Status install_promotion(const View& view, TimePoint now);
  void send_pending_replies();
  // Returns the last epoch that neither a recovery nor a promotion loses.
  [[nodiscard]] Epoch get_stable_epoch() const;
  void retain_log();
  TimePoint poll_primary(TimePoint now);

  ActorContext context_;
  MembershipService& membership_;
  ControlDurability* durability_;
  LogReadService log_reads_{context_};
  RetainedLogCopier log_copier_{context_};
  SubscriptionTracker subscriptions_{context_};
  PrimarySite primary_{context_, membership_};
  StandbyProcess standby_;
  std::optional<PrimaryFencer> fencer_;
  std::vector<PendingReply> pending_replies_;
  bool is_restarting_ = false;
  Metric& standby_gauge_;
  Metric& serving_gauge_;
  Metric& readiness_gauge_;
};

}  // namespace tessdb

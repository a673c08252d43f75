#pragma once

#include "cluster/durability/log_read_plan.h"
#include "cluster/membership/membership_service.h"
#include "cluster/standby/epoch_start_tracker.h"
#include "cluster/standby/failover_guard.h"
#include "cluster/standby/protection_lag_meter.h"

namespace tessdb {

// The control thread of a process with a view, as far as the other site is concerned.
//
// With a standby, the process serves only under a lease. It renews the lease itself while it has
// evidence of a quorum, so the standby's loss interrupts nothing. Once the lease has ended, as at a
// restart, the standby may have been promoted, and only it or a peer with a lease grants a new one.
// A failover term requires a second lease, which FailoverGuard describes.
class PrimarySite {
 public:
  // `membership` outlives this object. Precondition of all other functions: it has a view.
  PrimarySite(const ActorContext& context, MembershipService& membership)
      : context_(context), membership_(membership) {}

  // Returns true if `message` belongs to this object.
  bool handle_message(const Message& message, Epoch durable_epoch, TimePoint now);
  TimePoint poll(Epoch announced_epoch, Epoch durable_epoch, TimePoint now);
  ObserverPingReply answer_observer(const ObserverPing& ping, TimePoint now);

  void request_change(const SiteChange& change, TimePoint now);
  // Has no effect unless `pairing` is the view's.
  void fence_site(PairingId pairing);

  // Returns why the process must not serve, as of the last poll, or an empty text.
  [[nodiscard]] std::string_view get_refusal() const { return refusal_; }
  [[nodiscard]] bool is_fenced() const {
    return is_fenced_ || get_site().role == SiteRole::kFenced;
  }
  [[nodiscard]] Epoch get_protected_epoch() const { return lag_meter_.get_protected_epoch(); }
  [[nodiscard]] std::string_view get_failover_obstacle() const { return guard_.get_obstacle(); }
  // Returns StandbyPing::max_version, or 0 if the standby is silent.
  [[nodiscard]] ProtocolVersion find_standby_version(TimePoint now) const {
    return now < standby_version_deadline_ ? standby_version_ : ProtocolVersion{};
  }
  [[nodiscard]] RetainLog get_retention(Epoch announced_epoch) const;
  // See SiteReply.
  [[nodiscard]] std::optional<Epoch> get_last_commit_epoch() const;

 private:
  [[nodiscard]] const SiteView& get_site() const { return membership_.get_view()->site; }
  void handle_ping(const Message& message, const StandbyPing& ping, Epoch durable_epoch,
                   TimePoint now);
  void extend_leases(ProcessTime start, Duration duration, Duration failover_duration);
  [[nodiscard]] bool is_known_to_lack_standby() const;
  [[nodiscard]] std::optional<Duration> find_lag(TimePoint now) const;
  [[nodiscard]] TimePoint get_max_failover_lease_deadline(TimePoint now) const;
  [[nodiscard]] bool can_confirm_term(TimePoint now) const;
  void record_epochs(Epoch announced_epoch, Epoch durable_epoch, TimePoint now);
  // A release rules the failover out before a view, which needs disks, has ended the term.
  [[nodiscard]] bool needs_failover_lease() const {
    return get_site().is_armed() && !guard_.is_released(get_site()) &&
           context_.self.node != kArbitratorId;
  }
  void poll_guard(TimePoint now);
  void spread_release_request();
  void request_lease(TimePoint now);
  [[nodiscard]] std::string_view find_refusal(TimePoint now) const;
  void update_workers(TimePoint now);
  void update_gauges(TimePoint now);
  [[nodiscard]] std::uint32_t get_gated_worker_count() const {
    return context_.self.node == kArbitratorId ? 0 : context_.get_worker_count();
  }

  ActorContext context_;
  MembershipService& membership_;
  PairingId pairing_;  // The members up to `is_fenced_` belong to it.
  ProtectionLagMeter lag_meter_{context_.config.durability.epoch_interval, {}};
  EpochStartTracker epoch_starts_;
  FailoverGuard guard_;
  Epoch retained_epoch_;
  ProtocolVersion standby_version_;
  TimePoint standby_version_deadline_ = TimePoint::min();
  bool is_fenced_ = false;

  std::optional<SiteChange> requested_change_;
  TimePoint change_deadline_;
  TimePoint lease_deadline_ = TimePoint::min();
  std::size_t lease_request_count_ = 0;
  TimePoint next_heartbeat_time_ = kNever;
  TimePoint next_release_request_time_ = TimePoint::min();
  std::string_view refusal_;
  // The workers that have not confirmed the refusal for a switchover, and the others' last epoch.
  std::uint32_t unconfirmed_worker_count_ = 0;
  Epoch last_commit_epoch_;

  Metric& standby_gauge_ =
      context_.metrics.get_gauge("has_standby", "1 if the cluster has a standby");
  Metric& fenced_gauge_ =
      context_.metrics.get_gauge("site_fenced", "1 if the standby of this cluster was promoted");
  Metric& lag_gauge_ =
      context_.metrics.get_gauge("protected_epoch_lag_milliseconds",
                                 "Age of the oldest epoch that the standby has not protected");
  Metric& suspension_gauge_ = context_.metrics.get_gauge(
      "failover_suspended", "1 at the leader if automatic failover is turned on, but not possible");
};

}  // namespace tessdb

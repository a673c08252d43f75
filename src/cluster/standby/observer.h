#pragma once

#include <map>

#include "cluster/standby/observer_messages.h"
#include "cluster/standby/site_procedures.h"

namespace tessdb {

// Watches both sites from a third one, and decides each failover term once: it either releases the
// term at the primary's request, or fails over. It keeps nothing on disk, because a term belongs to
// one incarnation. Its owner runs promote_automatically for each result of take_failover.
class Observer final : public Actor {
 public:
  // `seeds` are control threads of either site. A failover starts once the standby has answered for
  // `delay`, and neither it nor the observer has heard from the primary. `transport` and `metrics`
  // outlive the observer.
  Observer(Transport& transport, MetricRegistry& metrics, Incarnation incarnation,
           std::vector<SiteAddress> seeds, Duration delay);

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  [[nodiscard]] bool is_failover_due() const;
  // If the attempt fails, another one is due a second later. Precondition: is_failover_due().
  AutomaticFailover take_failover();
  // See AutomaticFailover::decide.
  Result<TimePoint> decide_failover(FailoverTerm term, TimePoint now);

 private:
  struct Peer {
    Endpoint endpoint;
    bool is_listed = false;
    int unanswered_round_count = 0;
    std::string link_error;
  };

  [[nodiscard]] bool is_armed() const;
  void handle_reply(ObserverPingReply& reply);
  void adopt_view(View view);
  void list_peer(const std::string& host, std::uint16_t port);
  void start_round();
  void send_pings();

  Transport& transport_;
  Incarnation incarnation_;
  std::vector<SiteAddress> seeds_;
  std::map<std::pair<std::string, std::uint16_t>, Peer> peers_;
  View view_;                                 // The newest one of the primary.
  std::optional<Topology> standby_topology_;  // Of its pairing.
  Epoch durable_epoch_;                       // The primary's, as the standby reports it.

  FailoverTerm confirmed_term_;
  FailoverTerm released_term_;
  FailoverTerm decided_term_;
  TimePoint decision_time_;

  // Time is counted in rounds of pings, so that a pause of this process is no evidence.
  std::int64_t delay_round_count_;
  std::int64_t silent_round_count_ = 0;  // In which only the standby has answered.
  std::int64_t standby_silent_round_count_ = 0;
  std::int64_t retry_round_count_ = 0;  // Until the next attempt.
  TimePoint next_round_time_ = TimePoint::min();
  Metric& armed_gauge_;
};

}  // namespace tessdb

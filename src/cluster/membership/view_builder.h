#pragma once

#include <string>

#include "cluster/membership/connected_set.h"
#include "cluster/membership/messages.h"

namespace tessdb {

// The successor of a view while the steps of the planner change it, and their causes.
class ViewBuilder {
 public:
  // `peer_reports` must outlive the builder.
  explicit ViewBuilder(const PeerReportSet& peer_reports);

  [[nodiscard]] const PeerReportSet& get_peer_reports() const { return peer_reports_; }
  [[nodiscard]] const View& get_next_view() const { return next_; }
  View& get_next_view() { return next_; }

  // Only a process that the current or the next view lists can be connected.
  [[nodiscard]] const NodeHealth& get_health(Member member) const;
  [[nodiscard]] bool is_connected(Member member) const { return get_health(member).is_connected; }
  [[nodiscard]] bool may_be_running(Member member) const {
    return get_health(member).fault != Fault::kStopped;
  }
  // Returns true if `member` is connected, no node suspects it, and it does not intend to leave.
  [[nodiscard]] bool is_healthy(Member member) const;
  // Returns true if it is healthy, and its disk can store the log of another group.
  [[nodiscard]] bool can_store_log(Member member) const;
  // Returns true if `member` reports a slow link or a CPU shortage, or a process finds it slow.
  [[nodiscard]] bool is_slow(Member member) const;
  [[nodiscard]] bool has_connected(const std::vector<Member>& members) const;
  [[nodiscard]] bool is_arbitrator_resigning() const;
  [[nodiscard]] bool can_arbitrator_witness() const {
    return is_connected(next_.arbitrator) && !is_arbitrator_resigning();
  }
  // Returns true if `member` is connected, or stays live while its ack set has not reported its
  // loss. The proposer may be the only process that does not reach it.
  [[nodiscard]] bool may_be_working(Member member) const;
  // Returns false for a process that the following view would have to remove again.
  [[nodiscard]] bool is_admissible(Member process) const;
  // Adds `member` to the live nodes of its group. `action` starts the cause.
  void make_live(Member member, std::string_view action);
  // Call for a process that the next view makes live.
  void mark_connected(Member member);

  void add_cause(std::string cause) { causes_.push_back(std::move(cause)); }
  [[nodiscard]] bool has_cause() const { return !causes_.empty(); }
  Proposal take_proposal();

 private:
  const PeerReportSet& peer_reports_;
  std::vector<NodeHealth> health_;
  View next_;
  std::vector<std::string> causes_;
};

}  // namespace tessdb

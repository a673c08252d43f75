#pragma once

#include "cluster/membership/messages.h"
#include "cluster/membership/peer_report_set.h"
#include "protocol/actor.h"

namespace tessdb {

// What a control thread has learned from heartbeats about each process, including its own.
//
// Incarnations are random, so a message from an unknown one may come from an earlier process or
// from a second process with the same node ID. Only the reply to a probe shows which incarnation
// runs at a node's configured address.
class PeerTable {
 public:
  struct Peer {
    Incarnation incarnation;                   // Of the last reply; 0 before the first.
    TimePoint answered_at = TimePoint::min();  // When the last answered probe was sent.
    TimePoint reported_at = TimePoint::min();
    std::uint64_t report_sequence = 0;
    NodeReport report;
    bool has_undecided_vote = false;
    // Periodic probes since the last reply. A count does not grow while this thread is paused.
    std::uint32_t unanswered_count = 0;
    std::uint32_t absence_count = 0;  // The same, but a later incarnation does not reset it.
    TimePoint reconnected_at = TimePoint::min();  // The first reply after it was unreachable.
    bool is_refusing = false;
    std::string rejection;  // The reason of a failed handshake.
    bool is_replaced = false;
  };

  PeerTable(const ClusterConfig& config, Member self);

  // Keeps a copy of `view`, whose address does not change afterwards.
  void install_view(const View& view, TimePoint now);
  // Returns true if the report differs from the previous one.
  bool set_own_report(NodeReport report, bool has_undecided_vote);
  void record_reply(Member sender, TimePoint probe_time, TimePoint now);
  // Ignores the heartbeat unless its sender is the process that answered the last probe.
  void record_report(Member sender, Heartbeat& heartbeat, TimePoint now);
  void record_link_failure(NodeId node, LinkFailure failure, std::string_view reason);
  // Counts one periodic probe for each of `targets`, and forgets the silence of the other peers.
  void record_periodic_probes(const NodeSet& targets);
  // Returns true if anything that a planner reads may have changed since the last call.
  bool take_change_flag() { return std::exchange(has_changed_, false); }

  [[nodiscard]] const std::optional<View>& get_view() const { return view_; }
  // Returns the view's, or that of the configuration file while there is no view.
  [[nodiscard]] const Topology& get_topology() const {
    return view_ ? view_->topology : configured_topology_;
  }
  [[nodiscard]] const std::vector<Peer>& get_peers() const { return peers_; }
  [[nodiscard]] const Peer& get_peer(NodeId node) const { return peers_[node.value]; }
  [[nodiscard]] const Peer& get_self() const { return get_peer(self_.node); }
  [[nodiscard]] Fault get_fault(NodeId node) const;

  // The remaining functions require a view.
  [[nodiscard]] std::vector<Suspicion> list_suspicions() const;
  // Returns the latest time after which a quorum of verified voters has answered probes, and so
  // has a data node of the ack set of each online group.
  [[nodiscard]] TimePoint get_quorum_time(TimePoint now) const;
  // Includes the processes that answered a probe sent at or after `since`. The result is valid
  // until the table changes.
  [[nodiscard]] PeerReportSet collect_peer_reports(TimePoint since) const;

 private:
  const Topology& configured_topology_;
  const MembershipSettings& settings_;
  Member self_;
  std::vector<Peer> peers_;
  std::optional<View> view_;
  TimePoint view_installed_at_;
  bool has_changed_ = false;
};

}  // namespace tessdb

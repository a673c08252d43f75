#pragma once

#include <random>
#include <vector>

#include "cluster/membership/adaptive_timeout.h"
#include "cluster/membership/link_prober.h"
#include "cluster/membership/messages.h"
#include "cluster/membership/slowness_detector.h"
#include "protocol/actor.h"

namespace tessdb {

// The fast failure detector. It is a component of each worker, and watches the workers of equal
// index on the nodes with which it shares a group or an ack set, and sends its suspicions to the
// control thread. It asks the control thread of a silent peer about that worker. An answer shows
// that the process is neither paused nor dead, and counts as a heartbeat for a limited time.
class WorkerMonitor final : public Actor {
 public:
  explicit WorkerMonitor(const ActorContext& context);

  // Records that a replication message from `node` arrived.
  void record_contact(Endpoint worker, TimePoint now);
  // Records that `node` acknowledged a batch `delay` after it was sent.
  void record_ack_delay(NodeId node, Duration delay, TimePoint now);
  // A worker that restores a partition is late by design, so it reports no scheduling delay.
  void set_restoring(bool is_restoring) { is_restoring_ = is_restoring; }
  // Likewise for the next heartbeat after large requests, which would delay any other primary too.
  void record_long_work() { has_done_long_work_ = true; }
  // Returns true while the worker must drop all replication messages: the node is voting for a
  // cluster recovery. The next view ends this.
  [[nodiscard]] bool is_fenced() const { return fenced_view_.has_value(); }

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint endpoint, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  struct Peer {
    Member member;
    ActorIndex actor_index = 0;   // With the incarnation that a view last listed.
    bool is_listed = false;       // The view lists it as live or suspended.
    bool shares_ack_set = false;  // Only then does its silence delay this worker's commits.
    bool is_unconfirmed = false;  // It left the ack set under suspicion, and has been silent since.
    bool is_stopped = false;
    bool may_reconnect = true;
    TimePoint last_contact;
    // The last contact or accepted progress reply, advanced by the time for which this worker did
    // not run.
    TimePoint silence_start;
    bool is_queried = false;  // About the current silence.
    ThreadProgress progress;  // From the last progress reply.
    // When a reply last showed CPU time in an unfinished iteration; advanced like silence_start.
    TimePoint last_computation;
    TimePoint next_link_reset;
    TimePoint last_heartbeat;
    SlownessDetector slowness;
    RecurringDelay pauses;
    TimePoint last_pause_end = TimePoint::min();
  };

  [[nodiscard]] Peer* find_peer(Endpoint worker);
  static Endpoint get_endpoint(const Peer& peer);
  void install_view(const View& view, TimePoint now);
  void handle_heartbeat(Member sender, ActorIndex actor_index, const WorkerHeartbeat& heartbeat,
                        TimePoint now);
  void handle_progress_reply(Member sender, ActorIndex actor_index, const ThreadProgress& progress,
                             TimePoint now);
  void end_silence(Peer& peer, TimePoint now);
  void discount_own_pause(TimePoint now);
  [[nodiscard]] TimePoint get_query_time(const Peer& peer) const;
  void query_silent_peers(TimePoint now);
  void send_heartbeats(TimePoint now);
  void finish_slowness_window(TimePoint now);
  [[nodiscard]] Duration get_exclusion_timeout(const Peer& peer) const;
  // Like get_fault, but never kSlow: the messages of a slow peer arrive.
  [[nodiscard]] Fault get_link_fault(const Peer& peer, TimePoint now) const;
  [[nodiscard]] Fault get_fault(const Peer& peer, TimePoint now) const;
  void report_suspicions(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline(TimePoint now) const;

  ActorContext context_;
  const MembershipSettings& settings_;
  std::minstd_rand random_;
  std::vector<Peer> peers_;
  AdaptiveTimeout timeout_;
  DurationMean own_scheduling_delay_;
  LinkProber link_prober_{context_};
  WorkerSuspicions report_;
  std::optional<ViewNumber> fenced_view_;
  bool is_live_ = false;
  bool is_restoring_ = false;
  bool has_done_long_work_ = false;  // Since the last heartbeat.
  TimePoint last_run_time_;
  TimePoint next_heartbeat_;
  TimePoint slowness_window_end_;
  TimePoint next_deadline_ = kNever;
  Metric& timeout_gauge_;
};

}  // namespace tessdb

#pragma once

#include <deque>
#include <vector>

#include "client/view_tracker.h"
#include "common/overload_detector.h"
#include "common/send_window.h"
#include "protocol/client_messages.h"

namespace tessdb {

// The client's connection to one worker.
struct WorkerLink {
  enum class State : std::uint8_t {
    kReachable,
    kReconnecting,  // Requests wait, because a new view or connection is likely to follow soon.
    kUnreachable,   // Requests are forwarded by another node.
  };

  Endpoint endpoint;
  State state = State::kReachable;
  bool has_answered = false;  // On the current connection.
  std::uint32_t connection_number = 0;
  std::uint32_t unanswered_count = 0;
  TimePoint send_time{};                 // Of the last request.
  std::uint64_t confirmation_batch = 0;  // Of the last TermConfirmationRequest.
  SendWindow window{};
  OverloadDetector::QueueHistory queue_history{};  // Of the requests that wait for `window`.
  Status overload_error{};  // Formatted once, because a refusal must be cheap.
  TimePoint silence_start{};
  TimePoint probe_time = kNever;  // Of the Ping that tests a silent link.
  std::size_t queued_bytes = 0;   // At the last check.
  // Indexed by ProgramId: the registration number of the program that the connection has.
  std::vector<std::uint32_t> registered_programs{};
};

// The path of a partition's requests. A request is resent when its route changes.
struct Route {
  WorkerLink* link = nullptr;  // Null if there is no path at present.
  std::uint32_t connection_number = 0;
  Member primary;  // Empty while the group is offline.
  bool is_offline = false;

  friend bool operator==(const Route&, const Route&) = default;
};

// Chooses each partition's route from the view and from the health of the links.
class Router {
 public:
  Router(ClientContext& context, ViewTracker& views) : context_(context), views_(views) {}

  void handle_view_change();
  // Closes all connections, because the node IDs now name another site. Call handle_view_change
  // next.
  void reset_links();
  // Records that `sender` has sent a message.
  void record_contact(Endpoint sender) {
    if (sender != last_sender_ || context_.now != last_contact_time_) {
      mark_reachable(sender);
    }
  }
  void handle_pong(Endpoint sender, const Pong& pong);
  void handle_link_failure(Endpoint peer);
  void poll();
  [[nodiscard]] TimePoint get_next_poll_time() const { return next_poll_time_; }

  // Returns 0 until the first view.
  [[nodiscard]] std::size_t get_partition_count() const { return routes_.size(); }
  [[nodiscard]] const Route& get_route(PartitionId partition) const {
    return routes_[partition.value];
  }
  WorkerLink* find_link(Endpoint endpoint);
  WorkerLink& get_primary_link(PartitionId partition);
  // Returns a random partition of a group that is not offline. Requires a view.
  PartitionId choose_online_partition();
  // Returns true if a route has changed since the last call.
  bool consume_route_change() { return std::exchange(has_route_change_, false); }

  // Each request that awaits an answer from `link` is bracketed by these two calls.
  void add_unanswered_request(WorkerLink& link) {
    ++unanswered_count_;
    link.send_time = context_.now;
    if (link.window.record_request()) {
      send_ping(link);
    }
    if (link.unanswered_count++ == 0) {
      link.silence_start = context_.now;
      next_poll_time_ = std::min(next_poll_time_, context_.now + context_.options.probe_delay);
    }
  }
  void remove_unanswered_request(WorkerLink& link) {
    --unanswered_count_;
    --link.unanswered_count;
  }
  [[nodiscard]] std::uint32_t get_unanswered_count() const { return unanswered_count_; }

 private:
  void mark_reachable(Endpoint sender);
  void reset_connection(WorkerLink& link);
  void send_ping(WorkerLink& link);
  [[nodiscard]] bool is_live(const WorkerLink& link) const;
  void send_probe(WorkerLink& link);
  // Both return true if the link needs further checks.
  bool check_reachable_link(WorkerLink& link);
  bool check_failed_link(WorkerLink& link);
  void extend_probe(WorkerLink& link, Duration poll_lateness);
  void update_routes();
  WorkerLink* choose_link(PartitionId partition);
  // Returns a worker of any live node that has answered, and otherwise probes all of them.
  WorkerLink* find_other_forwarder(PartitionId partition);
  [[nodiscard]] Member get_primary(PartitionId partition) const;

  ClientContext& context_;
  ViewTracker& views_;
  std::deque<WorkerLink> links_;                      // Never removed, so pointers stay valid.
  std::vector<std::vector<WorkerLink*>> node_links_;  // Indexed by NodeId and worker.
  std::vector<Route> routes_;
  std::uint32_t unanswered_count_ = 0;
  bool has_route_change_ = false;
  TimePoint next_poll_time_ = kNever;
  Endpoint last_sender_;
  TimePoint last_contact_time_;
};

}  // namespace tessdb

#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "client/client_context.h"
#include "client/site_watcher.h"
#include "protocol/admin_messages.h"

namespace tessdb {

// Keeps subscriptions to two serving nodes, so that the view that follows one node's death or pause
// arrives without a timeout. Replaces a node that fails, is silent or stops serving. If no
// known node serves, all may have been replaced, so it also takes views from the arbitrator.
class ViewTracker {
 public:
  ViewTracker(ClientContext& context, const std::vector<NodeId>& seed_nodes);

  // Returns true if `view` is well formed and newer than the current one, which it then replaces.
  // After opposite declarations, the view of a `sender` that serves may have a lower number.
  bool install_view(NodeId sender, View view);
  // Forgets what is known about the processes, because their IDs now name those of another site.
  void reset_sources();
  void handle_notification(NodeId sender, const EpochNotification& notification);
  void handle_link_failure(NodeId node, LinkFailure failure, std::string_view reason);
  TimePoint poll();

  // Checks soon that the subscribed nodes still answer, because the view may be outdated.
  void verify_subscriptions();
  // Returns true if a serving node has just shown that the view is current. Asks for that in time
  // to keep it true for a caller that calls often.
  bool confirm_view();
  // Asks for an EpochNotification now and, if `includes_epochs`, for each later epoch.
  void request_notification(bool includes_epochs);
  // Calls `callback` when the control thread of `node` has answered a request that is sent now or
  // later. Does nothing while many such requests are unanswered. Precondition: there is a view.
  void request_echo(NodeId node, std::function<void()> callback);

  [[nodiscard]] const std::optional<View>& get_view() const { return view_; }
  // Returns true while a replica of the offline `group` catches up, and for a short time after it
  // has gone offline if a silent replica may still take over. Without `group`, it applies to any
  // one.
  [[nodiscard]] bool expects_takeover(std::optional<GroupId> group = std::nullopt) const;
  // Returns true for a few seconds from each step of a switchover or promotion.
  [[nodiscard]] bool is_changing_site() const { return context_.now < site_change_deadline_; }
  [[nodiscard]] std::vector<NodeId> list_serving_nodes() const;
  // Returns true if no reachable node has served for ClientOptions::unavailable_timeout.
  [[nodiscard]] bool is_unavailable() const { return context_.now >= unavailable_time_; }
  // Returns true if, in addition, a process has been reporting for a further second that it cannot
  // serve, as on the losing side of a split. Then no call waits any longer.
  [[nodiscard]] bool is_cut_off() const;
  [[nodiscard]] Status describe_unavailability() const;
  // If the client was not polled recently, it gets ClientOptions::unavailable_timeout to reconnect.
  void postpone_outdated_unavailability();

 private:
  enum class State : std::uint8_t { kDisconnected, kConnecting, kServing, kNotServing };

  struct Source {
    [[nodiscard]] bool is_subscribed() const { return state >= State::kServing; }

    NodeId node;
    State state = State::kDisconnected;
    bool awaits_reply = false;
    // The node serves in a generation before that of a view with a declaration. It is outdated, or
    // an opposite declaration has discarded that view.
    bool serves_earlier_generation = false;
    bool lacks_quorum = false;  // By the last notification of the arbitrator.
    bool has_stopped = false;   // Its host refused the last connection.
    TimePoint event_time{};     // Of the oldest unanswered request, or else of the last reply.
    TimePoint request_time{};   // Of the last request.
    TimePoint retry_time = TimePoint::min();
    Status failure{};  // The last link failure, unless the node has answered since.
  };

  struct Echo {
    Duration send_time{};
    std::function<void()> callback;
  };

  void finish_echoes(NodeId sender, Duration send_time);
  [[nodiscard]] bool supersedes_current_view(NodeId sender, const View& view) const;
  void set_sources(const std::vector<NodeId>& nodes);
  void update_sources();
  void update_takeover_deadlines(const View& next_view);
  Source* find_source(NodeId node);
  [[nodiscard]] bool is_silent(const Source& source) const;
  [[nodiscard]] bool is_serving(const Source& source) const;
  void send_request(const Source& source, bool includes_epochs);
  void subscribe(Source& source);
  void disconnect(Source& source);
  void check_subscriptions();
  void add_subscriptions();
  void remove_surplus_subscriptions();
  [[nodiscard]] bool have_all_sources_failed() const;
  [[nodiscard]] bool is_split_reported_by_arbitrator() const;
  void update_arbitrator_subscription();
  void update_availability();

  ClientContext& context_;
  std::optional<View> view_;
  // Until a node serves, the view may be older than some of these data nodes.
  std::vector<NodeId> seed_nodes_;
  std::vector<Source> sources_;       // The data nodes.
  std::optional<Source> arbitrator_;  // Present once its address is known.
  SiteWatcher other_site_;
  TimePoint site_change_deadline_ = TimePoint::min();
  std::map<GroupId, TimePoint> takeover_deadlines_;
  std::map<NodeId, std::deque<Echo>> echoes_;
  std::size_t next_source_index_ = 0;
  bool includes_epochs_ = false;
  bool needs_verification_ = false;
  TimePoint next_poll_time_ = TimePoint::min();
  TimePoint confirmation_time_ = TimePoint::min();  // Of the last request that was answered.
  TimePoint outage_start_time_ = kNever;            // Since when no reachable node has served.
  TimePoint last_serving_time_ = kNever;            // Of the last notification of a serving node.
  TimePoint unavailable_time_ = kNever;
  TimePoint cut_off_time_ = kNever;
  TimePoint last_poll_time_;
};

}  // namespace tessdb

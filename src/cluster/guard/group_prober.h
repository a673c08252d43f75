#pragma once

#include <array>
#include <map>
#include <span>
#include <vector>

#include "cluster/guard/guard_layout.h"
#include "cluster/guard/message_window.h"
#include "cluster/guard/round_timer.h"

namespace tessdb {

enum class GuardScope : std::uint8_t { kCluster, kSection };

// Runs the rounds of one worker. A round probes every live replica of the other groups, and the
// first echo of a group counts, so one slow node delays nothing. Rounds overlap on a slow network.
//
// A collector probes only its own section, and asks the collectors of the others for theirs.
class GroupProber {
 public:
  explicit GroupProber(const ActorContext& context);

  // With `needs_all_nodes`, only the echoes of all live nodes show a connection.
  void install_view(const View& view, const GuardLayout& layout, bool needs_all_nodes,
                    TimePoint now);
  [[nodiscard]] bool is_collector() const { return is_collector_; }

  // Returns the next round, which poll will start.
  GuardNumber request_round(GuardScope scope) {
    return requested_rounds_[static_cast<std::size_t>(scope)] = started_round_ + 1;
  }
  // The worker stands for its own group.
  [[nodiscard]] const GuardProgress& get_progress(GuardScope scope) const {
    return progress_[static_cast<std::size_t>(scope)];
  }
  // Returns true if a requested round starts within the shortest interval between two rounds.
  [[nodiscard]] bool is_round_imminent(TimePoint now) const {
    return get_next_start_time() <= now + min_interval_;
  }
  [[nodiscard]] GuardNumber get_started_round() const { return started_round_; }

  // Both return true if the progress has changed.
  bool handle_echo(const Message& message, const GuardEcho& echo, TimePoint now);
  bool handle_section_answer(const Message& message, const GuardAnswer& answer, TimePoint now);
  TimePoint poll(TimePoint now);

 private:
  static constexpr int kMaxUnansweredProbeCount = 5;

  // How late a group must be for a thread to be probed.
  enum class Stage : std::uint8_t { kPunctual, kLate, kSilent };

  struct Target {
    Endpoint thread;
    Stage stage{};
    std::optional<GroupId> witnessed_group;
    MessageWindow<kMaxUnansweredProbeCount> window;
  };

  struct Witness {
    Member member;
    std::vector<GuardNumber> worker_rounds;  // All workers must answer.
  };

  struct Group {
    GroupId id;
    bool is_in_section = true;
    std::vector<Member> replicas;  // Those whose echo shows that the group is live.
    std::vector<Witness> witnesses;
    // If a connection needs all nodes: the last round that each live one has echoed.
    std::map<NodeId, GuardNumber> node_rounds;
    std::vector<Target> targets;
    GuardProgress progress;
    Stage stage = Stage::kPunctual;
    TimePoint stage_end_time;
  };

  struct SectionCollector {
    Endpoint worker;
    Incarnation incarnation;
    std::vector<std::size_t> group_indexes;
  };

  void add_group(const View& view, GroupId id, bool is_in_section, bool is_delegated);
  void record_echo(Group& group, const Message& message, const GuardEcho& echo) const;
  bool update_progress(TimePoint now);
  [[nodiscard]] bool awaits_cluster() const;
  [[nodiscard]] TimePoint get_next_start_time() const;
  [[nodiscard]] TimePoint get_retry_time() const;
  void probe_all_groups(TimePoint now);
  void probe_late_groups(TimePoint now);
  void probe_targets(std::span<Target> targets, Stage first_stage, Stage last_stage, TimePoint now,
                     bool resets_links = false);
  // Sends the last round's probe if the window has held it back, and `awaited_stage` includes it.
  void open_window(std::vector<Target>& targets, Endpoint sender, GuardNumber round,
                   std::optional<Stage> awaited_stage, TimePoint now);
  void send_probe(Target& target, TimePoint now, bool resets_link = false);

  ActorContext context_;
  Metric& round_counter_;
  Metric& control_probe_counter_;

  // These follow from the view.
  ViewNumber view_;
  std::uint16_t section_count_ = 1;
  bool is_collector_ = false;
  int depth_ = 1;  // The number of rounds in flight on a slow network.
  Duration min_interval_{};
  std::vector<Group> groups_;
  std::vector<std::vector<std::size_t>> group_indexes_by_node_;  // The ack sets of each node.
  std::vector<SectionCollector> section_collectors_;
  std::optional<NodeId> leader_;  // Absent if a connection needs all nodes.
  std::vector<Target> leader_targets_;
  GuardNumber leader_round_ = 0;  // The last one that the leader has echoed.

  GuardNumber started_round_;
  // Both are indexed by GuardScope.
  std::array<GuardNumber, 2> requested_rounds_{};
  std::array<GuardProgress, 2> progress_;
  RoundTimer timer_;
  TimePoint last_start_time_ = TimePoint::min();
  std::int64_t probe_count_ = 0;  // Since then.
  // The last round that was late, and how often it was.
  GuardNumber retried_round_ = 0;
  Stage retried_stage_ = Stage::kPunctual;
  TimePoint last_retry_time_;
  TimePoint link_reset_time_;  // Of the last reset.
};

}  // namespace tessdb

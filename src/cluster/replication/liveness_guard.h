#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/replication/round_duration.h"
#include "protocol/actor.h"
#include "protocol/view.h"

namespace tessdb {

// Increases within one worker. Round 0 is always complete.
using LivenessRound = std::uint64_t;

// Worker to any thread of a live replica, or to a worker of a witness.
struct LivenessProbe {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 70);
  LivenessRound round = 0;
  // Present for a witness, which replies only if its logs let this group go offline.
  std::optional<GroupId> witnessed_group;
  // The sender gets no replies. They use a separate connection, which the receiver must reset.
  bool is_receiver_unreachable = false;
};

struct LivenessReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 71);
  LivenessRound round = 0;
  std::optional<GroupId> witnessed_group;
};

// Worker to the collector, which answers after a round of its own in `view` or a later view.
struct LivenessRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 72);
  LivenessRound round = 0;
  ViewNumber view;
  std::uint32_t generation = 0;  // A round of a later one says nothing about the sender's commits.
};

struct LivenessConfirmation {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 73);
  LivenessRound round = 0;
};

// Answers a LivenessProbe for a replica. Returns false if `message` has another type.
bool answer_liveness_probe(Transport& transport, const Message& message);

// Keeps a worker from acknowledging a write that arrived after another group had lost its commits,
// because the cluster recovery would discard that write. A round is complete when, for each other
// group that is not sealed, a live replica or all workers of a witness have answered its probes.
//
// One node, the collector, probes the groups for all others, so that the messages of a round do not
// grow with the product of nodes and groups. A worker probes them itself if that node is late.
class LivenessGuard {
 public:
  explicit LivenessGuard(const ActorContext& context);

  void install_view(const View& view, TimePoint now);
  // Returns the first round whose probes are sent after this call.
  [[nodiscard]] LivenessRound get_next_round() const {
    return groups_.empty() ? 0 : started_round_ + 1;
  }
  // Makes poll start `round`, unless it has started. A late call lets one round cover more writes.
  void request_round(LivenessRound round) { is_round_requested_ |= round > started_round_; }
  [[nodiscard]] bool is_complete(LivenessRound round) const { return round <= completed_round_; }

  // Returns false if `message` is no LivenessReply, LivenessRequest or LivenessConfirmation.
  bool handle_message(const Message& message, TimePoint now);
  TimePoint poll(TimePoint now);

 private:
  enum class SourceKind : std::uint8_t { kReplicaWorker, kReplicaControl, kWitness };

  // One process that can answer for a group.
  struct Source {
    SourceKind kind{};
    Incarnation incarnation;
    std::map<Endpoint, LivenessRound> answered_rounds;  // All of these threads must answer.
    LivenessRound probed_round = 0;
  };

  struct Group {
    GroupId id;
    std::vector<Source> sources;
    std::size_t last_source_index = 0;  // Of the source that answered first in the last round.
    LivenessRound answered_round = 0;
  };

  // The last request of another worker.
  struct RemoteRequest {
    LivenessRequest request;
    std::optional<LivenessRound> own_round;  // Absent until the view of `request` is installed.
  };

  [[nodiscard]] Endpoint get_worker(const View& view, NodeId node) const;
  [[nodiscard]] std::vector<Source> list_sources(const View& view, const GroupView& group) const;
  [[nodiscard]] TimePoint get_deadline(Duration timeout) const {
    return start_time_ + 3 * duration_.get_mean() + timeout;
  }
  void choose_collector(const View& view);
  void assign_round(RemoteRequest& remote);
  void handle_reply(const Message& message, const LivenessReply& reply, TimePoint now);
  void complete_round();
  void start_probing(TimePoint now);
  void repeat_probes(TimePoint now);
  void probe_source(const Group& group, Source& source, bool resets_link = false);

  ActorContext context_;
  ViewNumber view_;
  std::uint32_t generation_ = 0;
  std::vector<Group> groups_;          // All but the worker's own, without the sealed ones.
  std::optional<Endpoint> collector_;  // Absent if this worker always probes the groups.
  Incarnation collector_incarnation_;
  bool is_collector_late_ = false;  // It has missed a timeout, and has not answered since.
  std::map<Endpoint, RemoteRequest> remote_requests_;
  LivenessRound started_round_;
  LivenessRound completed_round_ = started_round_;
  bool is_round_requested_ = false;
  TimePoint start_time_;
  RoundDuration duration_;
  TimePoint retry_time_;
  TimePoint link_reset_time_;  // Of the last reset.
};

}  // namespace tessdb

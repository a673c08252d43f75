#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "protocol/actor.h"

namespace tessdb {

// The number of a request or of a round. Both increase within one worker, and a number stands for
// all lower ones, so a later message replaces a lost one.
using GuardNumber = std::uint64_t;

// Frames for an earlier incarnation can reach this one, so the two must not share numbers.
inline GuardNumber get_initial_guard_number(const ActorContext& context) {
  return context.incarnation.value >> 2;
}

// The highest number for which each condition has been shown, by messages sent after its issue.
struct GuardProgress {
  // The leader was reached, or a data node of every online ack set, or else all live nodes where
  // WriteGuard needs them. So no other side of a split can show the same. The arbitrator does not
  // count, because it may reach both sides.
  GuardNumber connected = 0;
  // Every group that is not sealed had its commits: on a live replica, or on a witness.
  GuardNumber live = 0;

  friend bool operator==(const GuardProgress&, const GuardProgress&) = default;

  [[nodiscard]] GuardNumber get_minimum() const { return std::min(connected, live); }
  void raise_to(const GuardProgress& other) {
    connected = std::max(connected, other.connected);
    live = std::max(live, other.live);
  }
};

// Worker to any thread of another process.
struct GuardProbe {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 70);
  GuardNumber round = 0;
  std::optional<GroupId> witnessed_group;  // Present for a worker of a witness.
  // The sender gets no echoes. They use a separate connection, which the receiver must reset.
  bool is_receiver_unreachable = false;
};

struct GuardEcho {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 71);
  GuardNumber round = 0;
  // That of the probe, if the sender's witness logs would let this group go offline.
  std::optional<GroupId> witnessed_group;
};

// Worker to a collector or to the leader, and collector to a collector of another section.
struct GuardRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 72);
  ViewNumber view;
  GuardNumber number = 0;   // Asks for a round in `view`, unless an earlier request has done so.
  GuardNumber receipt = 0;  // The receiver returns it without a round, in any view.
  // Asks only for GuardProgress::connected in `view`, which the collector's own receipt shows.
  GuardNumber connection = 0;
  // If present, only the receiver's section must answer, in a layout with this many sections.
  std::optional<std::uint16_t> section_count;
};

struct GuardAnswer {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 73);
  ViewNumber view;
  GuardProgress progress;  // In terms of GuardRequest::number and GuardRequest::connection.
  GuardNumber receipt = 0;
  bool is_for_section = false;
};

// Returns false if `message` is no GuardProbe. A thread without witness logs omits `can_seal`.
inline bool answer_guard_probe(Transport& transport, const Message& message,
                               const std::function<bool(GroupId)>& can_seal = nullptr) {
  return dispatch_message<GuardProbe>(message, [&](const GuardProbe& probe) {
    if (probe.is_receiver_unreachable) {
      transport.reset_link(message.sender);
    }
    const bool has_logs = probe.witnessed_group && can_seal && can_seal(*probe.witnessed_group);
    transport.send(message.sender,
                   GuardEcho{probe.round, has_logs ? probe.witnessed_group : std::nullopt});
  });
}

}  // namespace tessdb

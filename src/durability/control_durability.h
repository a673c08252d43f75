#pragma once

#include <memory>
#include <optional>

#include "durability/disk_summary.h"
#include "protocol/actor.h"
#include "protocol/local_messages.h"

namespace tessdb {

// The progress of a clean stop. It only advances, until a new generation resets it.
enum class StopPhase : std::uint8_t {
  kRunning,
  kRefusingWrites,
  // ControlDurability has sent ServingUpdate{false}. The controller must not send `true` any more.
  kRefusingRequests,
  // Every acknowledged commit is durable. The controller answers the stop request, tells the
  // arbitrator to exit and proposes no more views.
  kStopped,
  kExiting,  // The other nodes had time to learn of the stop. The controller ends the process.
};

// The durability part of a data node's control thread: the epoch protocol, EpochUpdate messages to
// the workers, and the clean stop. The controller passes it the messages of family kDurability, and
// polls it after every call that is not const.
class ControlDurability final : public Actor {
 public:
  explicit ControlDurability(const ActorContext& context);
  ~ControlDurability() override;

  void handle_message(const Message& message, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  // Call for each InstallView that is sent to the workers, whether or not the node is a member.
  void install_view(const View& view, TimePoint now);
  // While frozen, the node helps no further epoch to become durable. Freeze it before its disk
  // summary is used in a vote for cluster recovery. A view of a new generation unfreezes it.
  void set_frozen(bool is_frozen);
  // Starts a clean stop of the whole cluster. Any node may call it.
  void request_cluster_stop();

  // Returns std::nullopt until the data directory has been read.
  [[nodiscard]] std::optional<DiskSummary> get_disk_summary() const;
  // Returns the last update sent to the workers. `durable` is at least the last restart epoch.
  [[nodiscard]] const EpochUpdate& get_epochs() const;
  [[nodiscard]] StopPhase get_stop_phase() const;

  // Both answer for any data node, from the leader's last announcement.
  // Returns true if `node` is live and its disk alone restores its group (it counts for P2).
  [[nodiscard]] bool is_durable_replica(NodeId node) const;
  // Returns true if the disk of `node` fails, stalls or lags. Such a node is not admitted, and is
  // failed if its group has a durable replica with a healthy disk. The condition clears by itself.
  [[nodiscard]] bool has_unhealthy_disk(NodeId node) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessdb

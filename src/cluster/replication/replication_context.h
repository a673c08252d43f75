#pragma once

#include <functional>
#include <map>
#include <memory>

#include "cluster/guard/write_guard.h"
#include "cluster/replication/catch_up_throttle.h"
#include "cluster/replication/copy_pacer.h"
#include "cluster/replication/inherited_logs.h"
#include "cluster/replication/learner_link.h"
#include "cluster/replication/messages.h"
#include "cluster/replication/piece_scheduler.h"
#include "common/file_system.h"
#include "engine/partition/view_dependencies.h"
#include "protocol/actor.h"
#include "protocol/local_messages.h"

namespace tessdb {

// Receives the time that a member of the ack set took to acknowledge a batch.
using AckDelayObserver = std::function<void(NodeId node, Duration delay, TimePoint now)>;

// The shortest time between two probes that carry only a commit LSN, and the longest for which a
// backup collects committed records before it applies them. No reply waits for either.
inline constexpr Duration kCommitInterval = 4ms;

// What the partition replicas of one worker share.
struct ReplicationContext {
  ActorContext actor;
  const ReplicationSettings& settings;
  AckDelayObserver record_ack_delay;
  FileSystem* shared_memory = nullptr;  // Only on the arbitrator.
  View view;
  // Shared with the worker's transaction service.
  const std::shared_ptr<ViewDependencies> view_dependencies = std::make_shared<ViewDependencies>();
  LearnerHold learner_hold;
  bool is_admissible = false;  // See StreamAck.
  StreamId last_stream = 0;
  std::uint64_t last_fetch_request = 0;
  std::uint64_t last_witness_piece = std::uint64_t{actor.self.actor_index} << 48;
  bool is_log_memory_full = false;  // The logs of all replicas exceed catch_up_log_bytes.
  bool is_reading_witness_files = true;
  bool has_witness_read_error = false;  // That reading continues after a disk error.
  bool is_fenced = false;               // The node has stopped serving for a cluster recovery.
  // False until a view has the worker count of a restarted arbitrator.
  bool is_addressable = true;
  std::uint64_t partition_bytes = 0;  // The size of the worker's largest partition.
  // The highest values of ReplicaProgress that this witness has learned.
  std::uint64_t announced_group_bytes = 0;
  std::map<PartitionId, Lsn> common_durable_lsns;
  std::size_t node_partition_count = 1;
  std::vector<TimePoint> poll_times;  // When each replica must be polled, indexed by PartitionId.
  CopyPacer copy_pacer{settings, actor.get_worker_count()};
  PieceScheduler piece_scheduler{actor, copy_pacer};
  LearnerLink::Registry learner_links;
  CatchUpThrottle catch_up_throttle;
  WriteGuard write_guard{actor};
  InheritedLogs inherited_logs{actor, view};
  Metric& witness_overflow_counter = actor.metrics.get_counter(
      "witness_log_overflows_total", "Times that a witness dropped the oldest records of a log");

  void request_poll(PartitionId partition) { poll_times[partition.value] = TimePoint::min(); }
  [[nodiscard]] Member get_self() const { return {actor.self.node, actor.incarnation}; }
  [[nodiscard]] Member get_primary(PartitionId partition) const {
    return *find_member(view.get_group(partition).live, view.get_primary(partition));
  }
  [[nodiscard]] bool is_incoming(PartitionId partition) const {
    return view.topology.get_target_group(partition) == view.topology.get_group(actor.self.node);
  }
  [[nodiscard]] CopyKind get_copy_kind(PartitionId partition, NodeId receiver) const {
    return view.topology.get_group(receiver) == view.topology.get_group(partition)
               ? CopyKind::kRejoin
               : CopyKind::kMove;
  }
  [[nodiscard]] bool is_held(NodeId node) const {
    return std::ranges::count(learner_hold.nodes, node) > 0;
  }
  // All partitions of the node have about the same size.
  [[nodiscard]] std::uint64_t estimate_data_bytes() const {
    return partition_bytes * node_partition_count;
  }
  // Returns the limit for all partitions of one group. Beyond the size of the data, a copy costs
  // less than the log.
  [[nodiscard]] std::uint64_t get_witness_log_limit() const {
    return std::max<std::uint64_t>(
        {estimate_data_bytes(), announced_group_bytes, settings.min_witness_log_bytes});
  }
  // Returns the processes outside the group of `partition`. Any of them may have witness files of
  // it.
  [[nodiscard]] std::vector<NodeId> list_possible_holders(PartitionId partition) const {
    std::vector<NodeId> nodes = view.topology.list_members();
    std::erase_if(nodes, [&](NodeId node) {
      return view.topology.get_group(node) == view.topology.get_group(partition);
    });
    nodes.push_back(kArbitratorId);
    return nodes;
  }
  // Returns one partition's share of a size that applies to the worker.
  [[nodiscard]] std::size_t get_partition_share(std::size_t bytes) const {
    return std::min(bytes, bytes * actor.get_worker_count() / node_partition_count);
  }
  [[nodiscard]] std::size_t get_retained_bytes() const {
    return get_partition_share(settings.retained_log_bytes);
  }
  [[nodiscard]] std::size_t get_catch_up_bytes() const {
    return get_partition_share(settings.catch_up_log_bytes);
  }
  // Returns the most committed log that one partition keeps in memory. A burst of uncommitted
  // records can commit at once, so it is at least their size.
  [[nodiscard]] std::size_t get_max_log_memory_bytes() const {
    return std::max(get_catch_up_bytes(), settings.uncommitted_log_bytes);
  }
  // Returns how many archived bytes of one partition may wait for the disk of a witness.
  [[nodiscard]] std::size_t get_max_unwritten_bytes() const {
    return std::max(get_catch_up_bytes() / 2, settings.uncommitted_log_bytes);
  }
  // Returns about how much committed log of one partition a witness can lose with its memory.
  [[nodiscard]] std::size_t get_max_unsynced_bytes() const {
    return get_max_unwritten_bytes() + settings.retained_log_bytes;
  }
  [[nodiscard]] Endpoint get_endpoint(NodeId node, PartitionId partition) const {
    return get_partition_endpoint(view.topology, partition, node);
  }
  // Every message starts with the partition whose worker handles it.
  template <typename M>
  static PartitionId get_message_partition(const M& message) {
    if constexpr (std::is_same_v<M, PartitionId>) {
      return message;
    } else {
      return get_message_partition(boost::pfr::get<0>(message));
    }
  }

  template <typename M>
  void send(NodeId node, const M& message, Urgency urgency = Urgency::kImmediate) const {
    actor.transport.send(get_endpoint(node, get_message_partition(message)), message, urgency);
  }

  // Sends a periodic message, unless earlier frames are still queued for a stalled peer.
  template <typename M>
  void send_unless_backlogged(NodeId node, const M& message,
                              Urgency urgency = Urgency::kImmediate) const {
    if (actor.transport.get_queued_bytes(get_endpoint(node, get_message_partition(message))) <=
        settings.uncommitted_log_bytes + 16 * kMiB) {
      send(node, message, urgency);
    }
  }
  template <typename M>
  void send_to_witness_store(const M& message) const {
    actor.transport.send({actor.self.node, kWitnessStoreActor}, message);
  }
  void count_event(std::string_view name, std::string_view help) const {
    actor.metrics.get_counter(name, help).add();
  }
};

}  // namespace tessdb

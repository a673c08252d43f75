#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <random>
#include <span>

#include "common/object_pool.h"
#include "engine/partition/view_dependencies.h"
#include "engine/transaction/admission_control.h"
#include "engine/transaction/conflict_queue.h"
#include "engine/transaction/coordinator/committed_versions.h"
#include "engine/transaction/large_request_queue.h"
#include "engine/transaction/maintenance/key_sampler.h"
#include "engine/transaction/participant/prepare_budget.h"
#include "engine/transaction/participant/work_evaluator.h"
#include "engine/transaction/program_registry.h"
#include "engine/transaction/release_condition.h"
#include "engine/transaction/scan_fence.h"
#include "engine/transaction/schema_change_delay.h"
#include "engine/transaction/scratch_space.h"
#include "engine/transaction/transaction_messages.h"
#include "engine/transaction/transaction_metrics.h"
#include "engine/transaction/write_admission.h"
#include "protocol/actor.h"
#include "protocol/local_messages.h"

namespace tessdb {

class Attempt;

// The sender of one request: a client, or a worker that forwards for one.
struct Requester {
  Endpoint endpoint;
  RequestId request_id = 0;
  TimePoint arrival_time;
  bool waits_for_durability = false;
  ReleaseNumber release_number = 0;  // The result of a write waits for it.
};

// The sends of one transaction. Empty for a transaction that the server started.
using Requesters = std::span<const Requester>;

// A larger request or reply does not count toward the queue limits of the small ones.
inline constexpr std::size_t kMaxSmallMessageSize = 64 * kKiB;

// Returns true if a queue of `size` admits `request`. Low priority may fill half of `limit`.
inline bool is_below_limit(std::size_t size, std::size_t limit, const ExecuteRequest& request) {
  return ((request.flags & kLowPriorityFlag) != 0 ? 2 * size : size) < limit;
}

struct SlicedState;

struct WorkerSlices {
  std::vector<const SlicedState*> states;  // Of all its primaries.
  bool has_run_slice = false;              // In the current poll.
};

// What the transaction components of one worker share.
struct WorkerEnvironment {
  explicit WorkerEnvironment(const ActorContext& actor_context);
  ~WorkerEnvironment();

  // Precondition: has_view().
  [[nodiscard]] Endpoint get_primary_endpoint(PartitionId partition) const {
    return get_partition_endpoint(topology, partition, view.get_primary(partition));
  }
  // Returns false if the refusal of `write_admission` applies to the multi-partition write of
  // `age`.
  bool admit_remote_write(const TransactionAge& age) {
    return write_admission.admit_remote_write(
        age, now.time_since_epoch() / 1us + age_clock_offset_microseconds);
  }
  // Precondition: has_view().
  [[nodiscard]] bool is_offline(PartitionId partition) const {
    return view.get_group(partition).is_offline();
  }
  // Precondition: has_view().
  [[nodiscard]] Term get_term(PartitionId partition) const {
    return view.get_group(partition).term;
  }
  // Returns the term of this node's group, or 0 unless this incarnation is live in it.
  [[nodiscard]] Term find_own_term() const;
  [[nodiscard]] bool has_view() const { return view.number != ViewNumber(); }
  [[nodiscard]] bool is_released(ReleaseNumber number) const {
    return number == 0 || release_condition->is_released(number);
  }
  // Returns true from a cluster recovery that leaves a group with witnesses until the next durable
  // epoch, which shows that they have backfilled every partition. See Primary::awaits_backfill.
  [[nodiscard]] bool awaits_witness_backfill() const {
    return epochs.durable.generation < view.get_generation() && !view.restart_epochs.empty() &&
           std::ranges::any_of(view.groups,
                               [](const GroupView& group) { return !group.witnesses.empty(); });
  }
  // Returns std::nullopt until another process has reported its clock.
  [[nodiscard]] std::optional<Timestamp> get_cluster_time() const;
  // Extends `timeout` by the pacing of a prepare, its vote and its decision.
  [[nodiscard]] Duration add_pacing_delay(Duration timeout) const {
    return timeout + 3 * context.transport.get_pacing_delay();
  }

  // Bypasses the reply rule.
  void send_message(Endpoint receiver, NamesLastView auto message,
                    Urgency urgency = Urgency::kPaced) {
    message.last_view = view_dependencies->get_last_view();
    context.transport.send(receiver, message, urgency);
  }
  [[nodiscard]] bool admit_message(const NamesLastView auto& message) {
    return view_dependencies->admit_message(message.last_view);
  }

  void refuse_request(const Requester& requester, RefusalReason reason, const Status& status,
                      std::uint32_t operation_index = 0);
  void refuse_requests(Requesters requesters, RefusalReason reason, const Status& status,
                       std::uint32_t operation_index = 0);
  // Counts a rare event.
  void count_event(std::string_view name, std::string_view help) const {
    context.metrics.get_counter(name, help).add();
  }

  const ActorContext context;
  const TransactionSettings& settings;
  const Topology& topology = view.topology;  // Empty before the first view.
  TransactionMetrics metrics;
  ProgramRegistry programs;
  WorkEvaluator evaluator;
  ObjectPool<Attempt> attempt_pool;
  std::mt19937_64 random;
  ScratchSpace scratch;

  TimePoint now;        // Of the current call into the service.
  View view;            // Its number is 0 before the first InstallView.
  TimePoint view_time;  // At which `view` was installed.
  std::shared_ptr<ViewDependencies> view_dependencies = std::make_shared<ViewDependencies>();
  AdmissionControl admission{context};
  ConflictQueue conflicts{settings, topology};
  LargeRequestQueue medium_requests{context, 8};
  LargeRequestQueue large_requests{context, 1};
  LargeRequestQueue::Traffic traffic;
  // The total size of the running requests above kMaxSmallMessageSize.
  std::size_t large_request_bytes = 0;
  ReleaseCondition* release_condition = nullptr;  // Null if the reply rule suffices.
  PrepareBudget prepare_budget;
  WorkerSlices slices;
  SchemaChangeDelay schema_change_delay;
  CommittedVersions committed_versions;
  EpochUpdate epochs;
  WriteAdmission write_admission{epochs};
  ScanFence scan_fence{*this};
  std::uint64_t memory_limit_bytes = 0;      // This worker's share of the node's limit.
  std::uint32_t stored_partition_count = 1;  // Of this worker.
  KeySampler key_sampler;
  std::optional<std::chrono::microseconds> cluster_time_offset;  // Of the last ClusterTimeUpdate.
  std::int64_t age_clock_offset_microseconds = 0;                // Likewise.
  Status serving_status;  // An error while the node refuses all requests.
};

}  // namespace tessdb

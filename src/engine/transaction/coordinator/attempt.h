#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "engine/transaction/outcome_service.h"

namespace tessdb {

// Receives a step's partition, the step and the time at which it was sent.
using PendingStepVisitor = absl::FunctionRef<void(PartitionId, const PendingStep&, TimePoint)>;

// The remote side of one run of a transaction: the steps that its coordinator has sent, and what
// their votes add up to.
class Attempt {
 public:
  struct Totals {
    [[nodiscard]] ReplyContent get_result() const {
      return {failure, read_set.get_view(), results.get_view()};
    }

    Failure failure;  // The first in operation order.
    std::optional<Epoch> lowest_epoch;
    Epoch epoch;  // The highest.
    Buffer results;
    Buffer read_set;
    Buffer index_changes;
    Buffer prepares;  // The elements of PrepareLocations.
    WorkAmount used_work;
  };

  explicit Attempt(WorkerEnvironment& environment) : environment_(environment) {}

  void set_id(const AttemptId& id) { id_ = id; }
  // `transfer_size` is null, or records the size of each answered step until clear.
  void set_traffic_class(TrafficClass traffic_class, TransferSizeMeter* transfer_size) {
    traffic_class_ = traffic_class;
    transfer_size_ = transfer_size;
  }
  // Until clear, it replaces kMaxResultsSize as the limit of the results of all votes.
  void set_max_results_size(std::size_t size) { max_results_size_ = size; }
  // Returns to the initial state, but keeps small buffers for the next attempt.
  void clear();

  // Fills in the step's ID and coordinator, and sends it to the primary of its partition.
  void send_step(ParticipantRequest request);
  // Adds a kPrepare step that the initiator of a handoff has sent.
  void expect_vote(const SentStep& step);
  // Makes the attempt wait for the second votes of its last `step_count` steps, of which each kRead
  // has `confirms_read`.
  void require_read_confirmations(std::size_t step_count);
  // Makes every participant release the attempt's locks and drop its waiting steps. It needs no
  // barrier, because only this coordinator could have committed the attempt.
  void send_aborts(const std::optional<DeciderRefusal>& refusal);

  // Makes each participant that holds locks enter `epoch` before it releases them.
  void advance_participants(Epoch epoch) const;
  void release_permits(PartitionId partition);
  // Makes the kRead steps that were declined count as answered without rows.
  void discard_declined_reads();

  // Returns false, without a change, if no step waits for `vote`.
  bool record_vote(const Vote& vote);

  [[nodiscard]] const AttemptId& get_id() const { return id_; }
  [[nodiscard]] AdmissionTarget get_target(PartitionId partition) const {
    return {partition, traffic_class_};
  }
  [[nodiscard]] Totals& get_totals() { return totals_; }
  [[nodiscard]] bool has_pending_votes() const { return pending_vote_count_ > 0; }
  [[nodiscard]] bool has_locking_steps() const { return has_locking_steps_; }
  // Returns the time of the last round of steps, or kNever if no vote is pending.
  [[nodiscard]] TimePoint get_send_time() const {
    return has_pending_votes() ? send_time_ : kNever;
  }
  [[nodiscard]] bool is_pending(const PendingStep& step) const;
  void visit_pending_steps(PendingStepVisitor visit) const;
  [[nodiscard]] std::size_t count_steps(PartitionId partition) const;
  [[nodiscard]] std::vector<PartitionId> list_pending_partitions() const;
  // Returns a partition of an offline group whose vote is pending.
  [[nodiscard]] std::optional<PartitionId> find_offline_partition() const;
  // Returns true if a pending step went to the group of `failed_peer`, or to a group that has
  // changed since.
  [[nodiscard]] bool has_lost_step(std::optional<Endpoint> failed_peer) const;

 private:
  struct Step {
    PartitionId partition;
    StepKind kind{};
    Endpoint receiver;
    Term term;                          // Of the partition's group when the step was sent.
    AdmissionControl::Permit permit{};  // Until the first vote.
    std::uint32_t byte_count = 0;
    bool is_pending = true;
    bool is_declined = false;
    std::uint64_t fingerprint = 0;
    std::optional<std::uint64_t> confirmed_fingerprint;  // Of a kRead.
  };

  void add_pending_vote();
  void record_answer(Step& step, const Vote& vote);
  [[nodiscard]] Status describe_excessive_results() const;
  void add_index_changes(ByteView changes);

  WorkerEnvironment& environment_;
  AttemptId id_;
  TrafficClass traffic_class_ = TrafficClass::kNormal;
  TransferSizeMeter* transfer_size_ = nullptr;
  std::vector<Step> steps_;
  TimePoint send_time_;
  std::uint32_t pending_vote_count_ = 0;
  bool has_locking_steps_ = false;
  Totals totals_;
  std::optional<std::uint32_t> max_results_size_;
  std::size_t discarded_results_size_ = 0;  // Of the votes that exceeded that limit.
};

}  // namespace tessdb

#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "engine/transaction/primary_partition.h"

namespace tessdb {

// The second phase at the home: delivers each logged decision until all of its participants have
// acknowledged it, and answers participants about attempts that are not running. A new primary
// takes over by constructing one, because it needs nothing but the partition's state.
class DecisionService {
 public:
  explicit DecisionService(PrimaryPartition& primary);

  // Logs `record` and sends it. A busy home defers the commit until its next packet to the
  // participant, unless its locks are contended or it must answer the client.
  void commit_attempt(const DecisionRecord& record);
  // Keeps `ticket` until the last decision has left. The prepares of the next write would otherwise
  // overtake it, and lose to the locks that it releases.
  void release_after_decision(std::unique_ptr<ConflictQueue::Ticket> ticket);
  // Reports that a transaction waits for a lock of one of this home's attempts.
  void handle_contention();
  // Returns true if a decision with `remote_write_size` bytes may be logged. Undelivered decisions
  // are part of each epoch's close record, which must fit one message.
  [[nodiscard]] bool has_capacity(std::size_t remote_write_size) const {
    return remote_write_size == 0 || effect_bytes_ + remote_write_size <= kMaxNodePayloadSize / 2;
  }
  // Returns the approximate size of the undelivered decisions in a close record.
  [[nodiscard]] std::size_t estimate_undelivered_bytes() const {
    constexpr std::size_t kBytesPerDecision = 64;
    return effect_bytes_ + kBytesPerDecision * deliveries_.size();
  }
  void handle_acknowledgement(const CommitAcknowledgement& acknowledgement);
  // Precondition: this primary is not running `attempt`.
  void answer_participant(const AttemptId& attempt, PartitionId participant);

  // Leaves open only the decisions that some participant has not acknowledged.
  void forget_acknowledged_decisions();

  [[nodiscard]] bool has_deliveries() const { return !deliveries_.empty(); }
  // Calls visit(participant, attempt, send_time) for each missing acknowledgement.
  template <typename Visitor>
  void visit_deliveries(Visitor&& visit) const {
    for (const auto& [attempt, delivery] : deliveries_) {
      for (const PartitionId participant : delivery.participants) {
        visit(participant, attempt, delivery.send_time);
      }
    }
  }
  // Forgets acknowledged decisions. Returns the time of the next call.
  TimePoint poll();

 private:
  struct Delivery {
    absl::InlinedVector<PartitionId, 4> participants;  // Those yet to acknowledge.
    Lsn lsn = 0;
    TimePoint send_time;
    Barrier barrier = 0;  // Of the first send.
    std::uint32_t effect_size = 0;
    bool is_deferred = false;
    bool is_of_earlier_generation = false;
  };

  Delivery& add_delivery(const OpenDecision& open, Lsn lsn);
  void send_decision(const OpenDecision& open, Delivery& delivery,
                     Urgency urgency = Urgency::kPaced);

  PrimaryPartition& primary_;
  boost::unordered_flat_map<AttemptId, Delivery> deliveries_;
  std::deque<std::pair<Barrier, std::unique_ptr<ConflictQueue::Ticket>>> conflict_tickets_;
  // The elements of the next ForgetDecisionsRecord and ForgetAttemptsRecord.
  Buffer acknowledged_lsns_;
  Buffer acknowledged_attempts_;
  std::size_t effect_bytes_ = 0;  // The sum of Delivery::effect_size.
  TimePoint next_forget_time_;
  std::uint32_t immediate_commit_count_ = 0;  // The next commits that must not be deferred.
};

}  // namespace tessdb

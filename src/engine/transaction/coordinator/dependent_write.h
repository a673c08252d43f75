#pragma once

#include <map>

#include "engine/transaction/coordinator/dependent_transaction.h"

namespace tessdb {

// A dependent write at the home of its ID. The partition of the program's home operation must
// decide it, so that this row is never locked. The home finds that partition with unlocked reads.
// If it is the home itself, it locks and fetches the other rows, and decides. Otherwise it prepares
// its own rows and the ID, hands the attempt off, and answers when the decision arrives.
//
// A large write first executes completely on unlocked rows. So it takes no lock if it exceeds a
// limit, takes all locks in one round, and reserves log memory for its writes with them.
class DependentWrite final : public DependentTransaction {
 public:
  using DependentTransaction::DependentTransaction;
  ~DependentWrite() override;

  void release_permits(PartitionId partition) override;
  void handle_resolution(const Resolution& resolution) override;
  void refuse(RefusalReason reason, const Status& status) override;

 private:
  // An attempt that another partition decides. Until then the home cannot abort it.
  struct Delegation {
    AttemptId attempt;
    TimePoint start_time;
    std::size_t byte_count = 0;  // Of the request and the home's rows.
    absl::InlinedVector<AdmissionControl::Permit, 2> permits{};  // The decider's is the first.
  };

  bool begin_attempt() override;
  bool run_stage() override;
  [[nodiscard]] bool is_write() const override { return true; }
  void extend_step(ParticipantRequest& step) override;

  // Continues after an execution on unlocked rows. Returns true if votes are pending.
  bool choose_decider();
  // Continues a large write after an execution on unlocked rows. Returns as run_stage does.
  bool continue_unlocked_run();
  // Returns false, with no accesses in the evaluator, if the transaction is too large for that.
  // Otherwise the attempt is handed off, refused, or waits for a lock or admission.
  bool hand_off(PartitionId decider);
  void send_handoff(const AttemptId& attempt, std::span<const AccessBatch::Part> parts,
                    const PredictedRow& predicted_row, LogPosition prepare_position);
  void end_delegation();

  bool is_decider_ = false;  // The fetched rows are locked.
  std::map<PartitionId, std::uint32_t> unreserved_log_bytes_;
  std::optional<Delegation> delegation_;
};

}  // namespace tessdb

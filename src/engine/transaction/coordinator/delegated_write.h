#pragma once

#include "engine/transaction/coordinator/dependent_transaction.h"

namespace tessdb {

// One attempt of a dependent write that the home of its ID has handed to this partition. It has no
// requester and is never retried here: the home receives the decision or the abort.
class DelegatedWrite final : public DependentTransaction {
 public:
  DelegatedWrite(const HomeServices& home, std::uint64_t number, const Handoff& handoff,
                 TransactionRequest&& request);
  ~DelegatedWrite() override { handoffs_.remove_attempt(attempt_id_); }

  void refuse(RefusalReason reason, const Status& status) override;

 private:
  bool run_stage() override;
  // The initiator does it, and then decides the transaction itself.
  bool raise_budget() override;
  [[nodiscard]] bool is_write() const override { return true; }
  // The execution has read the index instead.
  bool handle_stale_hint() override { return false; }

  const AttemptId attempt_id_;
};

}  // namespace tessdb

#pragma once

#include "engine/transaction/coordinator/planned_transaction.h"

namespace tessdb {

// A read-only transaction or dry run. It tries three protocols in turn: one round after the home's
// read, a read and a validation of the remote rows, and shared locks.
class PlannedRead final : public PlannedTransaction {
 public:
  using PlannedTransaction::PlannedTransaction;

 private:
  enum class Stage : std::uint8_t { kCreated, kOneRoundSent, kReading, kValidationsSent };

  // The output of the home's operations.
  struct HomeRead {
    Buffer results;
    Buffer read_set;
  };

  bool begin_attempt() override;
  bool run_stage() override;
  [[nodiscard]] StepKind get_step_kind() const override;
  void extend_step(StepRequest& step) const override;
  void decide_outcome() override;

  // Returns true if the home's reads succeed without waiting.
  bool read_home_first();
  void finish_in_one_round();
  void finish_validation();

  Stage stage_ = Stage::kCreated;
  std::uint32_t failed_validation_count_ = 0;
  HomeRead early_home_read_;  // Evaluated before the steps of kOneRoundSent.
  Barrier read_barrier_ = 0;  // Confirms the home's reads.
};

}  // namespace tessdb

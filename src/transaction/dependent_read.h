#pragma once

#include "transaction/dependent_transaction.h"

namespace tessdb {

// A read-only dependent transaction or dry run. It fetches without locks and then validates the
// remote rows. If the home's rows are older than the last round, and that round went to one
// partition, the transaction is serialized there, so that partition's rows need no validation and
// may change at any rate. Otherwise it is serialized at the home's last execution. After several
// failed validations it fetches with shared locks.
class DependentRead final : public DependentTransaction {
 public:
  using DependentTransaction::DependentTransaction;

 private:
  bool begin_attempt() override;
  bool run_stage() override;
  [[nodiscard]] bool is_write() const override { return false; }

  [[nodiscard]] bool takes_locks() const;
  void fetch_missing_rows();
  void send_validations();
  void finish_validation();

  std::uint32_t failed_validation_count_ = 0;
  bool is_validating_ = false;
  // The only partition of the last round, if it has no earlier step.
  std::optional<PartitionId> last_partition_;
  RowVersion last_round_version_ = 0;  // Of the home, when it sent that round.
  Failure failure_;                    // Of the program, while the totals collect validations.
  Barrier read_barrier_ = 0;           // Confirms the home's reads.
};

}  // namespace tessdb

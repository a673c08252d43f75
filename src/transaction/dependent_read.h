#pragma once

#include "transaction/dependent_transaction.h"

namespace tessdb {

// A read-only dependent transaction or dry run. It fetches without locks and then validates the
// remote rows. If the home's rows are older than the last round, and that round went to one
// partition, the transaction is serialized there, so that partition's rows need no validation and
// may change at any rate. Otherwise it is serialized at the home's last execution. After several
// failed validations it fetches with shared locks.
//
// A range asks every partition, so validating it is expensive. Its first round therefore carries
// the versions that the home knows to be committed. If no row is newer, the transaction is
// serialized at the start of that round.
class DependentRead final : public DependentTransaction {
 public:
  using DependentTransaction::DependentTransaction;

 private:
  bool begin_attempt() override;
  bool run_stage() override;
  void extend_step(StepRequest& step) const override;
  [[nodiscard]] bool is_write() const override { return false; }

  [[nodiscard]] bool takes_locks() const;
  void fetch_missing_rows();
  // Returns false if the rows need none.
  bool send_validations();
  void finish_validation();

  std::uint32_t failed_validation_count_ = 0;
  bool is_validating_ = false;
  bool sends_committed_versions_ = false;  // In the last round.
  // The only partition of the last round, if it has no earlier step.
  std::optional<PartitionId> last_partition_;
  RowVersion last_round_version_ = 0;  // Of the home, when it sent that round.
  Failure failure_;                    // Of the program, while the totals collect validations.
  Barrier read_barrier_ = 0;           // Confirms the home's reads.
};

}  // namespace tessdb

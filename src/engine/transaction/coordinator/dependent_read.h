#pragma once

#include "engine/transaction/coordinator/dependent_transaction.h"

namespace tessdb {

// A read-only transaction or dry run. It fetches without locks, and is serialized at the
// first of these points that applies:
// - Its first execution, if every row's version was committed before. Nothing is validated. A
//   read of known keys has copied the home's rows, so they may change at any rate.
// - Its last round, if that went to one partition and the home's rows are older. The rows of that
//   partition are not validated, so they may change at any rate.
// - Its last execution. All remote rows are validated.
// After several failed validations or wasted rounds it fetches with shared locks.
class DependentRead final : public DependentTransaction {
 public:
  using DependentTransaction::DependentTransaction;

 private:
  bool begin_attempt() override;
  bool run_stage() override;
  void extend_step(ParticipantRequest& step) override;
  [[nodiscard]] bool is_write() const override { return false; }

  [[nodiscard]] bool takes_locks() const;
  // Returns false if the attempt has ended to wait for admission.
  bool fetch_missing_rows();
  // Adds those of the last execution to the fetched rows, if they fit the budget.
  void copy_home_rows();
  // Returns false unless the last execution is complete.
  [[nodiscard]] bool are_all_rows_older_than_start() const;
  void send_validations();
  void finish_validation();

  std::uint32_t failed_validation_count_ = 0;
  Epoch start_epoch_;  // Of the home, when the attempt began.
  bool is_validating_ = false;
  bool has_home_copies_ = false;
  // Each partition then votes only once if its rows are old enough, but under the reply rule. That
  // suits a range, which asks every partition, and a round that is known to be the last.
  bool sends_committed_versions_ = false;
  // At the first execution, for the other partitions and for the home.
  std::shared_ptr<const CommittedVersions::Snapshot> start_versions_;
  RowVersion start_version_ = 0;
  // The only partition of the last round, if it has no earlier step.
  std::optional<PartitionId> last_partition_;
  RowVersion last_round_version_ = 0;  // Of the home, when it sent that round.
  Failure failure_;                    // Of the program, while the totals collect validations.
  Barrier read_barrier_ = 0;           // Confirms the home's reads.
};

}  // namespace tessdb

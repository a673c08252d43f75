#pragma once

#include "engine/transaction/coordinator/running_transaction.h"

namespace tessdb {

// Fails if the logged change requires a table to be empty that has a row in `store`.
Status check_change_rows(ByteView logged_change, const RowStore& store);

// Prepares a catalog change in every partition, and commits it once the home has no prepare left.
class SchemaChange final : public RunningTransaction {
 public:
  using RunningTransaction::RunningTransaction;

 private:
  bool begin_attempt() override;
  bool run_stage() override;
  // Applies the change to the home's catalog. Returns false if it has refused the request.
  bool validate_change();
  void send_next_prepares();

  // These four are valid until the home's catalog changes.
  std::optional<SchemaVersion> schema_version_;  // To which the attempt applies the change.
  Status validation_status_;
  Epoch required_durable_epoch_;
  std::string logged_change_;

  std::vector<Epoch> required_epochs_;  // As in ChangeOptions.
  std::vector<PartitionId> unsent_partitions_;
};

}  // namespace tessdb

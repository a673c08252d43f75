#pragma once

#include "engine/transaction/coordinator/running_transaction.h"

namespace tessdb {

// Fails if the encoded CatalogChange requires a table to be empty that has a row in `store`.
Status check_change_rows(ByteView encoded_change, const RowStore& store);

// Prepares a catalog change in every partition, and commits it once the home has no prepare left.
class SchemaChange final : public RunningTransaction {
 public:
  using RunningTransaction::RunningTransaction;

 private:
  bool begin_attempt() override;
  bool run_stage() override;
  void send_next_prepares();

  SchemaVersion schema_version_;  // To which the attempt applies the change.
  std::vector<PartitionId> unsent_partitions_;
};

}  // namespace tessdb

#pragma once

#include <optional>

#include "client/optimistic_statement.h"

namespace tessdb {

// The server resolves a unique key as of the start of a program, so it rejects such a lookup after
// a write that can change the key's row. An optimistic transaction first runs a probe, which finds
// the row as of that point, and then selects the row by its primary key.
class UniqueKeyProbe {
 public:
  // Returns the probe for the first operation of `statements` that needs one. Both arguments must
  // stay valid while the probe is used.
  static std::optional<UniqueKeyProbe> find_next(std::span<OptimisticStatement> statements,
                                                 const Catalog& catalog);

  // Returns a lookup of the stored row, followed by the earlier statements that can affect it. Each
  // write to the table also returns its rows' primary keys, and whether they have the unique key.
  [[nodiscard]] OptimisticStatement build_statement() const;
  // Rewrites the operation, given the successful result of that statement.
  Status apply_result(const TransactionResult& result) const;

 private:
  UniqueKeyProbe(std::span<OptimisticStatement> statements, std::size_t operation_index,
                 const Catalog& catalog, const TableSchema& table, const UniqueKeySchema& key)
      : statements_(statements),
        operation_index_(operation_index),
        catalog_(&catalog),
        table_(&table),
        key_(&key) {}

  [[nodiscard]] KeySelector& get_key_selector() const;
  [[nodiscard]] bool is_table_write(const Operation& operation) const;
  [[nodiscard]] bool can_change_key(const Operation& operation) const;
  [[nodiscard]] std::span<const OptimisticStatement> get_earlier_statements() const {
    return statements_.first(statements_.size() - 1);
  }

  std::span<OptimisticStatement> statements_;  // Ends with the statement of the lookup.
  std::size_t operation_index_;
  const Catalog* catalog_;
  const TableSchema* table_;
  const UniqueKeySchema* key_;
};

}  // namespace tessdb

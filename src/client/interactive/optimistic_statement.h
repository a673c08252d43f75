#pragma once

// The statements of an optimistic transaction, and their combination into one program.

#include <optional>
#include <span>
#include <vector>

#include "client/interactive/conflict_keys.h"
#include "engine/program/catalog.h"
#include "engine/program/computed_defaults.h"
#include "tessdb/transaction.h"

namespace tessdb {

// A program with its own copy of the parameters. It shares the program of a PreparedTransaction
// until it is edited, so a statement that runs alone is neither copied nor encoded again.
class OptimisticStatement {
 public:
  // Fails unless the program uses exactly as many parameters as are given.
  static Result<OptimisticStatement> create(const PreparedTransaction& transaction,
                                            Parameters parameters);

  [[nodiscard]] const Program& get_program() const;
  // Invalidates the result of get_program.
  Program& edit_program();
  [[nodiscard]] const std::vector<Value>& get_parameters() const { return parameters_; }
  [[nodiscard]] PreparedTransaction prepare_transaction() const {
    return source_ ? *source_ : program_;
  }

  [[nodiscard]] bool has_write() const;
  [[nodiscard]] bool can_add_unique_entries(const Catalog& catalog) const;
  // `checks_unique_keys` is as in BoundOperation::add_conflict_keys.
  [[nodiscard]] StepKeys list_conflict_keys(const Catalog& catalog, bool checks_unique_keys) const;
  [[nodiscard]] bool has_only_known_tables(const Catalog& catalog) const;
  [[nodiscard]] bool omits_computed_defaults(const Catalog& catalog) const;
  // The caller passes the values of the result to add_parameters.
  std::vector<GeneratedValue> assign_computed_defaults(const Catalog& catalog) {
    return tessdb::assign_computed_defaults(edit_program(), parameters_.size(), catalog);
  }
  void add_parameters(std::span<const Value> values) {
    parameters_.insert(parameters_.end(), values.begin(), values.end());
  }
  // Appends the operations and parameters of `other`, and renumbers its references to them.
  void append(const OptimisticStatement& other);
  // The first `buffered_count` operations are those of buffered statements. Keeps their rows out of
  // the read set, unless the results of the other operations can depend on them. They may leave
  // duplicates, which a later write can still remove.
  void mark_buffered_operations(std::uint32_t buffered_count, bool checks_unique_keys,
                                const Catalog& catalog);

 private:
  std::optional<PreparedTransaction> source_;  // If set, `program_` is unused.
  Program program_;
  std::vector<Value> parameters_;
  std::uint32_t first_unlimited_operation_ = 0;  // `append` has limited the earlier returns.
};

}  // namespace tessdb

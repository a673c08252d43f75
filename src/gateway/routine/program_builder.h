#pragma once

#include "gateway/routine/single_program.h"
#include "gateway/routine/symbolic_values.h"

namespace tessdb::gateway {

// The program cannot do something. The compiler of routines turns this into a Bailout.
struct NotCompilable {
  std::string reason;
};

// There is no program at all.
struct ProgramTooLarge {};

// Returns a copy of `value` with SqlExpression::is_checked.
ExpressionPointer assume_infallible(const ExpressionPointer& value);

// Collects the inputs, operations and effects of a SingleProgram. A guard is a condition that the
// cluster can evaluate.
class ProgramBuilder {
 public:
  // With `inlines_literals`, they are part of the program and not of each request.
  ProgramBuilder(std::size_t argument_count, const ProgramCache& cache, bool is_utc,
                 bool inlines_literals);

  [[nodiscard]] SingleProgram& get_result() { return result_; }
  // Returns the most rows or iterations to handle at the place `key`.
  [[nodiscard]] std::uint32_t get_bound(const void* key) const;
  // Throws ProgramTooLarge after too many calls.
  void count_work(std::size_t amount);

  // Makes the program evaluate `value` here if `guard` is true, so that an error occurs in time.
  // Returns an expression for it that cannot fail, and is meaningful only under `guard`.
  ExpressionPointer evaluate_value(const ExpressionPointer& value, const ExpressionPointer& guard);
  // Likewise, for a value that the cluster needs. Throws NotCompilable if it cannot compute it.
  ExpressionPointer evaluate_in_cluster(const ExpressionPointer& value,
                                        const ExpressionPointer& guard);
  // Returns the guard that `guard` and `predicate` are true.
  ExpressionPointer narrow_guard(const ExpressionPointer& guard,
                                 const ExpressionPointer& predicate);
  // Returns a small equivalent of `value`, unless it can fail.
  ExpressionPointer shorten_value(const ExpressionPointer& value);
  // Likewise, but returns a leaf if the cluster can compute it.
  ExpressionPointer store_if_possible(const ExpressionPointer& value);
  // Returns `value` if `presence` is true, and otherwise null.
  [[nodiscard]] ExpressionPointer mask_value(const ExpressionPointer& presence,
                                             const ExpressionPointer& value) const;
  // Returns the first present one of `rows`, whose values are null if there is none.
  SymbolicRow select_first_row(const SymbolicRows& rows, const std::vector<OutputColumn>& columns,
                               const ExpressionPointer& guard);

  // Returns the form of `value` for an operation under `guard`. Throws NotCompilable.
  Expression lower_value(const ExpressionPointer& value, const ExpressionPointer& guard);
  // Returns the index of the operation.
  std::uint32_t add_operation(Operation operation, const ExpressionPointer& guard);
  ExpressionPointer reference_result(const SingleProgram::ResultLeaf& leaf,
                                     const SqlType& type = SqlTypeId::kInt8);
  // Returns the condition that the operation has the row at `row_index`.
  ExpressionPointer test_row(std::uint32_t operation, std::uint32_t row_index = 0);

  void add_bailout(const ExpressionPointer& condition, Bailout bailout);
  void add_effect(SingleProgram::Effect effect) { result_.effects.push_back(std::move(effect)); }
  // Skips all later operations if `guard` is true.
  void add_return(const ExpressionPointer& guard);
  [[nodiscard]] ExpressionPointer test_dry_run() const;
  [[nodiscard]] std::size_t get_table_operation_count() const { return table_operation_count_; }

  // `has_written` is true if the program has changed a row.
  SingleProgram finish_program(const ExpressionPointer& has_written) &&;

 private:
  // Returns a leaf for a value that needs no result.
  ExpressionPointer add_input(const ExpressionPointer& value, const ExpressionPointer& guard);
  // Returns a condition without results that is true whenever `guard` is.
  ExpressionPointer get_input_condition(const ExpressionPointer& guard);
  ExpressionPointer store_value(const ExpressionPointer& value, const ExpressionPointer& guard);
  ExpressionPointer defer_value(const ExpressionPointer& value, const ExpressionPointer& guard);
  bool exclude_errors(const ExpressionPointer& call, const ExpressionPointer& guard);
  void append_nodes(const ExpressionPointer& value, const ExpressionPointer& guard,
                    std::vector<ExpressionNode>& nodes);

  const ProgramCache& cache_;
  bool is_utc_;
  bool inlines_literals_;
  SingleProgram result_;
  Program program_;
  ExpressionList guards_;  // Of the operations.
  // For each result that is a stored value, that value.
  std::map<std::uint32_t, ExpressionPointer> stored_values_;
  std::map<ExpressionPointer, ExpressionPointer> input_conditions_;
  std::map<ExpressionPointer, ExpressionPointer> shortened_values_;
  std::size_t table_operation_count_ = 0;
  std::size_t work_ = 0;
};

}  // namespace tessdb::gateway

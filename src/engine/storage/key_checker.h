#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "engine/storage/operation_runner.h"

namespace tessdb {

// Keeps the foreign keys and partial unique indexes for the rows that a dependent execution has
// written. It looks only at the keys that differ between the stored and the final rows, so the
// order of the operations does not matter, and neither does a row that violates a constraint
// already.
class KeyChecker {
 public:
  struct Violation {
    Status status;
    std::uint32_t operation_index = 0;
  };

  // Adds the writes of ON DELETE actions to the overlay, and its reads to the accesses. Without a
  // violation, there may be missing accesses. Precondition: there are none yet.
  std::optional<Violation> check_written_rows(const RowStore& store, ExecutionState& state,
                                              ExecutionOutput& output);

 private:
  enum class Access : std::uint8_t {
    kParentRead,
    kChildRead,
    kDeleteAction,
    kDuplicateRead,
    kChildScan
  };

  // The rows of a table without an index on a foreign key. ON DELETE actions add none.
  struct ChildScan {
    bool is_shared = false;  // See can_share_child_scan.
    bool is_complete = false;
    // The encoded key and primary key of each row, in order.
    std::vector<std::pair<ByteView, ByteView>> rows;
  };

  // These return an error only if it does not depend on a missing row.
  Status apply_delete_actions(const RowState& row);
  Status check_row(const RowState& row);
  Status check_removed_key(const RowState& row, const TableLink& link);
  Status check_partial_key(const RowState& row, const std::size_t& index_position);
  // Sets `parameters_` to the values of `columns` in `row`. Returns false if one of them is null,
  // or if `other` has the same ones.
  bool load_changed_key(const RowImage& row, const RowImage& other,
                        const std::vector<std::uint16_t>& columns);
  // All three return the row count of an operation with `parameters_`, or std::nullopt if rows are
  // missing. `constraint` is an address in the TableConstraints of `catalog_`.
  Result<std::optional<std::uint32_t>> access_link(const TableLink& link, Access access);
  Result<std::optional<std::uint32_t>> access_children(const TableLink& link, Access access);
  Result<std::optional<std::uint32_t>> run_access(const void* constraint, Access access,
                                                  absl::FunctionRef<Operation()> make_operation);
  Status scan_children(const TableLink& link, ChildScan& scan);

  Catalog catalog_;
  std::map<std::pair<const void*, Access>, std::shared_ptr<const CompiledProgram>> programs_;
  BoundProgram bound_program_;
  Buffer parameters_;
  Buffer stored_entry_;
  ResultValues result_;  // Of the last run_access.
  // Of the running call.
  std::map<const TableLink*, ChildScan> child_scans_;
  const RowStore* store_ = nullptr;
  ExecutionState* state_ = nullptr;
  ExecutionOutput* output_ = nullptr;
};

}  // namespace tessdb

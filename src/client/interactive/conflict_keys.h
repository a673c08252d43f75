#pragma once

// An interactive transaction, whether of the library or of SQL, buffers its writes. It evaluates
// each new step in a dry run, after those earlier steps that can affect its result. Conflict keys
// tell which those are.

#include <boost/container/small_vector.hpp>
#include <span>

#include "engine/program/table.h"
#include "tessdb/program.h"

namespace tessdb {

// The hash of a set of writes, such as those of one row, one prefix or one value of a unique key.
// It is computed from values as their columns store them.
using ConflictKey = std::uint64_t;
using ConflictKeys = boost::container::small_vector<ConflictKey, 4>;

// A step depends on an earlier one if it needs a key that the earlier one provides.
struct StepKeys {
  ConflictKeys provided;  // Empty unless the step writes.
  ConflictKeys needed;
  // The distance to a later step that must accompany this one if another one depends on it.
  std::uint32_t group_end_offset = 0;
};

// An operation with the values of its parameters. All three must outlive this object.
class BoundOperation {
 public:
  BoundOperation(const Table& table, const Operation& operation, std::span<const Value> parameters)
      : table_(table), operation_(operation), parameters_(parameters) {}

  // Returns std::nullopt unless `expression` is a literal or a parameter.
  [[nodiscard]] std::optional<ValueView> find_constant(const Expression& expression) const;
  // Returns true if the operation can give a row a value of a unique key, or remove one.
  [[nodiscard]] bool can_change_unique_keys() const;
  // With `checks_unique_keys`, the step also needs the writes that decide whether it has a
  // duplicate.
  void add_conflict_keys(StepKeys& keys, bool checks_unique_keys) const;

  // Precondition for both: the operation's key consists of constants.
  // Returns the key that all writes in its partition key provide, or else get_lock_key().
  [[nodiscard]] ConflictKey get_partition_conflict_key() const;
  // Returns a key that identifies its row, partition key or unique key value; 0 for a range.
  [[nodiscard]] ConflictKey get_lock_key() const;

 private:
  [[nodiscard]] bool assigns_unique_column(const std::vector<Assignment>& assignments) const;
  // Returns the value of a column in the selected primary key, or in the inserted row.
  [[nodiscard]] std::optional<ValueView> find_column_value(std::uint16_t column_index) const;
  // Returns the key of each known prefix of the primary key, from the empty one on.
  [[nodiscard]] ConflictKeys list_prefix_keys() const;
  // Returns the unique key by whose constant values the operation selects its row, or null.
  [[nodiscard]] const UniqueKey* find_selecting_key() const;
  [[nodiscard]] ConflictKey hash_selecting_value(const UniqueKey& key) const;
  void add_unique_conflict_keys(StepKeys& keys, bool checks_unique_keys) const;

  const Table& table_;
  const Operation& operation_;
  std::span<const Value> parameters_;
};

// In the following, `row` has the columns of `table`.

// Returns the key that all writes to `table` provide.
ConflictKey get_table_conflict_key(const Table& table);
ConflictKey get_row_conflict_key(const Table& table, std::span<const ValueView> row);
ConflictKey get_unique_conflict_key(const Table& table, const UniqueKey& key,
                                    std::span<const ValueView> row);
// Returns the key of the writes whose changes of unique keys depend on the stored rows.
ConflictKey get_unknown_change_key(const Table& table);

}  // namespace tessdb

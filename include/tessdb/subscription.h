#pragma once

// The committed changes of a cluster, in whole epochs. See docs/manual/subscriptions.md.

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "tessdb/ids.h"
#include "tessdb/schema.h"

namespace tessdb {

struct SubscriptionInfo {
  std::string name;
  std::vector<std::string> tables;  // Empty means all, including later ones.
  Epoch position;           // The last acknowledged epoch; 0.0 until the creation has ended.
  Timestamp position_time;  // When that epoch ended.
  std::string error;        // Why the subscription cannot continue, or empty.
};

enum class ChangeKind : std::uint8_t {
  kInsert,
  kUpdate,
  kDelete,
  // The remaining ones concern a whole table, and have no key or values.
  kCreateTable,
  kAlterTable,  // Existing rows have the default of an added column.
  kTruncateTable,
  kReplaceTable,  // The table has got the rows of Change::source_table instead of its own.
  kDropTable,
};

// Returns "insert", "update", "delete", "create", "alter", "truncate", "replace" or "drop".
std::string_view to_string(ChangeKind kind);

struct ColumnValue {
  std::size_t column_index = 0;  // In TableSchema::columns.
  ValueView value;
};

// It and its values are valid only during the call of the visitor.
struct Change {
  ChangeKind kind = ChangeKind::kInsert;
  const TableSchema& table;            // After the change; for a drop, before it.
  std::span<const ColumnValue> key{};  // The primary key, in its order.
  std::span<const ColumnValue>
      values{};  // All columns of an insert; the changed ones of an update.
  std::string_view source_table{};
};

struct BatchContents;

// All changes after the previous batch, up to the end of one epoch. The data at that point is
// consistent, and is never lost. Immutable, thread-safe and cheap to copy.
class ChangeBatch {
 public:
  explicit ChangeBatch(std::shared_ptr<const BatchContents> contents)
      : contents_(std::move(contents)) {}

  // The position after this batch.
  [[nodiscard]] Epoch get_epoch() const;
  // The cluster's time at the end of that epoch. It decreases only if that clock steps back.
  [[nodiscard]] Timestamp get_time() const;
  // An empty batch only advances the position.
  [[nodiscard]] bool is_empty() const;
  // Calls `visit` for each change, until it returns an error. The changes of one row are in commit
  // order, and so are schema changes relative to everything else.
  Status visit_changes(const std::function<Status(const Change&)>& visit) const;

  // For tessdb's own tools.
  [[nodiscard]] const BatchContents& get_contents() const { return *contents_; }

 private:
  std::shared_ptr<const BatchContents> contents_;
};

// An open subscription. Copies refer to the same reader, which ends soon after the last of them.
class SubscriptionCursor {
 public:
  // The first batch follows this epoch.
  [[nodiscard]] Epoch get_start_epoch() const { return start_epoch_; }

 private:
  friend class ReaderRegistry;

  std::shared_ptr<const std::uint64_t> reader_id_;
  Epoch start_epoch_;
};

}  // namespace tessdb

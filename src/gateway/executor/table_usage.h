#pragma once

#include <bitset>
#include <set>

#include "gateway/executor/step.h"

namespace tessdb::gateway {

// How a read validates that a write of a string would still fit into its row.
enum class RowSizeCheck : bool {
  kAllColumns,
  kRowVersion,  // It is smaller, but also changes with a write of the same values.
};

// What the failed or rolled-back steps of one table have used of its rows.
class TableUsage {
 public:
  explicit TableUsage(const Table& table) : table_(table) {}

  void add_step(const Step& step);
  // `source` is the template of an added step. The reads of all steps together determine their
  // outcomes. If a write has failed, each returns all columns.
  [[nodiscard]] TemplatePointer make_covering_read(const OperationTemplate& source,
                                                   RowSizeCheck size_check) const;

 private:
  void add_columns(const Expression& expression);
  [[nodiscard]] bool assigns_string(const Operation& operation) const;

  const Table& table_;
  std::set<const OperationTemplate*> templates_;
  std::bitset<kMaxColumnCount> columns_;
  std::int64_t written_row_count_ = 0;
  bool has_failed_write_ = false;
};

}  // namespace tessdb::gateway

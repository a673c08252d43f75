#pragma once

#include <map>

#include "gateway/executor/table_usage.h"

namespace tessdb::gateway {

// Builds the reads that determine the outcome of a step. Reads of one shape share their template,
// so the arguments of all calls must outlive the factory.
class CoveringReadFactory {
 public:
  // Returns a read of the rows of each of `steps`. For a plain INSERT, only their existence counts.
  std::vector<Step> make_row_reads(const std::vector<Step>& steps, RowSizeCheck size_check);
  Step make_existence_read(const SqlTablePointer& table, PrimaryKey key);
  // Returns a read whose result changes with each write of the row by another transaction.
  Step make_version_read(const SqlTablePointer& table, PrimaryKey key);
  // Appends a lookup for each unique key value that `step` has written or, if it has failed, may
  // have tried to write. `rows` are those of its row read. A lookup returns a primary key.
  void add_unique_lookups(const Step& step, const ValueRows& rows, std::vector<Step>& lookups);

  // Looks up the value that `row` has in a ready unique key. No part of that value is null.
  Step make_unique_lookup(const SqlTablePointer& table, std::size_t unique_key_index,
                          const std::vector<Value>& row);

 private:
  void add_row_lookups(const SqlTablePointer& table, const std::vector<Value>& row,
                       std::vector<Step>& lookups);

  std::map<const SqlTable*, TemplatePointer> existence_reads_;
  std::map<const SqlTable*, TemplatePointer> version_reads_;
  std::map<const UniqueKey*, TemplatePointer> lookups_;
};

}  // namespace tessdb::gateway

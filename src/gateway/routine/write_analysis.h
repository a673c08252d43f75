#pragma once

#include "gateway/catalog/sql_table.h"

namespace tessdb::gateway {

// Tells whether a statement has a write or an advisory lock in any branch of the routines that it
// may call. It compares only names, so it errs toward true. It belongs to one thread.
class WriteAnalysis {
 public:
  bool can_reach_write(std::string_view sql, const SchemaCache& schema);
  // It is cheap unless a definition of `schema` has such a lock.
  bool can_reach_advisory_lock(std::string_view sql, const SchemaCache& schema);

 private:
  struct Summary {
    bool has_write = false;
    std::set<std::string> names;  // Of the routines and views that it may use.
  };

  static void add_tokens(const std::string& sql, Summary& summary);
  const Summary& summarize_object(const std::string& name, const SchemaCache& schema);

  Summary summarize_statement(std::string_view sql, const SchemaCache& schema);
  void update_schema(const SchemaCache& schema);

  SqlTablePointer object_table_;  // For which the other members are valid.
  bool has_advisory_locks_ = false;
  std::map<std::string, Summary> summaries_;
};

}  // namespace tessdb::gateway

#pragma once

#include "gateway/session/sql_session.h"

namespace tessdb::gateway {

// The assumed memory of a statement or portal, beyond its text or values.
inline constexpr std::size_t kObjectOverhead = 4 * kKiB;

// Returns the memory of the parse tree and the plan of `statement`.
std::size_t get_compiled_bytes(const SqlStatement& statement);

// The prepared statements of a session. A parse tree and a plan are far larger than their text, so
// only the most recently used statements keep them. Errors throw SqlError.
class StatementStore {
 public:
  explicit StatementStore(SqlSession& session) : session_(session) {}

  [[nodiscard]] bool has_statement(std::string_view name) const;
  // Throws 54000 if the store is full.
  void add_statement(std::string_view name, std::shared_ptr<SqlStatement> statement);
  std::shared_ptr<SqlStatement> get_statement(std::string_view name);
  // Returns false if there is no such statement.
  bool remove_statement(std::string_view name);
  void remove_named_statements();

  [[noreturn]] static void throw_unknown_name(std::string_view name);

 private:
  struct Entry {
    std::shared_ptr<SqlStatement> statement;
    std::string sql;
    std::size_t retained_bytes = 0;
    std::size_t compiled_bytes = 0;
    std::uint64_t last_use = 0;
  };

  // Updates the size of the previously used entry, whose execution may have rebuilt its plan.
  void record_use(Entry& entry);
  void update_compiled_bytes(Entry& entry);
  void evict_plans();

  SqlSession& session_;
  std::map<std::string, Entry, std::less<>> entries_;  // By the truncated name.
  Entry* last_entry_ = nullptr;
  std::size_t retained_bytes_ = 0;
  std::size_t compiled_bytes_ = 0;
  std::uint64_t use_count_ = 0;
};

}  // namespace tessdb::gateway

#include "gateway/protocol/statement_store.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxCompiledBytes = 64 * kMiB;
constexpr std::size_t kMaxRetainedBytes = 64 * kMiB;
// Large statements cannot exclude the small ones of a driver that caches 512 statements.
constexpr std::size_t kMaxSmallStatementBytes = 32 * kKiB;
constexpr std::size_t kSmallStatementReserve = 512 * kMaxSmallStatementBytes;

std::size_t get_retained_bytes(const SqlStatement& statement) {
  std::size_t byte_count =
      kObjectOverhead + statement.tree->get_sql().size() +
      sizeof(SqlType) * (statement.declared_types.size() + statement.parameter_types.size());
  if (statement.columns) {
    for (const OutputColumn& column : *statement.columns) {
      byte_count += sizeof(column) + column.name.size();
    }
  }
  return byte_count;
}

}  // namespace

std::size_t get_compiled_bytes(const SqlStatement& statement) {
  return statement.tree
             ? statement.tree->get_byte_count() +
                   (statement.plan ? statement.plan->byte_count + statement.plan->program_bytes : 0)
             : 0;
}

bool StatementStore::has_statement(std::string_view name) const {
  return entries_.contains(truncate_identifier(name));
}

void StatementStore::add_statement(std::string_view name, std::shared_ptr<SqlStatement> statement) {
  Entry entry{std::move(statement), {}};
  if (!name.empty()) {
    entry.retained_bytes = get_retained_bytes(*entry.statement);
    const std::size_t limit =
        kMaxRetainedBytes +
        (entry.retained_bytes <= kMaxSmallStatementBytes ? kSmallStatementReserve : 0);
    if (retained_bytes_ + entry.retained_bytes > limit) {
      throw SqlError(sqlstate::kProgramLimitExceeded,
                     "the session's prepared statements exceed {} bytes", limit);
    }
    check_free_memory(retained_bytes_ + entry.retained_bytes + compiled_bytes_);
    entry.sql = entry.statement->tree->get_sql();
    retained_bytes_ += entry.retained_bytes;
  }
  record_use(entries_.emplace(truncate_identifier(name), std::move(entry)).first->second);
}

std::shared_ptr<SqlStatement> StatementStore::get_statement(std::string_view name) {
  const auto position = entries_.find(truncate_identifier(name));
  if (position == entries_.end()) {
    throw_unknown_name(name);
  }
  Entry& entry = position->second;
  if (!entry.statement->tree) {
    auto restored = std::make_shared<SqlStatement>(*entry.statement);
    session_.parse_statement(*restored, entry.sql);
    session_.prepare_statement(*restored);
    entry.statement = std::move(restored);
  }
  record_use(entry);
  return entry.statement;
}

bool StatementStore::remove_statement(std::string_view name) {
  const auto position = entries_.find(truncate_identifier(name));
  if (position == entries_.end()) {
    return false;
  }
  retained_bytes_ -= position->second.retained_bytes;
  compiled_bytes_ -= position->second.compiled_bytes;
  last_entry_ = last_entry_ == &position->second ? nullptr : last_entry_;
  entries_.erase(position);
  return true;
}

void StatementStore::remove_named_statements() {
  while (!entries_.empty() && !entries_.rbegin()->first.empty()) {
    remove_statement(entries_.rbegin()->first);
  }
}

void StatementStore::throw_unknown_name(std::string_view name) {
  throw SqlError(sqlstate::kInvalidStatementName, "prepared statement \"{}\" does not exist", name);
}

void StatementStore::record_use(Entry& entry) {
  if (entry.retained_bytes == 0) {
    return;  // The unnamed statement always keeps its plan.
  }
  entry.last_use = ++use_count_;
  if (Entry* previous = std::exchange(last_entry_, &entry)) {
    update_compiled_bytes(*previous);
  }
  update_compiled_bytes(entry);
  if (compiled_bytes_ - entry.compiled_bytes > kMaxCompiledBytes) {
    evict_plans();
  }
}

void StatementStore::update_compiled_bytes(Entry& entry) {
  compiled_bytes_ -= std::exchange(entry.compiled_bytes, get_compiled_bytes(*entry.statement));
  compiled_bytes_ += entry.compiled_bytes;
}

// Frees a quarter more than needed, so that the sort is rare.
void StatementStore::evict_plans() {
  std::vector<Entry*> candidates;
  for (auto& [name, entry] : entries_) {
    const bool has_portal = entry.statement.use_count() > 1;
    if (entry.compiled_bytes > 0 && !has_portal && &entry != last_entry_) {
      candidates.push_back(&entry);
    }
  }
  std::ranges::sort(candidates, std::greater(), &Entry::last_use);
  for (; !candidates.empty() && compiled_bytes_ > kMaxCompiledBytes / 4 * 3;
       candidates.pop_back()) {
    SqlStatement& statement = *candidates.back()->statement;
    statement.plan = nullptr;
    statement.node = {};
    statement.tree = nullptr;
    update_compiled_bytes(*candidates.back());
  }
}

}  // namespace tessdb::gateway

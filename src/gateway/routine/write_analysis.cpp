#include "gateway/routine/write_analysis.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "gateway/catalog/routine.h"
#include "gateway/parser/sql_tokens.h"

namespace tessdb::gateway {
namespace {

constexpr const char* kAdvisoryLockFunction = "pg_advisory_xact_lock";

bool is_object_name(const std::string& name, const SchemaCache& schema) {
  return schema.find_view(name) != nullptr || !list_routine_object_names(name, schema).empty();
}

}  // namespace

void WriteAnalysis::add_tokens(const std::string& sql, Summary& summary) {
  std::pmr::monotonic_buffer_resource arena;
  PgQuery__Token previous = PG_QUERY__TOKEN__NUL;
  for (const PgQuery__ScanToken* token : scan_tokens(sql, arena)) {
    const PgQuery__Token kind = token->token;
    const bool is_locking_clause =
        previous == PG_QUERY__TOKEN__FOR || previous == PG_QUERY__TOKEN__KEY;
    // The body of DO is a string, and a name with Unicode escapes is not decoded.
    summary.has_write |= kind == PG_QUERY__TOKEN__INSERT || kind == PG_QUERY__TOKEN__DELETE_P ||
                         (kind == PG_QUERY__TOKEN__UPDATE && !is_locking_clause) ||
                         kind == PG_QUERY__TOKEN__DO || kind == PG_QUERY__TOKEN__UIDENT;
    if (kind == PG_QUERY__TOKEN__IDENT ||
        token->keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD) {
      const std::string text = sql.substr(token->start, token->end - token->start);
      summary.names.insert(
          text.starts_with('"')
              ? absl::StrReplaceAll(text.substr(1, text.size() - 2), {{R"("")", R"(")"}})
              : absl::AsciiStrToLower(text));
    }
    previous = kind;
  }
}

const WriteAnalysis::Summary& WriteAnalysis::summarize_object(const std::string& name,
                                                              const SchemaCache& schema) {
  if (const auto known = summaries_.find(name); known != summaries_.end()) {
    return known->second;
  }
  Summary summary;
  if (const std::string* definition = schema.find_view(name)) {
    add_tokens(*definition, summary);
  }
  try {
    for (const RoutinePointer& routine : schema.find_routines(name)) {
      add_tokens(std::string(routine->tree->get_sql()), summary);
      add_tokens(routine->source, summary);
    }
  } catch (const SqlError&) {
    summary.has_write = true;  // Only a call reports an invalid definition.
  }
  std::erase_if(summary.names, [&](const std::string& used) {
    return used != kAdvisoryLockFunction && !is_object_name(used, schema);
  });
  return summaries_.emplace(name, std::move(summary)).first->second;
}

void WriteAnalysis::update_schema(const SchemaCache& schema) {
  if (object_table_ != schema.get_object_table()) {
    object_table_ = schema.get_object_table();
    summaries_.clear();
    has_advisory_locks_ = std::ranges::any_of(schema.get_objects(), [](const auto& object) {
      return absl::StrContains(absl::AsciiStrToLower(object.second), kAdvisoryLockFunction);
    });
  }
}

WriteAnalysis::Summary WriteAnalysis::summarize_statement(std::string_view sql,
                                                          const SchemaCache& schema) {
  Summary total;
  add_tokens(std::string(sql), total);
  for (std::vector<std::string> pending(total.names.begin(), total.names.end());
       !pending.empty();) {
    const std::string name = std::move(pending.back());
    pending.pop_back();
    if (!is_object_name(name, schema)) {
      continue;
    }
    const Summary& summary = summarize_object(name, schema);
    total.has_write |= summary.has_write;
    std::ranges::copy_if(summary.names, std::back_inserter(pending),
                         [&](const std::string& used) { return total.names.insert(used).second; });
  }
  return total;
}

bool WriteAnalysis::can_reach_write(std::string_view sql, const SchemaCache& schema) {
  update_schema(schema);
  return summarize_statement(sql, schema).has_write;
}

bool WriteAnalysis::can_reach_advisory_lock(std::string_view sql, const SchemaCache& schema) {
  update_schema(schema);
  return has_advisory_locks_ &&
         summarize_statement(sql, schema).names.contains(kAdvisoryLockFunction);
}

}  // namespace tessdb::gateway

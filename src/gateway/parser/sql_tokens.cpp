#include "gateway/parser/sql_tokens.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "gateway/parser/protobuf_arena.h"

namespace tessdb::gateway {

std::span<PgQuery__ScanToken* const> scan_tokens(const std::string& sql,
                                                 std::pmr::monotonic_buffer_resource& arena) {
  const PgQueryScanResult result = pg_query_scan(sql.c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
  if (result.error != nullptr) {
    return {};
  }
  const auto* scan = reinterpret_cast<const PgQuery__ScanResult*>(
      unpack_message(pg_query__scan_result__descriptor, result.pbuf, arena));
  return {scan->tokens, scan->n_tokens};
}

bool is_comment(const PgQuery__ScanToken& token) {
  return token.token == PG_QUERY__TOKEN__SQL_COMMENT || token.token == PG_QUERY__TOKEN__C_COMMENT;
}

std::string blank_comments(const std::string& sql) {
  if (sql.find("/*") == std::string::npos && sql.find("--") == std::string::npos) {
    return sql;
  }
  std::pmr::monotonic_buffer_resource arena;
  std::string result;
  auto copied_end = sql.begin();
  bool follows_string = false;
  for (const PgQuery__ScanToken* token : scan_tokens(sql, arena)) {
    if (!is_comment(*token)) {
      follows_string = token->end > token->start && sql[token->end - 1] == '\'';
    } else if (!follows_string || token->token == PG_QUERY__TOKEN__SQL_COMMENT) {
      const auto begin = sql.begin() + token->start;
      result.append(copied_end, begin);
      copied_end = sql.begin() + token->end;
      result.append(
          std::count_if(begin, copied_end, [](char byte) { return (byte & 0xC0) != 0x80; }), ' ');
    }
  }
  return result.append(copied_end, sql.end());
}

}  // namespace tessdb::gateway

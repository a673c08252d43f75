#include "gateway/routine/definition_record.h"

#include <absl/strings/escaping.h>

#include "engine/program/codecs.h"
#include "gateway/parser/sql_tokens.h"
#include "gateway/routine/body_builder.h"

namespace tessdb::gateway {
namespace {

constexpr std::string_view kColumnCountsPrefix = "\n-- column counts: ";

struct EncodedColumnCount {
  std::string relation;
  std::uint64_t count = 0;
};

}  // namespace

std::string DefinitionRecord::replace_time_literals(const std::string& sql) const {
  std::pmr::monotonic_buffer_resource arena;
  std::string result;
  std::size_t copied_size = 0;
  for (const PgQuery__ScanToken* token : scan_tokens(sql, arena)) {
    if (const auto literal = time_literals.find(token->start);
        literal != time_literals.end() && token->token == PG_QUERY__TOKEN__SCONST) {
      result.append(sql, copied_size, token->start - copied_size);
      // The space separates it from a keyword before a dollar quote.
      result.append(sql[token->start] == '\'' ? "" : " ").append(quote_sql_string(literal->second));
      copied_size = token->end;
    }
  }
  return result.append(sql, copied_size);
}

std::string append_column_counts(const std::string& definition, const ColumnCounts& counts) {
  std::vector<EncodedColumnCount> entries;
  for (const auto& [relation, count] : counts) {
    entries.push_back({relation, count});
  }
  return definition + std::string(kColumnCountsPrefix) +
         absl::Base64Escape(encode_to_string(entries));
}

ColumnCounts read_column_counts(std::string_view definition) {
  const std::size_t offset = definition.rfind(kColumnCountsPrefix);
  ColumnCounts counts;
  if (std::string encoded;
      offset != std::string_view::npos &&
      absl::Base64Unescape(std::string(definition.substr(offset + kColumnCountsPrefix.size())),
                           &encoded)) {
    for (const auto& [relation, count] : decode<std::vector<EncodedColumnCount>>(encoded).value_or(
             std::vector<EncodedColumnCount>())) {
      counts.emplace(relation, count);
    }
  }
  return counts;
}

}  // namespace tessdb::gateway

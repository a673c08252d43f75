#include "gateway/parser/statement_depth.h"

#include <span>
#include <vector>

#include "gateway/parser/sql_tokens.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

// Each level of a parse tree needs at least one token, and so one byte.
constexpr std::size_t kMaxTokenDepth = 2000;

// The tokens between a pair of brackets. Separators divide them into items, which are siblings.
struct TokenGroup {
  [[nodiscard]] std::size_t get_depth() const {
    return chain_length + std::max(deepest_item, item_token_count + deepest_child);
  }
  void start_item() {
    deepest_item = std::max(deepest_item, item_token_count + deepest_child);
    item_token_count = deepest_child = 0;
  }

  bool is_case = false;          // Its brackets are CASE and END.
  std::size_t chain_length = 0;  // Operators such as UNION, whose operands span several items.
  std::size_t deepest_item = 0;
  std::size_t item_token_count = 0;
  std::size_t deepest_child = 0;  // Of the current item.
  std::size_t open_between_count = 0;
};

void close_group(std::vector<TokenGroup>& groups) {
  if (groups.size() > 1) {
    const std::size_t depth = groups.back().get_depth();
    groups.pop_back();
    groups.back().deepest_child = std::max(groups.back().deepest_child, depth);
  }
}

// `is_label` marks a keyword that may be a name, as in "t.end" and "AS end".
void add_token(PgQuery__Token token, bool is_label, std::vector<TokenGroup>& groups) {
  TokenGroup& group = groups.back();
  ++group.item_token_count;
  switch (is_label ? PG_QUERY__TOKEN__IDENT : token) {
    case PG_QUERY__TOKEN__ASCII_40:  // (
    case PG_QUERY__TOKEN__ASCII_91:  // [
    case PG_QUERY__TOKEN__CASE:
      groups.push_back({.is_case = token == PG_QUERY__TOKEN__CASE});
      return;
    case PG_QUERY__TOKEN__ASCII_41:  // )
    case PG_QUERY__TOKEN__ASCII_93:  // ]
      return close_group(groups);
    case PG_QUERY__TOKEN__END_P:
      return group.is_case ? close_group(groups) : void();
    case PG_QUERY__TOKEN__UNION:
    case PG_QUERY__TOKEN__INTERSECT:
    case PG_QUERY__TOKEN__EXCEPT:
    case PG_QUERY__TOKEN__JOIN:
      ++group.chain_length;
      return;
    case PG_QUERY__TOKEN__BETWEEN:
      ++group.open_between_count;
      return;
    case PG_QUERY__TOKEN__AND:
      if (group.open_between_count > 0) {
        --group.open_between_count;
        return;
      }
      return group.start_item();
    case PG_QUERY__TOKEN__ASCII_59:  // ;
      group.chain_length = 0;
      return group.start_item();
    case PG_QUERY__TOKEN__ASCII_44:  // ,
    case PG_QUERY__TOKEN__OR:
    case PG_QUERY__TOKEN__WHEN:
      return group.start_item();
    default:
      return;
  }
}

}  // namespace

void check_statement_depth(const std::string& sql) {
  if (sql.size() <= kMaxTokenDepth) {
    return;
  }
  std::pmr::monotonic_buffer_resource arena;
  std::vector<TokenGroup> groups(1);
  PgQuery__Token previous = PG_QUERY__TOKEN__NUL;
  for (const PgQuery__ScanToken* token : scan_tokens(sql, arena)) {
    if (is_comment(*token)) {
      continue;
    }
    add_token(token->token,
              token->keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD &&
                  (previous == PG_QUERY__TOKEN__ASCII_46 || previous == PG_QUERY__TOKEN__AS),
              groups);
    previous = token->token;
    if (groups.size() + groups.back().get_depth() > kMaxTokenDepth) {
      throw SqlError(sqlstate::kStatementTooComplex,
                     "the statement is nested more than {} tokens deep", kMaxTokenDepth);
    }
  }
}

}  // namespace tessdb::gateway

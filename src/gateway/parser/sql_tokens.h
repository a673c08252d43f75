#pragma once

#include <pg_query/pg_query.pb-c.h>

#include <memory_resource>
#include <span>
#include <string>

namespace tessdb::gateway {

// The tokens live as long as `arena`. There are none after a lexical error, which the parser
// reports before it recurses.
std::span<PgQuery__ScanToken* const> scan_tokens(const std::string& sql,
                                                 std::pmr::monotonic_buffer_resource& arena);
bool is_comment(const PgQuery__ScanToken& token);
// Replaces each character of a comment by a space, which keeps the positions of errors. A block
// comment after a string stays, because spaces would join that string with one on the next line.
std::string blank_comments(const std::string& sql);

}  // namespace tessdb::gateway

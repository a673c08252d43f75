#pragma once

#include <string>

namespace tessdb::gateway {

// Throws 54001 if the parse tree of `sql` may be too deep for libpg_query, which recurses without a
// limit and needs time that is quadratic in the depth.
void check_statement_depth(const std::string& sql);

}  // namespace tessdb::gateway

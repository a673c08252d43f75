#pragma once

#include "gateway/catalog/schema_statements.h"

namespace tessdb::gateway {

// Returns true for CREATE and DROP of functions, procedures, triggers and types.
bool is_object_definition(const ParseNode& statement);

// `statement` is one of those of `tree`. `yield` is called between the checks of a body's
// statements, and `schema` may change meanwhile. Errors throw SqlError.
Definition translate_object_definition(const std::shared_ptr<const ParseTree>& tree,
                                       const ParseNode& statement, const SchemaCache& schema,
                                       const FormatContext& time,
                                       const std::function<void()>& yield, bool checks_body = true);

}  // namespace tessdb::gateway

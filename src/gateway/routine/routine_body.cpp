#include "gateway/routine/routine_body.h"

#include "gateway/planner/plan.h"
#include "gateway/routine/plpgsql_parser.h"

namespace tessdb::gateway {
namespace {

// A longer one would stall the other sessions of its thread while it is parsed.
constexpr std::size_t kMaxRoutineQuerySize = 32 * kKiB;

std::vector<RoutineQuery> split_sql_body(const Routine& routine) {
  std::vector<RoutineQuery> queries;
  if (routine.standard_body.get_type() == "ReturnStmt") {
    queries.push_back({.node = routine.standard_body});
  } else if (routine.standard_body) {
    for (const ParseNode& node : routine.standard_body.get_list("items")[0].get_list("items")) {
      queries.push_back({.node = node});
    }
  } else {
    for (TokenReader reader(routine.source); !reader.is_at_end(); reader.consume_token(";")) {
      if (!reader.is_at(";")) {
        queries.push_back({.sql = reader.read_text_until({";", ""})});
      }
    }
  }
  return queries;
}

// The last statement has the result.
void translate_sql_body(const Routine& routine, BodyBuilder& builder) {
  using Kind = RoutineQuery::Kind;
  StatementList& statements = builder.get_body().statements;
  for (RoutineQuery& query : split_sql_body(routine)) {
    query.kind = Kind::kPerform;
    query.scope = builder.get_scope();
    statements.push_back({.query = std::move(query)});
  }
  if (routine.result_type == SqlTypeId::kVoid) {
    return statements.push_back(builder.make_emission());
  }
  if (statements.empty()) {
    throw SqlError(sqlstate::kInvalidFunctionDefinition,
                   "the function must end with a statement that returns rows");
  }
  RoutineStatement& last = statements.back();
  last.query.kind = routine.returns_set ? Kind::kAllRows : Kind::kFirstRow;
  last.query.targets = {{builder.get_result_slot()}};
  last.query.is_result = true;
  last.kind = routine.returns_set ? RoutineStatement::Kind::kForEach : last.kind;
  (routine.returns_set ? last.body : statements).push_back(builder.make_emission());
}

}  // namespace

const ParseNode& RoutineQuery::get_node() const {
  if (!node) {
    if (sql.size() > kMaxRoutineQuerySize) {
      throw SqlError(sqlstate::kProgramLimitExceeded,
                     "a statement of the function has {} bytes; expected at most {}", sql.size(),
                     kMaxRoutineQuerySize);
    }
    tree = parse_embedded_sql(sql);
    node = tree->get_statements()[0];
  }
  if ((!is_plannable(node) && node.get_type() != "ReturnStmt") || node.get_type() == "DoStmt") {
    try {
      node.reject_node();
    } catch (const SqlError& error) {
      throw SqlError(error.code, "{} in a function", error.what());
    }
  }
  return node;
}

bool ExceptionHandler::handles_code(std::string_view code) const {
  return std::ranges::any_of(codes, [&](std::string_view handled) {
    return handled.empty() ? code != sqlstate::kAssertFailure && code != sqlstate::kQueryCanceled
                           : handled == code || (handled.ends_with("000") &&
                                                 code.starts_with(handled.substr(0, 2)));
  });
}

const ExceptionHandler* RoutineStatement::find_handler(std::string_view error_code) const {
  const auto handler = std::ranges::find_if(handlers, [&](const ExceptionHandler& candidate) {
    return candidate.handles_code(error_code);
  });
  return handler == handlers.end() ? nullptr : &*handler;
}

std::shared_ptr<const RoutineBody> parse_routine_body(RoutinePointer routine,
                                                      const SchemaCache& schema) {
  if (routine->source.size() > kMaxDefinitionSize) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the body has {} bytes; expected at most {}",
                   routine->source.size(), kMaxDefinitionSize);
  }
  auto body = std::make_shared<RoutineBody>();
  body->tables = routine->tables;
  body->routine = std::move(routine);
  BodyBuilder builder(*body);
  if (body->routine->is_plpgsql) {
    PlpgsqlParser(builder, schema).parse_function();
  } else {
    translate_sql_body(*body->routine, builder);
  }
  return body;
}

}  // namespace tessdb::gateway

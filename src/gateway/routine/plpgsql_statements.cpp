// The members of PlpgsqlParser that translate the statements without a body.

#include <absl/strings/ascii.h>

#include <charconv>

#include "gateway/routine/error_conditions.h"
#include "gateway/routine/plpgsql_parser.h"

namespace tessdb::gateway {

AssignmentTarget PlpgsqlParser::parse_target() {
  std::optional<Slot> slot;
  std::vector<std::string> names;
  std::size_t used_count = 1;
  if (const std::string_view token = reader_.peek_token(); token.starts_with('$')) {
    Slot number = 0;
    std::from_chars(token.begin() + 1, token.end(), number);
    slot = number >= 1 && number <= body_.names.numbered_count ? std::optional(number - 1)
                                                               : std::nullopt;
    names = {reader_.read_token()};
  } else {
    names = reader_.read_qualified_name();
    slot = body_.names.find_slot(builder_.get_scope(), "", names[0]);
    if (names.size() > 1 && (!slot || body_.variables[*slot].type.id != SqlTypeId::kRecord)) {
      slot = body_.names.find_slot(builder_.get_scope(), names[0], names[used_count++]);
    }
  }
  if (!slot) {
    throw SqlError(sqlstate::kSyntaxError, "\"{}\" is not a known variable", fmt::join(names, "."));
  }
  if (names.size() > used_count + 1 || reader_.is_at("[")) {
    throw_unsupported("assignment to an element of an array, or to a field of a field");
  }
  if (body_.variables[*slot].is_constant) {
    throw SqlError(sqlstate::kErrorInAssignment, "variable \"{}\" is declared CONSTANT",
                   names[used_count - 1]);
  }
  return {*slot, names.size() > used_count ? names.back() : ""};
}

std::vector<AssignmentTarget> PlpgsqlParser::parse_targets() {
  std::vector<AssignmentTarget> targets;
  do {
    targets.push_back(parse_target());
  } while (reader_.consume_token(","));
  return targets;
}

void PlpgsqlParser::parse_assignment(StatementList& output) {
  AssignmentTarget target = parse_target();
  if (!reader_.consume_token(":=")) {
    reader_.expect_token("=");
  }
  output.push_back(builder_.make_assignment(std::move(target), reader_.read_text_until({";"})));
}

// INTO may stand anywhere in the statement.
void PlpgsqlParser::parse_sql(StatementList& output) {
  using QueryKind = RoutineQuery::Kind;
  QueryKind kind = reader_.consume_token("perform") ? QueryKind::kPerform : QueryKind::kCommand;
  const bool is_call = reader_.is_at("call");
  std::string sql = kind == QueryKind::kPerform ? "SELECT" : "";
  std::vector<AssignmentTarget> targets;
  while (!reader_.is_at(";")) {
    if (reader_.is_at_any({"insert", "merge"}) && reader_.peek_token(1) == "into") {
      sql += " " + reader_.read_token();
      sql += " " + reader_.read_token();
    } else if (kind == QueryKind::kCommand && reader_.consume_token("into")) {
      kind = reader_.consume_token("strict") ? QueryKind::kOnlyRow : QueryKind::kFirstRow;
      targets = parse_targets();
    } else if (reader_.is_at_any({"insert", "merge"})) {
      sql += " " + reader_.read_token();
    } else {
      sql += " " + reader_.read_text_until({"insert", "merge", "into", ";"});
    }
  }
  output.push_back(builder_.make_query(kind, std::move(sql), std::move(targets)));
  output.back().query.sets_found = !is_call;
}

void PlpgsqlParser::add_output_parameters(StatementList& output) const {
  std::vector<std::string> references;
  for (Slot slot = 0; slot < routine_.parameters.size(); ++slot) {
    if (routine_.parameters[slot].is_output) {
      references.push_back(BodyBuilder::reference_slot(slot));
    }
  }
  if (!references.empty()) {
    output.push_back(builder_.make_query(RoutineQuery::Kind::kFirstRow,
                                         fmt::format("SELECT {}", fmt::join(references, ", ")),
                                         {{builder_.get_result_slot()}}));
    output.back().query.is_result = true;
  }
}

void PlpgsqlParser::parse_return(StatementList& output) {
  reader_.expect_token("return");
  const bool is_next = reader_.consume_token("next");
  const bool is_query = !is_next && reader_.consume_token("query");
  if ((is_next || is_query) && !routine_.returns_set) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function");
  }
  if (is_query) {
    if (reader_.is_at("execute")) {
      throw_unsupported("EXECUTE in a function");
    }
    RoutineStatement& loop = output.emplace_back(
        builder_.make_query(RoutineQuery::Kind::kAllRows, reader_.read_text_until({";"}),
                            {{builder_.get_result_slot()}}));
    loop.kind = Kind::kForEach;
    loop.query.is_result = loop.query.sets_found = true;
    return loop.body.push_back(builder_.make_emission());
  }
  if (!routine_.has_output_parameters() && routine_.result_type != SqlTypeId::kVoid &&
      (is_next || !routine_.returns_set)) {
    output.push_back(
        builder_.make_assignment({builder_.get_result_slot()}, reader_.read_text_until({";"})));
  } else if (!reader_.is_at(";")) {
    throw SqlError(routine_.is_procedure ? sqlstate::kSyntaxError : sqlstate::kDatatypeMismatch,
                   "RETURN cannot have a parameter in this function");
  } else if (is_next) {
    add_output_parameters(output);
  }
  output.push_back(is_next ? builder_.make_emission()
                           : RoutineStatement{.kind = Kind::kExit, .label = function_label_});
}

std::string PlpgsqlParser::parse_error_code() {
  if (!reader_.consume_token("sqlstate")) {
    return std::string(resolve_condition_name(reader_.read_name()));
  }
  std::string code = reader_.read_string();
  if (!is_sqlstate(code)) {
    throw SqlError(sqlstate::kSyntaxError, "invalid SQLSTATE code");
  }
  return code;
}

// Returns the expression for a format string and its arguments.
std::string PlpgsqlParser::parse_message() {
  const std::string format = reader_.read_string();
  std::vector<std::string> parts;
  std::string literal;
  for (std::size_t index = 0; index < format.size(); ++index) {
    if (format[index] != '%' || format[index + 1] == '%') {
      literal += format[index];
      index += format[index] == '%' ? 1 : 0;
    } else if (reader_.consume_token(",")) {
      parts.push_back(quote_sql_string(std::exchange(literal, {})));
      parts.push_back(reader_.read_text_until({",", "using", ";"}));
    } else {
      throw SqlError(sqlstate::kSyntaxError, "too few parameters specified for RAISE");
    }
  }
  if (reader_.is_at(",")) {
    throw SqlError(sqlstate::kSyntaxError, "too many parameters specified for RAISE");
  }
  parts.push_back(quote_sql_string(literal));
  return parts.size() == 1 ? parts[0] : fmt::format("\"$raise\"({})", fmt::join(parts, ", "));
}

void PlpgsqlParser::parse_raise(StatementList& output) {
  constexpr std::pair<std::string_view, std::string_view> kSeverities[] = {{"exception", "ERROR"},
                                                                           {"warning", "WARNING"},
                                                                           {"notice", "NOTICE"},
                                                                           {"info", "INFO"},
                                                                           {"log", ""},
                                                                           {"debug", ""}};
  constexpr std::array<std::string_view, kErrorFieldCount> kOptionNames = {"errcode", "message",
                                                                           "detail", "hint"};
  reader_.expect_token("raise");
  std::array<std::string, kErrorFieldCount> fields;
  if (reader_.is_at(";")) {
    for (Slot index = 0; error_slot_ && index < kErrorFieldCount; ++index) {
      fields[index] = BodyBuilder::reference_slot(*error_slot_ + index);
    }
    return output.push_back(
        error_slot_ ? builder_.make_raise("ERROR", "", fields)
                    : builder_.make_error(
                          sqlstate::kNoActiveHandler,
                          "RAISE without parameters cannot be used outside an exception handler"));
  }
  const auto* level = std::ranges::find_if(
      kSeverities, [&](const auto& entry) { return reader_.consume_token(entry.first); });
  const std::string_view severity = level == std::end(kSeverities) ? "ERROR" : level->second;
  std::string code;
  std::string default_message;
  if (reader_.is_at_string()) {
    fields[kErrorMessage] = parse_message();
  } else if (!reader_.is_at("using")) {
    default_message = reader_.is_at("sqlstate") ? "" : reader_.peek_token();
    code = parse_error_code();
  }
  for (bool has_option = reader_.consume_token("using"); has_option;
       has_option = reader_.consume_token(",")) {
    const std::string name = reader_.read_name();
    const std::size_t index = std::ranges::find(kOptionNames, name) - kOptionNames.begin();
    // An error has no field for the name of an object.
    if (name == "constraint" || name == "table" || name == "column" || name == "schema") {
      reader_.read_token();
      reader_.read_text_until({",", ";"});
      continue;
    }
    if (index == kErrorFieldCount) {
      throw_unsupported("the RAISE option " + absl::AsciiStrToUpper(name));
    }
    if ((!reader_.consume_token("=") && !reader_.consume_token(":=")) || !fields[index].empty() ||
        (index == kErrorCode && !code.empty())) {
      reader_.throw_syntax_error();
    }
    if (index == kErrorCode && reader_.is_at_string() &&
        (reader_.peek_token(1) == "," || reader_.peek_token(1) == ";")) {
      default_message = reader_.read_string();
      code =
          is_sqlstate(default_message) ? default_message : resolve_condition_name(default_message);
    } else {
      fields[index] = reader_.read_text_until({",", ";"});
    }
  }
  if (code.empty() && fields[kErrorCode].empty()) {
    code = severity == "ERROR"     ? sqlstate::kRaiseException
           : severity == "WARNING" ? "01000"
                                   : sqlstate::kSuccess;
  }
  if (fields[kErrorMessage].empty()) {
    fields[kErrorMessage] =
        code.empty() ? fields[kErrorCode]
                     : quote_sql_string(default_message.empty() ? code : default_message);
  }
  // The gateway has no log for the messages of applications.
  if (!severity.empty()) {
    output.push_back(builder_.make_raise(severity, code, std::move(fields)));
  }
}

void PlpgsqlParser::parse_assertion(StatementList& output) {
  reader_.expect_token("assert");
  const std::string condition = reader_.read_text_until({",", ";"});
  const std::string message = reader_.consume_token(",") ? reader_.read_text_until({";"}) : "NULL";
  StatementList failure;
  failure.push_back(
      builder_.make_raise("ERROR", sqlstate::kAssertFailure,
                          {"", fmt::format("COALESCE(({})::text, 'assertion failed')", message)}));
  add_condition(fmt::format("({}) IS NOT TRUE", condition), std::move(failure), output);
}

void PlpgsqlParser::parse_diagnostics(StatementList& output) {
  constexpr std::array<std::string_view, kErrorFieldCount> kErrorItems = {
      "returned_sqlstate", "message_text", "pg_exception_detail", "pg_exception_hint"};
  reader_.expect_token("get");
  const bool is_stacked = !reader_.consume_token("current") && reader_.consume_token("stacked");
  reader_.expect_token("diagnostics");
  do {
    AssignmentTarget target = parse_target();
    if (!reader_.consume_token(":=")) {
      reader_.expect_token("=");
    }
    const std::string item = reader_.read_name();
    const Slot index = std::ranges::find(kErrorItems, item) - kErrorItems.begin();
    if (is_stacked ? index == kErrorFieldCount : item != "row_count") {
      throw_unsupported("the diagnostics item " + absl::AsciiStrToUpper(item));
    }
    output.push_back(
        is_stacked && !error_slot_
            ? builder_.make_error(
                  sqlstate::kNoActiveHandler,
                  "GET STACKED DIAGNOSTICS cannot be used outside an exception handler")
            : builder_.make_assignment(std::move(target), BodyBuilder::reference_slot(
                                                              is_stacked ? *error_slot_ + index
                                                                         : body_.row_count_slot)));
  } while (reader_.consume_token(","));
}

}  // namespace tessdb::gateway

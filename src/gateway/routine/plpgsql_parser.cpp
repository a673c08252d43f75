// The members of PlpgsqlParser that translate blocks, declarations and control flow.

#include "gateway/routine/plpgsql_parser.h"

#include <absl/strings/ascii.h>

#include "gateway/routine/error_conditions.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxStatementDepth = 64;

StatementList make_list(RoutineStatement statement) {
  StatementList list;
  list.push_back(std::move(statement));
  return list;
}

}  // namespace

void PlpgsqlParser::parse_function() {
  using Conflict = VariableNames::Conflict;
  while (reader_.consume_token("#")) {
    reader_.expect_token("variable_conflict");
    if (!reader_.is_at_any({"error", "use_column", "use_variable"})) {
      reader_.throw_syntax_error();
    }
    const std::string choice = reader_.read_name();
    body_.names.conflict = choice == "error"        ? Conflict::kError
                           : choice == "use_column" ? Conflict::kUseColumn
                                                    : Conflict::kUseVariable;
  }
  if (!reader_.is_at_any({"declare", "begin"}) &&
      !(reader_.is_at("<<") &&
        (reader_.peek_token(3) == "declare" || reader_.peek_token(3) == "begin"))) {
    reader_.throw_syntax_error();
  }
  RoutineStatement function{.kind = Kind::kBlock, .label = function_label_};
  parse_labeled_statement(function.body);
  reader_.consume_token(";");
  if (!reader_.is_at_end()) {
    reader_.throw_syntax_error();
  }
  if (!routine_.returns_set && !routine_.has_output_parameters() &&
      routine_.result_type != SqlTypeId::kVoid) {
    function.body.push_back(builder_.make_error(sqlstate::kNoReturnStatement,
                                                "control reached end of function without RETURN"));
  }
  body_.statements.push_back(std::move(function));
  if (!routine_.returns_set) {
    add_output_parameters(body_.statements);
    body_.statements.push_back(builder_.make_emission());
  }
}

StatementList PlpgsqlParser::parse_statements(TokenReader::Tokens terminators) {
  if (++depth_ > kMaxStatementDepth) {
    throw SqlError(sqlstate::kStatementTooComplex,
                   "the statements of the function are nested more than {} deep",
                   kMaxStatementDepth);
  }
  StatementList statements;
  while (!reader_.is_at_any(terminators) || reader_.peek_token(1) == ":=") {
    parse_statement(statements);
    reader_.expect_token(";");
  }
  --depth_;
  return statements;
}

void PlpgsqlParser::parse_statement(StatementList& output) {
  static constexpr std::pair<std::string_view, void (PlpgsqlParser::*)(StatementList&)> kParsers[] =
      {{"if", &PlpgsqlParser::parse_if},
       {"case", &PlpgsqlParser::parse_case},
       {"exit", &PlpgsqlParser::parse_jump},
       {"continue", &PlpgsqlParser::parse_jump},
       {"return", &PlpgsqlParser::parse_return},
       {"raise", &PlpgsqlParser::parse_raise},
       {"assert", &PlpgsqlParser::parse_assertion},
       {"get", &PlpgsqlParser::parse_diagnostics}};
  const std::string_view second = reader_.peek_token(1);
  if (second == ":=" || second == "=" || second == "." || second == "[") {
    return parse_assignment(output);
  }
  for (const auto& [keyword, parse] : kParsers) {
    if (reader_.is_at(keyword)) {
      return (this->*parse)(output);
    }
  }
  if (reader_.is_at_any({"<<", "declare", "begin", "loop", "while", "for", "foreach"})) {
    return parse_labeled_statement(output);
  }
  if (reader_.is_at_any({"execute", "open", "fetch", "move", "close", "commit", "rollback"})) {
    throw_unsupported(absl::AsciiStrToUpper(reader_.read_token()) + " in a function");
  }
  // No lock makes a statement wait for long, so this setting has no effect.
  if (reader_.is_at("set") && second == "local" && reader_.peek_token(2) == "lock_timeout") {
    reader_.read_text_until({";"});
  } else if (!reader_.consume_token("null")) {
    parse_sql(output);
  }
}

void PlpgsqlParser::parse_labeled_statement(StatementList& output) {
  std::string label_name;
  if (reader_.consume_token("<<")) {
    label_name = reader_.read_name();
    reader_.expect_token(">>");
  }
  const VariableNames::Scope outer_scope = builder_.get_scope();
  reader_.is_at_any({"declare", "begin"}) ? parse_block(label_name, output)
                                          : parse_loop(label_name, output);
  builder_.restore_scope(outer_scope);
}

// The handlers do not cover the declarations.
void PlpgsqlParser::parse_block(const std::string& label_name, StatementList& output) {
  std::vector<std::string> names;
  while (!reader_.consume_token("begin")) {
    if (!reader_.consume_token("declare")) {
      parse_declaration(label_name, names, output);
      reader_.expect_token(";");
    }
  }
  RoutineStatement block{.kind = Kind::kBlock, .label = open_label(label_name, false)};
  block.body = parse_statements({"exception", "end"});
  if (reader_.consume_token("exception")) {
    parse_handlers(block);
  }
  reader_.expect_token("end");
  close_label();
  output.push_back(std::move(block));
}

void PlpgsqlParser::parse_declaration(const std::string& label_name,
                                      std::vector<std::string>& block_names,
                                      StatementList& output) {
  RoutineVariable variable{reader_.read_name()};
  if (std::ranges::count(block_names, variable.name) > 0) {
    throw SqlError(sqlstate::kSyntaxError, "duplicate declaration of \"{}\"", variable.name);
  }
  block_names.push_back(variable.name);
  if (reader_.consume_token("alias")) {
    reader_.expect_token("for");
    return builder_.declare_name(label_name, variable.name, parse_target().slot);
  }
  if (reader_.is_at("cursor") && reader_.peek_token(1) == "for") {
    reader_.read_token();
    reader_.read_token();
    const Slot slot = builder_.add_variable({.name = variable.name, .type = SqlTypeId::kText});
    cursors_[slot] = {reader_.read_text_until({";"}), builder_.get_scope()};
    output.push_back(builder_.make_assignment({slot}, quote_sql_string(variable.name)));
    return builder_.declare_name(label_name, variable.name, slot);
  }
  if (reader_.is_at_any({"cursor", "scroll", "no"})) {
    throw_unsupported("a cursor with SCROLL or with parameters");
  }
  variable.is_constant = reader_.consume_token("constant");
  variable.type = parse_type();
  variable.has_dynamic_type = variable.type == SqlTypeId::kRecord;
  if (variable.type == SqlTypeId::kVoid || reader_.is_at("collate")) {
    throw_unsupported("a variable of type void or with COLLATE");
  }
  variable.is_not_null = reader_.consume_token("not");
  if (variable.is_not_null) {
    reader_.expect_token("null");
  }
  const Slot slot = builder_.add_variable(variable);
  if (reader_.consume_token(":=") || reader_.consume_token("=") ||
      reader_.consume_token("default")) {
    output.push_back(builder_.make_assignment({slot}, reader_.read_text_until({";"})));
  } else if (variable.is_not_null) {
    throw SqlError(sqlstate::kNullValueNotAllowed,
                   "variable \"{}\" must have a default value, since it's declared NOT NULL",
                   variable.name);
  } else {
    output.push_back({Kind::kReset, slot});
  }
  builder_.declare_name(label_name, variable.name, slot);
}

SqlType PlpgsqlParser::parse_type() {
  const TokenReader::Tokens terminators = {"%", ":=", "=", "default", "not", "collate", ";"};
  std::string text = reader_.read_text_until(terminators);
  const bool has_attribute = reader_.consume_token("%");
  const std::vector<std::string> names =
      has_attribute ? TokenReader(text).read_qualified_name() : std::vector<std::string>();
  if (has_attribute && reader_.consume_token("rowtype")) {
    if (const std::string name = get_unqualified_name(names);
        !schema_.get_tables().contains(name) &&
        !schema_.get_objects().contains(get_type_object_name(name))) {
      throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name);
    }
  } else if (has_attribute) {
    reader_.expect_token("type");
    const std::optional<Slot> slot = body_.names.find_slot(
        builder_.get_scope(), names.size() == 2 ? names[0] : "", names.back());
    return slot && names.size() <= 2 ? body_.variables[*slot].type
                                     : resolve_column_type(names, schema_, body_.tables);
  }
  const auto tree = parse_embedded_sql(fmt::format("SELECT CAST(NULL AS {})", text));
  return resolve_declared_type(
      tree->get_statements()[0].get_list("targetList")[0]["val"]["typeName"], schema_,
      body_.tables);
}

void PlpgsqlParser::parse_handlers(RoutineStatement& block) {
  block.slot = body_.variables.size();
  for (std::size_t index = 0; index < kErrorFieldCount; ++index) {
    builder_.add_variable({.name = "error", .type = SqlTypeId::kText, .is_constant = true});
  }
  builder_.declare_name("", "sqlstate", block.slot + kErrorCode);
  builder_.declare_name("", "sqlerrm", block.slot + kErrorMessage);
  const std::optional<Slot> outer_error_slot = std::exchange(error_slot_, block.slot);
  do {
    reader_.expect_token("when");
    ExceptionHandler& handler = block.handlers.emplace_back();
    do {
      handler.codes.push_back(reader_.consume_token("others") ? "" : parse_error_code());
    } while (reader_.consume_token("or"));
    reader_.expect_token("then");
    handler.body = parse_statements({"when", "end"});
  } while (reader_.is_at("when"));
  error_slot_ = outer_error_slot;
}

void PlpgsqlParser::add_condition(std::string_view condition, StatementList body,
                                  StatementList& output) const {
  output.push_back(builder_.make_assignment({condition_slot_}, condition));
  output.push_back({.kind = Kind::kIf, .slot = condition_slot_, .body = std::move(body)});
}

// Each branch leaves a block around all of them.
void PlpgsqlParser::parse_if(StatementList& output) {
  RoutineStatement block{.kind = Kind::kBlock, .label = ++last_label_};
  while (block.body.empty() ? reader_.consume_token("if")
                            : reader_.consume_token("elsif") || reader_.consume_token("elseif")) {
    const std::string condition = reader_.read_text_until({"then"});
    reader_.expect_token("then");
    StatementList branch = parse_statements({"elsif", "elseif", "else", "end"});
    branch.push_back({.kind = Kind::kExit, .label = block.label});
    add_condition(condition, std::move(branch), block.body);
  }
  if (reader_.consume_token("else")) {
    std::ranges::move(parse_statements({"end"}), std::back_inserter(block.body));
  }
  reader_.expect_token("end");
  reader_.expect_token("if");
  output.push_back(std::move(block));
}

void PlpgsqlParser::parse_case(StatementList& output) {
  reader_.expect_token("case");
  RoutineStatement block{.kind = Kind::kBlock, .label = ++last_label_};
  std::optional<Slot> subject;
  if (!reader_.is_at("when")) {
    subject =
        builder_.add_variable({.name = "case", .type = SqlTypeId::kText, .has_dynamic_type = true});
    block.body.push_back(builder_.make_assignment({*subject}, reader_.read_text_until({"when"})));
  }
  while (reader_.consume_token("when")) {
    const std::string test = reader_.read_text_until({"then"});
    reader_.expect_token("then");
    StatementList branch = parse_statements({"when", "else", "end"});
    branch.push_back({.kind = Kind::kExit, .label = block.label});
    add_condition(
        subject ? fmt::format("{} IN ({})", BodyBuilder::reference_slot(*subject), test) : test,
        std::move(branch), block.body);
  }
  if (reader_.consume_token("else")) {
    std::ranges::move(parse_statements({"end"}), std::back_inserter(block.body));
  } else {
    block.body.push_back(builder_.make_error(sqlstate::kCaseNotFound, "case not found"));
  }
  reader_.expect_token("end");
  reader_.expect_token("case");
  output.push_back(std::move(block));
}

void PlpgsqlParser::parse_loop(const std::string& label_name, StatementList& output) {
  RoutineStatement loop{.kind = Kind::kLoop, .slot = condition_slot_};
  if (reader_.is_at("loop") || reader_.is_at("while")) {
    loop.head.push_back(builder_.make_assignment(
        {loop.slot}, reader_.consume_token("while") ? reader_.read_text_until({"loop"}) : "true"));
  } else if (reader_.is_at("for") && reader_.find_terminator({"..", "loop"}) == "..") {
    reader_.expect_token("for");
    parse_integer_range(label_name, reader_.read_name(), loop, output);
  } else if (const auto cursor = find_loop_cursor()) {
    loop = parse_cursor_range(label_name, *cursor);
  } else {
    const bool is_array = reader_.consume_token("foreach");
    if (!is_array) {
      reader_.expect_token("for");
    }
    const std::vector<AssignmentTarget> targets = parse_targets();
    if (reader_.is_at("slice") || reader_.peek_token(1) == "execute") {
      throw_unsupported(is_array ? "FOREACH with SLICE" : "EXECUTE in a function");
    }
    reader_.expect_token("in");
    if (is_array) {
      reader_.expect_token("array");
      const Slot array = builder_.add_variable(
          {.name = "array", .type = SqlTypeId::kText, .has_dynamic_type = true});
      const std::string reference = BodyBuilder::reference_slot(array);
      output.push_back(builder_.make_assignment({array}, reader_.read_text_until({"loop"})));
      add_condition(reference + " IS NULL",
                    make_list(builder_.make_error(sqlstate::kNullValueNotAllowed,
                                                  "FOREACH expression must not be null")),
                    output);
      loop = builder_.make_query(RoutineQuery::Kind::kAllRows,
                                 fmt::format("SELECT unnest({})", reference), targets);
    } else {
      loop = builder_.make_query(RoutineQuery::Kind::kAllRows, reader_.read_text_until({"loop"}),
                                 targets);
      loop.resets_targets = true;
    }
    loop.kind = Kind::kForEach;
    loop.sets_found = true;
  }
  reader_.expect_token("loop");
  loop.label = open_label(label_name, true);
  std::ranges::move(parse_statements({"end"}), std::back_inserter(loop.body));
  reader_.expect_token("end");
  reader_.expect_token("loop");
  close_label();
  output.push_back(std::move(loop));
}

std::optional<PlpgsqlParser::Cursor> PlpgsqlParser::find_loop_cursor() const {
  const std::optional<Slot> slot =
      reader_.is_at("for") && reader_.peek_token(2) == "in" && reader_.peek_token(4) == "loop"
          ? body_.names.find_slot(builder_.get_scope(), "", reader_.peek_token(3))
          : std::nullopt;
  return slot && cursors_.contains(*slot) ? std::optional(cursors_.at(*slot)) : std::nullopt;
}

// The loop declares its own record.
RoutineStatement PlpgsqlParser::parse_cursor_range(const std::string& label_name,
                                                   const Cursor& cursor) {
  reader_.expect_token("for");
  const std::string name = reader_.read_name();
  reader_.expect_token("in");
  reader_.read_token();
  const Slot record =
      builder_.add_variable({.name = name, .type = SqlTypeId::kRecord, .has_dynamic_type = true});
  RoutineStatement loop = builder_.make_query(RoutineQuery::Kind::kAllRows, cursor.sql, {{record}});
  loop.query.scope = cursor.scope;
  loop.kind = Kind::kForEach;
  loop.sets_found = loop.resets_targets = true;
  builder_.declare_name(label_name, name, record);
  return loop;
}

// The loop has a counter of its own, because its body may assign the variable.
void PlpgsqlParser::parse_integer_range(const std::string& label_name, std::string variable_name,
                                        RoutineStatement& loop, StatementList& output) {
  reader_.expect_token("in");
  const bool is_reverse = reader_.consume_token("reverse");
  const auto add_bound = [&](std::string name, std::string_view expression) {
    const Slot slot = builder_.add_variable(
        {.name = std::move(name), .type = SqlTypeId::kInt4, .is_not_null = true});
    output.push_back(builder_.make_assignment({slot}, expression));
    return BodyBuilder::reference_slot(slot);
  };
  const std::string first = add_bound("first value of FOR", reader_.read_text_until({".."}));
  reader_.expect_token("..");
  const std::string last = add_bound("last value of FOR", reader_.read_text_until({"by", "loop"}));
  std::string step = "1";
  if (reader_.consume_token("by")) {
    step = add_bound("BY value of FOR", reader_.read_text_until({"loop"}));
    add_condition(step + " <= 0",
                  make_list(builder_.make_error(sqlstate::kInvalidParameterValue,
                                                "BY value of FOR loop must be greater than zero")),
                  output);
  }
  const Slot counter = builder_.add_variable({"counter", SqlTypeId::kInt8});
  const Slot variable = builder_.add_variable({variable_name, SqlTypeId::kInt4});
  const std::string next = BodyBuilder::reference_slot(counter);
  output.push_back(builder_.make_assignment({counter}, first));
  loop.head.push_back(builder_.make_assignment(
      {loop.slot}, fmt::format("{} {} {}", next, is_reverse ? ">=" : "<=", last)));
  loop.body.push_back(builder_.make_query(
      RoutineQuery::Kind::kFirstRow,
      fmt::format("SELECT {0}, {0} {1} {2}", next, is_reverse ? '-' : '+', step),
      {{variable}, {counter}}));
  loop.sets_found = true;
  builder_.declare_name(label_name, std::move(variable_name), variable);
}

void PlpgsqlParser::parse_jump(StatementList& output) {
  const bool is_exit = reader_.read_name() == "exit";
  const std::string name = reader_.is_at_any({"when", ";"}) ? "" : reader_.read_name();
  const auto target = std::find_if(
      open_labels_.rbegin(), open_labels_.rend(),
      [&](const OpenLabel& label) { return name.empty() ? label.is_loop : label.name == name; });
  if (target == open_labels_.rend() || (!is_exit && !target->is_loop)) {
    throw SqlError(sqlstate::kSyntaxError, "{} is not within a loop{}",
                   is_exit ? "EXIT" : "CONTINUE", name.empty() ? "" : " with the label " + name);
  }
  RoutineStatement jump{.kind = is_exit ? Kind::kExit : Kind::kContinue, .label = target->label};
  if (reader_.consume_token("when")) {
    add_condition(reader_.read_text_until({";"}), make_list(std::move(jump)), output);
  } else {
    output.push_back(std::move(jump));
  }
}

Label PlpgsqlParser::open_label(std::string name, bool is_loop) {
  return open_labels_.emplace_back(OpenLabel{std::move(name), ++last_label_, is_loop}).label;
}

void PlpgsqlParser::close_label() {
  if (reader_.is_at_name() && reader_.read_name() != open_labels_.back().name) {
    throw SqlError(sqlstate::kSyntaxError, "the label after END differs from that of its block");
  }
  open_labels_.pop_back();
}

}  // namespace tessdb::gateway

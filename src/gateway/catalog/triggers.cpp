#include "gateway/catalog/triggers.h"

#include "gateway/routine/token_reader.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

constexpr std::string_view kTriggerPrefix = "trigger ";

std::string get_trigger_name_prefix(std::string_view table) {
  return fmt::format("{}{:?} ", kTriggerPrefix, table);
}

std::string get_trigger_function_name(const ParseNode& statement) {
  return get_unqualified_name(statement.get_names("funcname"));
}

// Reads a function that has only IF, RAISE and assignments of NEW before its RETURN NEW.
class AssignmentParser {
 public:
  AssignmentParser(const Routine& routine, const SqlTable& table)
      : source_(routine.source), reader_(routine.source), table_(table) {}

  void parse_body(Trigger& trigger) {
    if (!reader_.consume_token("begin") || !parse_statements(0)) {
      return;
    }
    for (const std::string_view token : {"return", "new", ";", "end"}) {
      if (!reader_.consume_token(token)) {
        return;
      }
    }
    if (!has_raise_ || (has_assignment_ && !reads_assigned_field())) {
      trigger.assignments = std::move(steps_);
      trigger.is_called = has_raise_;
    }
  }

 private:
  using Kind = TriggerStep::Kind;

  bool parse_statements(int depth) {
    constexpr int kMaxDepth = 16;
    while (depth < kMaxDepth) {
      if (reader_.is_at("new") && reader_.peek_token(1) == ".") {
        const std::uint16_t index = table_.resolve_column(reader_.read_qualified_name().back());
        reader_.read_token();
        steps_.push_back({Kind::kAssign, reader_.read_text_until({";"}), index});
        has_assignment_ = true;
      } else if (reader_.is_at("raise")) {
        reader_.read_text_until({";"});
        has_raise_ = true;
      } else if (!reader_.consume_token("if")) {
        return true;
      } else if (!parse_branches(depth + 1)) {
        return false;
      }
      reader_.expect_token(";");
    }
    return false;
  }

  // Reads from a condition to END IF.
  bool parse_branches(int depth) {
    steps_.push_back({Kind::kIf, reader_.read_text_until({"then"})});
    reader_.expect_token("then");
    bool is_valid = parse_statements(depth);
    steps_.push_back({Kind::kElse});
    if (reader_.consume_token("elsif") || reader_.consume_token("elseif")) {
      is_valid = is_valid && parse_branches(depth + 1);
    } else {
      is_valid = is_valid && (!reader_.consume_token("else") || parse_statements(depth)) &&
                 reader_.consume_token("end") && reader_.consume_token("if");
    }
    steps_.push_back({Kind::kEndIf});
    return is_valid;
  }

  // Unless it does, the function raises the same errors after the write as before it.
  [[nodiscard]] bool reads_assigned_field() const {
    bool is_statement_start = false;
    for (TokenReader reader(source_); !reader.is_at_end();) {
      if (reader.is_at("select")) {
        return true;
      }
      if (!reader.is_at("new") || is_statement_start) {
        is_statement_start = reader.is_at_any({"begin", ";", "return"}) ||
                             (reader.is_at_any({"then", "else"}) && reader.peek_token(4) == ":=");
        reader.read_token();
        continue;
      }
      const std::string field = reader.read_qualified_name().back();
      if (field == "new" || std::ranges::any_of(steps_, [&](const TriggerStep& step) {
            return step.kind == Kind::kAssign && table_.columns[step.column_index].name == field;
          })) {
        return true;
      }
    }
    return false;
  }

  const std::string& source_;
  TokenReader reader_;
  const SqlTable& table_;
  std::vector<TriggerStep> steps_;
  bool has_assignment_ = false;
  bool has_raise_ = false;
};

// Returns true if the function of a BEFORE trigger can run after the write: it has no SQL
// statement, and either fails or lets the row pass unchanged.
bool is_validation(const Trigger& trigger) {
  TokenReader reader(trigger.routine->source);
  if (reader.is_at("begin") && reader.peek_token(1) == "raise" &&
      reader.peek_token(2) == "exception") {
    return true;
  }
  bool has_operation_test = false;
  bool is_statement_start = false;
  for (; !reader.is_at_end(); reader.read_token()) {
    if (reader.is_at_any({"select", "perform", "insert", "update", "delete", "call"}) ||
        (is_statement_start && reader.is_at("new"))) {
      return false;
    }
    is_statement_start = reader.is_at_any({"begin", ";", "then", "else", "loop"});
    has_operation_test |= reader.is_at("tg_op");
    if (!reader.is_at("return")) {
      continue;
    }
    const bool returns_new = reader.peek_token(1) == "new";
    const bool has_other_event = returns_new ? trigger.has_event(TriggerEvent::kDelete)
                                             : trigger.has_event(TriggerEvent::kInsert) ||
                                                   trigger.has_event(TriggerEvent::kUpdate);
    if ((!returns_new &&
         (reader.peek_token(1) != "old" || !trigger.has_event(TriggerEvent::kDelete))) ||
        (has_other_event && !has_operation_test)) {
      return false;
    }
  }
  return true;
}

}  // namespace

RoutinePointer SchemaCache::get_trigger_routine(const std::string& name,
                                                const SqlTablePointer& table) const {
  const std::string object_name = get_routine_object_name(name, {});
  const auto object = objects_.find(object_name);
  if (object == objects_.end()) {
    throw SqlError(sqlstate::kUndefinedFunction, "function {}() does not exist", name);
  }
  RoutinePointer& cached = parsed_routines_[get_trigger_name_prefix(table->get_name()) + name];
  if (cached && are_current(cached->tables)) {
    return cached;
  }
  Routine routine =
      *translate_routine(parse_stored_definition(object->second, "CreateFunctionStmt"), *this);
  if (!routine.is_trigger) {
    throw SqlError(sqlstate::kInvalidObjectDefinition, "function {} must return type trigger",
                   name);
  }
  routine.result_type = routine.parameters[0].type = routine.parameters[1].type =
      make_row_type(*table);
  routine.tables.push_back(table);
  return cached = std::make_shared<const Routine>(std::move(routine));
}

Trigger parse_trigger(const std::string& definition, const SqlTablePointer& table,
                      const SchemaCache& schema) {
  Trigger trigger{parse_stored_definition(definition, "CreateTrigStmt")};
  const ParseNode statement = trigger.statement = trigger.tree->get_statements()[0];
  statement.allow_fields({"replace", "trigname", "relation", "funcname", "row", "timing", "events",
                          "columns", "whenClause"});
  constexpr std::int64_t kBeforeTiming = 2;
  if (!statement["row"] || statement.get_integer("timing") > kBeforeTiming) {
    throw_unsupported("a trigger with FOR EACH STATEMENT or INSTEAD OF");
  }
  std::ignore = table->resolve_columns(statement.get_names("columns"));
  trigger.routine = schema.get_trigger_routine(get_trigger_function_name(statement), table);
  if (trigger.is_before() && !trigger.has_event(TriggerEvent::kDelete)) {
    AssignmentParser(*trigger.routine, *table).parse_body(trigger);
  }
  if (trigger.is_before() && !trigger.assignments && !is_validation(trigger)) {
    throw_unsupported("this function in a BEFORE trigger",
                      "It can assign fields of NEW and raise errors, but must not read a field "
                      "that it assigns if it does both.");
  }
  return trigger;
}

SqlObjectChange translate_trigger_creation(const ParseTree& tree, const SchemaCache& schema) {
  const ParseNode statement = tree.get_statements()[0];
  const SqlTablePointer table = schema.resolve_table(statement["relation"]);
  const std::string name(statement.get_text("trigname"));
  SqlObjectChange change{get_trigger_name_prefix(table->get_name()) + name, "",
                         std::string(tree.get_sql())};
  parse_trigger(std::string(tree.get_sql()), table, schema);
  if (const auto object = schema.get_objects().find(change.name);
      object != schema.get_objects().end()) {
    if (!statement["replace"]) {
      throw SqlError(sqlstate::kDuplicateObject, R"(trigger "{}" for relation "{}" already exists)",
                     name, table->get_name());
    }
    change.expected_definition = object->second;
  }
  return change;
}

std::set<std::string> translate_trigger_removal(const ParseNode& statement,
                                                const SchemaCache& schema) {
  std::vector<std::string> names = statement.get_list("objects")[0].get_names("items");
  const std::string trigger = std::move(names.back());
  names.pop_back();
  const std::string table = get_unqualified_name(names);
  const std::string name = get_trigger_name_prefix(table) + trigger;
  if (schema.get_objects().contains(name)) {
    return {name};
  }
  if (!statement["missing_ok"]) {
    throw SqlError(sqlstate::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)",
                   trigger, table);
  }
  return {};
}

std::vector<std::string> list_trigger_names(std::string_view table,
                                            const SchemaCache::ObjectMap& objects) {
  const std::string prefix = objects.empty() ? "" : get_trigger_name_prefix(table);
  std::vector<std::string> names;
  for (auto object = objects.lower_bound(prefix);
       object != objects.end() && object->first.starts_with(prefix); ++object) {
    names.push_back(object->first);
  }
  return names;
}

std::vector<std::string> list_calling_triggers(const std::string& routine_name,
                                               const SchemaCache& schema) {
  std::vector<std::string> names;
  for (const auto& [table_name, table] : schema.get_tables()) {
    for (const std::string& name : list_trigger_names(table_name, schema.get_objects())) {
      const auto tree = parse_stored_definition(schema.get_objects().at(name), "CreateTrigStmt");
      if (get_routine_object_name(get_trigger_function_name(tree->get_statements()[0]), {}) ==
          routine_name) {
        names.push_back(name);
      }
    }
  }
  return names;
}

ChangeSqlObjects remove_orphaned_triggers(const SchemaCache& schema) {
  std::set<std::string> used_names;
  for (const auto& [table_name, table] : schema.get_tables()) {
    const std::vector<std::string> names = list_trigger_names(table_name, schema.get_objects());
    used_names.insert(names.begin(), names.end());
  }
  ChangeSqlObjects removal;
  for (const auto& [name, definition] : schema.get_objects()) {
    if (name.starts_with(kTriggerPrefix) && !used_names.contains(name)) {
      removal.changes.push_back({name, definition, ""});
    }
  }
  return removal;
}

}  // namespace tessdb::gateway

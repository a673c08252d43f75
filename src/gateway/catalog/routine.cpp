#include "gateway/catalog/routine.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <set>

#include "gateway/catalog/column_annotations.h"
#include "gateway/parser/sql_tokens.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxRoutineParameterCount = 100;
constexpr int kMaxCompositeTypeDepth = 4;

template <typename... Arguments>
[[noreturn]] void throw_invalid_definition(fmt::format_string<Arguments...> format,
                                           Arguments&&... arguments) {
  throw SqlError(sqlstate::kInvalidFunctionDefinition, format,
                 std::forward<Arguments>(arguments)...);
}

SqlType translate_enum_type(const ParseNode& statement) {
  constexpr std::size_t kMaxLabelCount = 64;  // Each is a comparison in the CHECK of a column.
  EnumType type{get_unqualified_name(statement.get_names("typeName")), statement.get_names("vals")};
  if (type.labels.size() > kMaxLabelCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the enum has {} labels; expected at most {}",
                   type.labels.size(), kMaxLabelCount);
  }
  if (std::set(type.labels.begin(), type.labels.end()).size() < type.labels.size()) {
    throw SqlError(sqlstate::kUniqueViolation, "a label of the enum is used more than once");
  }
  return make_enum_type(std::move(type));
}

SqlType make_domain_type(std::shared_ptr<const ParseTree> definition) {
  const ParseNode statement = definition->get_statements()[0];
  SqlType type = resolve_type(statement["typeName"]);
  type.domain = std::make_shared<const DomainType>(
      DomainType{statement.get_names("domainname").back(), std::move(definition)});
  return type;
}

// Unlike SqlColumn::type, the result has the column's domain.
SqlType get_declared_column_type(const SqlTable& table, std::uint16_t column_index,
                                 const SchemaCache& schema, std::vector<SqlTablePointer>& tables) {
  for (const std::string& name :
       list_encoded_annotations<std::string>(table.get_schema().columns[column_index], "domain")) {
    tables.push_back(schema.get_object_table());
    const auto object = schema.get_objects().find(get_type_object_name(name));
    auto tree = object == schema.get_objects().end() ? nullptr
                                                     : parse_stored_definition(object->second, "");
    if (tree && tree->get_statements()[0].get_type() == "CreateDomainStmt") {
      if (SqlType type = make_domain_type(std::move(tree));
          type == table.columns[column_index].type) {
        return type;
      }
    }
  }
  return table.columns[column_index].type;
}

// As in PostgreSQL, a parameter or a result has no length or precision but that of its domain.
SqlType resolve_signature_type(const ParseNode& type_name, const SchemaCache& schema,
                               Routine& routine) {
  const SqlType type = resolve_declared_type(type_name, schema, routine.tables);
  return type.domain ? type : type.strip_modifier();
}

class TypeResolver {
 public:
  TypeResolver(const SchemaCache& schema, std::vector<SqlTablePointer>& tables)
      : schema_(schema), tables_(tables) {}

  SqlType resolve_name(const ParseNode& type_name, int depth = 0) {
    type_name.allow_fields({"names", "typmods", "typemod", "arrayBounds", "setof", "pct_type"});
    const std::vector<std::string> names = type_name.get_names("names");
    if (type_name["pct_type"]) {
      return resolve_column_type(names, schema_, tables_);
    }
    if (find_type_by_name(type_name.get_builtin_name("names")) || names[0] == "pg_catalog") {
      return resolve_type(type_name);
    }
    const std::string name = get_unqualified_name(names);
    const auto table = schema_.get_tables().find(name);
    const auto object = schema_.get_objects().find(get_type_object_name(name));
    if (table == schema_.get_tables().end() && object == schema_.get_objects().end()) {
      throw_unsupported("the type " + name);
    }
    if (type_name["arrayBounds"]) {
      throw_unsupported("an array of a composite type, an enum or a domain");
    }
    if (object != schema_.get_objects().end()) {
      tables_.push_back(schema_.get_object_table());
      const auto tree = parse_stored_definition(object->second, "");
      return tree->get_statements()[0].get_type() == "CreateDomainStmt"
                 ? make_domain_type(tree)
                 : resolve_fields(tree->get_statements()[0], depth + 1);
    }
    tables_.push_back(table->second);
    RowType row_type = *make_row_type(*table->second).row_type;
    for (OutputColumn& field : row_type.fields) {
      field.type = get_declared_column_type(
          *table->second, table->second->resolve_column(field.name), schema_, tables_);
    }
    return SqlType(std::move(row_type));
  }

  SqlType resolve_fields(const ParseNode& statement, int depth) {
    if (statement.get_type() == "CreateEnumStmt") {
      return translate_enum_type(statement);
    }
    if (statement.get_type() == "CreateDomainStmt") {
      return resolve_type(statement["typeName"]);
    }
    constexpr int kMaxCompositeTypeCount = 64;
    if (depth > kMaxCompositeTypeDepth || ++composite_type_count_ > kMaxCompositeTypeCount) {
      throw SqlError(sqlstate::kStatementTooComplex,
                     "a composite type has more than {} levels or {} nested types",
                     kMaxCompositeTypeDepth, kMaxCompositeTypeCount);
    }
    RowType row_type{.name = get_relation_name(statement["typevar"])};
    std::set<std::string> names;
    for (const ParseNode& field : statement.get_list("coldeflist")) {
      field.allow_fields({"colname", "typeName", "is_local"});
      const std::string name(field.get_text("colname"));
      const SqlType type = resolve_name(field["typeName"], depth);
      if (!names.insert(name).second) {
        throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
      }
      if (type.id > SqlTypeId::kInterval && !type.row_type) {
        throw SqlError(sqlstate::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}", name,
                       to_string(type));
      }
      row_type.fields.push_back({name, type});
    }
    return SqlType(std::move(row_type));
  }

 private:
  const SchemaCache& schema_;
  std::vector<SqlTablePointer>& tables_;
  int composite_type_count_ = 0;
};

void set_routine_language(std::string_view name, Routine& routine) {
  const std::string language = absl::AsciiStrToLower(std::string(name));
  if (language != "sql" && language != "plpgsql") {
    throw_unsupported("the language " + language);
  }
  routine.is_plpgsql = language == "plpgsql";
}

void set_routine_options(const std::vector<ParseNode>& options, Routine& routine) {
  std::set<std::string_view> names;
  for (const ParseNode& option : options) {
    const std::string_view name = option.get_text("defname");
    const ParseNode value = option["arg"];
    if (!names.insert(name).second && name != "set") {
      throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options");
    }
    if (name == "as") {
      routine.source =
          value.get_type() == "List" ? value.get_names("items")[0] : value.get_constant_text();
    } else if (name == "language") {
      set_routine_language(value.get_constant_text(), routine);
    } else if (name == "volatility") {
      routine.is_volatile = value.get_constant_text() == "volatile";
    } else if (name == "strict") {
      routine.is_strict = value.get_constant_text() == "true";
    } else if (name == "security") {
      routine.is_security_definer = value.get_constant_text() == "true";
    } else if (name == "set" ? value.get_text("name") != "search_path" &&
                                   value.get_text("name") != "lock_timeout"
                             : name != "cost" && name != "rows" && name != "parallel" &&
                                   name != "leakproof") {
      throw_unsupported(fmt::format("the function option {} {}",
                                    absl::AsciiStrToUpper(std::string(name)),
                                    value.get_text("name")));
    }
  }
  if (names.contains("as") == static_cast<bool>(routine.standard_body)) {
    throw_invalid_definition("{} function body specified",
                             routine.standard_body ? "duplicate" : "no");
  }
  if (routine.standard_body && routine.is_plpgsql && names.contains("language")) {
    throw_invalid_definition("inline SQL function body only valid for language SQL");
  }
  if (!routine.standard_body && !routine.name.empty() && !names.contains("language")) {
    throw_invalid_definition("no language specified");
  }
  routine.is_plpgsql &= !routine.standard_body;
}

void add_routine_parameter(const ParseNode& node, const SchemaCache& schema, Routine& routine) {
  const std::string_view mode = node.get_text("mode").substr(std::strlen("FUNC_PARAM_"));
  if (mode == "VARIADIC") {
    throw_unsupported("a VARIADIC parameter");
  }
  const RoutineParameter parameter{std::string(node.get_text("name")),
                                   resolve_signature_type(node["argType"], schema, routine),
                                   mode != "OUT" && mode != "TABLE",
                                   mode.ends_with("OUT") || mode == "TABLE",
                                   node["defexpr"],
                                   static_cast<bool>(node["argType"]["pct_type"])};
  if (parameter.type.id > SqlTypeId::kInterval && !parameter.type.row_type) {
    throw_unsupported("a parameter of type " + to_string(parameter.type));
  }
  if (parameter.default_value && !parameter.is_input) {
    throw_invalid_definition("only input parameters can have default values");
  }
  for (const RoutineParameter& earlier : routine.parameters) {
    if (!parameter.name.empty() && earlier.name == parameter.name &&
        (routine.is_plpgsql || (earlier.is_input && parameter.is_input) ||
         (earlier.is_output && parameter.is_output))) {
      throw_invalid_definition("parameter name \"{}\" used more than once", parameter.name);
    }
    if (earlier.default_value && !parameter.default_value &&
        (parameter.is_input || routine.is_procedure)) {
      throw_invalid_definition("parameters after one with a default value must also have defaults");
    }
  }
  if (routine.parameters.size() == kMaxRoutineParameterCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the function has more than {} parameters",
                   kMaxRoutineParameterCount);
  }
  routine.parameters.push_back(parameter);
}

void set_routine_result(const ParseNode& type_name, const SchemaCache& schema, Routine& routine) {
  routine.returns_set = static_cast<bool>(type_name["setof"]);
  if (type_name && type_name.get_builtin_name("names") == "trigger") {
    if (!routine.is_plpgsql || !routine.parameters.empty() || routine.returns_set) {
      throw_invalid_definition("a trigger function must be in PL/pgSQL and have no parameters");
    }
    routine.is_trigger = true;
    routine.is_strict = false;
    routine.result_type = SqlTypeId::kRecord;
    routine.parameters = {{"new", SqlTypeId::kRecord},   {"old", SqlTypeId::kRecord},
                          {"tg_op", SqlTypeId::kText},   {"tg_name", SqlTypeId::kText},
                          {"tg_when", SqlTypeId::kText}, {"tg_table_name", SqlTypeId::kText}};
    return;
  }
  if (type_name) {
    routine.result_type = resolve_signature_type(type_name, schema, routine);
  }
  RowType outputs;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.is_output) {
      outputs.fields.push_back({parameter.name.empty()
                                    ? fmt::format("column{}", outputs.fields.size() + 1)
                                    : parameter.name,
                                parameter.type});
    }
  }
  if (outputs.fields.empty()) {
    if (!type_name && !routine.is_procedure) {
      throw_invalid_definition("function result type must be specified");
    }
    if (routine.result_type == SqlTypeId::kRecord) {
      throw_unsupported("RETURNS record without OUT parameters");
    }
    return;
  }
  const bool is_record = routine.is_procedure || outputs.fields.size() > 1;
  if (const SqlType expected = is_record ? SqlTypeId::kRecord : outputs.fields[0].type;
      type_name && routine.result_type.strip_modifier() != expected.strip_modifier()) {
    throw_invalid_definition("function result type must be {} because of OUT parameters",
                             to_string(expected));
  }
  routine.result_type = is_record ? SqlType(std::move(outputs)) : outputs.fields[0].type;
}

// A name in quotes cannot be mistaken for the start of another one.
std::string get_routine_name_prefix(std::string_view name) {
  const bool is_plain = name.find_first_of("(\"") == std::string_view::npos;
  return is_plain ? fmt::format("function {}(", name) : fmt::format("function {:?}(", name);
}

}  // namespace

ParseNode DomainType::find_default() const {
  for (const ParseNode& constraint : definition->get_statements()[0].get_list("constraints")) {
    if (constraint.get_text("contype") == "CONSTR_DEFAULT") {
      return constraint["raw_expr"];
    }
  }
  return {};
}

std::vector<SqlType> Routine::list_input_types() const {
  std::vector<SqlType> types;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_input && !is_trigger) {
      types.push_back(parameter.type);
    }
  }
  return types;
}

std::string Routine::get_object_name() const {
  return get_routine_object_name(name, list_input_types());
}

bool Routine::has_output_parameters() const {
  return std::ranges::any_of(parameters, &RoutineParameter::is_output);
}

bool Routine::has_same_domains(std::vector<RoutineParameter> others) const {
  if (list_input_types().empty()) {
    return true;
  }
  std::vector<RoutineParameter> inputs = parameters;
  const auto is_output = [](const RoutineParameter& parameter) { return !parameter.is_input; };
  std::erase_if(inputs, is_output);
  std::erase_if(others, is_output);
  return std::ranges::equal(inputs, others,
                            [](const RoutineParameter& left, const RoutineParameter& right) {
                              if (left.type.domain && right.type.domain) {
                                return left.type.domain->name == right.type.domain->name;
                              }
                              return left.type.domain ? right.has_column_type
                                                      : !right.type.domain || left.has_column_type;
                            });
}

std::shared_ptr<const ParseTree> parse_stored_definition(const std::string& definition,
                                                         std::string_view statement_type) {
  // The library can store any text.
  auto tree =
      std::make_shared<const ParseTree>(definition.size() <= kMaxDefinitionSize ? definition : "");
  if (tree->get_statements().size() != 1 ||
      (!statement_type.empty() && tree->get_statements()[0].get_type() != statement_type)) {
    throw SqlError(sqlstate::kInternalError, "the stored definition is not one {}", statement_type);
  }
  return tree;
}

RoutinePointer translate_routine(std::shared_ptr<const ParseTree> tree, const SchemaCache& schema) {
  const ParseNode statement = tree->get_statements()[0];
  auto routine = std::make_shared<Routine>();
  routine->name = get_unqualified_name(statement.get_names("funcname"));
  routine->is_procedure = static_cast<bool>(statement["is_procedure"]);
  routine->standard_body = statement["sql_body"];
  routine->tree = std::move(tree);
  routine->tables = {schema.get_object_table()};
  set_routine_options(statement.get_list("options"), *routine);
  for (const ParseNode& parameter : statement.get_list("parameters")) {
    add_routine_parameter(parameter, schema, *routine);
  }
  set_routine_result(statement["returnType"], schema, *routine);
  return routine;
}

RoutinePointer translate_code_block(const ParseNode& do_statement) {
  auto routine = std::make_shared<Routine>();
  routine->is_procedure = true;
  set_routine_options(do_statement.get_list("args"), *routine);
  if (!routine->is_plpgsql) {
    throw_unsupported("DO in the language sql");
  }
  reject_notifications(*routine);
  return routine;
}

void throw_unsupported_notification() {
  throw_unsupported("pg_notify", "No session can LISTEN. Remove the call.");
}

void reject_notifications(const Routine& routine) {
  const std::string body =
      routine.standard_body ? std::string(routine.tree->get_sql()) : routine.source;
  std::pmr::monotonic_buffer_resource arena;
  const auto is_call = [&](const PgQuery__ScanToken* name, const PgQuery__ScanToken* next) {
    return next->token == PG_QUERY__TOKEN__ASCII_40 &&
           absl::EqualsIgnoreCase(body.substr(name->start, name->end - name->start), "pg_notify");
  };
  if (const auto tokens = scan_tokens(body, arena);
      std::adjacent_find(tokens.begin(), tokens.end(), is_call) != tokens.end()) {
    throw_unsupported_notification();
  }
}

SqlType make_row_type(const SqlTable& table) {
  RowType row_type{.name = table.get_real_name()};
  for (const std::uint16_t index : table.visible_columns) {
    row_type.fields.push_back({table.columns[index].name, table.columns[index].type});
  }
  return SqlType(std::move(row_type));
}

SqlType translate_type_definition(const ParseNode& statement, const SchemaCache& schema) {
  std::vector<SqlTablePointer> tables;
  return TypeResolver(schema, tables).resolve_fields(statement, 1);
}

SqlType resolve_declared_type(const ParseNode& type_name, const SchemaCache& schema,
                              std::vector<SqlTablePointer>& tables) {
  return TypeResolver(schema, tables).resolve_name(type_name);
}

SqlType resolve_column_type(std::vector<std::string> names, const SchemaCache& schema,
                            std::vector<SqlTablePointer>& tables) {
  if (names.size() < 2) {
    throw SqlError(sqlstate::kSyntaxError, "invalid type name \"{}%TYPE\"", fmt::join(names, "."));
  }
  const std::string column_name = std::move(names.back());
  names.pop_back();
  const auto table = schema.get_tables().find(get_unqualified_name(names));
  if (table == schema.get_tables().end()) {
    throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", names.back());
  }
  tables.push_back(table->second);
  return get_declared_column_type(*table->second, table->second->resolve_column(column_name),
                                  schema, tables);
}

std::string get_unqualified_name(const std::vector<std::string>& names) {
  if (names.size() > 2 || (names.size() == 2 && names[0] != "public")) {
    throw_unsupported("a schema other than public");
  }
  return names.back();
}

std::string get_routine_object_name(std::string_view name,
                                    const std::vector<SqlType>& input_types) {
  std::vector<std::string> type_names;
  type_names.reserve(input_types.size());
  for (const SqlType& type : input_types) {
    type_names.push_back(to_string(type.strip_modifier()));
  }
  return fmt::format("{}{})", get_routine_name_prefix(name), fmt::join(type_names, ", "));
}

std::string get_type_object_name(std::string_view name) { return fmt::format("type {}", name); }

std::vector<std::string> list_routine_object_names(std::string_view name,
                                                   const SchemaCache& schema) {
  const SchemaCache::ObjectMap& objects = schema.get_objects();
  const std::string prefix = objects.empty() ? "" : get_routine_name_prefix(name);
  std::vector<std::string> names;
  for (auto object = objects.lower_bound(prefix);
       object != objects.end() && object->first.starts_with(prefix); ++object) {
    names.push_back(object->first);
  }
  return names;
}

RoutinePointer SchemaCache::get_internal_routine(const std::string& definition) const {
  RoutinePointer& routine = parsed_routines_[definition];
  if (!routine || !are_current(routine->tables)) {
    Routine internal =
        *translate_routine(parse_stored_definition(definition, "CreateFunctionStmt"), *this);
    internal.is_internal = true;
    routine = std::make_shared<const Routine>(std::move(internal));
  }
  return routine;
}

std::vector<RoutinePointer> SchemaCache::find_routines(std::string_view name) const {
  std::vector<RoutinePointer> routines;
  for (const std::string& object_name : list_routine_object_names(name, *this)) {
    RoutinePointer& routine = parsed_routines_[object_name];
    if (!routine || !are_current(routine->tables)) {
      routine = translate_routine(
          parse_stored_definition(objects_.at(object_name), "CreateFunctionStmt"), *this);
    }
    routines.push_back(routine);
  }
  return routines;
}

}  // namespace tessdb::gateway

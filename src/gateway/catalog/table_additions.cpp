#include "gateway/catalog/table_additions.h"

#include <absl/strings/escaping.h>

#include <set>

#include "engine/program/time_zone_marker.h"
#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/foreign_keys.h"
#include "gateway/catalog/routine.h"
#include "gateway/catalog/sequence_mapping.h"
#include "gateway/catalog/table_definition.h"
#include "gateway/routine/token_reader.h"
#include "security/crypto.h"

namespace tessdb::gateway {
namespace {

// Returns the text of the statement `sql` after the first `keyword`.
std::string read_clause_text(std::string_view sql, std::string_view keyword) {
  TokenReader reader(fmt::format("{}\n;", sql));
  while (!reader.consume_token(keyword)) {
    reader.read_token();
  }
  if (keyword != "check") {
    return reader.read_text_until({";"}) + "\n";
  }
  reader.expect_token("(");
  return reader.read_text_until({")"}) + "\n";
}

std::string get_definition(const SchemaCache& schema, const std::string& name) {
  const auto object = schema.get_objects().find(name);
  return object == schema.get_objects().end() ? "" : object->second;
}

SqlObjectChange make_object_change(const SchemaCache& schema, const std::string& name,
                                   std::string definition) {
  return {name, get_definition(schema, name), std::move(definition)};
}

// Returns the name of a table with a default that uses `sequence`, or null.
const std::string* find_sequence_user(std::string_view sequence,
                                      const std::set<std::string>& ignored_names,
                                      const SchemaCache& schema) {
  for (const auto& [name, table] : schema.get_tables()) {
    if (!ignored_names.contains(table->get_real_name()) &&
        std::ranges::any_of(table->columns, [&](const SqlColumn& column) {
          return list_used_sequences(column.default_text).contains(std::string(sequence));
        })) {
      return &name;
    }
  }
  return nullptr;
}

bool has_constraint(const SqlTable& table, const std::string& name) {
  return std::ranges::count(table.foreign_keys, name, &ForeignKey::name) > 0 ||
         std::ranges::count(table.stored_checks, name, &StoredCheck::name) > 0 ||
         std::ranges::count(table.get_schema().checks, name, &CheckSchema::name) > 0 ||
         table.find_index_name(name).has_value();
}

TableAddition translate_added_constraint(const ParseNode& constraint, const SqlTable& table,
                                         const SchemaCache& schema, const FormatContext& time,
                                         std::string_view sql) {
  TableAddition addition{table.get_name(), std::string(constraint.get_text("conname"))};
  const bool is_check = constraint.get_text("contype") == "CONSTR_CHECK";
  if (is_check) {
    constraint.allow_fields(
        {"contype", "conname", "raw_expr", "initially_valid", "skip_validation"});
    addition.kind = TableAddition::Kind::kCheck;
    addition.columns = list_checked_columns(constraint["raw_expr"], table, schema, time);
    addition.columns.resize(addition.columns.size() == 1 ? 1 : 0);
    addition.text = resolve_stored_expression(read_clause_text(sql, "check"), SqlTypeId::kBool,
                                              &table, schema, time)
                        .text;
  } else {
    addition.kind = TableAddition::Kind::kForeignKey;
    addition.columns = constraint.get_names("fk_attrs");
    addition.foreign_key = translate_foreign_key(constraint, addition.columns, table, schema);
  }
  // An unfinished validation of the same definition keeps its name, so that the statement resumes
  // it.
  const auto is_taken = [&](const std::string& name) {
    TableAddition named = addition;
    named.name = named.foreign_key.name = name;
    return has_constraint(table, name) && !is_pending_addition(named, schema);
  };
  if (addition.name.empty()) {
    addition.name = generate_object_name(table.get_name(), addition.columns,
                                         is_check ? "check" : "fkey", is_taken);
  } else if (is_taken(addition.name)) {
    throw SqlError(sqlstate::kDuplicateObject,
                   R"(constraint "{}" for relation "{}" already exists)", addition.name,
                   table.get_name());
  }
  addition.foreign_key.name = addition.name;
  return addition;
}

// Returns an empty expression if only gateways can enforce the check. The nodes evaluate it for
// every write of a row and in a restore, so all rows must satisfy it, in every time zone.
Expression export_added_check(const ParseNode& constraint, const SqlTable& table,
                              const SchemaCache& schema, const FormatContext& time) {
  if (constraint["skip_validation"]) {
    return {};
  }
  try {
    const Expression condition =
        translate_condition(constraint["raw_expr"], table, time, "CHECK", schema);
    return depends_on_time_zone(condition) ? Expression() : condition;
  } catch (const SqlError&) {
    return {};  // It has been translated for the gateway, so only its export has failed.
  }
}

// The identity gets a sequence of its own.
void translate_added_identity(const ParseNode& constraint, const SqlTable& table,
                              Definition& definition) {
  TableAddition& addition = definition.addition.value();
  const std::uint16_t index = table.resolve_column(addition.name);
  if (!table.columns[index].type.is_integer()) {
    throw SqlError(sqlstate::kInvalidParameterValue, "identity column \"{}\" must be an integer",
                   addition.name);
  }
  std::string sequence = fmt::format("{}_{}_seq", table.get_name(), addition.name);
  std::vector<ParseNode> options;
  for (const ParseNode& option : constraint.get_list("options")) {
    if (option.get_text("defname") == "sequence_name") {
      sequence = get_unqualified_name(option["arg"].get_names("items"));
    } else {
      options.push_back(option);
    }
  }
  definition.change = CreateTable{.schema = translate_sequence(sequence, options)};
  addition.kind = constraint.get_text("generated_when") == "a" ? TableAddition::Kind::kIdentity
                                                               : TableAddition::Kind::kDefault;
  addition.text = make_identity_default(sequence);
}

}  // namespace

std::vector<TableAddition> list_additions(const TableSchema& table,
                                          const SchemaCache::ObjectMap& objects) {
  const std::string prefix =
      objects.empty() ? "" : get_addition_prefix(get_real_table_name(table.name));
  std::vector<TableAddition> additions;
  for (auto object = objects.lower_bound(prefix);
       object != objects.end() && object->first.starts_with(prefix); ++object) {
    std::optional<TableAddition> addition = decode_addition(object->first, object->second);
    if (addition && (addition->kind != TableAddition::Kind::kPartialKey ||
                     std::ranges::any_of(table.indexes, [&](const IndexSchema& index) {
                       return index.is_ready && index.name == addition->name;
                     }))) {
      additions.push_back(*std::move(addition));
    }
  }
  return additions;
}

ChangeSqlObjects remove_orphaned_table_objects(const SchemaCache& schema) {
  std::vector<SqlObject> objects;
  for (const auto& [name, definition] : schema.get_objects()) {
    if (is_table_object_name(name)) {
      objects.push_back({name, definition});
    }
  }
  std::set<std::string> used_names;
  for (const auto& [table_name, table] : schema.get_tables()) {
    for (SqlObject& object : list_table_objects(table->get_schema(), objects)) {
      used_names.insert(std::move(object.name));
    }
  }
  ChangeSqlObjects removal;
  for (const auto& [name, definition] : objects) {
    if (!used_names.contains(name)) {
      removal.changes.push_back({name, definition, ""});
    }
  }
  return removal;
}

bool is_pending_addition(const TableAddition& addition, const SchemaCache& schema) {
  return get_definition(schema, get_addition_name(addition)) == encode_addition(addition) &&
         schema.get_objects().contains(get_validation_name(addition.table, addition.name));
}

std::vector<SqlObjectChange> list_addition_changes(const TableAddition& addition,
                                                   bool validates_rows, const SchemaCache& schema) {
  std::vector<SqlObjectChange> changes{
      make_object_change(schema, get_addition_name(addition), encode_addition(addition))};
  if (!addition.is_default()) {
    const std::string name = get_validation_name(addition.table, addition.name);
    const std::string validation_id =
        is_pending_addition(addition, schema)
            ? get_definition(schema, name)
            : absl::BytesToHexString(generate_random_bytes(sizeof(std::uint64_t)));
    changes.push_back(make_object_change(schema, name, validates_rows ? validation_id : ""));
  }
  return changes;
}

void reject_used_identities(const std::set<std::string>& dropped_names, const SchemaCache& schema) {
  for (const auto& [owner_name, owner] : schema.get_tables()) {
    for (const TableAddition& addition : dropped_names.contains(owner_name) && !owner->is_staged()
                                             ? owner->additions
                                             : std::span<const TableAddition>()) {
      const std::optional<std::string> sequence = find_identity_sequence(addition);
      if (const std::string* user =
              sequence ? find_sequence_user(*sequence, dropped_names, schema) : nullptr) {
        throw SqlError(
            sqlstate::kDependentObjectsStillExist,
            "cannot drop table {} because a default of table {} depends on its sequence {}",
            owner_name, *user, *sequence);
      }
    }
  }
}

std::set<std::string> list_used_sequences(const std::string& text) {
  std::set<std::string> names;
  for (TokenReader reader(text); !reader.is_at_end();) {
    if (!reader.consume_token("nextval")) {
      reader.read_token();
    } else if (reader.consume_token("(") && reader.is_at_string()) {
      const auto tree = parse_embedded_sql("SELECT " + reader.read_token());
      names.insert(read_sequence_name(tree->get_statements()[0].get_list("targetList")[0]["val"]));
    }
  }
  return names;
}

std::vector<std::vector<std::string>> list_cast_targets(const std::string& text) {
  std::vector<std::vector<std::string>> targets;
  bool follows_cast = false;
  for (TokenReader reader(text); !reader.is_at_end();) {
    if (reader.is_at_name() && !reader.is_at("as")) {
      std::vector<std::string> names = reader.read_qualified_name();
      if (std::exchange(follows_cast, false) || reader.is_at_string()) {
        targets.push_back(std::move(names));
      }
    } else {
      follows_cast = reader.is_at_any({"::", "as"});
      reader.read_token();
    }
  }
  return targets;
}

std::string rename_qualifier(const std::string& text, std::string_view old_name,
                             const std::string& new_name) {
  std::string renamed;
  bool has_qualifier = false;
  for (TokenReader reader(text); !reader.is_at_end(); renamed += ' ') {
    if (!reader.is_at_name() || reader.peek_token(1) != ".") {
      renamed += reader.read_token();
      continue;
    }
    std::vector<std::string> names = reader.read_qualified_name();
    if (!reader.is_at("(") && names[names.size() - 2] == old_name) {
      names = {new_name, names.back()};
      has_qualifier = true;
    }
    std::ranges::transform(names, names.begin(), quote_sql_name);
    renamed += fmt::format("{}", fmt::join(names, "."));
  }
  return has_qualifier ? renamed + '\n' : text;
}

std::optional<Definition> translate_addition(const ParseNode& command, const SqlTable& table,
                                             const SchemaCache& schema, const FormatContext& time,
                                             std::string_view sql) {
  const std::string_view kind = command.get_text("subtype");
  const ParseNode argument = command["def"];
  Definition definition{"ALTER TABLE"};
  const TableAddition named{table.get_name(), std::string(command.get_text("name"))};
  if (kind == "AT_AddConstraint" && (argument["raw_expr"] || argument["pktable"])) {
    definition.addition = translate_added_constraint(argument, table, schema, time, sql);
    definition.validates_rows = !argument["skip_validation"];
    if (argument["raw_expr"]) {
      definition.options.check_change = {
          table.get_name(),
          {definition.addition->name, export_added_check(argument, table, schema, time)}};
    }
  } else if (kind == "AT_ColumnDefault" || kind == "AT_AddIdentity") {
    const std::uint16_t index = table.resolve_column(named.name);
    if (table.is_always_generated(index)) {
      throw SqlError(sqlstate::kSyntaxError, "column \"{}\" is generated", named.name);
    }
    definition.addition = named;
    if (kind == "AT_AddIdentity") {
      translate_added_identity(argument, table, definition);
    } else if (argument) {
      check_default(argument, table.columns[index], schema, time);
      definition.addition->text =
          resolve_stored_expression(read_clause_text(sql, "default"), table.columns[index].type,
                                    nullptr, schema, time)
              .text;
    } else {
      definition.addition->text = "NULL";
    }
  } else if (const auto addition =
                 std::ranges::find_if(table.additions,
                                      [&](const auto& other) {
                                        return other.name == named.name &&
                                               (other.kind == TableAddition::Kind::kCheck ||
                                                other.kind == TableAddition::Kind::kForeignKey);
                                      });
             kind == "AT_DropConstraint" && addition != table.additions.end()) {
    definition.change = ChangeSqlObjects{
        {make_object_change(schema, get_addition_name(*addition), ""),
         make_object_change(schema, get_validation_name(addition->table, addition->name), "")}};
  } else {
    return std::nullopt;
  }
  return definition;
}

TableAddition translate_partial_key(const SqlTable& table, const IndexSchema& index,
                                    const SchemaCache& schema, const FormatContext& time,
                                    std::string_view sql) {
  return {table.get_name(), index.name, TableAddition::Kind::kPartialKey, index.columns,
          resolve_stored_expression(read_clause_text(sql, "where"), SqlTypeId::kBool, &table,
                                    schema, time)
              .text};
}

}  // namespace tessdb::gateway

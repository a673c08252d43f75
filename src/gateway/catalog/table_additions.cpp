#include "gateway/catalog/table_additions.h"

#include <absl/strings/escaping.h>

#include <set>

#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/foreign_keys.h"
#include "gateway/catalog/routine.h"
#include "gateway/catalog/table_definition.h"
#include "gateway/routine/body_builder.h"
#include "gateway/routine/token_reader.h"

namespace tessdb::gateway {
namespace {

constexpr std::string_view kAdditionPrefix = "addition ";

std::string get_addition_prefix(std::string_view table) {
  return fmt::format("{}{:?} ", kAdditionPrefix, table);
}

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
    addition.text = read_clause_text(sql, "check");
  } else {
    addition.kind = TableAddition::Kind::kForeignKey;
    addition.columns = constraint.get_names("fk_attrs");
    addition.foreign_key = translate_foreign_key(constraint, addition.columns, table, schema);
  }
  if (addition.name.empty()) {
    addition.name =
        generate_object_name(table.get_name(), addition.columns, is_check ? "check" : "fkey",
                             [&](const std::string& name) { return has_constraint(table, name); });
  } else if (has_constraint(table, addition.name)) {
    throw SqlError(sqlstate::kDuplicateObject,
                   R"(constraint "{}" for relation "{}" already exists)", addition.name,
                   table.get_name());
  }
  addition.foreign_key.name = addition.name;
  return addition;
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
  addition.text = fmt::format("nextval({})", quote_sql_string(quote_sql_name(sequence)));
}

}  // namespace

std::string encode_addition(const TableAddition& addition) {
  return absl::Base64Escape(encode_to_string(addition));
}

std::string get_addition_name(const TableAddition& addition) {
  return get_addition_prefix(addition.table) +
         (addition.is_default() ? "default " : "constraint ") + addition.name;
}

std::vector<TableAddition> list_additions(const TableSchema& table,
                                          const SchemaCache::ObjectMap& objects) {
  const std::string prefix =
      objects.empty() ? "" : get_addition_prefix(get_real_table_name(table.name));
  std::vector<TableAddition> additions;
  for (auto object = objects.lower_bound(prefix);
       object != objects.end() && object->first.starts_with(prefix); ++object) {
    std::string encoded;
    std::optional<TableAddition> addition = absl::Base64Unescape(object->second, &encoded)
                                                ? decode<TableAddition>(encoded)
                                                : std::nullopt;
    if (addition && (addition->kind != TableAddition::Kind::kPartialKey ||
                     std::ranges::count(table.indexes, addition->name, &IndexSchema::name) > 0)) {
      additions.push_back(*std::move(addition));
    }
  }
  return additions;
}

void remove_orphaned_additions(const SchemaCache& schema, ChangeSqlObjects& removal) {
  std::set<std::string> used_names;
  for (const auto& [table_name, table] : schema.get_tables()) {
    std::ranges::transform(table->additions, std::inserter(used_names, used_names.end()),
                           get_addition_name);
  }
  for (const auto& [name, definition] : schema.get_objects()) {
    if (name.starts_with(kAdditionPrefix) && !used_names.contains(name)) {
      removal.changes.push_back({name, definition, ""});
    }
  }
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
      definition.addition->text = read_clause_text(sql, "default");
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
    definition.change =
        ChangeSqlObjects{{{get_addition_name(*addition), encode_addition(*addition), ""}}};
  } else {
    return std::nullopt;
  }
  return definition;
}

TableAddition translate_partial_key(const SqlTable& table, const IndexSchema& index,
                                    std::string_view sql) {
  return {table.get_name(), index.name, TableAddition::Kind::kPartialKey, index.columns,
          read_clause_text(sql, "where")};
}

}  // namespace tessdb::gateway

#include "gateway/catalog/foreign_keys.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/str_replace.h>

#include "gateway/catalog/table_additions.h"
#include "gateway/routine/body_builder.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

constexpr std::string_view kListedKeyPattern = R"(k."$key{}")";

// Returns `pattern` for each of `columns`, with its name as {0} and its position from 1 as {1}.
std::string format_key_columns(std::string_view pattern, const std::vector<std::string>& columns) {
  std::vector<std::string> parts;
  parts.reserve(columns.size());
  for (const std::string& name : columns) {
    parts.push_back(fmt::format(fmt::runtime(pattern), quote_sql_name(name), parts.size() + 1));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

// Returns the FROM item k for the keys in the arrays $1, $2 and so on.
std::string select_listed_keys(const std::vector<std::string>& columns) {
  // Equal keys can differ in their form, such as 1.5 and 1.50.
  return fmt::format("(SELECT DISTINCT * FROM unnest({}) u ({})) k",
                     format_key_columns("${1}", columns),
                     format_key_columns(R"("$key{1}")", columns));
}

// Returns the condition that `columns` of t equal `value_pattern`, as in format_key_columns. Those
// in `padded_columns` may have trailing spaces that the value lacks; the bounds let an index find
// them.
std::string match_keys(const std::vector<std::string>& columns, std::string_view value_pattern,
                       const std::set<std::string>& padded_columns = {}) {
  std::vector<std::string> parts;
  parts.reserve(columns.size());
  for (const std::string& name : columns) {
    parts.push_back(fmt::format(
        fmt::runtime(padded_columns.contains(name)
                         ? "t.{0} >= {1}::text AND t.{0} < {1}::text || '!' AND t.{0}::bpchar = {1}"
                         : "t.{0} = {1}"),
        quote_sql_name(name), fmt::format(fmt::runtime(value_pattern), parts.size() + 1)));
  }
  return fmt::format("{}", fmt::join(parts, " AND "));
}

// Returns the FROM and WHERE clauses for the rows of `table` whose `columns` equal $1, $2 and so
// on, or else elements of those arrays at one position. `join_keyword` precedes a second FROM item.
std::string select_matching_rows(const std::string& table, const std::vector<std::string>& columns,
                                 bool is_array, const std::set<std::string>& padded_columns = {},
                                 std::string_view join_keyword = "",
                                 std::string_view assignments = "") {
  const std::string target = fmt::format("{} t {}", quote_sql_name(table), assignments);
  if (!is_array || (columns.size() == 1 && padded_columns.empty())) {
    return fmt::format("{} WHERE {}", target,
                       match_keys(columns, is_array ? "ANY (${})" : "${}", padded_columns));
  }
  const std::string keys = select_listed_keys(columns);
  return fmt::format("{} WHERE {}",
                     join_keyword.empty() ? fmt::format("{}, {}", keys, target)
                                          : fmt::format("{} {} {}", target, join_keyword, keys),
                     match_keys(columns, kListedKeyPattern, padded_columns));
}

std::vector<SqlTypeId> list_column_types(const SqlTable& table,
                                         const std::vector<std::string>& columns) {
  std::vector<SqlTypeId> types;
  for (const std::uint16_t index : table.resolve_columns(columns)) {
    types.push_back(table.columns[index].type.id);
  }
  return types;
}

// Returns the types of `columns` of `table`, which are one side of `key`. Strings get the type in
// which they are compared.
std::vector<SqlTypeId> list_argument_types(const SqlTable& table,
                                           const std::vector<std::string>& columns,
                                           const ForeignKey& key, const SchemaCache& schema) {
  std::vector<SqlTypeId> types = list_column_types(table, columns);
  if (const auto parent = schema.get_tables().find(key.parent);
      parent != schema.get_tables().end()) {
    std::ranges::transform(types, list_column_types(*parent->second, key.parent_columns),
                           types.begin(), [](SqlTypeId type, SqlTypeId parent_type) {
                             return choose_string_type(parent_type).value_or(type);
                           });
  }
  return types;
}

std::string raise_violation(const std::string& message) {
  return fmt::format("RAISE foreign_key_violation USING MESSAGE = {};", quote_sql_string(message));
}

// A key with a null is not checked.
RowTrigger make_trigger(const SqlTable& table, const std::vector<std::string>& columns,
                        const std::vector<SqlTypeId>& argument_types,
                        absl::FunctionRef<std::string(bool is_array)> make_statement,
                        const SchemaCache& schema) {
  RowTrigger trigger{nullptr, table.resolve_columns(columns)};
  std::vector<std::string> types;
  types.reserve(argument_types.size());
  for (const SqlType type : argument_types) {
    types.push_back(quote_sql_name(std::string(type.get_info().internal_name)));
  }
  const auto make_routine = [&](bool is_array) {
    return schema.get_internal_routine(
        fmt::format("CREATE FUNCTION foreign_key({}{}) RETURNS void STRICT LANGUAGE plpgsql AS {}",
                    fmt::join(types, is_array ? "[], " : ", "), is_array ? "[]" : "",
                    quote_sql_string(fmt::format("#variable_conflict use_column\nBEGIN {} END",
                                                 make_statement(is_array)))));
  };
  trigger.routine = make_routine(false);
  trigger.array_routine = make_routine(true);
  return trigger;
}

template <typename Visit>
void visit_child_keys(const SqlTable& table, const SchemaCache& schema, Visit visit) {
  for (const std::string& name : table.child_tables) {
    for (const ForeignKey& key : schema.get_tables().at(name)->foreign_keys) {
      if (key.parent == table.get_name()) {
        visit(name, key);
      }
    }
  }
}

}  // namespace

std::string quote_sql_name(const std::string& name) {
  return '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
}

std::optional<SqlTypeId> choose_string_type(SqlTypeId parent_type) {
  if (SqlType(parent_type).get_category() != TypeCategory::kString) {
    return std::nullopt;
  }
  return parent_type == SqlTypeId::kChar ? SqlTypeId::kChar : SqlTypeId::kText;
}

ForeignKey translate_foreign_key(const ParseNode& constraint,
                                 const std::vector<std::string>& columns, const SqlTable& child,
                                 const SchemaCache& schema) {
  constraint.allow_fields({"contype", "conname", "pktable", "fk_attrs", "pk_attrs", "fk_matchtype",
                           "fk_upd_action", "fk_del_action", "initially_valid", "skip_validation",
                           "deferrable"});
  const std::string_view action = constraint.get_text("fk_del_action");
  if (constraint.get_text("fk_matchtype") != "s" || action == "d") {
    throw_unsupported("a FOREIGN KEY with MATCH FULL or SET DEFAULT");
  }
  ForeignKey key{"", columns, get_relation_name(constraint["pktable"]),
                 constraint.get_names("pk_attrs"),
                 action == "c"   ? "CASCADE"
                 : action == "n" ? "SET NULL"
                                 : ""};
  const SqlTable& parent =
      key.parent == child.get_name() ? child : *schema.resolve_table(constraint["pktable"]);
  const std::vector<std::uint16_t> parent_columns =
      key.parent_columns.empty() ? parent.get_primary_key_columns()
                                 : parent.resolve_columns(key.parent_columns);
  const std::vector<std::uint16_t> child_columns = child.resolve_columns(columns);
  const auto is_match = [&](const std::vector<std::uint16_t>& key_columns) {
    return std::ranges::is_permutation(key_columns, parent_columns);
  };
  if (child_columns.size() != parent_columns.size() ||
      parent.columns[parent_columns[0]].name == kRowIdColumn ||
      (!is_match(parent.definition->key_columns) &&
       std::ranges::none_of(parent.definition->unique_keys, is_match, &UniqueKey::columns))) {
    throw SqlError(sqlstate::kInvalidForeignKey,
                   "there is no unique constraint matching given keys for referenced table \"{}\"",
                   key.parent);
  }
  key.parent_columns.clear();
  for (const std::uint16_t index : parent_columns) {
    if (child.columns[child_columns[key.parent_columns.size()]].type.get_category() !=
        parent.columns[index].type.get_category()) {
      throw SqlError(sqlstate::kDatatypeMismatch,
                     "the columns of the foreign key to \"{}\" have incompatible types",
                     key.parent);
    }
    key.parent_columns.push_back(parent.columns[index].name);
  }
  return key;
}

std::vector<RowTrigger> list_insert_triggers(const SqlTable& table, const SchemaCache& schema) {
  std::vector<RowTrigger> triggers;
  for (const ForeignKey& key : table.foreign_keys) {
    const std::string message =
        fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                    table.get_real_name(), key.name);
    const auto make_statement = [&](bool is_array) {
      return is_array ? fmt::format(
                            "IF EXISTS (SELECT FROM {} LEFT JOIN {} t ON {} WHERE t.{} IS NULL) "
                            "THEN {} END IF;",
                            select_listed_keys(key.parent_columns), quote_sql_name(key.parent),
                            match_keys(key.parent_columns, kListedKeyPattern),
                            quote_sql_name(key.parent_columns[0]), raise_violation(message))
                      : fmt::format("IF NOT EXISTS (SELECT FROM {}) THEN {} END IF;",
                                    select_matching_rows(key.parent, key.parent_columns, false),
                                    raise_violation(message));
    };
    triggers.push_back(make_trigger(table, key.columns,
                                    list_argument_types(table, key.columns, key, schema),
                                    make_statement, schema));
  }
  for (const TableAddition& key : table.additions) {
    if (key.kind != TableAddition::Kind::kPartialKey) {
      continue;
    }
    const auto make_statement = [&](bool is_array) {
      const std::string rows = fmt::format(
          "FROM {} AND ({})", select_matching_rows(table.get_real_name(), key.columns, is_array),
          rename_qualifier(key.text, table.get_real_name(), "t"));
      return fmt::format("IF {} THEN RAISE unique_violation USING MESSAGE = {}; END IF;",
                         is_array
                             ? fmt::format("EXISTS (SELECT {} GROUP BY {} HAVING count(*) > 1)",
                                           rows, format_key_columns("t.{0}", key.columns))
                             : fmt::format("(SELECT count(*) {}) > 1", rows),
                         quote_sql_string(fmt::format(
                             "duplicate key value violates unique constraint \"{}\"", key.name)));
    };
    RowTrigger& trigger = triggers.emplace_back(make_trigger(
        table, key.columns, list_column_types(table, key.columns), make_statement, schema));
    trigger.is_partial_key = true;
  }
  return triggers;
}

std::vector<RowTrigger> list_delete_triggers(const SqlTable& table, const SchemaCache& schema) {
  std::vector<RowTrigger> triggers;
  visit_child_keys(table, schema, [&](const std::string& child, const ForeignKey& key) {
    std::vector<std::string> assignments;
    for (const std::string& name : key.columns) {
      assignments.push_back(quote_sql_name(name) + " = NULL");
    }
    const std::string message = fmt::format(
        R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
        key.parent, key.name, child);
    const std::vector<SqlTypeId> types =
        list_argument_types(table, key.parent_columns, key, schema);
    const std::vector<SqlTypeId> child_types =
        list_column_types(*schema.get_tables().at(child), key.columns);
    std::set<std::string> padded_columns;
    for (std::size_t index = 0; index < types.size(); ++index) {
      if (types[index] == SqlTypeId::kChar && child_types[index] != SqlTypeId::kChar) {
        padded_columns.insert(key.columns[index]);
      }
    }
    const auto make_statement = [&](bool is_array) {
      return key.delete_action == "CASCADE"
                 ? fmt::format("DELETE FROM {};", select_matching_rows(child, key.columns, is_array,
                                                                       padded_columns, "USING"))
             : key.delete_action == "SET NULL"
                 ? fmt::format(
                       "UPDATE {};",
                       select_matching_rows(child, key.columns, is_array, padded_columns, "FROM",
                                            fmt::format("SET {}", fmt::join(assignments, ", "))))
                 : fmt::format("IF EXISTS (SELECT FROM {}) THEN {} END IF;",
                               select_matching_rows(child, key.columns, is_array, padded_columns),
                               raise_violation(message));
    };
    triggers.push_back(make_trigger(table, key.parent_columns, types, make_statement, schema));
  });
  return triggers;
}

bool is_referenced_column(const SqlTable& table, const std::string& column,
                          const SchemaCache& schema) {
  bool is_referenced = false;
  visit_child_keys(table, schema, [&](const std::string& /*child*/, const ForeignKey& key) {
    is_referenced |= std::ranges::count(key.parent_columns, column) > 0;
  });
  return is_referenced;
}

void reject_referenced_key(const SqlTable& table, const UniqueKeySchema& key,
                           const SchemaCache& schema) {
  visit_child_keys(table, schema, [&](const std::string& child, const ForeignKey& foreign_key) {
    if (std::ranges::is_permutation(foreign_key.parent_columns, key.columns)) {
      throw SqlError(sqlstate::kDependentObjectsStillExist,
                     R"(cannot drop "{}" because a foreign key of "{}" depends on it)", key.name,
                     child);
    }
  });
}

const std::string* find_other_child(const std::set<std::string>& names, const SchemaCache& schema) {
  for (const auto& [name, table] : schema.get_tables()) {
    const auto child = std::ranges::find_if(table->child_tables, [&](const std::string& candidate) {
      return !names.contains(candidate);
    });
    if (names.contains(name) && child != table->child_tables.end()) {
      return &*child;
    }
  }
  return nullptr;
}

}  // namespace tessdb::gateway

#include "engine/program/table_objects.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

namespace tessdb {
namespace {

constexpr std::string_view kAdditionKind = "addition ";
constexpr std::string_view kTriggerKind = "trigger ";
constexpr std::string_view kValidationKind = "validation ";
constexpr std::array kTableObjectKinds{kAdditionKind, kTriggerKind, kValidationKind};

// The text of SET DEFAULT ends with a newline, so it never has this form.
constexpr std::string_view kIdentityDefaultPrefix = "nextval('\"";
constexpr std::string_view kIdentityDefaultSuffix = "\"')";

std::string get_object_prefix(std::string_view kind, std::string_view table) {
  return fmt::format("{}{:?} ", kind, table);
}

class DependentChangeLister {
 public:
  DependentChangeLister(const Catalog& catalog, const ChangeOptions& options)
      : catalog_(catalog), object_changes_(options.object_changes) {
    if (options.check_change) {
      changes_.emplace_back(*options.check_change);
    }
  }

  // A restore replaces the objects itself, and that of 0.5.0 relies on the orphaned ones.
  void operator()(const CreateTable& change) {
    if (change.schema.restore_id == 0) {
      remove_table_objects(change.schema.name);
    }
  }

  void operator()(const DropTable& change) { (*this)(ReplaceTables{{{change.table}}}); }

  void operator()(const ReplaceTables& change) {
    std::set<std::string> dropped_names;
    for (const TableReplacement& replacement : change.replacements) {
      dropped_names.insert(replacement.source.empty() ? replacement.table : replacement.source);
    }
    for (const std::string& name : std::set(dropped_names)) {
      remove_table_objects(name);
      for (std::string& sequence : list_existing_sequences(name)) {
        if (dropped_names.insert(sequence).second) {
          changes_.emplace_back(DropTable{std::move(sequence)});
        }
      }
    }
  }

  void operator()(const TruncateTable& change) {
    if (change.restarts_sequences) {
      for (std::string& sequence : list_existing_sequences(change.table)) {
        changes_.emplace_back(TruncateTable{std::move(sequence), true});
      }
    }
  }

  void operator()(const CreateIndex& change) {
    if (const Result<const Table*> table = catalog_.find_table(change.table);
        table.is_ok() &&
        std::ranges::count((*table)->schema.indexes, change.index.name, &IndexSchema::name) == 0) {
      remove_partial_key(change.table, change.index.name);
    }
  }

  void operator()(const DropIndex& change) { remove_partial_key(change.table, change.name); }

  // An added check that the nodes enforce is also in the table's schema, under the same name.
  void operator()(const ChangeSqlObjects& change) {
    for (const auto& [name, expected_definition, definition] : change.changes) {
      const std::optional<TableAddition> removed =
          definition.empty() ? decode_addition(name, expected_definition) : std::nullopt;
      if (!removed || removed->kind != TableAddition::Kind::kCheck) {
        continue;
      }
      if (const Result<const Table*> table = catalog_.find_table(removed->table);
          table.is_ok() && (*table)->schema.restore_id == 0) {
        changes_.emplace_back(ChangeCheck{removed->table, {removed->name, {}}});
      }
    }
  }

  template <typename Change>
  void operator()(const Change& /*change*/) {}

  std::vector<CatalogChange> take_changes() {
    if (!object_changes_.empty()) {
      changes_.emplace_back(ChangeSqlObjects{std::move(object_changes_)});
    }
    return std::move(changes_);
  }

 private:
  [[nodiscard]] std::vector<std::string> list_existing_sequences(std::string_view table) const {
    std::vector<std::string> names = list_identity_sequences(table, catalog_.get_sql_objects());
    std::erase_if(names, [&](const std::string& name) {
      const Result<const Table*> sequence = catalog_.find_table(name);
      return !sequence.is_ok() || !is_sequence_table((*sequence)->schema);
    });
    return names;
  }

  void remove_object(const SqlObject* object) {
    if (object != nullptr &&
        std::ranges::count(object_changes_, object->name, &SqlObjectChange::name) == 0) {
      object_changes_.push_back({object->name, object->definition, ""});
    }
  }

  void remove_table_objects(std::string_view table) {
    for (const SqlObject& object : list_named_objects(table, catalog_.get_sql_objects())) {
      remove_object(&object);
    }
  }

  void remove_partial_key(const std::string& table, const std::string& index) {
    const std::vector<SqlObject>& objects = catalog_.get_sql_objects();
    const SqlObject* object = find_sql_object(
        objects, get_addition_name({table, index, TableAddition::Kind::kPartialKey}));
    if (const std::optional<TableAddition> addition =
            object != nullptr ? decode_addition(object->name, object->definition) : std::nullopt;
        addition && addition->kind == TableAddition::Kind::kPartialKey) {
      remove_object(object);
      remove_object(find_sql_object(objects, get_validation_name(table, index)));
    }
  }

  const Catalog& catalog_;
  std::vector<SqlObjectChange> object_changes_;
  std::vector<CatalogChange> changes_;
};

}  // namespace

std::string encode_addition(const TableAddition& addition) {
  return absl::Base64Escape(encode_to_string(addition));
}

std::optional<TableAddition> decode_addition(std::string_view name, std::string_view definition) {
  std::string encoded;
  return name.starts_with(kAdditionKind) &&
                 absl::Base64Unescape({definition.data(), definition.size()}, &encoded)
             ? decode<TableAddition>(encoded)
             : std::nullopt;
}

std::string get_addition_prefix(std::string_view table) {
  return get_object_prefix(kAdditionKind, table);
}

std::string get_addition_name(const TableAddition& addition) {
  return get_addition_prefix(addition.table) +
         (addition.is_default() ? "default " : "constraint ") + addition.name;
}

std::string get_trigger_name_prefix(std::string_view table) {
  return get_object_prefix(kTriggerKind, table);
}

std::string get_view_object_name(std::string_view name) { return fmt::format("view {}", name); }

std::string get_validation_name(std::string_view table, std::string_view constraint) {
  return get_object_prefix(kValidationKind, table).append(constraint);
}

bool is_table_object_name(std::string_view name) {
  return std::ranges::any_of(kTableObjectKinds,
                             [&](std::string_view kind) { return name.starts_with(kind); });
}

const SqlObject* find_sql_object(std::span<const SqlObject> objects, std::string_view name) {
  const auto object = std::ranges::lower_bound(objects, name, {}, &SqlObject::name);
  return object != objects.end() && object->name == name ? &*object : nullptr;
}

std::vector<SqlObject> list_named_objects(std::string_view table,
                                          std::span<const SqlObject> objects) {
  std::vector<SqlObject> matches;
  for (const std::string_view kind : kTableObjectKinds) {
    const std::string prefix = get_object_prefix(kind, table);
    for (auto object = std::ranges::lower_bound(objects, prefix, {}, &SqlObject::name);
         object != objects.end() && object->name.starts_with(prefix); ++object) {
      matches.push_back(*object);
    }
  }
  return matches;
}

std::vector<SqlObject> list_table_objects(const TableSchema& table,
                                          std::span<const SqlObject> objects) {
  std::vector<SqlObject> matches;
  std::set<std::string> validation_names;
  for (SqlObject& object : list_named_objects(table.name, objects)) {
    const std::optional<TableAddition> addition = decode_addition(object.name, object.definition);
    const bool is_orphaned =
        addition
            ? addition->kind == TableAddition::Kind::kPartialKey &&
                  std::ranges::count(table.indexes, addition->name, &IndexSchema::name) == 0
            : object.name.starts_with(kValidationKind) && !validation_names.contains(object.name);
    if (is_orphaned) {
      continue;
    }
    if (addition && !addition->is_default()) {
      validation_names.insert(get_validation_name(table.name, addition->name));
    }
    matches.push_back(std::move(object));
  }
  return matches;
}

std::string make_identity_default(std::string_view sequence) {
  return fmt::format("{}{}{}", kIdentityDefaultPrefix,
                     absl::StrReplaceAll(std::string(sequence), {{"\"", "\"\""}, {"'", "''"}}),
                     kIdentityDefaultSuffix);
}

std::optional<std::string> find_identity_sequence(const TableAddition& addition) {
  const std::string& text = addition.text;
  const std::size_t affix_size = kIdentityDefaultPrefix.size() + kIdentityDefaultSuffix.size();
  if (!addition.is_default() || text.size() <= affix_size ||
      !text.starts_with(kIdentityDefaultPrefix) || !text.ends_with(kIdentityDefaultSuffix)) {
    return std::nullopt;
  }
  return absl::StrReplaceAll(text.substr(kIdentityDefaultPrefix.size(), text.size() - affix_size),
                             {{"\"\"", "\""}, {"''", "'"}});
}

std::vector<std::string> list_identity_sequences(std::string_view table,
                                                 std::span<const SqlObject> objects) {
  std::vector<std::string> names;
  for (const SqlObject& object : list_named_objects(table, objects)) {
    const std::optional<TableAddition> addition = decode_addition(object.name, object.definition);
    if (std::optional<std::string> name =
            addition ? find_identity_sequence(*addition) : std::nullopt) {
      names.push_back(*std::move(name));
    }
  }
  return names;
}

bool is_sequence_table(const TableSchema& table) {
  return !table.columns.empty() &&
         ("\n" + table.columns[0].annotation).find("\nsql_sequence:") != std::string::npos;
}

std::vector<CatalogChange> list_dependent_changes(const Catalog& catalog,
                                                  const ChangeRequest& request) {
  DependentChangeLister lister(catalog, request.options);
  std::visit(lister, request.change);
  return lister.take_changes();
}

}  // namespace tessdb

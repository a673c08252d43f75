#include "transfer/restore_selection.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <set>

#include "common/errors.h"
#include "common/user_text.h"
#include "engine/program/hidden_tables.h"
#include "engine/program/staged_table_name.h"
#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/sequence_mapping.h"
#include "gateway/catalog/table_additions.h"
#include "gateway/catalog/triggers.h"
#include "transfer/saved_objects.h"

namespace tessdb::transfer {
namespace {

using NameMap = std::map<std::string, std::string>;

// Returns the name of an index or a sequence in the copy `new_table` of `table`.
std::string rename_part(const std::string& part, const std::string& table,
                        const std::string& new_table) {
  return new_table + '_' + part.substr(part.starts_with(table + '_') ? table.size() + 1 : 0);
}

class RestoreSelector {
 public:
  RestoreSelector(BackupManifest& manifest, const SchemaSnapshot& target)
      : manifest_(manifest), target_(target) {}

  Result<RestoreSelection> select_parts(const NameMap& requested_names) {
    // The end of a restore opens every table with its ID.
    if (!requested_names.empty()) {
      manifest_.id = hash_partition_key(encode_to_string(manifest_.id, requested_names)) | 1;
    }
    TESSDB_RETURN_IF_ERROR(choose_names(requested_names));
    list_known_types();
    select_tables();
    saved_objects_ =
        select_saved_objects(manifest_.tables, manifest_.sql_objects, requested_names.empty());
    manifest_.sql_objects.clear();
    std::ranges::copy_if(saved_objects_, std::back_inserter(manifest_.sql_objects),
                         std::not_fn(is_table_object_name), &SqlObject::name);
    for (TableSchema& table : manifest_.tables) {
      adapt_table(table);
    }
    std::ranges::sort(manifest_.sql_objects, {}, &SqlObject::name);
    report_missing_sequences();
    return std::move(selection_);
  }

 private:
  // The commands of 0.3.0 save hidden tables like any other. Their rows refer to the tables of
  // another cluster. The backups of an archive have the tables that were staged or being restored.
  Status choose_names(const NameMap& requested_names) {
    std::set<std::string> restorable_names;
    for (const TableSchema& table : manifest_.tables) {
      if (table.restore_id != 0 && requested_names.empty()) {
        report_omission(table.name, "the table", "it was being restored during the backup");
      } else if (table.restore_id == 0 && !is_hidden_table(table.name) &&
                 !is_staged_table_name(table.name)) {
        restorable_names.insert(table.name);
      }
    }
    new_names_ = requested_names;
    for (const std::string& name :
         requested_names.empty() ? restorable_names : std::set<std::string>()) {
      new_names_[name] = name;
    }
    for (const auto& [name, new_name] : requested_names) {
      if (!restorable_names.contains(name)) {
        return make_error(ErrorCode::kUnknownTable, "the backup has no table {}",
                          quote_excerpt(name));
      }
      for (const std::string& sequence : list_identity_sequences(name, manifest_.sql_objects)) {
        if (!restorable_names.contains(sequence) || new_names_.contains(sequence)) {
          continue;
        }
        if (name == new_name && has_other_sequence(sequence)) {
          advanced_sequences_.insert(sequence);
        } else {
          new_names_[sequence] =
              name == new_name ? sequence : rename_part(sequence, name, new_name);
        }
      }
    }
    return {};
  }

  // Before protocol version 6, the sequence of an identity outlives its table.
  [[nodiscard]] bool has_other_sequence(const std::string& name) const {
    const auto table = std::ranges::find(target_.tables, name, &TableSchema::name);
    return table != target_.tables.end() && table->restore_id == 0 && is_sequence_table(*table);
  }

  // A backup of selected tables has no type objects, but its columns name their enums.
  void list_known_types() {
    for (const SqlObject& object : manifest_.sql_objects) {
      known_object_names_.insert(object.name);
    }
    for (const TableSchema& table : manifest_.tables) {
      for (const ColumnSchema& column : table.columns) {
        if (const gateway::SqlType type = gateway::get_sql_type(column); type.enum_type) {
          known_object_names_.insert(gateway::get_type_object_name(type.enum_type->name));
        }
      }
    }
  }

  // Every write would fail without them. A check that the nodes enforce needs no type.
  bool has_used_types(const TableAddition& addition, TableSchema& table) {
    if (addition.kind == TableAddition::Kind::kCheck &&
        std::ranges::count(table.checks, addition.name, &CheckSchema::name) > 0) {
      return true;
    }
    for (const std::vector<std::string>& names : gateway::list_cast_targets(addition.text)) {
      const std::string type = gateway::get_type_object_name(names.back());
      const bool is_user_type =
          names.size() > 1 ? names[0] == "public" : known_object_names_.contains(type);
      if (!is_user_type || has_object(type)) {
        continue;
      }
      report_omission(table.name,
                      (addition.is_default() ? "the default of column " : "the constraint ") +
                          quote_excerpt(addition.name),
                      fmt::format("{} does not exist", quote_excerpt(type)));
      if (addition.kind == TableAddition::Kind::kPartialKey) {
        std::erase_if(table.indexes,
                      [&](const IndexSchema& index) { return index.name == addition.name; });
      }
      return false;
    }
    return true;
  }

  // Such a default stays, because only the inserts that use it fail.
  void report_missing_sequences() {
    std::optional<gateway::SchemaCache> schema;
    for (const SqlObject& object : manifest_.sql_objects) {
      const std::optional<TableAddition> addition = decode_addition(object.name, object.definition);
      if (!addition || !addition->is_default()) {
        continue;
      }
      for (const std::string& sequence : gateway::list_used_sequences(addition->text)) {
        if (!schema) {
          SchemaSnapshot snapshot{.tables = target_.tables};
          std::ranges::copy(manifest_.tables, std::back_inserter(snapshot.tables));
          snapshot.sequence_ids.resize(snapshot.tables.size());
          schema.emplace().update_tables(snapshot);
        }
        if (!schema->get_tables().contains(sequence) &&
            !gateway::find_named_sequence(sequence, *schema)) {
          selection_.omissions.push_back(fmt::format(
              "{}: the default of column {} fails until you restore or create the sequence {}",
              addition->table, quote_excerpt(addition->name), quote_excerpt(sequence)));
        }
      }
    }
  }

  [[nodiscard]] bool has_object(const std::string& name) const {
    return find_sql_object(saved_objects_, name) != nullptr ||
           find_sql_object(target_.sql_objects, name) != nullptr;
  }

  void select_tables() {
    for (std::ptrdiff_t index = 0; index < std::ssize(manifest_.tables);) {
      if (new_names_.contains(manifest_.tables[index].name)) {
        selection_.table_indexes.emplace_back(index++);
      } else {
        manifest_.tables.erase(manifest_.tables.begin() + index);
        manifest_.digests.erase(manifest_.digests.begin() + index);
        selection_.table_indexes.emplace_back();
      }
    }
    std::erase_if(manifest_.sequences, [&](const SequenceValue& sequence) {
      return !new_names_.contains(sequence.table) && !advanced_sequences_.contains(sequence.table);
    });
    for (SequenceValue& sequence : manifest_.sequences) {
      if (const auto name = new_names_.find(sequence.table); name != new_names_.end()) {
        sequence.table = name->second;
      }
    }
  }

  void adapt_table(TableSchema& table) {
    const std::string name = table.name;
    const std::vector<SqlObject> objects = list_named_objects(name, saved_objects_);
    NameMap index_names;
    if (is_renamed(name)) {
      index_names = rename_indexes(table);
      for (ColumnSchema& column : table.columns) {
        rename_annotations(column, name);
      }
      table.name = new_names_.at(name);
    }
    for (const SqlObject& object : objects) {
      if (std::optional<TableAddition> addition = decode_addition(object.name, object.definition)) {
        if (adapt_addition(*addition, name, index_names) && has_used_types(*addition, table)) {
          manifest_.sql_objects.push_back(
              {get_addition_name(*addition), encode_addition(*addition)});
        }
      } else if (object.name.starts_with(get_trigger_name_prefix(name)) &&
                 can_restore_trigger(object, name)) {
        manifest_.sql_objects.push_back(object);
      }
    }
  }

  // A copy beside its original must not share the names of its indexes, which SQL keeps unique.
  NameMap rename_indexes(TableSchema& table) const {
    NameMap index_names;
    std::set<std::string> used_names;
    const auto rename_index = [&](std::string& name) {
      const std::string base = rename_part(name, table.name, new_names_.at(table.name));
      std::string new_name = base;
      for (int number = 1; !used_names.insert(new_name).second; ++number) {
        new_name = base + std::to_string(number);
      }
      index_names[name] = new_name;
      name = new_name;
    };
    if (!table.annotation.empty()) {
      rename_index(table.annotation);
    }
    std::ranges::for_each(table.unique_keys, rename_index, &UniqueKeySchema::name);
    std::ranges::for_each(table.indexes, rename_index, &IndexSchema::name);
    return index_names;
  }

  void rename_annotations(ColumnSchema& column, const std::string& table) {
    const std::string& new_table = new_names_.at(table);
    std::vector<std::string> lines;
    for (const absl::string_view line :
         absl::StrSplit(column.annotation, '\n', absl::SkipEmpty())) {
      const ColumnSchema original{.annotation = std::string(line)};
      ColumnSchema renamed;
      if (auto keys = list_encoded_annotations<ForeignKey>(original, "foreign_key");
          !keys.empty()) {
        if (!adapt_foreign_key(keys[0], table)) {
          continue;
        }
        add_encoded_annotation(renamed, "foreign_key", keys[0]);
      }
      for (const std::string& text : list_encoded_annotations<std::string>(original, "generated")) {
        add_encoded_annotation(renamed, "generated",
                               gateway::rename_qualifier(text, table, new_table));
      }
      for (gateway::StoredCheck& check :
           list_encoded_annotations<gateway::StoredCheck>(original, "check")) {
        check.text = gateway::rename_qualifier(check.text, table, new_table);
        add_encoded_annotation(renamed, "check", check);
      }
      lines.push_back(renamed.annotation.empty() ? original.annotation : renamed.annotation);
    }
    column.annotation = absl::StrJoin(lines, "\n");
  }

  // The next three return false after they have reported an omission.
  bool adapt_addition(TableAddition& addition, const std::string& table,
                      const NameMap& index_names) {
    addition.table = new_names_.at(table);
    if (addition.kind == TableAddition::Kind::kForeignKey) {
      return adapt_foreign_key(addition.foreign_key, table);
    }
    if (const std::optional<std::string> sequence = find_identity_sequence(addition)) {
      if (const auto name = new_names_.find(*sequence); name != new_names_.end()) {
        addition.text = make_identity_default(name->second);
      } else if (is_renamed(table)) {
        report_omission(table, "the identity of column " + quote_excerpt(addition.name),
                        "the backup lacks its sequence");
        return false;
      }
    } else if (is_renamed(table)) {
      addition.text = gateway::rename_qualifier(addition.text, table, addition.table);
      if (addition.kind == TableAddition::Kind::kPartialKey) {
        addition.name = index_names.at(addition.name);
      }
    }
    return true;
  }

  // The key of a copy would restrict a live table.
  bool adapt_foreign_key(ForeignKey& key, const std::string& table) {
    const auto parent = new_names_.find(key.parent);
    if (parent == new_names_.end() || (!is_renamed(table) && is_renamed(key.parent))) {
      if (!is_renamed(table) &&
          std::ranges::count(target_.tables, key.parent, &TableSchema::name) > 0) {
        return true;
      }
      report_omission(table, "the foreign key constraint " + quote_excerpt(key.name),
                      fmt::format("table {} is not restored with it", quote_excerpt(key.parent)));
      return false;
    }
    key.parent = parent->second;
    return true;
  }

  bool can_restore_trigger(const SqlObject& trigger, const std::string& table) {
    const std::string part =
        "the trigger " + quote_excerpt(trigger.name.substr(get_trigger_name_prefix(table).size()));
    if (is_renamed(table)) {
      report_omission(table, part, "in a copy, its function could write to the live tables");
      return false;
    }
    const std::string function = gateway::get_trigger_routine_name(trigger.definition);
    if (!has_object(function)) {
      report_omission(table, part, fmt::format("{} does not exist", quote_excerpt(function)));
      return false;
    }
    return true;
  }

  [[nodiscard]] bool is_renamed(const std::string& table) const {
    return new_names_.at(table) != table;
  }

  void report_omission(const std::string& table, std::string_view part, std::string_view reason) {
    selection_.omissions.push_back(
        fmt::format("{}: {} is not restored, because {}", table, part, reason));
  }

  BackupManifest& manifest_;
  const SchemaSnapshot& target_;
  NameMap new_names_;                         // Of all restored tables.
  std::set<std::string> advanced_sequences_;  // They exist, and must pass the values of the backup.
  std::vector<SqlObject> saved_objects_;
  std::set<std::string> known_object_names_;  // Of the cluster from which the backup was taken.
  RestoreSelection selection_;
};

}  // namespace

Result<RestoreSelection> select_restored_parts(BackupManifest& manifest, const NameMap& new_names,
                                               const SchemaSnapshot& target) {
  try {
    return RestoreSelector(manifest, target).select_parts(new_names);
  } catch (const gateway::SqlError& error) {
    return make_error(ErrorCode::kCorruption, "the backup has an invalid SQL definition: {}",
                      error.what());
  }
}

}  // namespace tessdb::transfer

#include "engine/program/catalog.h"

#include <algorithm>
#include <set>

#include "common/errors.h"
#include "engine/program/catalog_editor.h"
#include "engine/program/computed_defaults.h"
#include "engine/program/hidden_tables.h"
#include "engine/program/table_objects.h"
#include "engine/program/weak_cache.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

// The first field of StoredCatalog.
struct CatalogPrefix {
  static constexpr bool kIsExtensible = true;
  SchemaVersion version;
};

// A Table::encoding.
struct EncodedTable {
  ByteView bytes;
};

std::uint64_t count_skipped_numbers(std::uint32_t previous_generation, std::uint32_t generation) {
  return std::uint64_t{kCatalogRecoveryMargin} *
         (generation - std::min(generation, previous_generation));
}

// Returns true if all IDs of `table` are new and below `next_table_id`.
bool reserve_table_ids(const Table& table, TableId next_table_id, std::set<TableId>& used_ids) {
  const auto reserve_id = [&](TableId id) {
    return id < next_table_id && used_ids.insert(id).second;
  };
  const TableIds ids = table.list_ids();
  return reserve_id(ids.table) && std::ranges::all_of(ids.unique_keys, reserve_id) &&
         std::ranges::all_of(ids.indexes, reserve_id) &&
         (table.sequences == nullptr || reserve_id(ids.sequences));
}

// A restored table keeps whatever defaults an earlier version allowed.
Status check_new_defaults(const CatalogChange& change) {
  if (const auto* create = std::get_if<CreateTable>(&change);
      create != nullptr && create->schema.restore_id == 0) {
    for (const ColumnSchema& column : create->schema.columns) {
      TESSDB_RETURN_IF_ERROR(check_default(column));
    }
  }
  const auto* addition = std::get_if<AddColumn>(&change);
  return addition != nullptr ? check_default(addition->column) : Status();
}

// The rows of a staged table have values from the real table's sequences. IDs only increase, so
// sequences with a higher ID than the staged table have restarted since.
Status check_staged_sequences(const CatalogChange& change, const Catalog& catalog) {
  const auto* replacement_list = std::get_if<ReplaceTables>(&change);
  if (replacement_list == nullptr) {
    return {};
  }
  for (const TableReplacement& replacement : replacement_list->replacements) {
    if (!is_staged_table_name(replacement.source)) {
      continue;
    }
    TESSDB_ASSIGN_OR_RETURN(real, catalog.find_table(replacement.table));
    TESSDB_ASSIGN_OR_RETURN(staged, catalog.find_table(replacement.source));
    if (real->list_ids().sequences > staged->id) {
      return make_error(ErrorCode::kConflict,
                        "the sequences of table '{}' were restarted concurrently",
                        replacement.table);
    }
  }
  return {};
}

// Only its restore may change such a table, but anybody may drop it.
Status check_restoring_tables(const CatalogChange& change, const Catalog& catalog) {
  const auto check_table = [&](const std::string& name) {
    const Result<const Table*> table = catalog.find_table(name);
    return table.is_ok() && (*table)->schema.restore_id != 0
               ? make_error(ErrorCode::kFailedPrecondition, "table '{}' is being restored", name)
               : Status();
  };
  const auto check_change = [&]<typename Change>(const Change& alternative) {
    if constexpr (std::is_same_v<Change, ReplaceTables>) {
      for (const TableReplacement& replacement : alternative.replacements) {
        if (!replacement.source.empty()) {
          TESSDB_RETURN_IF_ERROR(check_table(replacement.table));
          TESSDB_RETURN_IF_ERROR(check_table(replacement.source));
        }
      }
    } else if constexpr (std::is_same_v<Change, AddColumn> || std::is_same_v<Change, DropIndex> ||
                         std::is_same_v<Change, TruncateTable>) {
      TESSDB_RETURN_IF_ERROR(check_table(alternative.table));
    }
    return Status();
  };
  return std::visit(check_change, change);
}

// A key that is built during the char migration would compare the stored text.
Status check_migrated_table(const CatalogChange& change, const Catalog& next) {
  const auto* index = std::get_if<CreateIndex>(&change);
  const auto* key = std::get_if<AddUniqueKey>(&change);
  if (index == nullptr && key == nullptr) {
    return {};
  }
  TESSDB_ASSIGN_OR_RETURN(table, next.find_table(index != nullptr ? index->table : key->table));
  return table->is_closed_for_migration ? make_migration_error(*table) : Status();
}

// The rows of the other table would lose the rows that they refer to.
Status check_dropped_parents(const CatalogChange& change, const Catalog& catalog,
                             const Catalog& next) {
  if (!std::holds_alternative<DropTable>(change) &&
      !std::holds_alternative<ReplaceTables>(change)) {
    return {};
  }
  for (const auto& [name, table] : catalog.get_tables()) {
    for (const TableLink& link : catalog.list_child_links(table->id)) {
      if (!next.get_tables().contains(name) &&
          next.get_tables().contains(link.child->schema.name)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "foreign key '{}' of table '{}' refers to table '{}'; drop that first",
                          link.key.name, link.child->schema.name, name);
      }
    }
  }
  return {};
}

// The gateway resolves a table before a view.
Status check_view_name(const CatalogChange& change, const Catalog& catalog) {
  const auto* creation = std::get_if<CreateTable>(&change);
  return creation != nullptr &&
                 find_sql_object(catalog.get_sql_objects(),
                                 get_view_object_name(creation->schema.name)) != nullptr
             ? make_error(ErrorCode::kAlreadyExists, "view '{}' already exists",
                          creation->schema.name)
             : Status();
}

// See Catalog::has_definitions_of.
bool alters_definitions(const CatalogChange& change) {
  if (const auto* creation = std::get_if<CreateTable>(&change)) {
    return !is_staged_table_name(creation->schema.name) && !is_hidden_table(creation->schema.name);
  }
  if (const auto* drop = std::get_if<DropTable>(&change)) {
    return !is_staged_table_name(drop->table);
  }
  if (const auto* list = std::get_if<ReplaceTables>(&change)) {
    return !std::ranges::all_of(list->replacements, is_staged_table_name,
                                &TableReplacement::source);
  }
  return !std::holds_alternative<TruncateTable>(change);
}

}  // namespace

template <>
struct Codec<EncodedTable> {
  static void write(Buffer& output, EncodedTable table) { output.append(table.bytes); }
  static void read(Decoder& input, EncodedTable& table) {
    table.bytes = input.get_remainder();
    input.read_bytes(input.read<std::uint32_t>());  // The extensible TableIds.
    input.read_bytes(input.read<std::uint32_t>());  // The extensible TableSchema.
    table.bytes.remove_suffix(input.get_remainder().size());
  }
};

Status make_unknown_table_error(std::string_view name) {
  return make_error(ErrorCode::kUnknownTable, "table '{}' does not exist",
                    name.substr(0, kMaxNameSize));
}

const Catalog::TableMap& Catalog::get_tables() const {
  static const TableMap kNoTables;
  return tables_ ? *tables_ : kNoTables;
}

const std::vector<SqlObject>& Catalog::get_sql_objects() const {
  static const std::vector<SqlObject> kNoObjects;
  return sql_objects_ ? *sql_objects_ : kNoObjects;
}

const TableConstraints* Catalog::find_constraints(TableId table) const {
  if (!constraints_) {
    return nullptr;
  }
  const auto entry = constraints_->find(table);
  return entry != constraints_->end() ? &entry->second : nullptr;
}

std::span<const TableLink> Catalog::list_child_links(TableId table) const {
  const TableConstraints* constraints = find_constraints(table);
  return constraints != nullptr ? constraints->child_links : std::span<const TableLink>();
}

Result<const Table*> Catalog::find_table(std::string_view name) const {
  const auto entry = get_tables().find(name);
  if (entry == get_tables().end()) {
    return make_unknown_table_error(name);
  }
  return entry->second.get();
}

Result<const Table*> Catalog::resolve_table(std::string_view name) const {
  const std::string_view suffix = name.substr(std::min(name.find('.'), name.size()));
  TESSDB_ASSIGN_OR_RETURN(table, find_table(name.substr(0, name.size() - suffix.size())));
  const bool is_restoring = table->schema.restore_id != 0;
  if (suffix == kSequencesSuffix && table->sequences != nullptr) {
    return table->sequences.get();
  }
  if (suffix == (is_restoring ? kRestoringSuffix : "") ||
      (suffix == kRestoringSuffix && table->is_closed_for_migration)) {
    return table;
  }
  if (suffix.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "table '{}' is being restored; if the restore was interrupted, run `tessdb "
                      "restore --resume` or drop the table",
                      name);
  }
  return make_unknown_table_error(name);
}

Result<Catalog> Catalog::apply_change(const CatalogChange& change, std::uint32_t generation,
                                      std::span<const CatalogChange> dependents) const {
  constexpr std::uint64_t kMaxNumber = UINT32_MAX - kCatalogRecoveryMargin;
  if (const std::uint64_t number = std::max(version_.value, next_table_id_.value) +
                                   count_skipped_numbers(generation_, generation);
      number > kMaxNumber) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the next schema version or table ID is {}; expected at most {}; restore a "
                      "backup into a new cluster",
                      number, kMaxNumber);
  }
  TESSDB_ASSIGN_OR_RETURN(next, replay_change(change, generation, dependents));
  TESSDB_RETURN_IF_ERROR(check_new_defaults(change));
  TESSDB_RETURN_IF_ERROR(check_view_name(change, *this));
  TESSDB_RETURN_IF_ERROR(check_restoring_tables(change, *this));
  TESSDB_RETURN_IF_ERROR(check_dropped_parents(change, *this, next));
  TESSDB_RETURN_IF_ERROR(check_staged_sequences(change, *this));
  TESSDB_RETURN_IF_ERROR(check_migrated_table(change, next));
  TESSDB_RETURN_IF_ERROR(check_subscription_table(*this, next));
  if (const std::size_t size = encode_to_string(next).size();
      size > kMaxCatalogSize && size > encode_to_string(*this).size()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the catalog would have {} bytes; expected at most {}", size,
                      kMaxCatalogSize);
  }
  return std::move(next);
}

Result<Catalog> Catalog::replay_change(const CatalogChange& change, std::uint32_t generation,
                                       std::span<const CatalogChange> dependents) const {
  Catalog next = *this;
  next.generation_ = std::max(generation_, generation);
  const std::uint32_t skipped_count = count_skipped_numbers(generation_, generation);
  next.version_.value += skipped_count + 1;
  next.next_table_id_.value += skipped_count;
  // A checkpoint of release 0.3.0 lacks the flag, so the replay of its log must not set it.
  const auto* creation = std::get_if<CreateTable>(&change);
  next.has_restored_data_ |=
      generation != 0 && creation != nullptr && creation->schema.restore_id != 0;
  // The skipped versions may have been those of other definitions.
  if (skipped_count > 0) {
    next.definition_version_ = next.version_;
  }
  TESSDB_RETURN_IF_ERROR(next.edit_contents(change, generation));
  for (const CatalogChange& dependent : dependents) {
    TESSDB_RETURN_IF_ERROR(next.edit_contents(dependent, generation));
  }
  next.update_derived_fields();
  return next;
}

Status Catalog::edit_contents(const CatalogChange& change, std::uint32_t generation) {
  TableMap tables = get_tables();
  TESSDB_RETURN_IF_ERROR(edit_tables(change, tables, next_table_id_, generation == 0));
  tables_ = std::make_shared<const TableMap>(std::move(tables));
  if (const auto* object_change = std::get_if<ChangeSqlObjects>(&change)) {
    std::vector<SqlObject> objects = get_sql_objects();
    TESSDB_RETURN_IF_ERROR(edit_sql_objects(*object_change, objects));
    sql_objects_ = std::make_shared<const std::vector<SqlObject>>(std::move(objects));
  }
  if (alters_definitions(change)) {
    definition_version_ = version_;
  }
  return {};
}

Result<Catalog> Catalog::replay_logged_change(ByteView logged_change) const {
  const auto build_catalog = [&]() -> Result<std::shared_ptr<const Catalog>> {
    Decoder decoder(logged_change);
    const auto change = decoder.read<CatalogChange>();
    // Release 0.3.0 logged no generation.
    const std::uint32_t generation =
        decoder.get_remainder().empty() ? 0 : decoder.read<std::uint32_t>();
    const bool is_version_6 = !decoder.get_remainder().empty();
    const auto dependents =
        is_version_6 ? decoder.read<std::vector<CatalogChange>>() : std::vector<CatalogChange>();
    if (!decoder.is_complete()) {
      return Status(ErrorCode::kCorruption, "the logged schema change is malformed");
    }
    TESSDB_ASSIGN_OR_RETURN(built, replay_change(change, generation, dependents));
    if (is_version_6) {
      TableMap tables = built.get_tables();
      TESSDB_RETURN_IF_ERROR(continue_row_versions(change, get_tables(), tables));
      built.tables_ = std::make_shared<const TableMap>(std::move(tables));
      built.update_derived_fields();
    }
    return std::make_shared<const Catalog>(std::move(built));
  };
  thread_local WeakCache<Catalog> catalogs;
  TESSDB_ASSIGN_OR_RETURN(
      shared, catalogs.find_or_build(encode_to_string(fingerprint_, logged_change), build_catalog));
  Catalog next = *shared;
  next.tables_ = {shared, shared->tables_.get()};  // Each copy keeps the cache entry alive.
  return next;
}

// One change takes far fewer IDs than half of the margin.
bool Catalog::must_be_durable_before(const Catalog& next) const {
  constexpr std::uint32_t kInterval = kCatalogRecoveryMargin / 2;
  static_assert(kMaxUniqueKeyCount + kMaxIndexCount + 2 < kInterval / 2);
  return next.version_.value % kInterval < version_.value % kInterval ||
         next.next_table_id_.value % kInterval < next_table_id_.value % kInterval;
}

void Catalog::update_derived_fields() {
  Buffer hashed;
  encode(hashed, version_, next_table_id_, generation_, has_restored_data_);
  needs_char_migration_ = false;
  for (const auto& [name, table] : get_tables()) {
    encode(hashed, table->encoding_hash);
    needs_char_migration_ |= table->needs_char_migration();
  }
  encode(hashed, get_sql_objects());
  fingerprint_ = version_.value == 0 ? 0 : std::hash<ByteView>()(hashed.get_view());
  ConstraintMap constraints = list_table_constraints(get_tables(), get_sql_objects());
  constraints_ =
      constraints.empty() ? nullptr : std::make_shared<const ConstraintMap>(std::move(constraints));
}

std::string encode_logged_change(ByteView encoded_change, std::uint32_t generation,
                                 const std::optional<std::vector<CatalogChange>>& dependents) {
  return encode_to_string(TrailingBytes{encoded_change}, generation) +
         (dependents ? encode_to_string(*dependents) : "");
}

SchemaVersion peek_catalog_version(ByteView encoded) {
  return Decoder(encoded).read<CatalogPrefix>().version;
}

void Codec<Catalog>::write(Buffer& output, const Catalog& catalog) {
  BasicStoredCatalog<EncodedTable> stored{
      catalog.version_,    catalog.next_table_id_,     {},
      catalog.generation_, catalog.has_restored_data_, catalog.get_sql_objects()};
  for (const auto& [name, table] : catalog.get_tables()) {
    stored.tables.push_back({table->encoding});
  }
  encode(output, stored);
}

void Codec<Catalog>::read(Decoder& input, Catalog& catalog) {
  const auto stored = input.read<BasicStoredCatalog<EncodedTable>>();
  Catalog::TableMap tables;
  std::set<TableId> used_ids;
  for (const EncodedTable encoded : stored.tables) {
    const auto table = intern_encoded_table(encoded.bytes);
    if (!table.is_ok() || !reserve_table_ids(**table, stored.next_table_id, used_ids) ||
        !tables.emplace((*table)->schema.name, *table).second) {
      input.set_failed();
      break;
    }
  }
  catalog.version_ = stored.version;
  catalog.definition_version_ = stored.version;
  catalog.next_table_id_ = stored.next_table_id;
  catalog.generation_ = stored.generation;
  catalog.has_restored_data_ = stored.has_restored_data;
  catalog.tables_ = std::make_shared<const Catalog::TableMap>(std::move(tables));
  catalog.sql_objects_ = stored.sql_objects.empty()
                             ? nullptr
                             : std::make_shared<const std::vector<SqlObject>>(stored.sql_objects);
  catalog.update_derived_fields();
}

}  // namespace tessdb

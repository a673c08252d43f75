#include "engine/transaction/coordinator/schema_change.h"

#include <set>

#include "common/errors.h"
#include "engine/program/staged_table_name.h"
#include "engine/program/table_objects.h"

namespace tessdb {
namespace {

Status check_exclusive_names(const std::vector<std::string>& names, const Catalog& catalog) {
  if (names.empty()) {
    return {};
  }
  const std::set<std::string_view> name_set(names.begin(), names.end());
  const auto is_exclusive = [&](const std::string& name) { return name_set.contains(name); };
  for (const auto& entry : catalog.get_tables()) {
    const TableSchema& schema = entry.second->schema;
    if (!is_staged_table_name(schema.name) &&
        (is_exclusive(schema.name) ||
         is_exclusive(schema.annotation.empty() ? schema.name + "_pkey" : schema.annotation) ||
         std::ranges::any_of(schema.indexes, is_exclusive, &IndexSchema::name) ||
         std::ranges::any_of(schema.unique_keys, is_exclusive, &UniqueKeySchema::name))) {
      return make_error(ErrorCode::kConflict, "table '{}' uses one of the exclusive names",
                        schema.name);
    }
  }
  return {};
}

Status check_required_epochs(const std::vector<Epoch>& epochs, const View& view) {
  for (const Epoch epoch : epochs) {
    if (is_epoch_lost(view.restart_epochs, epoch) || is_epoch_forked(view, epoch)) {
      return make_error(ErrorCode::kAborted,
                        "a cluster recovery or a promotion has discarded commits of generation {}, "
                        "on which the schema change depends",
                        epoch.generation);
    }
  }
  return {};
}

// `names` are the tables that lose their rows.
Status check_referencing_rows(const std::set<std::string>& names, const RowStore& store) {
  const Catalog& catalog = store.get_catalog();
  for (const std::string& name : names) {
    const Result<const Table*> table = catalog.find_table(name);
    for (const TableLink& link :
         catalog.list_child_links(table.is_ok() ? (*table)->id : TableId())) {
      if (!names.contains(link.child->schema.name) &&
          store.find_table(link.child->id)->get_row_count() > 0) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "foreign key '{}' refers to table '{}', and table '{}' is not empty",
                          link.key.name, name, link.child->schema.name);
      }
    }
  }
  return {};
}

}  // namespace

Status check_change_rows(ByteView logged_change, const RowStore& store) {
  // Every partition calls this, so it must not decode a large change of another kind.
  Decoder decoder(logged_change);
  const auto kind = decoder.read<std::uint8_t>();
  if (kind == CatalogChange(TruncateTable()).index()) {
    return check_referencing_rows({decoder.read<TruncateTable>().table}, store);
  }
  if (kind != CatalogChange(ReplaceTables()).index()) {
    return {};
  }
  const auto [replacements, unchanged_since] = decoder.read<ReplaceTables>();
  if (unchanged_since && *unchanged_since > store.get_catalog().get_version()) {
    return make_error(
        ErrorCode::kConflict,
        "unchanged_since is {}, a schema version that a cluster recovery has discarded",
        *unchanged_since);
  }
  std::set<std::string> emptied_names;
  for (const TableReplacement& replacement : replacements) {
    if (!replacement.requires_empty_table) {
      emptied_names.insert(replacement.table);
    }
    const Result<const Table*> table = store.get_catalog().find_table(replacement.table);
    if (!table.is_ok()) {
      continue;
    }
    const TableStore& rows = *store.find_table((*table)->id);
    if (replacement.requires_empty_table && rows.get_row_count() > 0) {
      return make_error(ErrorCode::kConflict, "table '{}' is not empty", replacement.table);
    }
    if (unchanged_since && rows.get_write_schema_version() > *unchanged_since &&
        rows.get_row_count() > 0) {
      return make_error(ErrorCode::kConflict, "table '{}' was written concurrently",
                        replacement.table);
    }
  }
  return check_referencing_rows(emptied_names, store);
}

bool SchemaChange::begin_attempt() {
  if (environment_.schema_change_delay.is_active(environment_.now)) {
    retry_attempt();
    return false;
  }
  if (schema_version_ != primary_.state.get_catalog().get_version() && !validate_change()) {
    return false;
  }
  if (environment_.epochs.durable < required_durable_epoch_) {
    retry_attempt();
    return false;
  }
  if (Status status = check_required_epochs(required_epochs_, environment_.view); !status.is_ok()) {
    validation_status_ = std::move(status);
  }
  get_attempt().get_totals().failure.status = validation_status_;
  unsent_partitions_.clear();
  const std::uint32_t partition_count = environment_.topology.get_partition_count();
  for (PartitionId partition; validation_status_.is_ok() && partition.value < partition_count;
       ++partition.value) {
    if (partition != primary_.id) {
      unsent_partitions_.push_back(partition);
    }
  }
  return true;
}

bool SchemaChange::validate_change() {
  const ByteView payload = get_request().get_payload();
  const std::optional<ChangeRequest> request = decode_change_request(payload);
  if (!request) {
    refuse(RefusalReason::kInvalid,
           make_error(ErrorCode::kInvalidArgument, "the schema change of {} bytes is malformed",
                      payload.size()));
    return false;
  }
  const Catalog& catalog = primary_.state.get_catalog();
  schema_version_ = catalog.get_version();
  const Epoch epoch = primary_.state.get_epoch();
  const auto& [change, options] = *request;
  required_epochs_ = options.required_epochs;
  // A client sends options only once it has seen that version 6 is active.
  const bool is_version_6 = environment_.view.active_version >= kVersion6 || !options.is_empty();
  const std::vector<CatalogChange> dependents =
      is_version_6 ? list_dependent_changes(catalog, *request) : std::vector<CatalogChange>();
  const Result<Catalog> next =
      options.checked_version && !catalog.has_definitions_of(*options.checked_version)
          ? make_error(ErrorCode::kSchemaChanged, "the schema has changed since version {}",
                       *options.checked_version)
          : catalog.apply_change(change, epoch.generation, dependents);
  validation_status_ = next.get_status();
  if (next.get_code() == ErrorCode::kUnavailable) {
    refuse_unbound_request(validation_status_);
    return false;
  }
  if (const auto* creation = std::get_if<CreateTable>(&change);
      next.is_ok() && creation != nullptr) {
    validation_status_ = check_exclusive_names(creation->exclusive_names, catalog);
  }
  required_durable_epoch_ = next.is_ok() && catalog.must_be_durable_before(*next) ? epoch : Epoch();
  logged_change_ = encode_logged_change(encode_to_string(change), epoch.generation,
                                        is_version_6 ? std::optional(dependents) : std::nullopt);
  return true;
}

bool SchemaChange::run_stage() {
  if (!unsent_partitions_.empty()) {
    send_next_prepares();
    return true;
  }
  if (!admit_at_home()) {
    return false;
  }
  if (has_schema_version(schema_version_.value())) {
    if (Failure& failure = get_attempt().get_totals().failure; !failure.is_set()) {
      failure.status = check_change_rows(logged_change_, primary_.state.get_store());
    }
    finish_write({.catalog_change = logged_change_});
  } else {
    retry_attempt();
  }
  return false;
}

void SchemaChange::send_next_prepares() {
  const std::size_t count = std::min(unsent_partitions_.size(), get_max_parallel_step_count());
  for (const PartitionId partition : std::span(unsent_partitions_).first(count)) {
    ParticipantRequest step = build_step(partition, StepKind::kPrepare, count);
    step.schema_version = schema_version_.value();
    step.catalog_change = logged_change_;
    get_attempt().send_step(step);
  }
  unsent_partitions_.erase(unsent_partitions_.begin(), unsent_partitions_.begin() + count);
}

}  // namespace tessdb

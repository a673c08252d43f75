#include "engine/transaction/coordinator/schema_change.h"

#include "common/errors.h"

namespace tessdb {

Status check_change_rows(ByteView encoded_change, const RowStore& store) {
  const std::optional<CatalogChange> change = decode<CatalogChange>(encoded_change);
  if (!change || !std::holds_alternative<ReplaceTables>(*change)) {
    return {};
  }
  const auto& [replacements, unchanged_since] = std::get<ReplaceTables>(*change);
  for (const TableReplacement& replacement : replacements) {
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
  return {};
}

bool SchemaChange::begin_attempt() {
  if (environment_.now < environment_.next_catalog_change_time) {
    retry_attempt();
    return false;
  }
  const ByteView payload = get_request().get_payload();
  const std::optional<CatalogChange> change = decode<CatalogChange>(payload);
  if (!change) {
    refuse(RefusalReason::kInvalid,
           make_error(ErrorCode::kInvalidArgument, "the schema change of {} bytes is malformed",
                      payload.size()));
    return false;
  }
  const Catalog& catalog = primary_.state.get_catalog();
  schema_version_ = catalog.get_version();
  Failure& failure = get_attempt().get_totals().failure;
  failure.status = catalog.apply_change(*change).get_status();
  unsent_partitions_.clear();
  const std::uint32_t partition_count = environment_.topology.get_partition_count();
  for (PartitionId partition; !failure.is_set() && partition.value < partition_count;
       ++partition.value) {
    if (partition != primary_.id) {
      unsent_partitions_.push_back(partition);
    }
  }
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
  if (has_schema_version(schema_version_)) {
    if (Failure& failure = get_attempt().get_totals().failure; !failure.is_set()) {
      failure.status = check_change_rows(get_request().get_payload(), primary_.state.get_store());
    }
    finish_write({.catalog_change = get_request().get_payload()});
  } else {
    retry_attempt();
  }
  return false;
}

void SchemaChange::send_next_prepares() {
  const std::size_t count = std::min(unsent_partitions_.size(), get_max_parallel_step_count());
  for (const PartitionId partition : std::span(unsent_partitions_).first(count)) {
    StepRequest step = build_step(partition, StepKind::kPrepare, count);
    step.schema_version = schema_version_;
    step.catalog_change = get_request().get_payload();
    get_attempt().send_step(step);
  }
  unsent_partitions_.erase(unsent_partitions_.begin(), unsent_partitions_.begin() + count);
}

}  // namespace tessdb

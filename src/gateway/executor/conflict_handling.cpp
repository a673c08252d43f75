// The members of TableExecutor that implement ON CONFLICT.

#include "gateway/executor/table_executor.h"

namespace tessdb::gateway {

using Mode = SqlTransaction::Mode;

// The cluster handles a conflict on the primary key. For one on a unique key, the gateway finds
// the conflicting row and updates it.
void TableExecutor::add_conflict_handling_step(const PrimaryKey& proposed_key) {
  const ConflictHandling& conflict = *plan_.conflict;
  const std::optional<PrimaryKey> conflicting_key = find_unique_conflict();
  if (conflicting_key || !plan_.time_zone_checks.empty()) {
    check_proposed_row();
  }
  if (conflicting_key && !conflict.update) {
    return;
  }
  const std::string key = set_primary_key(conflicting_key.value_or(proposed_key));
  bool handles_conflict = conflicting_key || conflict.handles_primary_key;
  if (!selected_keys_.insert(key).second && handles_conflict &&
      conflict.operation->operation.kind == OperationKind::kUpsert) {
    flush_steps(Mode::kDryRun);
    if (affected_keys_.contains(key)) {
      throw SqlError(sqlstate::kCardinalityViolation,
                     "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }
  }
  if (handles_conflict && conflict.existing_row_read) {
    handles_conflict = load_existing_row();
    if (handles_conflict && !row_.run_stages(conflict.stages, context_.evaluator)) {
      return check_proposed_row();
    }
  }
  add_step(conflicting_key    ? conflict.update
           : handles_conflict ? conflict.operation
                              : plan_.operation);
  pending_keys_.push_back(key);
}

std::optional<PrimaryKey> TableExecutor::find_unique_conflict() {
  for (const UniqueKeyFinder& finder : plan_.finders) {
    if (pending_conflict_keys_.contains(
            get_variable_unique_key(plan_, finder.unique_key_index, row_)) ||
        pending_conflict_keys_.contains(get_unknown_change_key(table_))) {
      flush_steps(Mode::kDryRun);
    }
    std::vector<Step> verifications;
    for (const PrimaryKey& key : list_candidates(finder)) {
      set_primary_key(key);
      verifications.emplace_back(plan_, finder.verification, context_.evaluator, row_);
    }
    if (std::optional<PrimaryKey> key = read_row(std::move(verifications))) {
      return key;
    }
  }
  return std::nullopt;
}

// After a conflict on a unique key, the cluster does not see the proposed row.
void TableExecutor::check_proposed_row() {
  const TableSchema& schema = table_.schema;
  for (std::size_t index = 0; index < schema.columns.size(); ++index) {
    if (!schema.columns[index].is_nullable && row_[plan_.variable_offset + index].is_null()) {
      throw SqlError(sqlstate::kNotNullViolation,
                     R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                     schema.columns[index].name, schema.name);
    }
  }
  evaluate_checks(plan_.conflict->checks, row_);
}

// Returns false if no row has the primary key.
bool TableExecutor::load_existing_row() {
  const std::optional<std::vector<Value>> values =
      read_row({Step(plan_, plan_.conflict->existing_row_read, context_.evaluator, row_)});
  for (std::size_t index = 0; values && index < values->size(); ++index) {
    row_.set_entry(plan_.target.offset + index, (*values)[index]);
  }
  return values.has_value();
}

}  // namespace tessdb::gateway

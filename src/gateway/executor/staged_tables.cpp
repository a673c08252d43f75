#include "gateway/executor/staged_tables.h"

#include "client/schema_changer.h"
#include "gateway/executor/schema_change.h"
#include "security/crypto.h"

namespace tessdb::gateway {
namespace {

// Whatever has happened to a staged table, the real one is unchanged.
template <typename Function>
auto report_unknown_as_aborted(SessionTask& task, Function function) {
  const absl::Cleanup hide_commit = [&task, id = task.get_unreported_commit()] {
    task.set_unreported_commit(id);
  };
  try {
    return function();
  } catch (const SqlError& error) {
    if (error.code != sqlstate::kTransactionResolutionUnknown) {
      throw;
    }
    throw SqlError(sqlstate::kSerializationFailure, "the load was interrupted: {}", error.what());
  }
}

// Returns what the cluster does not compare when it replaces `table`.
std::string encode_constraints(const SqlTable& table) {
  return encode_to_string(table.additions, table.triggers, table.encoded_child_keys);
}

}  // namespace

StagedTables::~StagedTables() {
  for (const TableReplacement& replacement : replacements_) {
    cluster_.staging_leases.release_lease(replacement.source, false);
  }
}

void StagedTables::stage_table(const SqlTable& table, bool requires_empty_table) {
  TableSchema schema = table.get_schema();
  const std::string name = table.get_real_name();
  schema.name = make_staged_table_name(
      name, load_unaligned<std::uint64_t>(generate_random_bytes(sizeof(std::uint64_t)).data()));
  if (const auto earlier = std::ranges::find(replacements_, name, &TableReplacement::table);
      earlier != replacements_.end()) {
    cluster_.staging_leases.release_lease(earlier->source, false);
    replacements_.erase(earlier);
  }
  replacements_.push_back({name, schema.name, requires_empty_table});
  SchemaChanger::allow_staged_tables(cluster_.client);
  encoded_constraints_[name] = encode_constraints(table);
  report_unknown_as_aborted(task_, [&] {
    cluster_.staging_leases.acquire_lease(schema.name, task_);
    return change_schema(CreateTable{schema}, cluster_, task_, false);
  });
  cluster_.refresh_schema(task_);
}

void StagedTables::check_constraints() const {
  const SchemaCache::TableMap& tables = cluster_.schema.get_tables();
  for (const auto& [name, constraints] : encoded_constraints_) {
    if (const auto table = tables.find(name);
        table != tables.end() && encode_constraints(*table->second) != constraints) {
      throw SqlError(sqlstate::kSerializationFailure,
                     "a constraint, default or trigger of table \"{}\" was changed concurrently",
                     name);
    }
  }
}

SchemaCache StagedTables::make_schema() const {
  check_constraints();
  SchemaCache schema = cluster_.schema;
  for (const TableReplacement& replacement : replacements_) {
    schema.redirect_table(replacement.table, replacement.source);
  }
  return schema;
}

bool StagedTables::is_staged(const SqlTable& table) const {
  return std::ranges::count(replacements_, table.get_name(), &TableReplacement::source) > 0;
}

void StagedTables::run_batch(SqlTransaction& transaction, absl::FunctionRef<void()> add_writes) {
  const std::optional<Epoch> epoch = report_unknown_as_aborted(task_, [&] {
    transaction.set_waits_for_durability(false);
    add_writes();
    return transaction.commit_and_restart();
  });
  if (epoch && last_epoch_ && epoch->generation != last_epoch_->generation) {
    throw SqlError(sqlstate::kSerializationFailure,
                   "the load was interrupted by a cluster recovery");
  }
  last_epoch_ = std::max(last_epoch_, epoch);
}

Epoch StagedTables::replace_tables(bool waits_for_durability) {
  ChangeOptions options;
  if (last_epoch_) {
    options.required_epochs = {*last_epoch_};  // A promotion can discard durable batches too.
  }
  while (true) {
    cluster_.refresh_schema(task_);
    check_constraints();
    options.checked_version = cluster_.schema.get_version();
    try {
      return change_schema(ReplaceTables{replacements_, unchanged_since_}, cluster_, task_,
                           waits_for_durability, options);
    } catch (const StaleDefinitionError&) {
      continue;
    }
  }
}

Epoch StagedTables::publish_tables(bool waits_for_durability) {
  // Otherwise a cluster recovery could discard the last batches before the replacement.
  if (last_epoch_) {
    cluster_.wait_until_durable(task_, *last_epoch_);
  }
  const Epoch epoch = replace_tables(waits_for_durability);
  for (const TableReplacement& replacement : std::exchange(replacements_, {})) {
    cluster_.staging_leases.release_lease(replacement.source, true);
  }
  return epoch;
}

}  // namespace tessdb::gateway

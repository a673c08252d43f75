#include "gateway/routine/program_steps.h"

namespace tessdb::gateway {

bool ProgramSteps::list_steps(const SingleProgram& program, ExpressionEvaluator& evaluator,
                              RowView results) {
  using Kind = SingleProgram::StepSource::Kind;
  steps_.clear();
  sources_.clear();
  std::set<const SqlTable*> tables_with_added_entries;
  for (const SingleProgram::StepSource& source : program.step_sources) {
    if (evaluator.evaluate_expression(*source.guard, results).get_view() != ValueView(true)) {
      continue;
    }
    if (source.kind != Kind::kStep) {
      return source.kind == Kind::kReturn;
    }
    std::vector<Value> values;
    values.reserve(source.arguments.size());
    for (const ExpressionPointer& argument : source.arguments) {
      values.push_back(evaluator.evaluate_expression(*argument, results));
    }
    Step step(*source.plan, source.source, std::move(values));
    const bool uses_unique_entries =
        source.plan->access.kind == KeyKind::kUnique || !step.changed_unique_columns.empty();
    if (source.plan->access.is_unordered || step.updates_unique_columns ||
        (uses_unique_entries && tables_with_added_entries.contains(step.table.get()))) {
      return false;
    }
    if (step.adds_unique_entries) {
      tables_with_added_entries.insert(step.table.get());
    }
    steps_.push_back(std::move(step));
    sources_.push_back(&source);
  }
  return true;
}

bool ProgramSteps::lock_rows(SqlTransaction& transaction, const TransactionResult& reply) const {
  bool has_new_lock = false;
  for (std::size_t step_index = 0; step_index < steps_.size(); ++step_index) {
    const Step& step = steps_[step_index];
    const SingleProgram::StepSource* source = sources_[step_index];
    const std::span<const Step> earlier_steps = std::span(steps_).first(step_index);
    if (!source->locks_rows && !transaction.needs_write_lock(step, earlier_steps)) {
      continue;
    }
    has_new_lock |= transaction.lock_written_rows(earlier_steps);
    if (!source->locks_rows) {
      has_new_lock |= transaction.lock_selected_rows(step);
      continue;
    }
    const TableOperation& plan = *source->plan;
    const std::vector<std::uint16_t>& key_columns = plan.target.get_definition().key_columns;
    std::vector<ConflictKey> lock_keys(plan.access.is_in_one_partition() ? 1 : 0, step.lock_key);
    std::vector<PrimaryKey> keys;
    if (plan.access.kind == KeyKind::kPrimary) {
      keys.emplace_back(step.values.begin(), step.values.begin() + std::ssize(key_columns));
    } else {
      std::vector<ValueView> row(
          std::max<std::size_t>(std::ranges::max(plan.result_indexes) + 1,
                                plan.target.offset + step.table->columns.size()));
      for (const ResultRow& values : reply[source->operation].get_rows()) {
        for (std::size_t index = 0; index < plan.result_indexes.size(); ++index) {
          row[plan.result_indexes[index]] = values[index];
        }
        lock_keys.push_back(get_target_row_key(plan, row));
        PrimaryKey& key = keys.emplace_back();
        for (const std::uint16_t column_index : key_columns) {
          key.emplace_back(row[plan.target.offset + column_index]);
        }
      }
    }
    // The reply does not tell which rows the query has returned, so all that it has read count.
    std::vector<SqlTransaction::LockedRow> returned_rows;
    for (std::size_t index = 0; reply[source->operation].has_row() && index < keys.size();
         ++index) {
      returned_rows.push_back({step.table, keys[index]});
    }
    if (transaction.lock_rows(*step.table, std::move(lock_keys))) {
      transaction.lease_rows(step.table, std::move(keys));
      has_new_lock = true;
    }
    transaction.confirm_row_locks(std::move(returned_rows));
  }
  return has_new_lock;
}

void ProgramSteps::add_steps(SqlTransaction& transaction, const TransactionResult& reply) {
  for (std::size_t index = 0; Step & step : std::exchange(steps_, {})) {
    transaction.add_executed_step(std::move(step), reply[sources_[index++]->operation]);
  }
}

}  // namespace tessdb::gateway

// The members of SqlTransaction that remove failed and rolled-back steps.
//
// The client has seen their outcomes, but the commit cannot repeat them. So reads of the rows that
// determined those outcomes take their place, and one dry run of both proves that they agree.

#include "gateway/executor/covering_reads.h"
#include "gateway/executor/sql_transaction.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {

void SqlTransaction::roll_back_steps(std::size_t step_count) {
  std::set<std::string_view> written_tables;
  std::vector<Step> removed_steps;
  for (Step& step : steps_.remove_steps(step_count)) {
    if (step.is_write()) {
      written_tables.insert(step.table->get_name());
    }
    if (step.precedes_writes || !written_tables.contains(step.table->get_name())) {
      steps_.add_step(std::move(step));
    } else {
      removed_steps.push_back(std::move(step));
    }
  }
  begin_statement(false);
  // Insertions that meet no row succeed again.
  if (add_covering_reads(removed_steps) ||
      std::ranges::any_of(removed_steps, &Step::is_observation)) {
    check_result(repeat_removed_steps(std::move(removed_steps), statement_begin_.step_count));
  }
}

void SqlTransaction::run_undo_actions(std::size_t count) {
  while (undo_actions_.size() > count) {
    const std::function<void()> action = std::move(undo_actions_.back());
    undo_actions_.pop_back();
    action();
  }
}

void SqlTransaction::throw_validated_error(const Evaluation& failure, std::size_t first_index) {
  const std::uint32_t failed_index = failure.find_failed_step()->index;
  const bool is_duplicate = failure.result.get_code() == ErrorCode::kDuplicateKey;
  std::vector<Step> removed_steps = steps_.remove_steps(first_index);
  // The rows of a statement have no order, so the others matter only if they supply the duplicate.
  const ConflictKeys needed = removed_steps[failed_index - first_index].needed;
  std::erase_if(removed_steps, [&](const Step& step) {
    return step.index != failed_index &&
           (!is_duplicate ||
            std::ranges::find_first_of(step.provided, needed) == step.provided.end());
  });
  add_covering_reads(removed_steps);
  check_result(repeat_removed_steps(std::move(removed_steps), first_index));
  throw StatementConflict("the row that made the statement fail has changed");
}

std::vector<ValueRows> SqlTransaction::read_covered_rows(const std::vector<Step>& removed_steps) {
  const std::size_t step_count = steps_.size();
  try {
    return execute_reads(
        CoveringReadFactory().make_row_reads(removed_steps, RowSizeCheck::kAllColumns));
  } catch (const SqlError& error) {
    if (error.code != sqlstate::kProgramLimitExceeded) {
      throw;
    }
  }
  steps_.remove_steps(step_count);
  return execute_reads(
      CoveringReadFactory().make_row_reads(removed_steps, RowSizeCheck::kRowVersion));
}

bool SqlTransaction::add_covering_reads(const std::vector<Step>& removed_steps) {
  CoveringReadFactory factory;
  const std::vector<ValueRows> rows = read_covered_rows(removed_steps);

  std::vector<Step> lookups;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    factory.add_unique_lookups(removed_steps[index], rows[index], lookups);
  }
  return execute_lookups(lookups) || !std::ranges::all_of(rows, &ValueRows::empty);
}

bool SqlTransaction::execute_lookups(const std::vector<Step>& lookups) {
  CoveringReadFactory factory;
  const auto owner_keys = execute_reads(lookups);

  // A lookup precedes the transaction's writes, which may have deleted the row that it has found.
  std::vector<Step> owner_reads;
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    for (const PrimaryKey& key : owner_keys[index]) {
      owner_reads.push_back(factory.make_existence_read(lookups[index].table, key));
    }
  }
  return !execute_reads(std::move(owner_reads)).empty();
}

std::vector<ValueRows> SqlTransaction::execute_reads(std::vector<Step> reads) {
  std::vector<ValueRows> rows;
  // Until it has a result, a read counts as an ordinary operation of its request.
  const std::size_t batch_size = std::max<std::size_t>(
      kMaxOperationCount - (steps_.size() - steps_.get_validation_count()), 1);
  for (auto read = reads.begin(); read != reads.end();) {
    const std::size_t first_index = steps_.size();
    while (read != reads.end() && steps_.size() < first_index + batch_size) {
      steps_.add_step(std::move(*read++));
    }
    steps_.check_size();
    const Evaluation evaluation = evaluate_new_steps(first_index);
    check_result(evaluation);
    record_results(evaluation, Mode::kDryRun, [&](const OperationResult& result) {
      ValueRows& result_rows = rows.emplace_back();
      for (const ResultRow& row : result.get_rows()) {
        result_rows.emplace_back(row.begin(), row.end());
      }
    });
  }
  steps_.check_size();
  return rows;
}

SqlTransaction::Evaluation SqlTransaction::repeat_removed_steps(std::vector<Step> removed_steps,
                                                                std::size_t first_read_index) {
  const std::size_t kept_count = steps_.size();
  for (Step& step : removed_steps) {
    steps_.add_step(std::move(step));
  }
  Evaluation evaluation = submit_steps(steps_.select_steps_from(first_read_index), Mode::kDryRun);
  // After a failure, the caller needs the step.
  if (evaluation.result.is_ok()) {
    steps_.remove_steps(kept_count);
  }
  return evaluation;
}

}  // namespace tessdb::gateway

// The members of SqlTransaction that run large statements in slices.

#include "gateway/executor/row_buffer.h"
#include "gateway/executor/sql_transaction.h"

namespace tessdb::gateway {
namespace {

// A request of this size takes a few milliseconds.
constexpr std::size_t kMaxSmallRowCount = 2048;
constexpr std::size_t kMaxSmallByteCount = 2 * kMiB;
// Further ranges of tables that it has not written are ordinary steps.
constexpr std::size_t kMaxSlicedReadRangeCount = 8;

}  // namespace

bool SqlTransaction::can_discard_statement() const {
  return !statement_begin_.has_slices ||
         (!slices_.value().has_failed() &&
          slices_->get_last_write_end() <= statement_begin_.batch_count);
}

// A statement that cannot start again continues as a large one.
StatementSize SqlTransaction::get_statement_size() const {
  return size_ == StatementSize::kBounded && !can_discard_statement() ? StatementSize::kLarge
                                                                      : size_;
}

void SqlTransaction::check_statement_size(std::size_t row_count, std::size_t byte_count) const {
  if (get_statement_size() == StatementSize::kBounded &&
      (row_count > kMaxSmallRowCount || byte_count > kMaxSmallByteCount)) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the statement needs slices");
  }
}

std::size_t SqlTransaction::get_buffer_limit() const {
  return get_statement_size() == StatementSize::kLarge ? kMaxLargeStatementBytes
                                                       : kMaxBufferedRowBytes;
}

bool SqlTransaction::needs_slices(const TableOperation& plan, std::size_t input_count) const {
  const SqlTable& table = *plan.target.table;
  const bool is_write = plan.kind != StatementKind::kSelect;
  if (slices_ && slices_->has_written(table)) {
    return true;
  }
  if (const auto target = std::ranges::find_if(write_targets_,
                                               [&](const WriteTarget& other) {
                                                 return is_write &&
                                                        other.table->get_name() == table.get_name();
                                               });
      target != write_targets_.end()) {
    return target->uses_slices;
  }
  if (get_statement_size() != StatementSize::kLarge || can_outlive_error_ ||
      table.get_schema().is_reference || has_written(*table.definition)) {
    return false;
  }
  // A range takes several rounds, and each write of its table is compared with it.
  return is_write || plan.access.is_in_one_partition() ||
         (input_count <= 1 && !plan.access.has_several_keys() &&
          plan.operation->operation.row_limit.is_empty() &&
          (!slices_ || slices_->get_range_count() < kMaxSlicedReadRangeCount));
}

SlicedTables* SqlTransaction::find_slices(const TableOperation& plan, std::size_t input_count) {
  const SqlTable& table = *plan.target.table;
  const bool uses_slices = needs_slices(plan, input_count);
  if (plan.kind != StatementKind::kSelect) {
    if (uses_slices && can_outlive_error_) {
      throw_unsupported("a write within a savepoint to a table that a large statement has written");
    }
    write_targets_.push_back({plan.target.table, uses_slices});
  }
  if (!uses_slices) {
    return nullptr;
  }
  if (!slices_) {
    slices_.emplace(cluster_, task_, start_time_, has_discarded_slices_);
  }
  if (slices_->has_written(table, statement_begin_.batch_count, query_begin_.batch_count) ||
      slices_->has_written(table, hidden_begin_.batch_count, hidden_end_.batch_count)) {
    throw_repeated_access();
  }
  add_used_table(plan.target.table);
  return &*slices_;
}

// A statement computes its writes before it sends them, so they would undo those of its functions.
void SqlTransaction::check_nested_writes(const SlicedTables::Batch& batch) {
  for (std::size_t index = 0; index < write_targets_.size(); ++index) {
    WriteTarget& target = write_targets_[index];
    if (target.table->get_name() != batch.table->get_name()) {
      continue;
    }
    if (index < outer_target_count_) {
      target.has_nested_write = true;
    } else if (target.has_nested_write && batch.changes_existing_rows) {
      throw_repeated_access();
    }
  }
}

void SqlTransaction::execute_batch(const SlicedTables::Batch& batch,
                                   SliceBatch::ResultVisitor visit) {
  if (batch.operations->get_operation_count() == 0) {
    return;
  }
  if (batch.has_write) {
    TESSDB_CHECK(!has_written(*batch.table->definition),
                 "table {} is written by slices and by a step", batch.table->get_name());
    check_nested_writes(batch);
    table_locks_.erase(get_table_conflict_key(*batch.table->definition));
    release_leases();
  }
  are_slices_validated_ = are_steps_validated_ = false;
  slices_.value().execute_batch(batch, visit);
}

// Each part is checked after the other's last request, so all results belong to one state.
void SqlTransaction::validate_sliced_results() {
  if (commit_epoch_ || slices_.value().has_failed()) {
    return;
  }
  if (!std::exchange(are_steps_validated_, true) && steps_.size() > 0) {
    if (Selection selection = steps_.select_observations(); !selection.empty()) {
      check_result(submit_steps(std::move(selection), Mode::kDryRun));
    }
  }
  if (!std::exchange(are_slices_validated_, true)) {
    slices_->validate_results();
  }
}

void SqlTransaction::commit_with_slices() {
  release_leases();
  slices_.value().prepare_commit();
  // A request without a written row needs an ID to be a write.
  const bool has_visible_id = id_.has_value();
  get_or_create_id();
  const Evaluation evaluation = submit_checked_steps(steps_.select_all_steps(), Mode::kCommit);
  if (!has_visible_id && evaluation.result.get_code() == ErrorCode::kConflict) {
    id_.reset();
    has_used_id_ = false;
  }
  check_result(evaluation);
  slices_->wait_until_applied();
}

void SqlTransaction::discard_statement_slices() {
  if (!can_discard_statement()) {
    throw SqlError(sqlstate::kSerializationFailure,
                   "a statement cannot start again after an earlier large statement");
  }
  // Otherwise the executor of an outer statement may use them.
  if (!statement_begin_.has_slices) {
    has_discarded_slices_ = !commit_epoch_;
    slices_.reset();
  }
}

}  // namespace tessdb::gateway

#include "gateway/executor/sliced_tables.h"

#include "gateway/executor/row_buffer.h"
#include "gateway/runtime/row_locks.h"
#include "security/crypto.h"

namespace tessdb::gateway {

SlicedTables::SlicedTables(ClusterContext& cluster, SessionTask& task, Timestamp start_time,
                           bool is_retry)
    : cluster_(cluster), task_(task) {
  cluster_.refresh_schema(task_);
  const SlicedTransaction::Options options{
      make_slice_owner(start_time, load_unaligned<std::uint64_t>(
                                       generate_random_bytes(sizeof(std::uint64_t)).data())),
      is_retry, kMaxLargeStatementBytes};
  transaction_ = get_or_throw(
      task_.wait_for_callback<Result<std::shared_ptr<SlicedTransaction>>>([&](auto callback) {
        SlicedTransaction::open(cluster_.client, options, std::move(callback));
      }));
}

SlicedTables::~SlicedTables() {
  if (!has_ended_) {
    transaction_->end([](const Status& /*status*/) {});
  }
}

const SliceBatch::ProgramPointer& SlicedTables::find_program(const Step& step) {
  if (step.operation == last_template_) {
    return last_program_;
  }
  cluster_.schema.check_current(*step.table);
  SliceBatch::ProgramPointer& program = programs_[step.operation->encoding];
  if (program == nullptr) {
    Program source;
    step.operation->append_to_program(source, 0);
    const auto compiled = SliceProgram::compile(source, transaction_->get_catalog());
    if (!compiled.is_ok()) {
      cluster_.refresh_schema(task_);
      cluster_.schema.check_current(*step.table);
    }
    program = get_or_throw(compiled);
  }
  if (encode_to_string(program->get_operation().table->schema.columns) !=
      encode_to_string(step.table->get_schema().columns)) {
    throw SqlError(sqlstate::kSerializationFailure, "the definition of table \"{}\" has changed",
                   step.table->get_real_name());
  }
  last_template_ = step.operation;
  return last_program_ = program;
}

void SlicedTables::add_step(Batch& batch, const Step& step) {
  task_.yield_if_due();
  SliceBatch& operations = *batch.operations;
  if (batch.table == nullptr) {
    batch.table = step.table;
  }
  if (step.deferred_error) {
    batch.deferred_errors.emplace(operations.get_operation_count(), step.deferred_error->error);
  }
  const OperationKind kind = step.operation->operation.kind;
  batch.has_write |= kind != OperationKind::kRead;
  batch.changes_existing_rows |= kind != OperationKind::kRead && kind != OperationKind::kInsert;
  // Unlike a refusal of the cluster, this leaves the slices usable for a plan without the index.
  if (step.is_range() && range_count_ + ++batch.range_count > kMaxSweepCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the number of ranges in a transaction with a large statement exceeds {}",
                   kMaxSweepCount);
  }
  parameters_.assign(step.values.begin(), step.values.end());
  throw_if_error(operations.add_operation(find_program(step), parameters_));
  check_buffer_size(operations.get_byte_count(), "a large statement", kMaxLargeStatementBytes);
}

void SlicedTables::check_usable() const {
  if (has_failed_) {
    throw SqlError(sqlstate::kSerializationFailure,
                   "an earlier error has discarded the writes of a large statement");
  }
}

template <typename Start>
Status SlicedTables::wait_for_call(Start start) {
  task_.check_interrupts();
  check_usable();
  has_failed_ = true;
  transaction_->set_timeout(task_.get_remaining_time());
  Status status = task_.wait_for_callback<Status>(start);
  has_failed_ = !transaction_->can_continue();
  return status;
}

void SlicedTables::execute_batch(const Batch& batch, SliceBatch::ResultVisitor visit) {
  const Table& table = *batch.table->definition;
  written_tables_.push_back(batch.has_write ? batch.table->get_name() : "");
  range_count_ += batch.range_count;
  last_write_end_ = batch.has_write ? written_tables_.size() : last_write_end_;
  if (batch.has_write && written_names_.insert(batch.table->get_name()).second) {
    cluster_.row_locks.wait_for_current_holders(get_table_conflict_key(table), task_);
  }
  const Status status = wait_for_call(
      [&](auto callback) { transaction_->execute_batch(batch.operations, std::move(callback)); });
  if (const auto deferred =
          batch.deferred_errors.find(batch.operations->get_failed_operation().value_or(SIZE_MAX));
      status.get_code() == ErrorCode::kDivisionByZero && deferred != batch.deferred_errors.end()) {
    throw SqlError(deferred->second);
  }
  throw_if_error(status);
  check_free_memory(batch.operations->get_byte_count());
  batch.operations->visit_results([&](std::size_t index, const OperationResult& result) {
    task_.yield_if_due();
    return visit(index, result);
  });
}

void SlicedTables::validate_results() {
  throw_if_error(
      wait_for_call([&](auto callback) { transaction_->validate_results(std::move(callback)); }));
}

void SlicedTables::prepare_commit() {
  throw_if_error(
      wait_for_call([&](auto callback) { transaction_->prepare_commit(std::move(callback)); }));
}

void SlicedTables::wait_until_applied() {
  has_ended_ = true;
  std::ignore = task_.wait_for_callback<Status>(
      [&](auto callback) { transaction_->end(std::move(callback)); },
      SessionTask::Interruptible::kNo);
}

bool SlicedTables::has_written(const SqlTable& table, std::size_t first_index,
                               std::size_t end_index) const {
  return std::ranges::any_of(
      std::span(written_tables_)
          .first(std::min(end_index, written_tables_.size()))
          .subspan(std::min({first_index, end_index, written_tables_.size()})),
      [&](const std::string& name) { return name == table.get_name(); });
}

}  // namespace tessdb::gateway

#include "gateway/executor/row_writer.h"

namespace tessdb::gateway {

RowWriter::RowWriter(const Query& query, const ExecutionContext& context, bool defers_rows,
                     bool is_second_attempt, RowSink sink)
    : query_(query),
      context_(context),
      sink_(sink),
      inputs_(query.row_width),
      deferred_rows_(query.row_width),
      // A transaction cannot start a request while it passes on the rows of another one.
      consume_([this, defers_rows](std::size_t /*input_index*/, RowView row) {
        if (defers_rows) {
          deferred_rows_.add_row(row);
          check_buffer_size(deferred_rows_.get_byte_count(),
                            "a statement with a subquery or a function",
                            context_.transaction.get_buffer_limit());
        } else {
          sink_(row);
        }
        return true;
      }),
      executor_(*query.write, context, inputs_, consume_) {
  const bool has_output_effect =
      std::ranges::any_of(query.output.values, &SqlExpression::has_effect);
  // A call interrupts an expression, so its flush must not evaluate another one.
  const bool evaluates_in_flush = query.write->has_gateway_checks() || has_output_effect;
  const bool prefers_pending_rows = query.hides_written_rows && !evaluates_in_flush;
  keeps_pending_rows_ = prefers_pending_rows != is_second_attempt && !executor_.uses_slices() &&
                        !query.has_dependent_output;
  flushes_each_row_ = query.writes_each_row && evaluates_in_flush && !keeps_pending_rows_;
  if (query.kind == StatementKind::kInsert) {
    inputs_.add_null_row();
  }
}

void RowWriter::add_input(RowView input) {
  if (query_.kind == StatementKind::kInsert) {
    return insert_rows(input);
  }
  inputs_.add_row(input);
  check_buffer_size(inputs_.get_byte_count(), "the write", context_.transaction.get_buffer_limit());
  executor_.add_keyed_steps(inputs_.size() - 1);
  finish_row();
}

void RowWriter::add_inputs(RowBuffer inputs) {
  // An attempt that fails later would use up values of sequences.
  context_.transaction.check_statement_size(inputs.size() * query_.inserted_rows.size());
  context_.evaluator.expect_rows(inputs.size() *
                                 std::max<std::size_t>(query_.inserted_rows.size(), 1));
  if (query_.kind == StatementKind::kInsert) {
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      insert_rows(inputs[index]);
    }
    return;
  }
  inputs_ = std::move(inputs);
  for (std::size_t index = 0; index < inputs_.size(); ++index) {
    executor_.add_keyed_steps(index);
    finish_row();
  }
}

void RowWriter::flush_slices(std::size_t byte_count) {
  if (executor_.uses_slices() && executor_.get_pending_bytes() >= byte_count) {
    flush_rows(SqlTransaction::Mode::kDryRun);
  }
}

void RowWriter::run_volatile_call(absl::FunctionRef<void()> call) {
  if (flushes_each_row_) {
    return call();
  }
  if (!keeps_pending_rows_) {
    executor_.flush_steps(SqlTransaction::Mode::kDryRun);
    return call();
  }
  const StepList& steps = context_.transaction.get_steps();
  const std::size_t first_index = steps.size();
  call();
  for (const Step& step : steps.get_steps_from(std::min(first_index, steps.size()))) {
    if (executor_.has_pending_dependency(step)) {
      throw RowVisibilityError(
          "a write whose subquery reads its table, and whose function accesses a row that it has "
          "written");
    }
  }
}

void RowWriter::finish_rows(SqlTransaction::Mode mode) {
  if (!executor_.has_added_step()) {
    query_.write->operation->check_constants(context_.evaluator);
  }
  flush_rows(mode);
}

void RowWriter::insert_rows(RowView input) {
  for (const ExpressionList& values : query_.inserted_rows) {
    executor_.add_insertion(input, values);
    finish_row();
  }
}

void RowWriter::finish_row() {
  if (flushes_each_row_) {
    executor_.flush_steps(SqlTransaction::Mode::kDryRun);
  }
  if (query_.writes_each_row) {
    pass_deferred_rows();
  }
}

void RowWriter::flush_rows(SqlTransaction::Mode mode) {
  executor_.flush_steps(mode);
  pass_deferred_rows();
}

void RowWriter::pass_deferred_rows() {
  if (deferred_rows_.size() == 0) {
    return;
  }
  const RowBuffer rows = std::exchange(deferred_rows_, RowBuffer(query_.row_width));
  for (std::size_t index = 0; index < rows.size(); ++index) {
    sink_(rows[index]);
    context_.task.yield_periodically();
  }
}

}  // namespace tessdb::gateway

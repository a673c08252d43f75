// The members of SqlSession that run COPY.

#include "gateway/routine/routine_runner.h"
#include "gateway/session/copy_inserter.h"
#include "gateway/session/sql_session.h"

namespace tessdb::gateway {
namespace {

// Each part of a load into a staged table commits by itself.
constexpr std::size_t kStagedBatchBytes = 8 * kMiB;

// The replacement checks it again; this saves a load that would fail.
bool is_table_empty(const SqlTable& table, ClusterContext& cluster, SessionTask& task) {
  std::vector<ScanQuery> queries(1);
  queries[0].program.scan(table.get_name());
  const auto cursor = cluster.call_client<ScanCursor>(task, &AsyncClient::open_scan_async, queries);
  for (ScanPage page; !page.is_last;) {
    page = cluster.call_client<ScanPage>(task, &AsyncClient::read_scan_page_async, cursor);
    if (page.rows.has_row()) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::string SqlSession::execute_copy(const Invocation& invocation) {
  cluster_.refresh_schema(task_);
  update_plan(invocation.statement);
  return fmt::format("COPY {}", invocation.statement.node["is_from"] ? copy_from_client(invocation)
                                                                     : copy_to_client(invocation));
}

std::uint64_t SqlSession::copy_from_client(const Invocation& invocation) {
  CopyFormat format(invocation.statement.node.get_list("options"));
  const auto check_writable = [this] { require_write_access(Role::kRestricted); };
  RoutineRunner(identity_.role, identity_.grants, check_writable)
      .check_access(*invocation.statement.plan);
  const std::vector<SqlType> types = invocation.statement.plan->parameter_types;
  invocation.channel.begin_copy_in(types.size());
  CopyReader reader(std::move(format), [&] {
    task_.check_interrupts();
    return invocation.channel.receive_copy_data();
  });
  // Only a staged table takes any number of rows.
  const auto can_stage = [&] {
    const Plan& plan = *invocation.statement.plan;
    return savepoints_.empty() &&
           (staged_tables_ ||
            (get_transaction().is_empty() && !get_transaction().has_id() && !plan.calls_routines &&
             is_table_empty(*plan.tables[0], cluster_, task_)));
  };
  if (reader.can_rewind() || !can_stage()) {
    const std::size_t line_count = reader.count_lines();
    std::exception_ptr failure;
    try {
      return run_with_retries(
          invocation, [](RowView /*row*/) {},
          [&](const Plan& plan, const ExecutionContext& context, RowSink /*sink*/) {
            // An attempt that fails later would use up values of sequences.
            const auto size_guard = context.transaction.set_statement_size(StatementSize::kBounded);
            context.transaction.check_statement_size(line_count);
            reader.rewind();
            return CopyInserter(plan, reader, get_format_context(), identity_.role,
                                identity_.grants)
                .insert_records(context, SIZE_MAX);
          },
          reader.can_rewind());
    } catch (const SqlError& error) {
      if (error.code != sqlstate::kProgramLimitExceeded) {
        throw;
      }
      failure = std::make_exception_ptr(SqlError(error).with_hint(
          "Split the data, TRUNCATE the table in the same transaction, or use `tessdb import`."));
    }
    if (reader.can_rewind() && savepoints_.empty()) {
      get_transaction().discard_statement();
    }
    if (!reader.can_rewind() || !can_stage()) {
      std::rethrow_exception(failure);
    }
  }
  reader.rewind();
  return load_in_batches(invocation, reader);
}

std::uint64_t SqlSession::load_in_batches(const Invocation& invocation, CopyReader& reader) {
  const SqlTablePointer table = invocation.statement.plan->tables[0];
  const bool is_staged = staged_tables_.has_value();
  StagedTables& staged_tables =
      begin_staging(invocation, "a COPY beyond the limits of a transaction");
  if (!is_staged) {
    staged_tables.stage_table(*table, true);
    update_plan(invocation.statement);
  }
  CopyInserter inserter(*invocation.statement.plan, reader, get_format_context(), identity_.role,
                        identity_.grants);
  ExpressionEvaluator evaluator(*this, {});
  SqlTransaction batch(cluster_, task_);
  const auto size_guard = batch.set_statement_size(StatementSize::kLarge);
  // A reference table has no slices.
  const std::size_t byte_limit = table->get_schema().is_reference ? 1 : kStagedBatchBytes;
  std::uint64_t row_count = 0;
  for (std::uint64_t batch_size = 1; batch_size > 0; row_count += batch_size) {
    staged_tables.run_batch(batch, [&] {
      batch_size = inserter.insert_records({cluster_, task_, batch, evaluator, true}, byte_limit);
    });
  }
  return row_count;
}

std::uint64_t SqlSession::copy_to_client(const Invocation& invocation) {
  const CopyFormat format(invocation.statement.node.get_list("options"));
  if (!invocation.statement.plan->get_main_query().returns_rows) {
    throw_unsupported("COPY of a statement without RETURNING");
  }
  Buffer record;
  const auto send_record = [&](const std::vector<OutputColumn>& types, RowView row) {
    record.clear();
    format.append_record(record, types, row, get_format_context());
    invocation.channel.send_copy_data(record.get_view());
  };
  const std::vector<OutputColumn> columns =
      invocation.statement.plan->get_main_query().output.columns;
  invocation.channel.begin_copy_out(columns.size());
  if (format.has_header()) {
    std::vector<ValueView> names(columns.size());
    std::transform(columns.begin(), columns.end(), names.begin(), std::mem_fn(&OutputColumn::name));
    send_record(std::vector<OutputColumn>(columns.size(), {"", SqlTypeId::kText}), names);
  }
  const std::uint64_t row_count = run_with_retries(
      invocation, [&](RowView row) { send_record(columns, row); },
      [&](const Plan& plan, const ExecutionContext& context, RowSink sink) {
        if (plan.get_main_query().output.columns != columns) {
          throw_unsupported("a change of the table's columns during COPY");
        }
        if (!plan.parameter_types.empty()) {
          throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter $1");
        }
        return execute_plan(plan, context, sink);
      });
  invocation.channel.finish_copy_out();
  return row_count;
}

}  // namespace tessdb::gateway

// The members of SqlSession that run COPY.

#include "gateway/protocol/copy_format.h"
#include "gateway/session/sql_session.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

std::vector<Value> parse_fields(const CopyFormat::Fields& fields, const std::vector<SqlType>& types,
                                const TimeContext& time) {
  if (fields.size() != types.size()) {
    throw SqlError(sqlstate::kBadCopyFileFormat, "the record has {} fields; expected {}",
                   fields.size(), types.size());
  }
  std::vector<Value> values(fields.size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (fields[index]) {
      values[index] = parse_text_value(types[index], *fields[index], time);
    }
  }
  return values;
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
  require_write_access(Role::kWrite);
  const std::string data =
      invocation.channel.receive_copy_data(invocation.statement.plan->parameter_types.size());
  const auto insert_records = [&](const Plan& plan, const ExecutionContext& context,
                                  RowSink /*sink*/) {
    std::string_view input = data;
    std::size_t record_number = format.has_header() && format.consume_record(input);
    std::vector<Value> values;
    return execute_insertions(plan, context, [&] {
      try {
        ++record_number;
        const auto fields = format.consume_record(input);
        if (fields) {
          values = parse_fields(*fields, plan.parameter_types, get_time_context());
          context.evaluator.set_parameters(values);
        }
        return fields.has_value();
      } catch (SqlError& error) {
        error.detail = fmt::format("In record {} of the COPY data.", record_number);
        throw;
      }
    });
  };
  return run_with_retries(
      invocation, [](std::span<const ValueView> /*row*/) {}, insert_records);
}

std::uint64_t SqlSession::copy_to_client(const Invocation& invocation) {
  const CopyFormat format(invocation.statement.node.get_list("options"));
  if (!invocation.statement.plan->get_main_query().returns_rows) {
    throw_unsupported("COPY of a statement without RETURNING");
  }
  Buffer record;
  const auto send_record = [&](std::span<const ValueView> row) {
    record.clear();
    format.append_record(record, invocation.statement.plan->get_main_query().output.columns, row,
                         settings_.get_time_zone());
    invocation.channel.send_copy_data(record.get_view());
  };
  const std::vector<OutputColumn> columns =
      invocation.statement.plan->get_main_query().output.columns;
  invocation.channel.begin_copy_out(columns.size());
  if (format.has_header()) {
    std::vector<ValueView> names(columns.size());
    std::transform(columns.begin(), columns.end(), names.begin(), std::mem_fn(&OutputColumn::name));
    send_record(names);
  }
  const std::uint64_t row_count = run_with_retries(
      invocation, send_record,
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

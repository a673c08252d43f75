#include "gateway/runtime/cluster_context.h"

namespace tessdb::gateway {

void ClusterContext::refresh_schema(SessionTask& task) {
  schema.update_tables(call_client<SchemaSnapshot>(task, &AsyncClient::get_schema_async));
}

void ClusterContext::wait_until_durable(SessionTask& task, Epoch epoch) {
  throw_if_error(task.wait_for_callback<Status>(
      [&](auto callback) { client.wait_until_durable_async(epoch, std::move(callback)); }));
}

Epoch ClusterContext::confirm_schema(SessionTask& task) {
  TransactionOptions options;
  options.timeout = task.get_remaining_time();
  options.schema_version = schema.get_version();
  const auto result = task.wait_for_callback<TransactionResult>([&](auto callback) {
    client.execute_async(PreparedTransaction(), {}, options, std::move(callback));
  });
  result.get_code() == ErrorCode::kSchemaChanged ? refresh_schema(task)
                                                 : throw_if_error(result.get_status());
  return result.is_ok() ? result.get_epoch() : Epoch();
}

}  // namespace tessdb::gateway

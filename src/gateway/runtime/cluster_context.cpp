#include "gateway/runtime/cluster_context.h"

namespace tessdb::gateway {

void ClusterContext::refresh_schema(SessionTask& task) {
  const auto snapshot = call_client<SchemaSnapshot>(task, &AsyncClient::get_schema_async);
  schema.update_tables(snapshot.version, snapshot.tables);
}

}  // namespace tessdb::gateway

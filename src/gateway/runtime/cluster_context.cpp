#include "gateway/runtime/cluster_context.h"

namespace tessdb::gateway {

void ClusterContext::refresh_schema(SessionTask& task) {
  schema.update_tables(call_client<SchemaSnapshot>(task, &AsyncClient::get_schema_async));
}

}  // namespace tessdb::gateway

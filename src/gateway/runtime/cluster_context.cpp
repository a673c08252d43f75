#include "gateway/runtime/cluster_context.h"

namespace tessdb::gateway {

std::uint16_t WriteFrequencySketch::record_write(std::uint64_t key_hash) {
  if (++write_count_ % (2 * counts_.size()) == 0) {
    for (std::uint16_t& count : counts_) {
      count /= 2;
    }
  }
  return ++counts_[key_hash % counts_.size()];
}

void ClusterContext::refresh_schema(SessionTask& task) {
  const auto snapshot = call_client<SchemaSnapshot>(task, &AsyncClient::get_schema_async);
  schema.update_tables(snapshot.version, snapshot.tables);
}

}  // namespace tessdb::gateway

#include "client/schema_changer.h"

#include "client/client_components.h"
#include "client/index_builder.h"

namespace tessdb {

void SchemaChanger::submit_change(AsyncClient& client, ChangeRequest request,
                                  TransactionCallback callback, std::uint64_t id_owner) {
  if (auto* creation = std::get_if<CreateTable>(&request.change)) {
    creation->sequence_hash_seed = hash_partition_key(creation->schema.name);
  }
  client.post([&client, request = std::move(request), callback = std::move(callback),
               id_owner](ClientComponents& components) {
    if (const auto* creation = std::get_if<CreateIndex>(&request.change)) {
      build_index(client, components, request, creation->table, creation->index.name, callback);
    } else if (const auto* addition = std::get_if<AddUniqueKey>(&request.change)) {
      build_index(client, components, request, addition->table, addition->key.name, callback);
    } else {
      components.schema_changes.emplace_back(components).start(request, callback, id_owner);
    }
  });
}

void SchemaChanger::allow_staged_tables(AsyncClient& client) {
  client.post([](ClientComponents& components) { components.catalog.allow_staged_tables(); });
}

void SchemaChanger::delay_schema_changes(AsyncClient& client, Duration age) {
  client.post(
      [age](ClientComponents& components) { components.catalog.delay_schema_changes(age); });
}

}  // namespace tessdb

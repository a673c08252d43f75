#pragma once

#include "engine/program/change_request.h"
#include "tessdb/async_client.h"

namespace tessdb {

// Submits any schema change for the gateway and the data tools. While the cluster's active version
// is below 6, the ChangeOptions are not sent.
class SchemaChanger {
 public:
  // CreateIndex and AddUniqueKey complete once they are built, and the options apply to their
  // start. See TransactionOptions for `id_owner`.
  static void submit_change(AsyncClient& client, ChangeRequest request,
                            TransactionCallback callback, std::uint64_t id_owner = 0);
  // Lets the programs and scans of `client` use staged tables, from its next schema change on.
  static void allow_staged_tables(AsyncClient& client);
  // As in CatalogCache.
  static void delay_schema_changes(AsyncClient& client, Duration age);
};

}  // namespace tessdb

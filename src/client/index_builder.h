#pragma once

#include <string>

#include "engine/program/change_request.h"
#include "tessdb/async_client.h"

namespace tessdb {

// Adds an index or a unique key while writes continue: commits `start`, after which writes maintain
// it, waits until it covers the older rows, and commits FinishIndex. If it cannot be built, it is
// dropped again. Its change is a CreateIndex or an AddUniqueKey of `name` in `table`.
void build_index(AsyncClient& client, ClientComponents& components, ChangeRequest start,
                 std::string table, std::string name, TransactionCallback callback);

}  // namespace tessdb

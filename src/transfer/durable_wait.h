#pragma once

#include "common/time.h"
#include "tessdb/client.h"

namespace tessdb::transfer {

// Like Client::wait_until_durable, but a short outage does not fail a transfer that has finished.
Status wait_for_durable_epoch(Client& client, Epoch epoch);

}  // namespace tessdb::transfer

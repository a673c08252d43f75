#pragma once

#include "common/config.h"
#include "tessdb/client.h"

namespace tessdb {

// Like Client::connect, but ignores network.other_site_addresses.
Result<std::unique_ptr<Client>> connect_to_own_site(const ClusterConfig& config,
                                                    const ClientOptions& options = {});

}  // namespace tessdb

#pragma once

#include "protocol/site.h"
#include "tessdb/status.h"

namespace tessdb {

// Accepts "HOST:PORT" and "[IPV6_ADDRESS]:PORT".
Result<SiteAddress> parse_site_address(std::string_view text);

// Parses the value of network.other_site_addresses.
Result<std::vector<SiteAddress>> parse_site_addresses(std::string_view text);

}  // namespace tessdb

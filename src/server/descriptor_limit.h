#pragma once

#include "common/config.h"

namespace tessdb {

std::size_t get_descriptor_limit();

// Raises the soft limit on open descriptors to the hard limit and grows the kernel's descriptor
// table. Call before starting threads: afterwards, each growth of the table waits for an RCU grace
// period, which stalls the accepting worker for milliseconds.
void reserve_descriptors();

// Returns the network settings with connection limits that leave enough of `descriptor_limit` for
// files and for the connections between nodes.
NetworkSettings fit_connection_limits(const ClusterConfig& config, std::size_t descriptor_limit);

}  // namespace tessdb

#pragma once

// Release 0.1.0 stored char values with their trailing spaces, and no later release recorded which
// tables have such rows. The migration trims them with ordinary transactions, and then sets
// Table::has_trimmed_chars. It keeps no state of its own, so any node can repeat it at any point,
// also beside another one.

#include "server/actor_host.h"

namespace tessdb {

// Migrates all tables whenever `host` requests it, as a client with the cluster key.
[[noreturn]] void serve_char_migrations(const ClusterConfig& config, ActorHost& host);

}  // namespace tessdb

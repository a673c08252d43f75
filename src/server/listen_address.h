#pragma once

#include <csignal>
#include <string>

namespace tessdb {

// Waits, for at most 30 s, until the name `host` resolves to an address of this machine. A
// container platform publishes that record only after the start. Returns false if one of
// `stop_signals`, which are blocked, has arrived.
bool wait_for_own_address(const std::string& host, const sigset_t& stop_signals);

}  // namespace tessdb

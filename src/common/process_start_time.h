#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace tessdb {

// Returns the start of the process /proc/`name` in clock ticks since the boot, or std::nullopt if
// all its threads have exited. `name` is a pid or "self". The value tells a process from others
// with the same pid: later ones, and those of other PID namespaces or hosts.
std::optional<std::uint64_t> read_process_start_time(std::string_view name);

}  // namespace tessdb

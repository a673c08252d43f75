#pragma once

#include <span>

namespace tessdb {

// Replaces the process by a new run of its command line, with the same process ID, on `cpus`. Ends
// it with an error if that fails.
[[noreturn]] void restart_process(std::span<const int> cpus);

}  // namespace tessdb

#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "tessdb/status.h"

namespace tessdb {

// Runs this program with `arguments` in a new session, so that it outlives the caller's terminal.
// Its output is appended to `log_path`. It runs only on `cpus`, unless that is empty.
Result<pid_t> spawn_daemon(std::vector<std::string> arguments, const std::string& log_path,
                           const std::vector<int>& cpus);

// Returns the CPUs on which the calling thread may run, in ascending order.
std::vector<int> list_allowed_cpus();

// Returns false for a process that has exited, even if its parent has not reaped it.
bool is_process_running(pid_t pid);

}  // namespace tessdb

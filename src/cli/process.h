#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "tessdb/status.h"

namespace tessdb {

// Runs this program with `arguments` in a new session, so that it outlives the caller's terminal.
// Its output is appended to `log_path`.
Result<pid_t> spawn_daemon(std::vector<std::string> arguments, const std::string& log_path);

// Returns false if the child `pid` has exited. It does not reap the child, so `pid` stays valid.
bool is_child_running(pid_t pid);

// Returns true if a process holds the lock of the data directory `path`.
bool is_data_directory_locked(const std::string& path);

}  // namespace tessdb

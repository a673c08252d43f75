#pragma once

#include <string>

namespace tessdb {

// Opens /dev/null for each closed standard descriptor, so that no file or socket gets its number
// and receives log lines. Call before anything is opened.
void reserve_standard_descriptors();

// Makes the default logger write to standard error from its own thread. If that blocks or its
// reader has gone, the oldest queued messages are dropped and no other thread waits.
void start_logging(const std::string& process_name);

// Returns once the queued messages are written, or after a timeout.
void wait_until_logged();

// Ends the process after wait_until_logged. Runs no destructor,
// because a thread may be blocked on a disk or on standard error.
[[noreturn]] void exit_after_logging(int exit_code);

}  // namespace tessdb

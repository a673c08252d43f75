#pragma once

#include <sys/types.h>

#include <optional>

#include "common/time.h"

namespace tessdb {

// Returns the CPU time of a thread of this process, as of its last scheduler tick. Unlike a
// CPU-time clock, the value does not advance while a hypervisor has preempted the thread's core.
// Returns std::nullopt if the thread is stopped or does not exist.
std::optional<Duration> read_thread_cpu_time(pid_t thread_id);

}  // namespace tessdb

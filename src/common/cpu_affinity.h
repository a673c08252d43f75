#pragma once

#include <span>
#include <vector>

namespace tessdb {

// Returns the CPUs on which the calling thread may run, in ascending order.
std::vector<int> list_allowed_cpus();

// Restricts the calling thread, and the threads that it starts later, to `cpus`. It has no effect
// if `cpus` is empty or the kernel refuses.
void set_allowed_cpus(std::span<const int> cpus);

}  // namespace tessdb

#pragma once

// Bounds the memory that a session allocates between two waits, by the allocator's own count. This
// covers every structure, such as a plan, whereas each buffer that outlives a wait has its own
// limit.

#include <cstdint>

namespace tessdb::gateway {

// Returns the net bytes that this thread has allocated since set_memory_growth, plus its argument.
std::int64_t get_memory_growth();
void set_memory_growth(std::int64_t byte_count);
// Throws 54000 if the growth exceeds its limit, and 53200 if it exceeds the free memory.
void check_memory_growth();
// Makes the allocator return its free pages to the kernel now.
void release_unused_pages();

}  // namespace tessdb::gateway

#pragma once

// Bounds the memory of all sessions together, by the kernel's count of the resident memory. No
// structure of a session may be larger than what is still free. So the largest sessions are refused
// first, and small statements continue. Thread-safe.

#include <cstdint>

namespace tessdb::gateway {

// Until it is called, before other threads start, there is no limit.
void set_available_memory(std::uint64_t byte_count);
// Measures the free memory, which takes a system call.
void update_free_memory();
// Returns the size of the largest structure that a session may have, by the last measurement.
std::uint64_t get_free_memory();
// Returns true if a session may have a structure of `byte_count` bytes now.
bool has_free_memory(std::uint64_t byte_count);
// Throws 53200 if a session may not have a structure of `byte_count` bytes now.
void check_free_memory(std::uint64_t byte_count);
// Returns true if even a new session would take too much.
bool is_memory_exhausted();
// Applies to this thread, and also to the limits of buffers. A statement must not fail after its
// commit.
void set_free_memory_checks(bool is_enabled);
bool has_free_memory_checks();

}  // namespace tessdb::gateway

#pragma once

#include <cstdint>

namespace tessdb {

// Lies in a mapped file. While it is armed, the kernel changes it when the process ends, also by
// SIGKILL: it is a robust futex. So a copy that was taken before that end is recognizable.
// Memory of zeros holds a mark that is not armed. All functions are thread-safe.
struct ExitMark {
  void* next = nullptr;  // The node of the kernel's list.
  std::uint32_t owner_thread = 0;
  std::uint32_t owner_process = 0;  // Random, because the IDs of the kernel repeat in containers.
};

// Has no effect if the page of `mark` cannot be locked in memory, or the kernel's list is full.
// Call disarm_exit_mark before `mark` is unmapped.
void arm_exit_mark(ExitMark& mark);
// Has no effect unless `mark` was armed at this address.
void disarm_exit_mark(ExitMark& mark);

// Returns true if `mark` is as it was while another process ran.
bool is_armed_by_other_process(const ExitMark& mark);

}  // namespace tessdb

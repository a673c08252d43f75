#pragma once

// Bounds recursion by the free stack of the current fiber. Limits on the depth of one expression or
// statement are not enough, because calls and subqueries multiply them.

#include <cstdint>

#include "gateway/sql_error.h"

namespace tessdb::gateway {

// Enough for a recursion without checks over one expression, also with a sanitizer's frames.
inline constexpr std::size_t kReservedStackSize = 2 << 20;

// The lowest address of the running fiber's stack. It is 0 outside a fiber, where no check fails.
inline constinit thread_local std::uintptr_t fiber_stack_bottom = 0;

[[noreturn, gnu::noinline]] inline void throw_stack_depth_error() {
  throw SqlError(sqlstate::kStatementTooComplex, "stack depth limit exceeded");
}

// Throws 54001 unless `byte_count` bytes of the stack are free.
inline void check_stack_space(std::size_t byte_count = kReservedStackSize) {
  if (reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) - fiber_stack_bottom <
      byte_count) {
    throw_stack_depth_error();
  }
}

}  // namespace tessdb::gateway

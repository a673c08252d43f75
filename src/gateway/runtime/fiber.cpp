#include "gateway/runtime/fiber.h"

#include <sanitizer/asan_interface.h>
#include <sanitizer/common_interface_defs.h>
#include <sanitizer/tsan_interface.h>

#include <algorithm>
#include <boost/context/protected_fixedsize_stack.hpp>

#include "common/errors.h"
#include "gateway/stack_space.h"

// These are null unless the program is linked with their sanitizer.
#pragma weak __tsan_create_fiber
#pragma weak __tsan_destroy_fiber
#pragma weak __tsan_get_current_fiber
#pragma weak __tsan_switch_to_fiber
#pragma weak __sanitizer_start_switch_fiber
#pragma weak __sanitizer_finish_switch_fiber

namespace tessdb::gateway {
namespace {

void start_switch(void** saved_state, const void* bottom, std::size_t size) {
  if (&__sanitizer_start_switch_fiber != nullptr) {
    __sanitizer_start_switch_fiber(saved_state, bottom, size);
  }
}

void finish_switch(void* saved_state, const void*& previous_bottom, std::size_t& previous_size) {
  if (&__sanitizer_finish_switch_fiber != nullptr) {
    __sanitizer_finish_switch_fiber(saved_state, &previous_bottom, &previous_size);
  }
}

// A fiber's first frames never return, so AddressSanitizer keeps their variables poisoned. It would
// report a later access to another stack that is mapped at those addresses.
struct StackDeallocator {
  static void deallocate(boost::context::stack_context& stack) {
    constexpr std::size_t kFirstFramesSize = 16384;
    const std::size_t size = std::min(stack.size, kFirstFramesSize);
    ASAN_UNPOISON_MEMORY_REGION(static_cast<char*>(stack.sp) - size, size);
    boost::context::protected_fixedsize_stack().deallocate(stack);
  }
};

}  // namespace

Fiber::Fiber(std::size_t stack_size, std::function<void()> body)
    : body_(std::move(body)),
      unused_stack_(boost::context::protected_fixedsize_stack(stack_size).allocate()) {}

void Fiber::create_context() {
  const boost::context::stack_context stack = std::exchange(unused_stack_, {});
  other_stack_ = {static_cast<char*>(stack.sp) - stack.size, stack.size};
  stack_bottom_ = reinterpret_cast<std::uintptr_t>(other_stack_.bottom);
  context_ = {std::allocator_arg, boost::context::preallocated(stack.sp, stack.size, stack),
              StackDeallocator(), [this](boost::context::fiber&& caller) {
                finish_switch(nullptr, other_stack_.bottom, other_stack_.size);
                context_ = std::move(caller);
                body_();
                is_finished_ = true;
                start_switch(nullptr, other_stack_.bottom, other_stack_.size);
                return std::move(context_);
              }};
}

Fiber::~Fiber() {
  if (unused_stack_.sp != nullptr) {
    boost::context::protected_fixedsize_stack().deallocate(unused_stack_);
  } else {
    TESSDB_CHECK(is_finished_);
  }
}

void Fiber::resume() {
  TESSDB_CHECK(!is_finished_);
  if (unused_stack_.sp != nullptr) {
    create_context();
  }
  const std::uintptr_t caller_stack_bottom = std::exchange(fiber_stack_bottom, stack_bottom_);
  switch_context();
  fiber_stack_bottom = caller_stack_bottom;
}

void Fiber::suspend() { switch_context(); }

// ThreadSanitizer tracks calls, so none may lie between its switch and the real one.
[[gnu::flatten]] void Fiber::switch_context() {
  void* saved_state = nullptr;
  start_switch(&saved_state, other_stack_.bottom, other_stack_.size);
  if (&__tsan_switch_to_fiber != nullptr) {
    void* target = std::exchange(other_tsan_fiber_, __tsan_get_current_fiber());
    __tsan_switch_to_fiber(target != nullptr ? target : __tsan_create_fiber(0), 0);
  }
  context_ = std::move(context_).resume();
  finish_switch(saved_state, other_stack_.bottom, other_stack_.size);
  if (is_finished_ && other_tsan_fiber_ != nullptr) {
    void* finished_fiber = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(other_tsan_fiber_, 0);
    __tsan_destroy_fiber(finished_fiber);
  }
}

}  // namespace tessdb::gateway

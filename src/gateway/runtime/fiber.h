#pragma once

#include <boost/context/fiber.hpp>
#include <functional>

namespace tessdb::gateway {

// A function with its own stack, on one thread. It must not be suspended inside a catch block,
// because the C++ runtime keeps the caught exceptions for each thread.
class Fiber {
 public:
  // `body` must not throw. The stack has a guard page, and only its used pages are resident.
  Fiber(std::size_t stack_size, std::function<void()> body);
  Fiber(const Fiber&) = delete;
  // Precondition: `body` has not started, or has returned.
  ~Fiber();

  // Runs `body` until it calls suspend or returns.
  void resume();
  void suspend();
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  struct StackBounds {
    const void* bottom = nullptr;
    std::size_t size = 0;
  };

  void create_context();
  // Switches to `context_`, and tells the sanitizers about it.
  void switch_context();

  std::function<void()> body_;
  boost::context::stack_context unused_stack_;  // Until the first resume gives it to `context_`.
  boost::context::fiber context_;               // The side that is not running.
  std::uintptr_t stack_bottom_ = 0;
  StackBounds other_stack_;
  void* other_tsan_fiber_ = nullptr;
  bool is_finished_ = false;
};

}  // namespace tessdb::gateway

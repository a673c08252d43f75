#include "server/logging.h"

#include <fcntl.h>
#include <spdlog/async.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "io/poller.h"

// Defined only in a build that records a profile.
extern "C" [[gnu::weak]] void __gcov_dump();  // NOLINT(bugprone-reserved-identifier)

namespace tessdb {

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) {
      // The access mode is the opposite of the descriptor's use, except for the log, so that the
      // lost input or result is an error.
      open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY);
    }
  }
}

void start_logging(const std::string& process_name) {
  constexpr std::size_t kQueueCapacity = 2048;
  std::signal(SIGPIPE, SIG_IGN);
  // The logging thread must not take a signal that the main thread waits for.
  sigset_t all_signals;
  sigset_t blocked_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &blocked_signals);
  spdlog::init_thread_pool(kQueueCapacity, 1);
  pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(process_name));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l [%n] %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
}

void wait_until_logged() {
  constexpr Duration kTimeout = 2s;
  // The queue is ordered, so the messages are written once this flush request has left it.
  spdlog::default_logger()->flush();
  const TimePoint deadline = read_clock() + kTimeout;
  while (spdlog::thread_pool() && spdlog::thread_pool()->queue_size() != 0 &&
         read_clock() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
}

void exit_after_logging(int exit_code) {
  wait_until_logged();
  if (__gcov_dump != nullptr) {
    __gcov_dump();
  }
  std::_Exit(exit_code);
}

}  // namespace tessdb

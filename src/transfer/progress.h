#pragma once

#include <fmt/core.h>

#include <string>

#include "common/time.h"

namespace tessdb::transfer {

// Prints a row count and its rate to standard error, at most once a second.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(std::string activity, bool is_silent = false)
      : activity_(std::move(activity)), is_silent_(is_silent) {}

  void add_rows(std::uint64_t count) {
    row_count_ += count;
    const TimePoint now = std::chrono::steady_clock::now();
    if (!is_silent_ && now - print_time_ >= 1s) {
      print_time_ = now;
      fmt::print(stderr, "{}: {} rows, {:.0f} rows/s\n", activity_, row_count_,
                 row_count_ / std::chrono::duration<double>(now - start_time_).count());
    }
  }

 private:
  std::string activity_;
  bool is_silent_;
  std::uint64_t row_count_ = 0;
  TimePoint start_time_ = std::chrono::steady_clock::now();
  TimePoint print_time_ = start_time_;
};

}  // namespace tessdb::transfer

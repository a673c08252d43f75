#pragma once

#include <chrono>

namespace tessdb {

using namespace std::chrono_literals;

// Monotonic time. Protocol code receives it as an argument and never reads a clock. Time points of
// different processes are not comparable, so messages carry durations.
using TimePoint = std::chrono::steady_clock::time_point;
using Duration = std::chrono::nanoseconds;

inline constexpr TimePoint kNever = TimePoint::max();

}  // namespace tessdb

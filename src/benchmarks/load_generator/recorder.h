#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "benchmarks/load_generator/latency_histogram.h"
#include "common/ids.h"

namespace tessdb::bench {

// A transaction is late if it takes longer than this or fails.
inline constexpr Duration kLateThreshold = 5ms;

enum class Verdict : std::uint8_t { kRightAnswer, kWrongAnswer, kError, kUnknownOutcome };

// The groups that a transaction touches. Elements may repeat.
using TouchedGroups = std::array<std::uint16_t, 4>;

struct GroupCounts {
  std::uint64_t count = 0;
  std::uint64_t late_count = 0;
};

struct Statistics {
  // Has one sample for each transaction. That of a failed one is above kLateThreshold.
  LatencyHistogram latency;
  std::uint64_t completed_count = 0;
  std::uint64_t error_count = 0;  // Includes unknown outcomes.
  std::uint64_t unknown_count = 0;
  std::uint64_t wrong_answer_count = 0;
  std::uint64_t late_count = 0;
  Duration max_completed_latency{};
  Duration max_error_latency{};
  Epoch commit_epoch;  // The highest of the acknowledged writes. Set only for intervals.
  std::map<std::uint16_t, GroupCounts> by_group;  // Of the transactions that name their groups.

  void record_transaction(Duration transaction_latency, Verdict verdict,
                          std::optional<TouchedGroups> groups = {});
  void merge_statistics(const Statistics& other);
};

// The errors or wrong answers of one kind.
struct FailureSummary {
  std::uint64_t count = 0;
  std::string first_message;
};

struct RunStatistics {
  std::vector<Statistics> by_type;  // Of the transactions that were scheduled after the warm-up.
  Statistics warm_up;
  Statistics dropped;  // Transactions that the generator did not start, or stopped waiting for.
  LatencyHistogram durable_latency;  // From acknowledgement to durability, of sampled commits.
  LatencyHistogram send_delay;       // From the scheduled to the actual start, of sampled arrivals.
  TimePoint last_completion_time;
  std::map<std::string, FailureSummary, std::less<>> failures;  // By kind.

  void merge_statistics(const RunStatistics& other);
};

// Merges the statistics of all threads for consecutive intervals of completion time. Thread-safe.
class IntervalCollector {
 public:
  IntervalCollector(std::size_t thread_count, TimePoint start_time, Duration interval)
      : start_time_(start_time), interval_(interval), open_interval_ends_(thread_count) {}

  // Returns the end of the interval that contains `time`. Precondition: time >= start_time.
  [[nodiscard]] TimePoint get_interval_end(TimePoint time) const {
    return time + interval_ - (time - start_time_) % interval_;
  }

  // Adds a thread's part of the interval that ends at `end_time`. The thread will add nothing more
  // to intervals that end before `next_end_time`.
  void add_statistics(std::size_t thread_index, TimePoint end_time, const Statistics& statistics,
                      TimePoint next_end_time);

  // Removes the intervals that all threads have passed, and returns them by end time.
  std::map<TimePoint, Statistics> take_complete_intervals();

 private:
  const TimePoint start_time_;
  const Duration interval_;
  std::mutex mutex_;
  std::vector<TimePoint> open_interval_ends_;
  std::map<TimePoint, Statistics> intervals_;
};

// Records the transactions of one thread.
class Recorder {
 public:
  Recorder(std::size_t type_count, TimePoint start_time, TimePoint measurement_start_time,
           IntervalCollector& collector, std::size_t thread_index);

  void record_transaction(std::size_t type_index, TimePoint scheduled_time, TimePoint now,
                          Verdict verdict, std::optional<TouchedGroups> groups = {});
  void record_dropped_transaction(Duration age, Verdict verdict);
  void record_durable_latency(Duration latency) { run_.durable_latency.record_latency(latency); }
  void record_commit_epoch(Epoch epoch) {
    interval_.commit_epoch = std::max(interval_.commit_epoch, epoch);
  }
  void record_send_delay(TimePoint scheduled_time, TimePoint now);
  void record_failure(std::string_view kind, std::string_view message);

  // Passes the current interval to the collector if it has ended.
  void advance_time(TimePoint now);

  // Passes the last interval to the collector. No call may follow.
  RunStatistics finish_run();

 private:
  const TimePoint measurement_start_time_;
  IntervalCollector& collector_;
  const std::size_t thread_index_;
  TimePoint interval_end_time_;
  Statistics interval_;
  RunStatistics run_;
};

}  // namespace tessdb::bench

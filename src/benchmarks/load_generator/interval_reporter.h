#pragma once

#include <fstream>

#include "benchmarks/load_generator/recorder.h"
#include "tessdb/status.h"

namespace tessdb::bench {

// Writes each interval to a file as a JSON line, and prints a progress line each second.
class IntervalReporter {
 public:
  IntervalReporter(TimePoint start_time, TimePoint measurement_start_time);

  // Does nothing if `path` is empty.
  Status open_file(const std::string& path);

  // `intervals` maps end times, later than those of the previous call, to statistics.
  void report_intervals(const std::map<TimePoint, Statistics>& intervals);

 private:
  void write_interval(TimePoint end_time, const Statistics& statistics);
  void print_progress(TimePoint end_time);

  const TimePoint measurement_start_time_;
  const Duration unix_time_offset_;
  std::ofstream file_;
  TimePoint progress_start_time_;
  Statistics progress_;
};

}  // namespace tessdb::bench

#include "benchmarks/load_generator/interval_reporter.h"

#include "benchmarks/load_generator/report.h"
#include "common/file_descriptor.h"

namespace tessdb::bench {

IntervalReporter::IntervalReporter(TimePoint start_time, TimePoint measurement_start_time)
    : measurement_start_time_(measurement_start_time),
      unix_time_offset_(get_wall_clock_offset()),
      progress_start_time_(start_time) {}

Status IntervalReporter::open_file(const std::string& path) {
  if (!path.empty()) {
    file_.open(path);
  }
  return file_ ? Status() : make_system_error("write", path);
}

void IntervalReporter::report_intervals(const std::map<TimePoint, Statistics>& intervals) {
  for (const auto& [end_time, statistics] : intervals) {
    if (file_.is_open()) {
      write_interval(end_time, statistics);
    }
    progress_.merge_statistics(statistics);
    if (end_time - progress_start_time_ >= 1s) {
      print_progress(end_time);
      progress_ = {};
      progress_start_time_ = end_time;
    }
  }
}

void IntervalReporter::write_interval(TimePoint end_time, const Statistics& statistics) {
  Json line = {{"time", to_seconds(end_time - measurement_start_time_)},
               {"unix_time", to_seconds(end_time.time_since_epoch() + unix_time_offset_)}};
  line.update(describe_statistics(statistics));
  if (statistics.commit_epoch != Epoch{}) {
    line["commit_epoch"] = to_string(statistics.commit_epoch);
  }
  file_ << line << std::endl;
}

void IntervalReporter::print_progress(TimePoint end_time) {
  const LatencyHistogram& latency = progress_.latency;
  const Duration elapsed = end_time - measurement_start_time_;
  fmt::print(stderr,
             "{:>7} {:9.0f} tx/s   p50 {:6.2f} ms   p99 {:6.2f} ms   max {:7.2f} ms   "
             "late {}   errors {}   wrong {}\n",
             elapsed > 0s ? fmt::format("{:.0f} s", to_seconds(elapsed)) : "warm-up",
             progress_.completed_count / to_seconds(end_time - progress_start_time_),
             to_milliseconds(latency.get_quantile(0.5)),
             to_milliseconds(latency.get_quantile(0.99)), to_milliseconds(latency.get_maximum()),
             progress_.late_count, progress_.error_count, progress_.wrong_answer_count);
}

}  // namespace tessdb::bench

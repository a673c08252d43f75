#include "benchmarks/load_generator/recorder.h"

#include <algorithm>
#include <span>

namespace tessdb::bench {

void Statistics::record_transaction(Duration transaction_latency, Verdict verdict,
                                    std::optional<TouchedGroups> groups) {
  if (verdict == Verdict::kError || verdict == Verdict::kUnknownOutcome) {
    max_error_latency = std::max(max_error_latency, transaction_latency);
    transaction_latency = std::max(transaction_latency, kLateThreshold + 1us);
    ++error_count;
    unknown_count += verdict == Verdict::kUnknownOutcome;
  } else {
    max_completed_latency = std::max(max_completed_latency, transaction_latency);
    ++completed_count;
    wrong_answer_count += verdict == Verdict::kWrongAnswer;
  }
  const bool is_late = transaction_latency > kLateThreshold;
  late_count += is_late;
  if (groups) {
    std::ranges::sort(*groups);
    for (const std::uint16_t group :
         std::span(groups->begin(), std::unique(groups->begin(), groups->end()))) {
      GroupCounts& counts = by_group[group];
      ++counts.count;
      counts.late_count += is_late;
    }
  }
  latency.record_latency(transaction_latency);
}

void Statistics::merge_statistics(const Statistics& other) {
  latency.merge_samples(other.latency);
  completed_count += other.completed_count;
  error_count += other.error_count;
  unknown_count += other.unknown_count;
  wrong_answer_count += other.wrong_answer_count;
  late_count += other.late_count;
  max_completed_latency = std::max(max_completed_latency, other.max_completed_latency);
  commit_epoch = std::max(commit_epoch, other.commit_epoch);
  max_error_latency = std::max(max_error_latency, other.max_error_latency);
  for (const auto& [group, counts] : other.by_group) {
    by_group[group].count += counts.count;
    by_group[group].late_count += counts.late_count;
  }
}

void RunStatistics::merge_statistics(const RunStatistics& other) {
  by_type.resize(other.by_type.size());
  for (std::size_t index = 0; index < by_type.size(); ++index) {
    by_type[index].merge_statistics(other.by_type[index]);
  }
  warm_up.merge_statistics(other.warm_up);
  dropped.merge_statistics(other.dropped);
  durable_latency.merge_samples(other.durable_latency);
  send_delay.merge_samples(other.send_delay);
  last_completion_time = std::max(last_completion_time, other.last_completion_time);
  for (const auto& [kind, summary] : other.failures) {
    failures.try_emplace(kind, FailureSummary{0, summary.first_message}).first->second.count +=
        summary.count;
  }
}

void IntervalCollector::add_statistics(std::size_t thread_index, TimePoint end_time,
                                       const Statistics& statistics, TimePoint next_end_time) {
  const std::lock_guard lock(mutex_);
  intervals_[end_time].merge_statistics(statistics);
  open_interval_ends_[thread_index] = next_end_time;
}

std::map<TimePoint, Statistics> IntervalCollector::take_complete_intervals() {
  const std::lock_guard lock(mutex_);
  const TimePoint first_open_end =
      *std::min_element(open_interval_ends_.begin(), open_interval_ends_.end());
  std::map<TimePoint, Statistics> complete_intervals;
  while (!intervals_.empty() && intervals_.begin()->first < first_open_end) {
    complete_intervals.insert(intervals_.extract(intervals_.begin()));
  }
  return complete_intervals;
}

Recorder::Recorder(std::size_t type_count, TimePoint start_time, TimePoint measurement_start_time,
                   IntervalCollector& collector, std::size_t thread_index)
    : measurement_start_time_(measurement_start_time),
      collector_(collector),
      thread_index_(thread_index),
      interval_end_time_(collector.get_interval_end(start_time)) {
  run_.by_type.resize(type_count);
}

void Recorder::record_transaction(std::size_t type_index, TimePoint scheduled_time, TimePoint now,
                                  Verdict verdict, std::optional<TouchedGroups> groups) {
  Statistics& statistics =
      scheduled_time >= measurement_start_time_ ? run_.by_type[type_index] : run_.warm_up;
  statistics.record_transaction(now - scheduled_time, verdict);
  interval_.record_transaction(now - scheduled_time, verdict, groups);
  if (verdict == Verdict::kRightAnswer) {
    run_.last_completion_time = now;
  }
}

void Recorder::record_dropped_transaction(Duration age, Verdict verdict) {
  run_.dropped.record_transaction(age, verdict);
  interval_.record_transaction(age, verdict);
}

void Recorder::record_send_delay(TimePoint scheduled_time, TimePoint now) {
  if (scheduled_time >= measurement_start_time_) {
    run_.send_delay.record_latency(now - scheduled_time);
  }
}

void Recorder::record_failure(std::string_view kind, std::string_view message) {
  auto entry = run_.failures.find(kind);
  if (entry == run_.failures.end()) {
    entry = run_.failures.emplace(kind, FailureSummary{0, std::string(message)}).first;
  }
  ++entry->second.count;
}

void Recorder::advance_time(TimePoint now) {
  if (now >= interval_end_time_) {
    const TimePoint next_end_time = collector_.get_interval_end(now);
    collector_.add_statistics(thread_index_, interval_end_time_, interval_, next_end_time);
    interval_ = {};
    interval_end_time_ = next_end_time;
  }
}

RunStatistics Recorder::finish_run() {
  collector_.add_statistics(thread_index_, interval_end_time_, interval_, kNever);
  return std::move(run_);
}

}  // namespace tessdb::bench

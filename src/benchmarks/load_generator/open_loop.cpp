#include "benchmarks/load_generator/open_loop.h"

#include <sys/prctl.h>

#include <atomic>
#include <csignal>
#include <ctime>
#include <future>

#include "benchmarks/load_generator/interval_reporter.h"
#include "common/cpu_affinity.h"
#include "common/errors.h"

namespace tessdb::bench {
namespace {

using Clock = std::chrono::steady_clock;

// Bounds a thread's memory under overload.
constexpr std::size_t kMaxPendingCount = 1 << 18;
constexpr std::uint64_t kSendDelaySampleInterval = 16;  // In arrivals.
constexpr Duration kMaxPollDuration = 10ms;
// Time beyond the timeout for which a thread waits for a driver's last transactions.
constexpr Duration kDrainMargin = 5s;

std::atomic<bool> is_stop_requested;

// Makes the first SIGINT or SIGTERM of its lifetime set is_stop_requested.
class StopSignalHandler {
 public:
  StopSignalHandler() {
    is_stop_requested = false;
    set_handler([](int) {
      is_stop_requested = true;
      set_handler(SIG_DFL);
    });
  }
  ~StopSignalHandler() { set_handler(SIG_DFL); }

 private:
  static void set_handler(void (*handler)(int)) {
    std::signal(SIGINT, handler);
    std::signal(SIGTERM, handler);
  }
};

// One thread's work. The threads take turns at equal distances within the batch interval, and each
// starts all arrivals that are due. So an arrival waits for a fraction of that interval.
class ArrivalLoop {
 public:
  ArrivalLoop(const LoadOptions& options, TimePoint start_time, std::size_t thread_index,
              ArrivalSchedule& schedule, Driver& driver, Recorder& recorder)
      : options_(options),
        batch_interval_(options.get_batch_interval()),
        first_turn_time_(start_time +
                         Duration(batch_interval_ * thread_index / options.thread_count)),
        end_time_(start_time + options.warm_up + options.duration),
        schedule_(schedule),
        driver_(driver),
        recorder_(recorder) {}

  void run_to_completion() {
    TimePoint batch_time = first_turn_time_;
    while (schedule_.get_next_time() <= end_time_ && !is_stop_requested) {
      const TimePoint now = Clock::now();
      if (now >= batch_time) {
        start_batch(now);
        batch_time = std::max(schedule_.get_next_time(), get_next_turn_time(now));
      }
      poll_driver(now, batch_time);
    }
    drain_transactions();
  }

 private:
  [[nodiscard]] TimePoint get_next_turn_time(TimePoint now) const {
    return batch_interval_ == 0s
               ? now
               : now + batch_interval_ - (now - first_turn_time_) % batch_interval_;
  }

  void start_batch(TimePoint now) {
    std::size_t batch_size = 0;
    do {
      schedule_.take_arrivals(std::min(now, end_time_), options_.max_batch_size - batch_size,
                              arrival_times_);
      for (const TimePoint arrival_time : arrival_times_) {
        batch_size += start_or_drop_transaction(arrival_time, now) ? 1 : 0;
      }
    } while (!arrival_times_.empty());
  }

  // Returns whether it started the transaction.
  bool start_or_drop_transaction(TimePoint arrival_time, TimePoint now) {
    const Duration age = now - arrival_time;
    // The second half of the timeout is left to the database.
    if (age >= std::min(options_.timeout / 2, options_.max_send_delay) ||
        driver_.get_pending_count() >= kMaxPendingCount) {
      recorder_.record_dropped_transaction(age, Verdict::kError);
      return false;
    }
    driver_.start_transaction(arrival_time);
    if (started_count_++ % kSendDelaySampleInterval == 0) {
      recorder_.record_send_delay(arrival_time, now);
    }
    return true;
  }

  void poll_driver(TimePoint now, TimePoint deadline) {
    recorder_.advance_time(now);
    driver_.poll(std::min(deadline, now + kMaxPollDuration));
  }

  void drain_transactions() {
    const TimePoint deadline = Clock::now() + options_.timeout + kDrainMargin;
    while (driver_.get_pending_count() > 0 && Clock::now() < deadline) {
      const TimePoint now = Clock::now();
      poll_driver(now, now + batch_interval_);
    }
    for (std::size_t index = 0; index < driver_.get_pending_count(); ++index) {
      recorder_.record_dropped_transaction(options_.timeout + kDrainMargin,
                                           Verdict::kUnknownOutcome);
    }
  }

  const LoadOptions& options_;
  const Duration batch_interval_;
  const TimePoint first_turn_time_;
  const TimePoint end_time_;
  ArrivalSchedule& schedule_;
  Driver& driver_;
  Recorder& recorder_;
  std::vector<TimePoint> arrival_times_;
  std::uint64_t started_count_ = 0;
};

Status wait_for_start_time(Duration start_unix_time) {
  const Duration delay = start_unix_time - std::chrono::system_clock::now().time_since_epoch();
  if (start_unix_time != 0s && delay < 0s) {
    return make_error(ErrorCode::kDeadlineExceeded,
                      "the generator was ready {:.3f} s after --start-at", -delay / 1.0s);
  }
  std::this_thread::sleep_for(delay);
  return {};
}

// Each thread gets its own CPU if they need more than half. Fewer threads may share the CPUs with
// another generator, which would choose the same ones. The first CPU usually handles interrupts.
std::span<const int> choose_cpus(const LoadOptions& options, std::size_t thread_index) {
  const std::span<const int> cpus = options.cpus;
  const bool is_pinned =
      2 * options.thread_count > cpus.size() && options.thread_count <= cpus.size();
  return is_pinned ? cpus.last(thread_index + 1).first(1) : cpus;
}

}  // namespace

double LoadOptions::get_peak_rate() const {
  double peak_rate = rate;
  for (const auto& [time, changed_rate] : rate_changes) {
    peak_rate = std::max(peak_rate, changed_rate);
  }
  return peak_rate;
}

// A batch costs a packet for each worker, so a busy thread can afford fewer batches.
Duration LoadOptions::get_batch_interval() const {
  constexpr Duration kShortestInterval = 300us;
  constexpr double kBusyThreadRate = 200'000;
  const double factor = std::clamp(get_peak_rate() / thread_count / kBusyThreadRate, 1.0, 2.0);
  return batch_interval.value_or(std::chrono::round<Duration>(factor * kShortestInterval));
}

Duration get_wall_clock_offset() {
  return std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
}

Result<LoadResult> run_open_loop(const LoadOptions& options, std::size_t type_count,
                                 const DriverFactory& create_driver) {
  TESSDB_RETURN_IF_ERROR(wait_for_start_time(options.start_unix_time));
  const StopSignalHandler signal_handler;
  const std::clock_t start_cpu_time = std::clock();
  const TimePoint start_time = Clock::now();
  const TimePoint measurement_start_time = start_time + options.warm_up;
  IntervalCollector collector(options.thread_count, start_time, options.report_interval);
  IntervalReporter reporter(start_time, measurement_start_time);
  TESSDB_RETURN_IF_ERROR(reporter.open_file(options.interval_path));

  Random seeds(options.seed);
  ArrivalSchedule schedule(start_time, options.rate, seeds.generate_bits(), options.rate_changes);
  const auto run_thread = [&](std::size_t thread_index, Random random) {
    set_allowed_cpus(choose_cpus(options, thread_index));
    prctl(PR_SET_TIMERSLACK, 1000UL);  // Nanoseconds. The default delays each batch by 50 us.
    Recorder recorder(type_count, start_time, measurement_start_time, collector, thread_index);
    const std::unique_ptr<Driver> driver = create_driver(thread_index, random, recorder);
    ArrivalLoop(options, start_time, thread_index, schedule, *driver, recorder).run_to_completion();
    return recorder.finish_run();
  };
  std::vector<std::future<RunStatistics>> threads(options.thread_count);
  for (std::size_t index = 0; index < threads.size(); ++index) {
    threads[index] =
        std::async(std::launch::async, run_thread, index, Random(seeds.generate_bits()));
  }

  LoadResult result;
  for (std::future<RunStatistics>& thread : threads) {
    for (bool is_running = true; is_running;) {
      is_running = thread.wait_for(20ms) == std::future_status::timeout;
      reporter.report_intervals(collector.take_complete_intervals());
    }
    result.statistics.merge_statistics(thread.get());
  }
  result.measured_duration =
      std::max(is_stop_requested ? 1ms : options.duration,
               result.statistics.last_completion_time - measurement_start_time);
  result.cpu_core_count = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC /
                          ((Clock::now() - start_time) / 1.0s);
  return result;
}

}  // namespace tessdb::bench

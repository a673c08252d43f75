#pragma once

// An open-loop load generator with Poisson arrivals that is independent of the database.

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "benchmarks/load_generator/arrival_schedule.h"
#include "benchmarks/load_generator/random.h"
#include "benchmarks/load_generator/recorder.h"
#include "tessdb/status.h"

namespace tessdb::bench {

struct LoadOptions {
  double rate = 0;                // Transactions per second, over all threads.
  RateChanges rate_changes{};     // Their times count from the start of the warm-up.
  Duration start_unix_time = 0s;  // Of the warm-up. Zero starts at once.
  Duration duration = 10s;
  Duration warm_up = 1s;
  Duration timeout = 5s;  // Counts from the scheduled send time.
  // An arrival is dropped once the generator is this late for it, or half of the timeout.
  Duration max_send_delay = 1h;
  // Each thread sends one batch in this interval. The wait for a batch is part of the latency.
  std::optional<Duration> batch_interval{};
  // Makes a thread that is behind its schedule still read replies.
  std::size_t max_batch_size = 1024;
  std::size_t thread_count = 0;
  std::uint64_t seed = generate_unique_number() >> 10;  // Exact as a JSON number.
  Duration report_interval = 100ms;
  std::string interval_path;  // If not empty, receives one JSON line for each report interval.
  std::vector<int> cpus;      // Those that the database leaves free. Empty allows all.

  [[nodiscard]] double get_peak_rate() const;
  // Returns batch_interval, or else one that suits the rate of a thread.
  [[nodiscard]] Duration get_batch_interval() const;
};

// Executes the transactions of one thread and records their results.
class Driver {
 public:
  virtual ~Driver() = default;

  // Chooses a transaction and queues it, without blocking.
  virtual void start_transaction(TimePoint scheduled_time) = 0;
  // Sends the queued transactions and handles replies. Returns at `deadline` or earlier.
  virtual void poll(TimePoint deadline) = 0;
  [[nodiscard]] virtual std::size_t get_pending_count() const = 0;

  // Replaces the mix of telco or charging with one of its types; std::nullopt restores the mix.
  void set_only_type(std::optional<std::size_t> type_index) { only_type_index_ = type_index; }

 protected:
  std::optional<std::size_t> only_type_index_;
};

// Called on the thread that will use the driver. The referents outlive the driver.
using DriverFactory =
    std::function<std::unique_ptr<Driver>(std::size_t thread_index, Random&, Recorder&)>;

struct LoadResult {
  RunStatistics statistics;
  // From the end of the warm-up to the end of the arrivals, or to the last answer if that is later.
  Duration measured_duration{};
  double cpu_core_count = 0;  // The generator's mean CPU use.
};

// Returns the Unix time minus the time of the steady clock.
Duration get_wall_clock_offset();

// Runs the load and prints its progress to standard error. SIGINT or SIGTERM ends the arrivals
// early. Precondition: options.rate and options.thread_count are positive.
Result<LoadResult> run_open_loop(const LoadOptions& options, std::size_t type_count,
                                 const DriverFactory& create_driver);

}  // namespace tessdb::bench

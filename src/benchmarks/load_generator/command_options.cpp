#include "benchmarks/load_generator/command_options.h"

#include <fmt/format.h>

namespace tessdb::bench {
namespace {

// Adds an option whose value is `field` as a number of `unit`, and at least `minimum`.
void add_duration_option(CLI::App& command, const std::string& name, Duration& field, Duration unit,
                         double minimum, const std::string& description) {
  const auto set_field = [&field, unit](double count) {
    field = std::chrono::round<Duration>(count * unit);
  };
  command.add_option_function<double>(name, set_field, description)
      ->check(CLI::Range(minimum, 4e9).description(""))
      ->default_str(fmt::to_string(1.0 * field / unit));
}

}  // namespace

void add_load_options(CLI::App& command, LoadOptions& options) {
  command.add_option("--rate", options.rate, "Offered transactions per second")
      ->check(CLI::Range(1.0, 1e8).description(""))
      ->default_str("")
      ->required();
  command
      .add_option_function<std::vector<std::pair<double, double>>>(
          "--rate-change",
          [&options](const auto& changes) {
            for (const auto& [seconds, rate] : changes) {
              options.rate_changes[std::chrono::round<Duration>(seconds * 1s)] = rate;
            }
          },
          "Seconds since the start of the warm-up, and the rate from then on; may be repeated")
      ->check(CLI::Range(0.0, 4e9).description("").application_index(0))
      ->check(CLI::Range(1.0, 1e8).description("").application_index(1))
      ->default_str("");
  add_duration_option(command, "--duration", options.duration, 1s, 0.001, "Measured seconds");
  add_duration_option(command, "--warm-up", options.warm_up, 1s, 0,
                      "Seconds of load before the measurement");
  add_duration_option(command, "--start-at", options.start_unix_time, 1s, 0,
                      "Unix time at which the warm-up starts; 0 starts at once");
  add_duration_option(command, "--timeout-ms", options.timeout, 1ms, 1,
                      "Deadline of each transaction, from its scheduled send time");
  add_duration_option(command, "--max-send-delay-ms", options.max_send_delay, 1ms, 1,
                      "Lag of the generator from which an arrival is not sent and is an error");
  command
      .add_option_function<int>(
          "--batch-us", [&options](int count) { options.batch_interval = count * 1us; },
          "Time between two batches of a thread")
      ->check(CLI::Range(0, 10'000'000).description(""))
      ->default_str(options.batch_interval ? fmt::to_string(*options.batch_interval / 1us)
                                           : "by rate");
  add_duration_option(command, "--interval-ms", options.report_interval, 1ms, 10,
                      "Interval length for --interval-file");
  command.add_option("--interval-file", options.interval_path,
                     "File for one JSON line of counts and latencies per interval");
  command.add_option("--threads", options.thread_count, "Generator threads")
      ->check(CLI::Range(1, 1024).description(""))
      ->default_str(options.thread_count == 0 ? "by rate" : fmt::to_string(options.thread_count));
  command.add_option("--seed", options.seed, "Seed of the arrivals, keys and values")
      ->default_str("random");
}

}  // namespace tessdb::bench

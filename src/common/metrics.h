#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

namespace tessdb {

// A number that one thread writes and any thread reads.
class Metric {
 public:
  void add(std::int64_t amount = 1) { set(get() + amount); }
  void set(std::int64_t value) { value_.store(value, std::memory_order_relaxed); }
  [[nodiscard]] std::int64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::int64_t> value_ = 0;
};

enum class MetricKind : std::uint8_t { kCounter, kGauge };

// The metrics of one actor. The server exports them to Prometheus with the prefix "tessdb_", and
// the simulator sums the counters to report how often each recovery path ran. Thread-safe.
class MetricRegistry {
 public:
  struct Entry {
    MetricKind kind = MetricKind::kCounter;
    std::string help;
    Metric metric;
  };

  // Both return the metric called `name`, which is created on first use and lives as long as the
  // registry. They lock a mutex, so hot paths keep the reference. Counter names end in "_total".
  Metric& get_counter(std::string_view name, std::string_view help) {
    return get_metric(MetricKind::kCounter, name, help);
  }
  Metric& get_gauge(std::string_view name, std::string_view help) {
    return get_metric(MetricKind::kGauge, name, help);
  }

  // Calls `visitor` for each metric, in name order.
  void visit_metrics(const std::function<void(const std::string&, const Entry&)>& visitor) const;

 private:
  Metric& get_metric(MetricKind kind, std::string_view name, std::string_view help);

  mutable std::mutex mutex_;
  std::map<std::string, Entry, std::less<>> entries_;
};

}  // namespace tessdb

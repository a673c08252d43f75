#include "engine/transaction/transaction_metrics.h"

namespace tessdb {
namespace {

constexpr std::string_view kLatencyHelp = "Time from the arrival of a request to its reply";

// Indexed by RefusalReason.
constexpr std::array kRefusalNames = {"invalid",         "not_primary",       "not_serving",
                                      "overloaded",      "deadline_exceeded", "schema_changed",
                                      "unknown_program", "stale_hint",        "session_closed",
                                      "interrupted",     "group_offline"};

Metric& get_transaction_counter(MetricRegistry& registry, std::string_view result) {
  return registry.get_counter(fmt::format("transactions_total{{result=\"{}\"}}", result),
                              "Transactions executed at their home");
}

}  // namespace

TransactionMetrics::TransactionMetrics(MetricRegistry& registry)
    : reads(get_transaction_counter(registry, "read")),
      commits(get_transaction_counter(registry, "committed")),
      aborts(get_transaction_counter(registry, "aborted")),
      multi_partition_commits(registry.get_counter(
          "multi_partition_commits_total", "Commits that had prepared in other partitions")),
      one_round_reads(registry.get_counter(
          "one_round_reads_total", "Multi-partition reads that needed no validation round")),
      unconfirmed_reads(registry.get_counter(
          "unconfirmed_reads_total", "Reads whose term the client has confirmed with the backup")),
      handoffs(registry.get_counter(
          "handoffs_total", "Attempts that their home handed to another partition to decide")),
      resent_writes(registry.get_counter("resent_writes_total",
                                         "Writes that were answered from the outcome table")),
      lock_waits(registry.get_counter("lock_waits_total", "Waits for a prepared transaction")),
      admission_waits(registry.get_counter(
          "admission_waits_total",
          "Attempts that waited at their home because another worker had a backlog")),
      status_requests(registry.get_counter(
          "status_requests_total",
          "Requests to other partitions about overdue steps, prepares and decisions")),
      retries(registry.get_counter("attempt_retries_total",
                                   "Multi-partition attempts that were abandoned and run again")),
      forwarded_requests(registry.get_counter("forwarded_requests_total",
                                              "Client requests forwarded to their primary")),
      latency_sum_(registry.get_counter("request_latency_microseconds_sum", kLatencyHelp)) {
  static_assert(kRefusalNames.size() == std::tuple_size_v<decltype(refusals_)>);
  for (std::size_t index = 0; index < refusals_.size(); ++index) {
    refusals_[index] = &registry.get_counter(
        fmt::format("refused_requests_total{{reason=\"{}\"}}", kRefusalNames[index]),
        "Client requests that were refused");
  }
  for (std::size_t index = 0; index < latency_buckets_.size(); ++index) {
    const std::string bound = index + 1 == latency_buckets_.size()
                                  ? "+Inf"
                                  : std::to_string(kFirstBucketMicroseconds << index);
    latency_buckets_[index] = &registry.get_counter(
        fmt::format("request_latency_microseconds_bucket{{le=\"{}\"}}", bound), kLatencyHelp);
  }
}

}  // namespace tessdb

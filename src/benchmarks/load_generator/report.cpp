#include "benchmarks/load_generator/report.h"

#include <fmt/core.h>

namespace tessdb::bench {
namespace {

Json describe_latency(const LatencyHistogram& latency) {
  return {{"p50", to_milliseconds(latency.get_quantile(0.5))},
          {"p99", to_milliseconds(latency.get_quantile(0.99))},
          {"p999", to_milliseconds(latency.get_quantile(0.999))},
          {"max", to_milliseconds(latency.get_maximum())}};
}

void print_table_row(std::string_view name, const Json& statistics) {
  fmt::print("{:<24}{:>12}", name, statistics["count"].dump());
  for (const Json& milliseconds : statistics["latency_ms"]) {
    fmt::print("{:>10.2f}", milliseconds.get<double>());
  }
  fmt::print("\n");
}

void print_latency_table(const Json& report) {
  fmt::print("\n{:<24}{:>12}{:>10}{:>10}{:>10}{:>10}\n", "transaction", "count", "p50 ms", "p99 ms",
             "p99.9 ms", "max ms");
  for (const auto& entry : report["transactions"].items()) {
    print_table_row(entry.key(), entry.value());
  }
  print_table_row("all", report);
  fmt::print("\n");
}

}  // namespace

Json describe_statistics(const Statistics& statistics) {
  Json fields = {{"count", statistics.completed_count},
                 {"error_count", statistics.error_count},
                 {"unknown_count", statistics.unknown_count},
                 {"wrong_answer_count", statistics.wrong_answer_count},
                 {"late_count", statistics.late_count},
                 {"latency_ms", describe_latency(statistics.latency)}};
  if (statistics.error_count > 0) {
    fields["max_completed_latency_ms"] = to_milliseconds(statistics.max_completed_latency);
    fields["max_error_latency_ms"] = to_milliseconds(statistics.max_error_latency);
  }
  for (const auto& [group, counts] : statistics.by_group) {
    fields["groups"][fmt::format("{}", group)] = {{"count", counts.count},
                                                  {"late_count", counts.late_count}};
  }
  return fields;
}

Json make_report(const LoadOptions& options, const LoadResult& result,
                 std::span<const std::string_view> type_names) {
  const RunStatistics& run = result.statistics;
  Statistics total = run.dropped;
  total.error_count += run.warm_up.error_count;
  total.unknown_count += run.warm_up.unknown_count;
  total.wrong_answer_count += run.warm_up.wrong_answer_count;
  Json transactions = Json::object();
  for (std::size_t index = 0; index < run.by_type.size(); ++index) {
    total.merge_statistics(run.by_type[index]);
    if (run.by_type[index].latency.get_sample_count() > 0) {
      transactions[std::string(type_names[index])] = describe_statistics(run.by_type[index]);
    }
  }
  const double seconds = to_seconds(result.measured_duration);
  Json report = {{"offered_rate", options.rate},
                 {"completed_rate", std::round(total.completed_count / seconds * 10) / 10},
                 {"duration_seconds", seconds}};
  report.update(describe_statistics(total));
  report["longest_stall_ms"] = to_milliseconds(total.latency.get_maximum());
  if (run.durable_latency.get_sample_count() > 0) {
    report["durable_latency_ms"] = describe_latency(run.durable_latency);
  }
  report["send_delay_ms"] = describe_latency(run.send_delay);
  report["dropped_count"] = run.dropped.error_count;
  report["failure_counts"] = Json::object();
  report["failure_examples"] = Json::object();
  for (const auto& [kind, summary] : run.failures) {
    report["failure_counts"][kind] = summary.count;
    report["failure_examples"][kind] = summary.first_message;
  }
  report["transactions"] = transactions;
  report["seed"] = options.seed;
  report["thread_count"] = options.thread_count;
  report["generator_cpu_cores"] = std::round(result.cpu_core_count * 100) / 100;
  return report;
}

void print_report(const Json& report, bool is_json) {
  if (is_json) {
    fmt::print("{}\n", report.dump(-1, ' ', false, Json::error_handler_t::replace));
    return;
  }
  Json fields = report;
  if (fields.erase("transactions") > 0) {
    fields.erase("latency_ms");
    print_latency_table(report);
  }
  fields = fields.flatten();
  for (const auto& field : fields.items()) {
    const Json& value = field.value();
    if (!value.is_null()) {
      fmt::print("{:<29} {}\n", field.key().substr(1),
                 value.is_string() ? value.get<std::string>() : value.dump());
    }
  }
}

}  // namespace tessdb::bench

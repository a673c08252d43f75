#include "engine/transaction/worker_reporter.h"

#include <cmath>

namespace tessdb {

TimePoint WorkerReporter::poll() {
  constexpr Duration kReportInterval = 100ms;
  if (environment_.now >= next_report_time_) {
    next_report_time_ = environment_.now + kReportInterval;
    update_gauges();
    report_load();
  }
  return next_report_time_;
}

void WorkerReporter::update_gauges() {
  const auto set_gauge = [&](std::string_view name, std::string_view help, std::int64_t value) {
    environment_.context.metrics.get_gauge(name, help).set(value);
  };
  const auto sum_states = [&](auto&& get_value) {
    std::int64_t sum = 0;
    for (const auto& replica : registry_.get_replicas()) {
      sum += get_value(replica->state);
    }
    return sum;
  };
  set_gauge("memory_used_bytes", "Rows, indexes and outcomes, as they count toward the limit",
            memory_.get_used_bytes());
  // Rounding up shows a worker as full when a write of 1% of its limit no longer fits.
  const auto limit_bytes =
      static_cast<double>(std::max<std::uint64_t>(memory_.get_limit_bytes(), 1));
  set_gauge("worker_memory_percent", "Share of the worker's memory limit in use",
            std::ceil(100 * memory_.get_used_bytes() / limit_bytes));
  set_gauge("memory_allocated_bytes", "Memory held for rows and indexes, with free blocks",
            registry_.get_row_memory().get_allocated_bytes());
  set_gauge("memory_limit_bytes", "Value of memory_used_bytes above which growing writes abort",
            memory_.get_limit_bytes());
  set_gauge("rows", "Rows and unique-key entries",
            sum_states([](auto& state) { return state.get_store().get_row_count(); }));
  set_gauge("locked_keys", "Keys that prepared transactions have locked",
            sum_states([](auto& state) { return state.count_locked_keys(); }));
  set_gauge("prepared_transactions", "Unresolved prepares",
            sum_states([](auto& state) { return state.get_open_prepares().size(); }));
  set_gauge("decisions", "Commit decisions that wait for a participant's acknowledgement",
            sum_states([](auto& state) { return state.get_open_decisions().size(); }));
  set_gauge("sessions", "Client sessions whose outcomes are retained, counted for each partition",
            sum_states([](auto& state) { return state.get_outcomes().get_session_count(); }));
  set_gauge("archived_outcome_bytes", "Memory for the outcomes of idle and closed sessions",
            sum_states([](auto& state) { return state.get_outcomes().get_archive_bytes(); }));
  set_gauge("retained_result_bytes", "Results kept for resent transactions",
            sum_states([](auto& state) { return state.get_outcomes().get_reply_bytes(); }));

  Duration oldest_prepare_age{};
  std::chrono::microseconds expiry_lag{};
  std::size_t running_count = 0;
  for (const PartitionServer* server : registry_.get_servers()) {
    oldest_prepare_age = std::max(oldest_prepare_age, server->get_oldest_prepare_age());
    expiry_lag = std::max(expiry_lag, server->get_expiry_lag());
    running_count += server->get_running_transaction_count();
  }
  set_gauge("oldest_prepare_age_milliseconds", "Age of the oldest unresolved prepare",
            oldest_prepare_age / 1ms);
  set_gauge("expiry_lag_milliseconds",
            "Time since the expiry of the oldest row that is not deleted yet", expiry_lag / 1ms);
  set_gauge("running_transactions", "Transactions that wait for locks or votes", running_count);
}

void WorkerReporter::report_load() {
  const TimePoint now = environment_.now;
  const ActorContext& context = environment_.context;
  load_start_time_ = std::min(load_start_time_, now);
  if (now - load_start_time_ < context.config.placement.load_interval) {
    return;
  }
  const TimePoint start_time = std::exchange(load_start_time_, now);
  LoadReport report = environment_.key_sampler.take_report(now - start_time);
  for (const auto& replica : registry_.get_replicas()) {
    const double seconds = (now - std::exchange(replica->count_start_time, now)) / 1.0s;
    const auto request_count = static_cast<double>(std::exchange(replica->request_count, 0));
    if (replica->server && seconds > 0) {
      report.partitions.push_back({replica->partition,
                                   {request_count / seconds, replica->state.get_used_bytes(),
                                    replica->server->get_scans().has_open_scan(start_time)}});
    }
  }
  context.transport.send(get_control_endpoint(context.self.node), report);
}

}  // namespace tessdb

#include "cluster/node/load_monitor.h"

#include <fmt/format.h>

#include <cmath>

namespace tessdb {

LoadMonitor::LoadMonitor(const ActorContext& context)
    : context_(context), worker_reports_(context.get_worker_count()) {}

void LoadMonitor::handle_report(const std::optional<View>& view, Endpoint sender,
                                LoadReport report) {
  if (sender.lane == kControlLane) {
    if (view && leader_) {
      leader_->record_report(*view, sender.node, report);
    }
    return;
  }
  const std::size_t worker = sender.lane - kFirstWorkerLane;
  if (sender.node != context_.self.node || worker >= worker_reports_.size()) {
    return;
  }
  worker_reports_[worker] = std::move(report);
  if (worker == 0 && view) {
    LoadReport load = get_load();
    update_gauges(load);
    load.tables.clear();
    load.keys.clear();
    context_.transport.send(get_control_endpoint(view->leader), load, Urgency::kDeferred);
  }
}

std::vector<PlacementChange> LoadMonitor::plan_changes(const View& view, TimePoint now) {
  if (view.leader != context_.self.node) {
    leader_.reset();
    return {};
  }
  if (!leader_) {
    leader_.emplace(context_.config.placement);
  }
  return leader_->plan_changes(view, now);
}

LoadReport LoadMonitor::get_load() const {
  LoadReport load{.memory_limit_bytes = context_.config.transaction.memory_limit_bytes};
  for (const LoadReport& report : worker_reports_) {
    load.partitions.insert(load.partitions.end(), report.partitions.begin(),
                           report.partitions.end());
    load.tables.insert(load.tables.end(), report.tables.begin(), report.tables.end());
    load.keys.insert(load.keys.end(), report.keys.begin(), report.keys.end());
  }
  return load;
}

// Keys are users' data and unbounded in number, so the metrics have only the highest rate.
void LoadMonitor::update_gauges(const LoadReport& load) {
  for (Metric* gauge : std::exchange(rate_gauges_, {})) {
    gauge->set(0);
  }
  const auto add_rate = [&](const std::string& name, std::string_view help, double rate) {
    rate_gauges_.emplace_back(&context_.metrics.get_gauge(name, help))->add(std::llround(rate));
  };
  for (const auto& [partition, partition_load] : load.partitions) {
    add_rate(fmt::format("partition_request_rate{{partition=\"{}\"}}", partition),
             "Requests and prepares per second of a partition whose primary is here",
             partition_load.request_rate);
  }
  for (const NamedRate& table : load.tables) {
    std::string label = table.name;
    std::ranges::replace_if(
        label, [](unsigned char byte) { return std::isalnum(byte) == 0; }, '_');
    add_rate(fmt::format("table_request_rate{{table=\"{}\"}}", label),
             "Estimated requests per second of a busy table", table.request_rate);
  }
  add_rate("busiest_key_request_rate", "Estimated requests per second of the key that status names",
           load.keys.empty()
               ? 0
               : std::ranges::max(load.keys, {}, &NamedRate::request_rate).request_rate);
}

}  // namespace tessdb

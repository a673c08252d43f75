#include "cluster/node/load_monitor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cmath>

namespace tessdb {
namespace {

// A last replica has no peer to compare itself with, so the preceding groups report to it.
std::vector<NodeId> list_wait_report_receivers(const View& view, NodeId sender) {
  constexpr std::size_t kReferenceGroupCount = 2;
  std::vector<NodeId> receivers = view.topology.list_peers(sender);
  for (std::size_t offset = 1; offset <= std::min(kReferenceGroupCount, view.groups.size() - 1);
       ++offset) {
    const GroupView& group =
        view.groups[(view.topology.get_group(sender).value + offset) % view.groups.size()];
    if (group.live.size() == 1) {
      receivers.push_back(group.live.front().node);
    }
  }
  return receivers;
}

}  // namespace

LoadMonitor::LoadMonitor(const ActorContext& context)
    : context_(context),
      worker_reports_(context.get_worker_count()),
      worker_progress_(context.get_worker_count()) {}

void LoadMonitor::handle_report(const std::optional<View>& view, Endpoint sender, LoadReport report,
                                TimePoint now) {
  if (sender.actor_index == kControlActor) {
    if (view && leader_) {
      leader_->record_report(*view, sender.node, report);
    }
    return;
  }
  const std::size_t worker = sender.actor_index - kFirstWorkerActor;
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
    send_cpu_report(*view, now);
  }
}

void LoadMonitor::handle_cpu_report(NodeId sender, const CpuReport& report) {
  descheduled_shares_[sender] = report.descheduled_share;
  if (leader_) {
    leader_->record_shortage(sender, report.shortage);
  }
}

std::pair<CpuUsage, CpuWaitReport> LoadMonitor::measure_cpu_usage(TimePoint now) {
  const auto elapsed = 1.0 * std::max(now - std::exchange(progress_time_, now),
                                      context_.config.placement.load_interval);
  CpuUsage usage;
  CpuWaitReport wait;
  for (std::uint32_t index = 0; index < worker_progress_.size(); ++index) {
    const ThreadProgress current = context_.process.get_thread_progress(kFirstWorkerActor + index)
                                       .value_or(worker_progress_[index]);
    const ThreadProgress previous = std::exchange(worker_progress_[index], current);
    const double busy_share = (current.busy_time - previous.busy_time) / elapsed;
    const double cpu_share = (current.cpu_time - previous.cpu_time) / elapsed;
    const double wait_share = (current.descheduled_time - previous.descheduled_time) / elapsed;
    // The rest of the wait was outside the iterations.
    if (const double share = std::min(wait_share, busy_share - cpu_share);
        share > usage.descheduled_share) {
      usage = {busy_share, share};
    }
    if (wait_share >= wait.wait_share) {
      wait = {wait_share, std::max(cpu_share, busy_share - wait_share)};
    }
  }
  return {usage, wait};
}

std::vector<CpuWaitReport> LoadMonitor::list_wait_references(const View& view,
                                                             TimePoint now) const {
  const TimePoint min_time = now - 3 * context_.config.placement.load_interval;
  std::vector<CpuWaitReport> peer_reports;
  std::vector<CpuWaitReport> other_reports;
  for (const Member member : list_live_nodes(view)) {
    if (const auto entry = wait_reports_.find(member.node);
        entry != wait_reports_.end() && entry->second.second >= min_time) {
      const bool is_peer =
          view.topology.get_group(member.node) == view.topology.get_group(context_.self.node);
      (is_peer ? peer_reports : other_reports).push_back(entry->second.first);
    }
  }
  return peer_reports.empty() ? other_reports : peer_reports;
}

void LoadMonitor::update_wait_shortage(const View& view, CpuWaitReport report, TimePoint now) {
  const CpuShortage previous_shortage = get_shortage();
  wait_detector_.record_interval(report, list_wait_references(view, now));
  if (get_shortage() > previous_shortage) {
    spdlog::warn(
        "giving up primaries: a worker waits for a core {:.0f}% of the time, and runs {:.0f}%",
        100 * report.wait_share, 100 * report.run_share);
  }
  if (view.active_version >= kVersion6) {
    for (const NodeId receiver : list_wait_report_receivers(view, context_.self.node)) {
      context_.transport.send(get_control_endpoint(receiver), report, Urgency::kDeferred);
    }
  }
}

void LoadMonitor::send_cpu_report(const View& view, TimePoint now) {
  const auto [usage, wait] = measure_cpu_usage(now);
  update_wait_shortage(view, wait, now);
  std::vector<NodeId> receivers = view.topology.list_peers(context_.self.node);
  double lowest_share = usage.descheduled_share;
  for (const NodeId peer : receivers) {
    lowest_share = std::min(lowest_share, descheduled_shares_[peer]);
  }
  const CpuShortage previous_shortage = get_shortage();
  shortage_detector_.record_interval(usage, lowest_share);
  const CpuReport report{usage.descheduled_share, get_shortage()};
  if (report.shortage > previous_shortage) {
    spdlog::warn(
        "giving up primaries: a worker waits for a core {:.0f}% of the time, and a peer's {:.0f}%",
        100 * usage.descheduled_share, 100 * lowest_share);
  }
  context_.metrics
      .get_gauge("cpu_shortage",
                 "1 or 2 while the node gives up half or all of its primaries for lack of CPU time")
      .set(static_cast<int>(report.shortage));
  if (std::ranges::count(receivers, view.leader) == 0) {
    receivers.push_back(view.leader);
  }
  for (const NodeId receiver : receivers) {
    context_.transport.send(get_control_endpoint(receiver), report, Urgency::kDeferred);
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

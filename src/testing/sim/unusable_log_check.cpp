#include "testing/sim/unusable_log_check.h"

namespace tessdb::sim {

void UnusableLogCheck::observe_frame(const FrameEvent& event) {
  if (!simulation_.is_running(event.sender.node)) {
    return;
  }
  if (const auto response = event.decode_as<FetchResponse>()) {
    record_response(event, *response);
  } else if (const auto request = event.decode_as<StreamRequest>()) {
    WitnessRange& range = witness_ranges_[{get_process(event.sender.node), request->partition}];
    range.tail_lsn = request->log ? request->log->get_tail().lsn : 0;
    range.base_lsn = request->log ? range.base_lsn : std::nullopt;
  } else if (const auto start = event.decode_as<StreamStart>()) {
    const LogId log{get_process(event.receiver.node), start->header.partition};
    const Term witness_term = monitor_.get_view().get_group(log.second).witness_term;
    WitnessRange& range = witness_ranges_[log];
    if (std::exchange(range.witness_term, witness_term) != witness_term || !range.base_lsn ||
        start->start.lsn > range.tail_lsn) {
      range.base_lsn = start->start.lsn;
    }
    extensible_logs_.erase(log);
  } else if (const auto report = event.decode_as<WorkerReport>()) {
    has_overflowed_ |= !report->overflowed_groups.empty();
    if (report->log_state == LogState::kUnusable && !has_overflowed_) {
      check_report(event.sender, *report);
    }
  }
}

// A record of the witness's own term proves that its log ends with every commit.
void UnusableLogCheck::record_response(const FrameEvent& event, const FetchResponse& response) {
  const GroupView& group = monitor_.get_view().get_group(response.partition);
  const Member witness = get_process(event.sender.node);
  const WitnessRange& range = witness_ranges_[{witness, response.partition}];
  if (contains_member(group.witnesses, witness) && response.term == group.term &&
      response.tail.term >= group.witness_term && range.witness_term == group.witness_term &&
      range.base_lsn && range.base_lsn <= response.requester_commit_lsn) {
    auto& [term, time] = extensible_logs_[{get_process(event.receiver.node), response.partition}];
    if (std::exchange(term, group.term) != group.term) {
      time = simulation_.get_time();
    }
  }
}

void UnusableLogCheck::check_report(Endpoint worker, const WorkerReport& report) {
  const View& view = monitor_.get_view();
  const GroupView& group = view.get_group(worker.node);
  if (view.get_generation() > 1 || group.seal || report.term != group.term ||
      !std::ranges::all_of(group.witnesses,
                           [&](Member witness) { return monitor_.is_live(witness.node); })) {
    return;
  }
  std::vector<PartitionId> partitions =
      view.topology.list_partitions(view.topology.get_group(worker.node));
  std::erase_if(partitions, [&](PartitionId partition) {
    return get_worker_endpoint(worker.node,
                               view.topology.get_worker_index(partition, worker.node)) != worker;
  });
  if (!partitions.empty() && std::ranges::all_of(partitions, [&](PartitionId partition) {
        constexpr Duration kMaxReportDelay = 20ms;
        const auto log = extensible_logs_.find({get_process(worker.node), partition});
        return log != extensible_logs_.end() && log->second.first == group.term &&
               log->second.second < simulation_.get_time() - kMaxReportDelay;
      })) {
    monitor_.report_violation(fmt::format(
        "P1: node {} reports an unusable log although a witness can extend it", worker.node));
  }
}

}  // namespace tessdb::sim

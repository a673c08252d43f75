#include "cluster/membership/worker_channel.h"

#include <algorithm>

#include "protocol/seal_messages.h"

namespace tessdb {

WorkerChannel::WorkerChannel(const ActorContext& context)
    : context_(context), workers_(context.get_worker_count()) {}

void WorkerChannel::handle_message(const Message& message) {
  if (message.sender == Endpoint{context_.self.node, kWitnessStoreActor}) {
    dispatch_message<WitnessSpace>(message,
                                   [&](WitnessSpace& space) { witness_space_ = std::move(space); });
  }
  const std::uint32_t index = message.sender.actor_index - kFirstWorkerActor;
  if (message.sender.node != context_.self.node || index >= workers_.size()) {
    return;
  }
  WorkerState& worker = workers_[index];
  dispatch_message<WorkerReport>(message,
                                 [&](WorkerReport& report) { worker.report = std::move(report); });
  dispatch_message<WorkerSuspicions>(
      message, [&](WorkerSuspicions& update) { worker.links = std::move(update); });
  dispatch_message<SealedLogReport>(
      message, [&](SealedLogReport& report) { sealed_logs_.push_back(std::move(report.seal)); });
  dispatch_message<WorkerFence>(message,
                                [&](const WorkerFence& fence) { worker.fenced_view = fence.view; });
}

void WorkerChannel::hold_learners(LearnerHold hold) {
  if (hold != learner_hold_) {
    learner_hold_ = std::move(hold);
    send_to_workers(learner_hold_);
  }
}

bool WorkerChannel::is_fenced(ViewNumber view) const {
  return std::ranges::all_of(workers_,
                             [&](const WorkerState& worker) { return worker.fenced_view == view; });
}

WorkerReport WorkerChannel::merge_reports(Term term) const {
  WorkerReport merged{.term = term,
                      .is_started = true,
                      .is_at_seal = true,
                      .backfilled_groups = workers_.front().report.backfilled_groups,
                      .restored_groups = workers_.front().report.restored_groups,
                      .has_inherited_logs = true};
  for (const WorkerState& worker : workers_) {
    const WorkerReport& report = worker.report;
    merged.is_started &= report.term == term && report.is_started;
    merged.is_at_seal &= report.term == term && report.is_at_seal;
    merged.log_state =
        std::max(merged.log_state, report.term == term ? report.log_state : LogState::kRestoring);
    std::erase_if(merged.backfilled_groups, [&](const auto& entry) {
      return std::ranges::count(report.backfilled_groups, entry) == 0;
    });
    std::erase_if(merged.restored_groups, [&](const auto& entry) {
      return std::ranges::count(report.restored_groups, entry) == 0;
    });
    merged.is_reading_witness_files |= report.is_reading_witness_files;
    merged.has_bad_witness_disk |= report.has_bad_witness_disk;
    std::ranges::copy(report.overflowed_groups, std::back_inserter(merged.overflowed_groups));
    std::ranges::copy(report.incomplete_groups, std::back_inserter(merged.incomplete_groups));
    std::ranges::copy(report.unverified_groups, std::back_inserter(merged.unverified_groups));
    merged.has_inherited_logs &= report.term == term && report.has_inherited_logs;
    std::ranges::copy(report.lost_witness_logs, std::back_inserter(merged.lost_witness_logs));
    merged.lacks_inherited_log |= report.lacks_inherited_log;
    merged.needs_witnesses |= report.needs_witnesses;
    if (report.term != term) {
      continue;
    }
    merged.ready_learners.insert(merged.ready_learners.end(), report.ready_learners.begin(),
                                 report.ready_learners.end());
    std::ranges::copy(report.switchable_partitions,
                      std::back_inserter(merged.switchable_partitions));
    merged.start_epoch = std::max(merged.start_epoch, report.start_epoch);
    merged.fork_bounds.merge(report.fork_bounds);
    merged.needs_new_term |= report.needs_new_term;
    merged.is_fetching |= report.is_fetching;
    merged.has_lost_data |= report.has_lost_data;
    merged.copied_bytes += report.copied_bytes;
    merged.copy_total_bytes += report.copy_total_bytes;
  }
  return merged;
}

const std::vector<PartitionSeal>& WorkerChannel::collect_sealed_logs(const View& view) {
  std::erase_if(sealed_logs_, [&](const PartitionSeal& copy) {
    const std::optional<Seal>& seal = view.get_group(copy.log.partition).seal;
    return !seal || seal->term != copy.log.seal_term || seal->state != SealState::kSealing;
  });
  return sealed_logs_;
}

void WorkerChannel::fill_report(const View& view, NodeReport& report) const {
  for (const WorkerState& worker : workers_) {
    for (const Suspicion& suspicion : worker.links.suspicions) {
      add_suspicion(report, suspicion);
    }
    std::ranges::copy(worker.links.unconfirmed_links, std::back_inserter(report.unconfirmed_links));
  }
  report.replication = merge_reports(view.get_group(context_.self.node).term);
  report.witness_space = witness_space_;
}

}  // namespace tessdb

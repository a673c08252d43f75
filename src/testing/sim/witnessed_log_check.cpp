#include "testing/sim/witnessed_log_check.h"

#include "cluster/replication/messages.h"

namespace tessdb::sim {
namespace {

// A witness that has exhausted the primary asks the other processes at growing intervals.
constexpr Duration kMaxBackfillPause = 100ms;
// A longer pause of the requests exceeds every fault that leaves the witness live.
constexpr Duration kMaxRequestPause = 3s;

}  // namespace

WitnessedLogCheck::WitnessedLogCheck(Simulation& simulation, ClusterMonitor& monitor)
    : simulation_(simulation), monitor_(monitor) {
  simulation.add_observer([this](const FrameEvent& event) { observe_frame(event); });
}

void WitnessedLogCheck::observe_frame(const FrameEvent& event) {
  if (!is_enabled_ || !monitor_.has_view()) {
    return;
  }
  if (simulation_.get_time() > process_time_ + 5ms) {
    excuse_interrupted_backfills();
  }
  if (!bad_disk_workers_.empty()) {
    bad_disk_time_ = simulation_.get_time();
  }
  if (const auto batch = event.decode_as<LogBatch>()) {
    record_commit(event, batch->header.partition, batch->commit_lsn);
    ByteView records = batch->records.bytes;
    while (const std::optional<LogRecord> record = consume_log_record(records)) {
      if (const std::optional<Epoch> epoch = find_closed_epoch(*record)) {
        logs_[batch->header.partition].sent_close_lsns[*epoch].insert(record->position.lsn);
      }
    }
  } else if (const auto probe = event.decode_as<StreamProbe>()) {
    record_commit(event, probe->header.partition, probe->commit_lsn);
  } else if (const auto ack = event.decode_as<StreamAck>(); ack && ack->base_lsn) {
    if (!is_replica(event.sender.node, ack->header.partition)) {
      record_backfill_state(logs_[ack->header.partition]);
    }
  } else if (const auto request = event.decode_as<BackfillRequest>()) {
    logs_[request->partition].request_time = simulation_.get_time();
  } else if (const auto response = event.decode_as<BackfillResponse>();
             response && !response->piece.records.empty()) {
    logs_[response->partition].backfill_time = simulation_.get_time();
  } else if (event.sender.node != event.receiver.node) {
    return;
  } else if (const auto append = event.decode_as<AppendEntry>()) {
    record_entry(append->entry);
  } else if (const auto synced = event.decode_as<EntrySynced>()) {
    logs_[synced->partition].replicas[event.sender.node].synced_lsn = synced->last_lsn;
  } else if (const auto report = event.decode_as<WorkerReport>()) {
    bad_disk_workers_.erase(event.sender);
    if (report->has_bad_witness_disk) {
      bad_disk_workers_.insert(event.sender);
    }
  } else if (const auto update = event.decode_as<EpochUpdate>()) {
    if (update->watermark > watermark_) {
      watermark_ = update->watermark;
      for (auto& [partition, log] : logs_) {
        check_watermark(partition, log);
      }
      report_coverage();
    }
  } else if (get_family(event.frame.type) == MessageFamily::kLocal) {
    observe_witness_files(event,
                          {event.sender.node, simulation_.get_incarnation(event.sender.node)});
  }
}

void WitnessedLogCheck::observe_witness_files(const FrameEvent& event, Member process) {
  const auto write = event.decode_as<WriteWitnessPiece>();
  if (write && write->header.coverage) {
    // The tail that a replica writes at its exit continues its disk.
    auto& replicas = logs_[write->header.partition].replicas;
    if (const auto replica = replicas.find(process.node); replica != replicas.end()) {
      replica->second.synced_lsn = write->header.last.lsn;
    }
  } else if (write) {
    logs_[write->header.partition].pieces[{process, write->id}] = {write->header.base.lsn,
                                                                   write->header.last.lsn};
  } else if (const auto written = event.decode_as<WitnessPieceWritten>()) {
    // Its report says so too, but a paused control thread receives that late.
    if (!written->is_ok) {
      bad_disk_workers_.insert(event.receiver);
    }
    auto& pieces = logs_[written->partition].pieces;
    if (const auto piece = pieces.find({process, written->id}); piece != pieces.end()) {
      piece->second.is_synced = written->is_ok;
    }
  } else if (const auto discard = event.decode_as<DiscardWitnessPieces>()) {
    for (const WitnessPieceId id : discard->ids) {
      logs_[discard->partition].pieces.erase({process, id});
    }
  } else if (const auto evicted = event.decode_as<WitnessPieceEvicted>()) {
    logs_[evicted->partition].has_overflowed = true;
  } else if (const auto stored = event.decode_as<StoredWitnessLog>();
             stored && event.receiver.actor_index == kFirstWorkerActor) {
    auto& pieces = logs_[stored->partition].pieces;
    std::erase_if(pieces, [&](const auto& entry) {
      return entry.first.first.node == process.node && entry.first.first != process;
    });
    for (const auto& [id, header] : stored->pieces) {
      pieces[{process, id}] = {header.base.lsn, header.last.lsn, true};
    }
  }
}

void WitnessedLogCheck::record_commit(const FrameEvent& event, PartitionId partition,
                                      Lsn commit_lsn) {
  if (find_member(monitor_.get_view().get_group(partition).witnesses, event.receiver.node) !=
      nullptr) {
    logs_[partition].witnessed_commit_times.try_emplace(commit_lsn, simulation_.get_time());
  }
}

bool WitnessedLogCheck::is_replica(NodeId node, PartitionId partition) const {
  const Topology& topology = monitor_.get_view().topology;
  return topology.is_member(node) &&
         (topology.get_group(node) == topology.get_group(partition) ||
          topology.get_group(node) == topology.get_target_group(partition));
}

void WitnessedLogCheck::record_backfill_state(PartitionLog& log) {
  const TimePoint now = simulation_.get_time();
  if (log.backfill_time < now - kMaxRequestPause) {
    log.request_time = now;
  }
  log.backfill_time = now;
}

void WitnessedLogCheck::record_entry(const LogEntry& entry) {
  if (entry.closed_epoch == Epoch{}) {
    return;
  }
  PartitionLog& log = logs_[entry.partition];
  const std::set<Lsn>& sent_lsns = log.sent_close_lsns[entry.closed_epoch];
  const auto lsn = sent_lsns.lower_bound(entry.first_lsn);
  Close close{lsn != sent_lsns.end() && *lsn <= entry.last_lsn ? *lsn : entry.first_lsn,
              simulation_.get_time()};
  // A slow disk delays the entries of its replica.
  if (const auto commit = log.witnessed_commit_times.lower_bound(close.lsn);
      commit != log.witnessed_commit_times.end()) {
    close.time = commit->second;
  }
  log.closes.try_emplace(entry.closed_epoch, close);
}

Lsn WitnessedLogCheck::find_reachable_lsn(const PartitionLog& log, Lsn lsn) {
  std::vector<std::pair<Lsn, Lsn>> ranges;
  for (const auto& [key, piece] : log.pieces) {
    if (piece.is_synced) {
      ranges.emplace_back(piece.base_lsn, piece.last_lsn);
    }
  }
  std::ranges::sort(ranges);
  for (const auto& [base_lsn, last_lsn] : ranges) {
    lsn = base_lsn <= lsn ? std::max(lsn, last_lsn) : lsn;
  }
  return lsn;
}

void WitnessedLogCheck::excuse_interrupted_backfills() {
  std::vector<NodeId> nodes = monitor_.get_view().topology.list_members();
  nodes.push_back(kArbitratorId);
  std::vector<Member> processes;
  for (const NodeId node : nodes) {
    if (monitor_.is_live(node)) {
      processes.push_back({node, simulation_.get_incarnation(node)});
    }
  }
  for (auto& [partition, log] : logs_) {
    if (log.backfill_time + kMaxBackfillPause >= process_time_ &&
        !contains_members(processes, processes_)) {
      for (auto& [node, replica] : log.replicas) {
        replica.is_excused = true;
      }
    }
    // A slow disk can delay the next watermark beyond a return and another absence.
    for (auto& [node, replica] : log.replicas) {
      if (replica.absence_time != kNever && find_member(processes, node) != nullptr &&
          find_member(processes_, node) == nullptr &&
          !monitor_.get_view().get_group(node).is_promoting) {
        replica = {.synced_lsn = replica.synced_lsn};
      }
    }
  }
  for (const Member process : processes_) {
    if (!contains_member(processes, process)) {
      failure_times_[process.node] = simulation_.get_time();
    }
  }
  processes_ = std::move(processes);
  process_time_ = simulation_.get_time();
}

// Any other failure may have ended a source or a witness before the first sign of the backfill.
bool WitnessedLogCheck::expects_backfill(const Replica& replica, const Close& close) const {
  const auto has_failed_since = [&](const auto& entry) {
    return entry.second >= replica.current_time;
  };
  return replica.current_time && close.time > replica.absence_time + kMaxBackfillPause &&
         std::ranges::count_if(failure_times_, has_failed_since) <= 1;
}

bool WitnessedLogCheck::has_slow_witness(const Close& close) const {
  const Duration timeout = simulation_.get_config().durability.disk_timeout / 2;
  return simulation_.get_time() - close.time >= timeout * 3 / 4 || bad_disk_time_ >= close.time;
}

void WitnessedLogCheck::check_watermark(PartitionId partition, PartitionLog& log) {
  const View& view = monitor_.get_view();
  const auto next = log.closes.upper_bound(watermark_);
  if (next == log.closes.begin() || view.get_generation() != watermark_.generation) {
    return;
  }
  const auto& [epoch, close] = *std::prev(next);
  const GroupView& group = view.get_group(partition);
  bool has_gap = false;
  for (auto& [node, replica] : log.replicas) {
    if (!view.topology.is_member(node) || &view.get_group(node) != &group ||
        (find_member(group.live, node) != nullptr && !group.is_promoting)) {
      replica = {.synced_lsn = replica.synced_lsn};
      if (replica.synced_lsn >= close.lsn && group.witnesses.empty()) {
        replica.current_time = simulation_.get_time();
      }
      continue;
    }
    replica.absence_time = std::min(replica.absence_time, simulation_.get_time());
    const Lsn reachable_lsn = find_reachable_lsn(log, replica.synced_lsn);
    replica.is_covered = reachable_lsn >= close.lsn;
    has_gap |= !replica.is_covered;
    replica.has_been_covered |= replica.is_covered && close.lsn > replica.synced_lsn;
    if (!(replica.has_been_covered || expects_backfill(replica, close)) || group.is_offline() ||
        epoch.generation != watermark_.generation) {
      continue;
    }
    replica.is_excused = !replica.is_covered &&
                         (replica.is_excused || log.has_overflowed || group.witnesses.empty() ||
                          has_slow_witness(close) || view.live_since[node.value] == kNeverLive ||
                          std::ranges::count(view.lost_nodes, node) > 0);
    const bool may_backfill = log.backfill_time + kMaxBackfillPause >= close.time &&
                              log.request_time + kMaxRequestPause >= close.time;
    if (!replica.is_covered && !replica.is_excused && !may_backfill) {
      monitor_.report_violation(fmt::format(
          "the witness files of partition {} lead from LSN {} on the disk of node {} to LSN {}; "
          "expected LSN {}, which closes the watermark {}",
          partition, replica.synced_lsn, node, reachable_lsn, close.lsn, watermark_));
    }
  }
  if (!has_gap) {
    log.covered_time = close.time;
  }
}

void WitnessedLogCheck::report_coverage() {
  const Topology& topology = monitor_.get_view().topology;
  for (GroupId group; group.value < topology.group_count; ++group.value) {
    if (!monitor_.has_unsaved_witness_exit(group)) {
      continue;
    }
    TimePoint covered_time = kNever;
    for (const PartitionId partition : topology.list_partitions(group)) {
      covered_time = std::min(covered_time, logs_[partition].covered_time);
    }
    monitor_.record_witness_coverage(group, covered_time);
  }
}

bool WitnessedLogCheck::is_covered(NodeId node) const {
  const Topology& topology = monitor_.get_view().topology;
  return std::ranges::all_of(topology.list_partitions(topology.get_group(node)),
                             [&](PartitionId partition) {
                               const auto log = logs_.find(partition);
                               return log != logs_.end() && log->second.replicas.contains(node) &&
                                      log->second.replicas.at(node).is_covered;
                             });
}

}  // namespace tessdb::sim

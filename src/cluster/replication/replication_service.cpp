#include "cluster/replication/replication_service.h"

#include <algorithm>

#include "cluster/replication/inherited_mirrors.h"
#include "common/errors.h"

namespace tessdb {

ReplicationService::ReplicationService(const ActorContext& context, FileSystem* shared_memory)
    : context_{context, context.config.replication} {
  context_.shared_memory = shared_memory;
  // Frames for an earlier incarnation can reach this one, so they must not share stream IDs.
  context_.last_stream = context_.last_fetch_request = context.incarnation.value >> 1;
}

ReplicationService::ReplicationService(const ActorContext& context, PrimaryObserver& observer,
                                       AckDelayObserver record_ack_delay)
    : ReplicationService(context) {
  context_.record_ack_delay = std::move(record_ack_delay);
  observer_ = &observer;
}

void ReplicationService::add_partition(PartitionId partition, ReplicatedState& state,
                                       ReplicaStore& store) {
  replicas_.push_back(
      std::make_unique<PartitionReplica>(context_, partition, state, store, *observer_));
  replica_by_partition_.resize(
      std::max<std::size_t>(replica_by_partition_.size(), partition.value + 1));
  replica_by_partition_[partition.value] = replicas_.back().get();
  partitions_.push_back(partition);
  context_.poll_times.resize(replica_by_partition_.size());
  end_steady_state();
}

void ReplicationService::remove_partition(PartitionId partition, TimePoint now) {
  end_steady_state();
  std::erase(partitions_, partition);
  PartitionReplica* replica = std::exchange(replica_by_partition_[partition.value], nullptr);
  replica->clear_role(now);
  context_.piece_scheduler.remove_senders(partition);
  std::erase_if(replicas_, [&](const auto& other) { return other.get() == replica; });
}

void ReplicationService::end_steady_state() {
  is_steady_ = false;
  for (const auto& replica : replicas_) {
    replica->end_steady_state();
    context_.request_poll(replica->get_partition());
  }
}

void ReplicationService::handle_message(const Message& message, TimePoint now) {
  if (message.type != LogBatch::kType && message.type != StreamAck::kType &&
      message.type != StreamProbe::kType && message.type != CopyPiece::kType &&
      message.type != PieceMarker::kType && message.type != PieceReceipt::kType) [[unlikely]] {
    end_steady_state();
  }
  if (get_family(message.type) == MessageFamily::kReplication) {
    route_message(message, now);
    return;
  }
  if (message.sender == Endpoint{context_.actor.self.node, kWitnessStoreActor}) {
    handle_store_message(message, now);
    return;
  }
  if (message.type == CloseLogs::kType) {
    close_logs(close_request_.emplace(Decoder(message.payload).read<CloseLogs>()), now);
  }
  dispatch_message<InheritLogs>(message, [&](InheritLogs& inherit) {
    context_.view_dependencies->record_views(inherit.record.ends.views);
    context_.inherited_logs.set_record(std::move(inherit.record));
  });
  dispatch_message<InstallView>(
      message, [&](InstallView& install) { install_view(std::move(install.view), now); });
  dispatch_message<EpochUpdate>(message, [&](const EpochUpdate& update) {
    record_epochs(update);
    if (context_.write_guard.record_epochs(context_.view, update.announced, update.watermark,
                                           now)) {
      advance_commits(now);
    }
  });
  dispatch_message<LearnerHold>(
      message, [&](LearnerHold& hold) { context_.learner_hold = std::move(hold); });
}

bool ReplicationService::handle_guard_message(const Message& message, TimePoint now) {
  WriteGuard& guard = context_.write_guard;
  const GuardNumber previous_connected = guard.get_progress().connected;
  const bool is_handled = guard.handle_message(
      message, [this](GroupId group) { return can_seal_group(group); }, now);
  if (guard.get_progress().connected != previous_connected) {
    advance_commits(now);
  }
  return is_handled;
}

bool ReplicationService::can_seal_group(GroupId group) const {
  const View& view = context_.view;
  return group.value < view.groups.size() &&
         contains_member(view.groups[group.value].witnesses, context_.get_self()) &&
         view.topology.get_worker_count(context_.actor.self.node) ==
             context_.actor.get_worker_count() &&
         std::ranges::all_of(view.topology.list_partitions(group), [&](PartitionId partition) {
           const auto entry = witnesses_.find(partition);
           return entry == witnesses_.end() || entry->second.has_records_of_primary();
         });
}

void ReplicationService::advance_commits(TimePoint now) {
  for (const auto& replica : replicas_) {
    replica->handle_guard_progress(now);
  }
}

void ReplicationService::handle_store_message(const Message& message, TimePoint now) {
  dispatch_message<WitnessPieceLost>(message, [&](const WitnessPieceLost& lost) {
    for (StoredWitnessLog& stored : stored_logs_) {
      std::erase_if(stored.pieces, [&](const auto& piece) { return piece.id == lost.id; });
    }
  });
  if (message.type == WitnessFilesRead::kType) {
    const bool is_ok = Decoder(message.payload).read<WitnessFilesRead>().is_ok;
    context_.is_reading_witness_files = context_.has_witness_read_error = !is_ok;
    if (has_view()) {
      update_witnesses();
    }
  } else if (!dispatch_message<StoredWitnessLog>(message, [&](StoredWitnessLog& stored) {
               stored_logs_.push_back(std::move(stored));
             })) {
    route_message(message, now);
  }
}

void ReplicationService::route_message(const Message& message, TimePoint now) {
  const auto partition = Decoder(message.payload).read<PartitionId>();
  const Member sender{message.sender.node, message.incarnation};
  if (!has_view() || sender.node.value >= context_.view.topology.nodes.size()) {
    return;
  }
  if (context_.piece_scheduler.handle_message(message, now) ||
      dispatch_message<MirrorPressure>(message, [&](const MirrorPressure& pressure) {
        mirror_throttle_.handle_pressure(sender, pressure, now);
      })) {
    return;
  }
  if (PartitionReplica* replica = find_replica(partition)) {
    replica->handle_message(sender, message, now);
    context_.request_poll(partition);
    return;
  }
  if (!stored_logs_.empty()) [[unlikely]] {
    dispatch_message<FetchRequest>(
        message, [&](const FetchRequest& request) { restore_archives_for_recovery(request); });
  }
  if (const auto witness = witnesses_.find(partition); witness != witnesses_.end()) {
    witness->second.handle_message(sender, message, now);
    return;
  }
  // From a listed process, an empty log would prove that the requester has every commit.
  dispatch_message<FetchRequest>(message, [&](const FetchRequest& request) {
    if (partition.value < context_.view.topology.get_partition_count() &&
        request.term == context_.view.get_group(partition).term &&
        !contains_member(context_.view.get_group(partition).get_replicas(), context_.get_self()) &&
        !contains_member(context_.view.get_group(partition).list_log_holders(),
                         context_.get_self())) {
      FetchResponse response = make_fetch_response(request, {});
      if (context_.is_reading_witness_files) {
        response.availability = RecordAvailability::kUnknown;
      }
      context_.send(sender.node, response);
    }
  });
}

void ReplicationService::record_epochs(const EpochUpdate& update) {
  context_.partition_bytes = 0;
  std::uint64_t log_bytes = 0;
  for (const auto& replica : replicas_) {
    replica->record_durable_epoch(update.durable);
    context_.partition_bytes = std::max(context_.partition_bytes, replica->estimate_data_bytes());
    log_bytes += replica->count_log_bytes();
  }
  context_.is_log_memory_full = log_bytes > get_log_memory_limit();
}

std::uint64_t ReplicationService::count_non_durable_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& replica : replicas_) {
    byte_count += replica->count_non_durable_bytes();
  }
  return byte_count;
}

Status ReplicationService::check_log_memory() const {
  const std::uint64_t byte_count = count_non_durable_bytes();
  // One valid write can exceed a small limit by itself. Large writes stop at is_log_full instead.
  std::uint64_t large_bytes = 0;
  for (const auto& replica : replicas_) {
    large_bytes += replica->count_large_non_durable_bytes();
  }
  if (byte_count - std::min<std::uint64_t>(large_bytes, kMaxNodePayloadSize) <=
      get_log_memory_limit()) {
    return {};
  }
  log_memory_refusal_counter_.add();
  return make_error(
      ErrorCode::kUnavailable,
      "a worker of node {} has {} bytes of log that are not durable; expected at most "
      "{} (replication.catch_up_log_bytes)",
      context_.actor.self.node, byte_count, get_log_memory_limit());
}

void ReplicationService::install_view(View view, TimePoint now) {
  if (has_view()) {
    probe_links(view);
  }
  context_.view = std::move(view);
  context_.view_dependencies->install_view(context_.view);
  if (context_.actor.self.node == kArbitratorId) {
    auto& worker_count = context_.view.topology.nodes[kArbitratorId.value].description.worker_count;
    context_.is_addressable = worker_count == context_.actor.get_worker_count();
    worker_count = context_.actor.get_worker_count();
  }
  idle_marker_.add_released_groups();
  update_mirror_requirement();
  const auto count_partitions = [](const GroupView& group) { return group.primaries.size(); };
  const GroupView& own_group =
      context_.actor.self.node == kArbitratorId
          ? *std::ranges::max_element(context_.view.groups, {}, count_partitions)
          : context_.view.get_group(context_.actor.self.node);
  context_.node_partition_count = std::max<std::size_t>(count_partitions(own_group), 1);
  if (context_.actor.self.node != kArbitratorId) {
    context_.write_guard.install_view(context_.view, now);
  }
  for (const auto& replica : replicas_) {
    replica->install_view(now);
  }
  advance_commits(now);
  for (auto witness = witnesses_.begin(); witness != witnesses_.end();) {
    witness = witness->second.install_view() ? std::next(witness) : witnesses_.erase(witness);
  }
  update_witnesses();
  for (auto& [partition, witness] : witnesses_) {
    witness.update_mirror(now);
  }
  idle_marker_.remove_held_groups();
}

// A learner and a node with an excluded disk do not count as surviving a crash.
void ReplicationService::update_mirror_requirement() {
  const Member self = context_.get_self();
  is_mirror_required_ = self.node != kArbitratorId &&
                        (contains_member(context_.view.get_group(self.node).get_replicas(), self) ||
                         context_.inherited_logs.is_predecessor_listed()) &&
                        !contains_member(context_.view.get_group(self.node).bad_disks, self);
}

void ReplicationService::update_witnesses() {
  backfilling_groups_.clear();
  restarted_groups_.clear();
  // A later view gives the partitions to the workers of a node that has restarted with others.
  if (context_.view.topology.get_worker_count(context_.actor.self.node) !=
      context_.actor.get_worker_count()) {
    return;
  }
  restore_witness_logs();
  restore_mirrored_witness_logs();
  context_.inherited_logs.discard_obsolete_tails();
  for (GroupId group; group.value < context_.view.topology.group_count; ++group.value) {
    add_witnesses(group);
  }
}

void ReplicationService::restore_witness_logs() {
  const View& view = context_.view;
  for (StoredWitnessLog& stored : std::exchange(stored_logs_, {})) {
    const PartitionId partition = stored.partition;
    if (stored.cluster_id == view.cluster_id && find_replica(partition) != nullptr) {
      context_.inherited_logs.take_tail(stored);
    }
    if (stored.cluster_id != view.cluster_id) {
      DiscardWitnessPieces discard{partition};
      std::ranges::transform(stored.pieces, std::back_inserter(discard.ids),
                             &StoredWitnessPiece::id);
      if (stored.tail) {
        discard.ids.push_back(stored.tail->id);
      }
      context_.send_to_witness_store(discard);
    } else if (stored.view > view.number) {
      stored_logs_.push_back(std::move(stored));
    } else if (context_.get_endpoint(context_.actor.self.node, partition) == context_.actor.self) {
      Witness& witness = witnesses_.try_emplace(partition, context_, partition).first->second;
      witness.restore_log(std::move(stored));
      if (!witness.install_view()) {
        witnesses_.erase(partition);
      }
    }
  }
}

void ReplicationService::restore_archives_for_recovery(const FetchRequest& request) {
  const View& view = context_.view;
  const PartitionId partition = request.partition;
  const auto stored = std::ranges::find_if(stored_logs_, [&](const StoredWitnessLog& log) {
    return log.partition == partition && log.cluster_id == view.cluster_id &&
           log.view > view.number && !log.pieces.empty();
  });
  const auto has_later_generation = [&](const StoredWitnessPiece& piece) {
    return piece.header.generation > view.get_generation();
  };
  if (!request.is_urgent || stored == stored_logs_.end() ||
      partition.value >= view.topology.get_partition_count() ||
      request.term != view.get_group(partition).term ||
      view.topology.get_worker_count(context_.actor.self.node) !=
          context_.actor.get_worker_count() ||
      context_.get_endpoint(context_.actor.self.node, partition) != context_.actor.self ||
      std::ranges::any_of(stored->pieces, has_later_generation)) {
    return;
  }
  Witness& witness = witnesses_.try_emplace(partition, context_, partition).first->second;
  witness.restore_archives(std::exchange(stored->pieces, {}));
  if (!witness.install_view()) {
    witnesses_.erase(partition);
  }
}

void ReplicationService::restore_mirrored_witness_logs() {
  if (!has_read_inherited_files()) {
    return;
  }
  for (const PartitionId partition : list_missing_witness_logs()) {
    if (const auto tail = context_.inherited_logs.find_witness_tail(partition)) {
      Witness& witness = witnesses_.try_emplace(partition, context_, partition).first->second;
      witness.get_log().restore_mirrored_tail(*tail);
      if (!witness.install_view()) {
        witnesses_.erase(partition);
      }
    }
  }
}

// A successor mirrors the logs that it has inherited before it reports them.
void ReplicationService::update_mirror(ReplicaMirror& mirror) {
  mirror.set_required(is_mirror_required_);
  mirror.record_views(context_.view_dependencies->get_views());
  for (const PartitionId partition : mirrored_witnesses_) {
    if (!witnesses_.contains(partition)) {
      mirror.record_end(partition, std::nullopt);
    }
  }
  mirrored_witnesses_.clear();
  for (const auto& [partition, witness] : witnesses_) {
    if (find_replica(partition) == nullptr) {
      witness.get_log().update_mirror(mirror);
      mirrored_witnesses_.push_back(partition);
    }
  }
  for (const auto& replica : replicas_) {
    replica->update_mirror(mirror);
  }
  mirror.finish_update();
}

void ReplicationService::close_logs(const CloseLogs& request, TimePoint now) {
  if (request.ends_generation) {
    idle_marker_.remove_file();
    return;
  }
  is_closed_ = true;
  LogsClosed closed{{has_view() ? context_.view.get_generation() : 0}};
  closed.ends.views = context_.view_dependencies->get_views();
  has_inherited_mirrors_ =
      context_.actor.self.node == kArbitratorId
          ? !list_inherited_tail_mirrors(context_.shared_memory, context_.actor.incarnation).empty()
          : context_.inherited_logs.has_records_in_shared_memory();
  for (const auto& replica : replicas_) {
    closed.lacks_inherited_log |= !replica->is_incoming() && replica->lacks_inherited_log();
    if (const std::optional<ReplicaLogEnd> end = replica->close_log(now)) {
      closed.ends.replicas[replica->get_partition()] = *end;
    }
  }
  for (const auto& [partition, witness] : witnesses_) {
    closed.ends.witnesses[partition] = witness.get_log().get_tail();
  }
  context_.actor.transport.send(get_control_endpoint(context_.actor.self.node), closed);
}

// The witness actor moves an arbitrator's mirrors to disk, and update_witnesses hands a data node's
// witness logs to witnesses, which write them when they are closed.
bool ReplicationService::save_inherited_mirrors() {
  if (context_.actor.self.node == kArbitratorId) {
    return list_inherited_tail_mirrors(context_.shared_memory, context_.actor.incarnation).empty();
  }
  if (!has_view() || context_.is_reading_witness_files) {
    return false;
  }
  bool is_saved = !context_.inherited_logs.is_predecessor_listed() ||
                  std::ranges::none_of(list_missing_witness_logs(), [&](PartitionId partition) {
                    return context_.inherited_logs.find_witness_tail(partition).has_value();
                  });
  for (const auto& replica : replicas_) {
    is_saved &= replica->save_inherited_tail();
  }
  return is_saved;
}

TimePoint ReplicationService::poll_closed_logs(TimePoint now) {
  if (has_inherited_mirrors_ &&
      (!context_.is_reading_witness_files || context_.has_witness_read_error)) {
    has_inherited_mirrors_ = false;
    has_unsaved_mirror_ = !save_inherited_mirrors();
  }
  for (auto& [partition, witness] : witnesses_) {
    witness.close_log(close_request_.value().ends_generation);
  }
  const TimePoint deadline = poll_witnesses(now);
  bool is_pending = has_inherited_mirrors_;
  LogsSaved saved{.is_ok = true, .has_unsaved_mirror = has_unsaved_mirror_};
  for (const auto& [partition, witness] : witnesses_) {
    const WitnessLog& log = witness.get_log();
    const bool has_failed = log.has_failed_tail_write() || log.has_bad_disk(now);
    is_pending |= log.has_pending_write() && !has_failed;
    saved.is_ok &= !has_failed;
  }
  for (const auto& replica : replicas_) {
    is_pending |= is_closed_ && replica->has_pending_write();
    saved.is_ok &= !replica->has_failed_tail_write();
  }
  if (!is_pending && !std::exchange(has_confirmed_close_, true)) {
    context_.actor.transport.send(get_control_endpoint(context_.actor.self.node), saved);
  }
  return deadline;
}

bool ReplicationService::has_inherited_witness_log(PartitionId partition) const {
  const auto witness = witnesses_.find(partition);
  return (witness == witnesses_.end() ? LogPosition{} : witness->second.get_log().get_tail()) >=
         context_.inherited_logs.get_witness_end(partition);
}

bool ReplicationService::has_read_inherited_files() const {
  return context_.inherited_logs.is_predecessor_listed() && !context_.is_reading_witness_files &&
         stored_logs_.empty();
}

std::vector<PartitionId> ReplicationService::list_missing_witness_logs() const {
  std::vector<PartitionId> partitions;
  const Topology& topology = context_.view.topology;
  for (PartitionId partition; partition.value < topology.get_partition_count(); ++partition.value) {
    if (context_.get_endpoint(context_.actor.self.node, partition) == context_.actor.self &&
        !has_inherited_witness_log(partition)) {
      partitions.push_back(partition);
    }
  }
  return partitions;
}

void ReplicationService::add_inherited_logs_to_report(WorkerReport& report) const {
  report.has_inherited_logs = has_read_inherited_files();
  if (report.has_inherited_logs) {
    for (const PartitionId partition : list_missing_witness_logs()) {
      report.lost_witness_logs.push_back(context_.view.topology.get_group(partition));
    }
  }
}

// The other side of a split has closed its connections unnoticed, and so has a host that has lost
// power. Each would lose the first votes that this node relays, and neither their sender nor their
// receiver would know.
void ReplicationService::probe_links(const View& next) {
  const View& view = context_.view;
  const Member self = context_.get_self();
  const bool is_leaving = is_live_process(view, self) && !is_live_process(next, self);
  for (const Member member : list_live_nodes(next)) {
    const Member* previous =
        view.topology.is_member(member.node) ? find_last_replica(view, member.node) : nullptr;
    const bool has_restarted = previous != nullptr && *previous != member;
    if (is_leaving || (has_restarted && self.node != kArbitratorId)) {
      for (std::uint32_t index = 0; index < next.topology.get_worker_count(member.node); ++index) {
        context_.actor.transport.send(get_worker_endpoint(member.node, index), LinkProbe{});
      }
    }
  }
}

void ReplicationService::add_witnesses(GroupId group) {
  const GroupView& group_view = context_.view.groups[group.value];
  // Without its files, an arbitrator can still restore its logs from the primaries.
  const bool is_restarted =
      (!context_.is_reading_witness_files || context_.has_witness_read_error) &&
      is_restarted_holder(context_.view, group_view, context_.get_self());
  if (is_restarted || contains_member(group_view.list_log_holders(), context_.get_self())) {
    if (is_restarted) {
      restarted_groups_.push_back(group);
    } else if (!group_view.former_witnesses.empty()) {
      backfilling_groups_.push_back(group);
    }
    const std::vector<AckCoverage> proofs =
        is_restarted ? idle_marker_.list_sufficient_coverages(group) : std::vector<AckCoverage>();
    const bool was_idle = std::ranges::any_of(proofs, [&](const AckCoverage& proof) {
      return proof.last_term == Term{} || idle_marker_.was_process_idle(proof.incarnation, group);
    });
    for (const PartitionId partition : context_.view.topology.list_partitions(group)) {
      if (context_.get_endpoint(context_.actor.self.node, partition) == context_.actor.self) {
        Witness& witness = witnesses_.try_emplace(partition, context_, partition).first->second;
        const auto is_proven = [&](const AckCoverage& proof) {
          return (witness.has_coverage(proof) && !witness.is_restored()) ||
                 (context_.inherited_logs.covers(proof.incarnation) &&
                  has_inherited_witness_log(partition));
        };
        if (was_idle || std::ranges::any_of(proofs, is_proven)) {
          witness.record_idle_predecessor();
        }
      }
    }
  }
}

// A worker that witnesses no partition of a group has nothing to backfill.
void ReplicationService::add_witnesses_to_report(WorkerReport& report, TimePoint now) const {
  const View& view = context_.view;
  report.is_reading_witness_files = context_.is_reading_witness_files;
  report.has_bad_witness_disk = context_.has_witness_read_error;
  for (const GroupId group : restarted_groups_) {
    report.restored_groups.emplace_back(group, view.groups[group.value].term);
  }
  for (const GroupId group : backfilling_groups_) {
    report.backfilled_groups.emplace_back(group, view.groups[group.value].witness_term);
  }
  for (const auto& [partition, witness] : witnesses_) {
    const GroupId group = view.topology.get_group(partition);
    if (!witness.has_whole_log()) {
      std::erase(report.backfilled_groups, std::pair(group, view.groups[group.value].witness_term));
    }
    if (!witness.is_restored()) {
      std::erase(report.restored_groups, std::pair(group, view.groups[group.value].term));
    }
    report.has_bad_witness_disk |= witness.get_log().has_bad_disk(now);
    if (const std::optional<bool> is_complete = witness.extends_every_disk(); is_complete != true) {
      std::vector<GroupId>& groups =
          is_complete.has_value() ? report.incomplete_groups : report.unverified_groups;
      if (std::ranges::count(groups, group) == 0) {
        groups.push_back(group);
      }
    }
    if (witness.has_overflowed() && std::ranges::count(report.overflowed_groups, group) == 0) {
      report.overflowed_groups.push_back(group);
    }
  }
  if (context_.has_witness_read_error && context_.actor.self.node == kArbitratorId) {
    report.is_reading_witness_files = report.restored_groups.size() < restarted_groups_.size();
  }
}

void ReplicationService::handle_link_failure(Endpoint peer, LinkFailure failure,
                                             std::string_view /*reason*/, TimePoint now) {
  for (const auto& replica : replicas_) {
    replica->handle_link_failure(peer.node, failure, now);
  }
}

TimePoint ReplicationService::poll(TimePoint now) {
  if (close_request_) [[unlikely]] {
    if (const TimePoint deadline = poll_closed_logs(now); is_closed_) {
      return deadline;
    }
  }
  if (!has_view()) {
    return kNever;
  }
  const TimePoint marker_deadline =
      context_.shared_memory != nullptr && !close_request_ ? idle_marker_.poll(now) : kNever;
  const bool was_steady = is_steady_;
  if (!was_steady) {
    context_.is_admissible =
        !context_.is_held(context_.actor.self.node) &&
        std::all_of(replicas_.begin(), replicas_.end(), [](const auto& replica) {
          return replica->is_current_follower() || replica->is_incoming();
        });
  }
  TimePoint deadline = poll_replicas(now);
  if (context_.learner_links.has_learners()) [[unlikely]] {
    deadline = std::min(deadline, update_transfer_tolerance(now));
  }
  deadline = std::min({deadline, marker_deadline, context_.write_guard.poll(now)});
  if (was_steady && is_steady_ && witnesses_.empty() && !sent_report_.has_bad_witness_disk &&
      !context_.piece_scheduler.is_active()) [[likely]] {
    return deadline;
  }
  if (resume_deferred_restore()) {
    deadline = now;
  }
  deadline = std::min({deadline, poll_witnesses(now), context_.piece_scheduler.poll(now)});
  send_report(now);
  send_witnessed_epoch();
  return std::min(deadline, bad_disk_expiry_time_);
}

TimePoint ReplicationService::update_transfer_tolerance(TimePoint now) {
  const TimePoint deadline = pause_meter_.poll(now);
  context_.learner_links.remove_unused_states();
  if (!context_.learner_links.has_learners()) {
    pause_meter_.stop_measuring();
  }
  context_.copy_pacer.set_extra_tolerance(pause_meter_.get_tolerance());
  return deadline;
}

TimePoint ReplicationService::poll_replicas(TimePoint now) {
  TimePoint deadline = kNever;
  is_steady_ = true;
  for (const PartitionId partition : partitions_) {
    TimePoint poll_time = context_.poll_times[partition.value];
    if (poll_time <= now) {
      PartitionReplica& replica = *replica_by_partition_[partition.value];
      poll_time = replica.poll(now);
      context_.poll_times[partition.value] = replica.is_steady() ? poll_time : TimePoint::min();
      is_steady_ &= replica.is_steady();
    }
    deadline = std::min(deadline, poll_time);
  }
  return deadline;
}

// The free space must suffice for the records in flight, and for a compaction of each file.
std::vector<PartitionId> ReplicationService::list_full_tail_mirrors(
    std::uint64_t unwritten_bytes) const {
  const std::optional<DiskSpace> space =
      unwritten_bytes > 0 ? context_.shared_memory->measure_space() : std::nullopt;
  std::vector<PartitionId> partitions;
  if (space && 2 * unwritten_bytes * context_.actor.get_worker_count() > space->available_bytes) {
    for (const auto& [partition, witness] : witnesses_) {
      if (witness.has_complete_mirror() && witness.get_log().count_unwritten_bytes() > 0) {
        partitions.push_back(partition);
      }
    }
  }
  return partitions;
}

TimePoint ReplicationService::poll_witnesses(TimePoint now) {
  std::uint64_t unwritten_bytes = 0;
  for (auto& [partition, witness] : witnesses_) {
    unwritten_bytes += witness.get_log().count_unwritten_bytes();
  }
  if (context_.shared_memory != nullptr && has_view()) {
    mirror_throttle_.update_logs(list_full_tail_mirrors(unwritten_bytes), now);
  }
  const bool is_memory_full = unwritten_bytes > get_log_memory_limit();
  TimePoint deadline = kNever;
  for (auto& [partition, witness] : witnesses_) {
    deadline = std::min(deadline, witness.poll(is_memory_full, now));
  }
  return deadline;
}

// Service waits only for the primaries, so they have the disk first. The backups then restore one
// at a time, which bounds the delay of requests.
bool ReplicationService::resume_deferred_restore() {
  const auto next = std::ranges::find_if(replicas_, &PartitionReplica::can_resume_restore);
  if (next == replicas_.end() ||
      std::ranges::any_of(replicas_, &PartitionReplica::is_reading_disk)) {
    return false;
  }
  (*next)->resume_restore();
  return true;
}

void ReplicationService::send_witnessed_epoch() {
  Epoch epoch = kLastEpoch;
  for (const auto& replica : replicas_) {
    epoch = replica->is_incoming() ? epoch : std::min(epoch, replica->get_witnessed_epoch());
  }
  if (observer_ != nullptr && std::exchange(sent_witnessed_epoch_, epoch) != epoch) {
    context_.actor.transport.send(get_control_endpoint(context_.actor.self.node),
                                  WitnessedEpochUpdate{epoch});
  }
}

void ReplicationService::send_report(TimePoint now) {
  constexpr Duration kProgressInterval = 100ms;
  WorkerReport report{.term = context_.view.get_group(context_.actor.self.node).term,
                      .is_started = true,
                      .is_at_seal = true};
  report.fork_bounds.has_other_view = context_.view_dependencies->has_discarded_view();
  add_witnesses_to_report(report, now);
  add_inherited_logs_to_report(report);
  if (witnesses_.empty() && sent_report_.has_bad_witness_disk && now < bad_disk_expiry_time_) {
    report.has_bad_witness_disk = true;
    bad_disk_expiry_time_ = std::min(bad_disk_expiry_time_,
                                     now + context_.actor.config.membership.max_readmission_delay);
  } else {
    bad_disk_expiry_time_ = kNever;
  }
  for (const auto& replica : replicas_) {
    if (!replica->is_incoming()) {
      replica->add_to_report(report);
    }
  }
  if (!report.is_started) {
    report.start_epoch = {};
  } else if (sent_report_.is_started && sent_report_.term == report.term) {
    report.start_epoch = sent_report_.start_epoch;
  }
  if (now < next_progress_time_) {
    report.copied_bytes = sent_report_.copied_bytes;
    report.copy_total_bytes = sent_report_.copy_total_bytes;
  }
  if (report != sent_report_) {
    context_.actor.transport.send(get_control_endpoint(context_.actor.self.node), report);
    sent_report_ = std::move(report);
    next_progress_time_ = now + kProgressInterval;
  }
}

}  // namespace tessdb

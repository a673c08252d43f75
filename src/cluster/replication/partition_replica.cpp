#include "cluster/replication/partition_replica.h"

#include <spdlog/spdlog.h>

#include "cluster/replication/seal_source.h"

namespace tessdb {

void PartitionReplica::install_view(TimePoint now) {
  const bool is_new_term = std::exchange(term_, get_group().term) != get_group().term;
  if (is_live()) {
    wasted_copy_time_ = {};
  }
  if (is_new_term) {
    witness_progress_.clear();
  }
  if (std::exchange(generation_, context_.view.get_generation()) !=
      context_.view.get_generation()) {
    // Memory of an earlier generation is never reused. A node that is listed in the first view that
    // it sees of a generation cannot have been a learner, so it is one of the initial replicas.
    clear_role(now);
    fetched_state_ = LogState::kCurrent;
    is_role_deferred_ = false;
    replaced_log_.reset();
    common_durable_lsn_ = 0;
    has_excluded_disk_ = false;
    all_counted_since_.reset();
    const bool is_listed = contains_member(get_group().get_replicas(), context_.get_self());
    expected_end_ =
        is_listed ? ReplicaLogEnd{} : context_.inherited_logs.find_replica_end(partition_);
    recovery_term_ = is_listed || awaits_succession() ? term_ : Term{};
    is_restore_deferred_ = is_backup();
    start_restore(is_restore_deferred_ ? RestoreTarget::kDeferredRestartEpoch
                  : expected_end_ && expected_end_->commit_lsn == 0 ? RestoreTarget::kRestartEpoch
                                                                    : RestoreTarget::kEndOfLog);
  } else if (is_new_term && !is_restoring()) {
    assign_role(now);
  } else if (is_new_term && follower_ && is_backup() && follower_->can_continue()) {
    follower_->start_term();
  } else if (is_new_term) {
    clear_role(now);
  }
}

void PartitionReplica::record_durable_epoch(Epoch durable) {
  log_.record_durable_epoch(durable);
  if (log_.is_complete() && all_counted_since_ && durable > *all_counted_since_) {
    common_durable_lsn_ = log_.get_durable_lsn();
    has_stopped_peer_ = has_excluded_disk_ = false;
  }
  if (has_serving_witnesses() && log_.has_tail()) {
    const ReplicaProgress progress{partition_, term_, common_durable_lsn_,
                                   context_.estimate_data_bytes()};
    for (const Member witness : get_group().witnesses) {
      context_.send_unless_backlogged(witness.node, progress, Urgency::kDeferred);
    }
  }
}

void PartitionReplica::record_witness_progress(Member witness, const WitnessProgress& progress) {
  witness_progress_[witness] = progress;
  Epoch epoch = progress.witnessed_epoch;
  for (const Member other : get_group().witnesses) {
    epoch = std::min(epoch, witness_progress_[other].witnessed_epoch);
  }
  witnessed_epoch_ = std::max(witnessed_epoch_, epoch);
}

void PartitionReplica::start_restore(RestoreTarget target) {
  // A mirror that was short of space lacks records that the disk of a peer may need.
  const bool keeps_records =
      has_absent_peer() || (awaits_succession() && context_.inherited_logs.has_mirrored_ends());
  log_.start_restore(context_.view, target, keeps_records ? context_.get_max_unsynced_bytes() : 0);
}

void PartitionReplica::update_counted_disks() {
  has_excluded_disk_ |= !get_group().bad_disks.empty();
  if (has_absent_replica() || !get_group().bad_disks.empty()) {
    all_counted_since_.reset();
  } else if (!all_counted_since_) {
    all_counted_since_ = log_.get_state().get_epoch();
    // A view keeps the witnesses while a disk lacks the base. See Primary::has_disk_gap.
    if (get_group().witnesses.empty()) {
      common_durable_lsn_ = std::max(common_durable_lsn_, log_.get_buffer().get_base().lsn);
    }
  }
}

bool PartitionReplica::has_absent_replica() const {
  const Topology& topology = context_.view.topology;
  return get_group().live.size() < topology.list_members(topology.get_group(partition_)).size();
}

bool PartitionReplica::has_absent_peer() const {
  const GroupView& group = get_group();
  return !is_incoming() &&
         (group.is_promoting || group.is_offline() ||
          std::ranges::any_of(
              context_.view.topology.list_peers(context_.actor.self.node),
              [&](NodeId peer) { return find_member(group.live, peer) == nullptr; }));
}

// After a crash of its node, an excluded disk needs the log since its exclusion.
bool PartitionReplica::needs_witnesses() const {
  if (!has_excluded_disk_ || !is_live() || !log_.is_complete()) {
    return false;
  }
  const LogBuffer& buffer = log_.get_buffer();
  return !get_group().witnesses.empty() ||
         buffer.count_bytes_after(
             std::clamp(common_durable_lsn_, buffer.get_base().lsn, buffer.get_tail().lsn)) >
             std::min(context_.settings.retained_log_bytes, context_.get_catch_up_bytes() / 4);
}

bool PartitionReplica::is_backup() const {
  const GroupView& group = get_group();
  return is_live() && !group.is_offline() && !group.is_promoting &&
         context_.get_primary(partition_) != context_.get_self();
}

void PartitionReplica::resume_restore() {
  if (std::exchange(is_restore_deferred_, false)) {
    log_.resume_restore();
  }
}

void PartitionReplica::follow_during_restore() {
  if (!is_backup()) {
    resume_restore();
  } else if (!follower_ && log_.can_follow_during_restore() &&
             log_.get_tail().term <= get_group().term) {
    follower_.emplace(context_, partition_, log_);
  }
}

void PartitionReplica::poll_restore(TimePoint now) {
  // They have the predecessor's last records, which only a succession cannot do without.
  if (context_.is_reading_witness_files && expected_end_ && expected_end_->tail.lsn > 0 &&
      (!context_.has_witness_read_error || awaits_succession())) {
    return;
  }
  const std::optional<Status> status = log_.poll_restore();
  if (!status) {
    follow_during_restore();
    return;
  }
  is_restore_deferred_ = false;
  merge_inherited_tail();
  if (status->is_ok()) {
    spdlog::info("partition {}: restored up to LSN {}", partition_, log_.get_tail().lsn);
  } else if (!is_incoming()) {
    spdlog::warn("partition {}: not restored from disk: {}", partition_, *status);
    clear_role(now);
  }
  assign_role(now);
}

void PartitionReplica::merge_inherited_tail() {
  if (!expected_end_ || !log_.is_complete()) {
    expected_end_.reset();
    return;
  }
  // A record is mirrored before it is written, so such a mirror is an old copy.
  if (context_.inherited_logs.has_mirrored_ends() && expected_end_->commit_lsn > 0 &&
      log_.get_tail().lsn > expected_end_->commit_lsn) {
    spdlog::warn(
        "partition {}: the disk has the log up to LSN {}; expected at most LSN {}, as in shared "
        "memory",
        partition_, log_.get_tail().lsn, expected_end_->commit_lsn);
    expected_end_.reset();
    return;
  }
  if (context_.inherited_logs.has_mirrored_ends()) {
    log_.keep_records_since(context_.inherited_logs.get_durable_epoch());
  }
  for (const LogPiece& tail : context_.inherited_logs.list_tails(partition_)) {
    log_.restore_non_durable_records(tail);
    // After a crash, the disk also lacks committed records.
    if (log_.get_tail() < expected_end_->tail) {
      log_.merge_piece(tail, expected_end_->commit_lsn);
    }
  }
  if (log_.get_tail() < expected_end_->tail) {
    spdlog::warn("partition {}: the disk has the log up to LSN {}; expected LSN {}, as at the exit",
                 partition_, log_.get_tail().lsn, expected_end_->tail.lsn);
    expected_end_.reset();
  }
}

std::optional<ReplicaLogEnd> PartitionReplica::close_log(TimePoint now) {
  clear_role(now);
  if (!log_.has_tail()) {
    return find_restore_end();
  }
  log_.flush_committed_records();
  const ReplicaLogEnd end{log_.get_commit_lsn(), log_.get_tail()};
  // If a peer has crashed, its disk needs the committed records that are not durable.
  const LogBuffer& buffer = log_.get_buffer();
  Lsn base_lsn = std::clamp(log_.get_durable_lsn(), buffer.get_base().lsn, end.commit_lsn);
  if (buffer.count_bytes_after(base_lsn) > kMaxNodePayloadSize / 2) {
    base_lsn = end.commit_lsn;
  }
  if (end.tail.lsn > base_lsn) {
    write_tail(buffer.copy_records(base_lsn, end.tail.lsn, std::numeric_limits<std::size_t>::max()),
               end.tail);
  }
  return end;
}

bool PartitionReplica::save_inherited_tail() {
  const std::optional<ReplicaLogEnd> end = log_.has_tail() ? std::nullopt : find_restore_end();
  const std::optional<LogPiece> tail =
      end ? context_.inherited_logs.find_unsaved_tail(partition_) : std::nullopt;
  if (!tail) {
    return true;
  }
  if (tail->records.size() > kMaxNodePayloadSize - kMiB) {
    return false;
  }
  write_tail(*tail, end->tail);
  return true;
}

void PartitionReplica::write_tail(const LogPiece& tail, LogPosition last) {
  WriteWitnessPiece request = context_.inherited_logs.make_tail_request(partition_, tail, last);
  request.id = ++context_.last_witness_piece;
  context_.send_to_witness_store(request);
  is_writing_tail_ = true;
}

// As at an exit, a peer's disk may need the committed records that are not durable. Without room,
// the restore reads them from this disk instead.
void PartitionReplica::update_mirror(ReplicaMirror& mirror) const {
  if (!log_.has_tail()) [[unlikely]] {
    mirror.record_end(partition_, find_restore_end());
    return;
  }
  const LogBuffer& buffer = log_.get_buffer();
  const Lsn saved_lsn = mirror.is_short_of_space()
                            ? log_.get_synced_lsn()
                            : std::min(log_.get_durable_lsn(), log_.get_synced_lsn());
  mirror.record_log(partition_, buffer,
                    std::clamp(saved_lsn, buffer.get_base().lsn, log_.get_commit_lsn()),
                    log_.get_commit_lsn());
}

void PartitionReplica::assign_role(TimePoint now) {
  const GroupView& group = get_group();
  const bool starts_discarding =
      !std::exchange(is_discarding_epochs_, context_.view.is_discarding_epochs) &&
      is_discarding_epochs_;
  stop_fetcher();
  update_counted_disks();
  is_role_deferred_ = awaits_succession();
  if (log_.get_tail().term > group.term || (is_live() && !log_.is_complete())) {
    // The stream is ahead of this view, or add_to_report asks for a view without this node.
    return;
  }
  if (precedes_return(context_.view, partition_, log_)) {
    clear_role(now);
    truncate_to_seal(context_.view, partition_, log_);
  }
  if (group.is_offline()) {
    clear_role(now);
    return;
  }
  catch_up_lsn_.reset();
  if (has_absent_replica()) {
    catch_up_lsn_ = log_.get_buffer().get_base().lsn;
  }
  const Member primary = context_.get_primary(partition_);
  if (is_role_deferred_) {
    clear_role(now);
  } else if (primary != context_.get_self()) {
    if (follower_ && follower_->can_continue()) {
      follower_->start_term();
    } else {
      clear_role(now);
      // A restarted node can see a view whose primary is its own earlier incarnation.
      if (primary.node != context_.get_self().node) {
        follower_.emplace(context_, partition_, log_);
      }
    }
  } else if (group.is_promoting &&
             !(primary_ && context_.view.live_since[primary.node.value] <= primary_since_)) {
    // A primary that was promoted again has missed the commits of the views that it skipped.
    clear_role(now);
    fetcher_.emplace(context_, partition_, log_, fetched_state_, now);
  } else if (primary_ && starts_discarding) {
    // The declared processes may have executed the unconfirmed writes again, in a discarded epoch.
    const Lsn last_kept_lsn = primary_->get_last_exposed_lsn();
    clear_role(now);
    log_.truncate_after(last_kept_lsn);
    start_primary(now);
  } else if (primary_) {
    primary_->start_term();
  } else {
    start_primary(now);
  }
}

void PartitionReplica::start_primary(TimePoint now) {
  clear_role(now);
  if (const HistoryFork* fork = find_open_fork(context_.view);
      fork != nullptr && log_.get_tail().term < fork->term) {
    fork_bounds_ = {fork->term, log_.find_fork_bounds(*fork)};
  }
  primary_since_ = term_;
  fetched_state_ = LogState::kCurrent;
  context_.count_event("replication_takeovers_total", "Times that a replica became primary");
  const bool is_after_recovery =
      log_.get_buffer().get_position(log_.get_commit_lsn()).term < recovery_term_;
  observer_.start_primary(partition_,
                          primary_.emplace(context_, partition_, log_, is_after_recovery), now);
}

void PartitionReplica::clear_role(TimePoint now) {
  if (primary_) {
    observer_.stop_primary(partition_, now);
    primary_.reset();
    if (log_.revoke_uncommitted_records() > 0) {
      context_.count_event("replication_revocations_total",
                           "Times that a deposed primary revoked uncommitted records");
    }
  }
  follower_.reset();
  stop_fetcher();
}

void PartitionReplica::handle_message(Member sender, const Message& message, TimePoint now) {
  dispatch_message<WitnessProgress>(message, [&](const WitnessProgress& progress) {
    if (progress.term == term_) {
      record_witness_progress(sender, progress);
    }
  });
  dispatch_message<WitnessPieceWritten>(message, [&](const WitnessPieceWritten& written) {
    has_failed_tail_write_ |= std::exchange(is_writing_tail_, false) && !written.is_ok;
  });
  if (log_.is_complete() && is_live()) {
    dispatch_message<BackfillRequest>(
        message, [&](const BackfillRequest& request) { handle_backfill_request(sender, request); });
  }
  if (primary_) {
    dispatch_message<StreamAck>(
        message, [&](const StreamAck& ack) { primary_->handle_stream_ack(sender, ack, now); });
    dispatch_message<StreamRequest>(message, [&](const StreamRequest& request) {
      primary_->handle_stream_request(sender, request, now);
    });
    dispatch_message<CopyResumeRequest>(message, [&](const CopyResumeRequest& resume) {
      primary_->handle_stream_request(sender, resume.request, now, &resume);
    });
    return;
  }
  if (follower_) {
    const bool was_complete = log_.is_complete();
    const Lsn commit_lsn = log_.get_commit_lsn();
    follower_->handle_message(sender, message, now);
    if (is_copying() && (was_complete || log_.get_commit_lsn() != commit_lsn)) [[unlikely]] {
      record_copy_progress(sender.node, /*is_start=*/was_complete, now);
    }
    if (follower_->has_stream()) {
      fetcher_.reset();
      fetched_state_ = LogState::kCurrent;
    }
  }
  dispatch_message<FetchRequest>(
      message, [&](const FetchRequest& request) { answer_fetch_request(sender, request); });
  if (get_group().is_offline()) [[unlikely]] {
    answer_seal_holder(context_, log_, message);
  }
  dispatch_message<SealedLogResponse>(message, [&](const SealedLogResponse& response) {
    if (!has_stream() && seal_fetcher_.handle_response(response, now) && follower_) {
      follower_->open_stream();
    }
  });
  if (fetcher_) {
    dispatch_message<FetchResponse>(message, [&](const FetchResponse& response) {
      handle_fetch_response(sender, response, now);
    });
  }
}

// While the former witnesses hold the log, the backfill is not urgent.
void PartitionReplica::handle_backfill_request(Member sender, const BackfillRequest& request) {
  if (request.is_urgent || context_.is_fenced || get_group().former_witnesses.empty() ||
      (primary_ && primary_->awaits_backfill())) {
    answer_backfill_request(sender, request, has_stopped_peer_);
    return;
  }
  PieceScheduler& scheduler = context_.piece_scheduler;
  scheduler.add_sender(partition_, context_.get_endpoint(sender.node, partition_),
                       [this, &scheduler, sender, request](PieceScheduler::Ticket ticket) {
                         scheduler.record_piece(
                             ticket, log_.is_complete() && is_live()
                                         ? answer_backfill_request(sender, request, false)
                                         : 0);
                       });
}

std::size_t PartitionReplica::answer_backfill_request(Member sender, const BackfillRequest& request,
                                                      bool is_urgent) const {
  const LogBuffer& buffer = log_.get_buffer();
  BackfillResponse response{partition_, request.base};
  Lsn base_lsn = request.base.lsn;
  if (const Lsn min_lsn = std::max(common_durable_lsn_, buffer.get_base().lsn);
      base_lsn > min_lsn && buffer.contains(request.base)) {
    const std::size_t missing_bytes =
        buffer.count_bytes_after(min_lsn) - buffer.count_bytes_after(base_lsn);
    // Commits queue behind the pieces. These are urgent only if a replica has lost its memory.
    const std::size_t piece_bytes =
        is_urgent || (primary_ && primary_->awaits_backfill())
            ? context_.settings.copy_piece_bytes
            : context_.get_partition_share(context_.settings.copy_piece_bytes);
    response.piece =
        buffer.copy_piece(base_lsn, ReadDirection::kBackward, std::min(missing_bytes, piece_bytes));
    base_lsn = response.piece.base.lsn;
  }
  response.is_last = base_lsn <= common_durable_lsn_;
  response.common_durable_lsn = common_durable_lsn_;
  response.max_group_bytes = context_.estimate_data_bytes();
  context_.send(sender.node, response);
  return response.piece.records.size();
}

void PartitionReplica::answer_fetch_request(Member sender, const FetchRequest& request) {
  const GroupView& group = get_group();
  if (request.term != group.term || log_.get_tail().term > request.term) {
    return;
  }
  if (!log_.is_complete()) {
    // A node that was promoted has either never served this partition, or is copying it from a
    // later primary. The first set is the last one that is known to have served.
    if (!is_restoring() && !group.former_live_sets.empty() &&
        !contains_member(group.former_live_sets.front(), context_.get_self())) {
      context_.send(sender.node, make_fetch_response(request, {}));
    }
    return;
  }
  FetchResponse response = make_fetch_response(request, log_);
  if (response.tail > response.requester_tail) {
    const LogBuffer& buffer = log_.get_buffer();
    const Lsn lsn = buffer.find_common_prefix(request.log).value_or(request.log.commit.lsn) + 1;
    if (request.window_bytes > 0) {
      response.piece =
          buffer.copy_piece(lsn, ReadDirection::kForward, context_.settings.copy_piece_bytes);
      response.views = context_.view_dependencies->get_views();
    } else if (lsn > buffer.get_base().lsn && lsn <= response.tail.lsn) {
      response.availability = RecordAvailability::kPresent;
    }
  }
  context_.send(sender.node, response);
}

void PartitionReplica::handle_fetch_response(Member sender, const FetchResponse& response,
                                             TimePoint now) {
  if (fetcher_->handle_response(sender, response, now) && follower_) {
    follower_->open_stream();
  }
  if (is_live() && !get_group().is_offline() && fetcher_->has_all_commits()) {
    context_.count_event("replication_promotions_total",
                         "Partitions promoted from a witness's log");
    start_primary(now);
  }
}

// A primary that has the records starts the stream within one round trip.
void PartitionReplica::update_fetcher(TimePoint now) {
  const GroupView& group = get_group();
  const bool can_fetch = !group.list_witness_sets().empty() && !is_at_seal() &&
                         log_.is_complete() && log_.get_tail().term <= group.term &&
                         (!is_live() || (group.is_promoting && group.is_offline()));
  if (!fetcher_ && can_fetch && !has_stream()) {
    const bool is_urgent =
        group.is_promoting || group.is_offline() || fetched_state_ != LogState::kCurrent;
    fetcher_.emplace(context_, partition_, log_, fetched_state_,
                     is_urgent ? now : now + context_.settings.retransmit_interval);
  }
  if (follower_) {
    const bool needs_copy = get_log_state() >= LogState::kBlocked ||
                            (fetcher_ && (fetcher_->is_falling_behind() || fetcher_->is_stalled()));
    follower_->set_accepts_copy(!can_fetch ||
                                (needs_copy && !(fetcher_ && fetcher_->has_collecting_witness())));
  }
}

void PartitionReplica::stop_fetcher() {
  if (fetcher_) {
    // The next fetcher must not accept a copy before that witness has answered again.
    fetched_state_ = fetcher_->has_collecting_witness()
                         ? std::min(fetcher_->get_state(), LogState::kFarBehind)
                         : fetcher_->get_state();
    fetcher_.reset();
  }
}

bool PartitionReplica::is_at_seal() const {
  return get_group().is_sealed() && log_.is_complete() &&
         log_.get_tail() == context_.view.get_seal(partition_).end &&
         log_.get_commit_lsn() == log_.get_tail().lsn;
}

LogState PartitionReplica::get_log_state() const {
  // Unless the source returns soon, the replica restores the log that the copy has replaced.
  if (is_role_deferred_ || (is_copying() && replaced_log_ && get_group().is_offline())) {
    return LogState::kRestoring;
  }
  if (is_copying() && replaced_log_ && replaced_log_->has_working_witness &&
      !get_group().witnesses.empty()) {
    return LogState::kFarBehind;
  }
  if (!log_.is_complete()) {
    return is_restoring() ? LogState::kRestoring : LogState::kUnusable;
  }
  if (is_at_seal()) {
    return LogState::kCurrent;
  }
  if (seal_fetcher_.has_source()) {
    return LogState::kBehind;
  }
  if (fetcher_) {
    return fetcher_->get_state();
  }
  if (get_group().is_sealed()) {
    return LogState::kUnusable;  // No witness is left.
  }
  return !is_live() && log_.lacks_committed_records() ? LogState::kBehind : LogState::kCurrent;
}

void PartitionReplica::handle_link_failure(NodeId node, LinkFailure failure, TimePoint now) {
  if (failure == LinkFailure::kRefused && log_.is_complete() &&
      find_member(get_group().get_replicas(), node) != nullptr) {
    has_stopped_peer_ = true;
  }
  if (primary_) {
    primary_->handle_link_failure(node, now);
  }
  if (fetcher_ && failure == LinkFailure::kRefused) {
    fetcher_->record_refusal(node);
  }
  if (replaced_log_ && replaced_log_->source == node && get_group().live.size() <= 1 &&
      replaced_log_->link_failure != LinkFailure::kRefused) {
    replaced_log_->link_failure = failure;
  }
}

void PartitionReplica::record_copy_progress(NodeId source, bool is_start, TimePoint now) {
  if (is_start) {
    const bool is_extensible = fetcher_ && fetcher_->get_state() != LogState::kUnusable;
    replaced_log_ = {is_extensible, is_extensible && !fetcher_->is_stalled(), now};
  }
  if (replaced_log_) {
    replaced_log_->progress_time = now;
    replaced_log_->source = source;
    replaced_log_->link_failure.reset();
  }
}

TimePoint PartitionReplica::get_copy_deadline(const ReplacedLog& replaced) const {
  constexpr int kMaxIdleIntervalCount = 20;
  const DurabilitySettings& durability = context_.actor.config.durability;
  const bool is_offline = get_group().is_offline();
  if (!is_offline && (!replaced.is_extensible || log_.is_backlogged())) {
    return kNever;
  }
  const bool has_lost_stream = is_offline || replaced.link_failure;
  if (replaced.link_failure == LinkFailure::kRefused ||
      (has_lost_stream && context_.view.active_version < kVersion6)) {
    return replaced.progress_time;
  }
  // The more work a false alarm would waste, the longer a pause of the source may be.
  const Duration wasted_time = wasted_copy_time_ + (replaced.progress_time - replaced.start_time);
  return replaced.progress_time + std::min(wasted_time / 2, durability.max_durable_lag) +
         (has_lost_stream ? 0ns
                          : kMaxIdleIntervalCount * context_.settings.retransmit_interval +
                                durability.epoch_interval);
}

// The disk keeps the image that a copy replaces. Without a primary, only that image and the
// witnesses' records can bring the group back.
TimePoint PartitionReplica::cancel_copy_without_source(TimePoint now) {
  const GroupView& group = get_group();
  if (!replaced_log_ || is_incoming() || group.list_witness_sets().empty()) {
    return kNever;
  }
  if (const TimePoint deadline = get_copy_deadline(*replaced_log_); !is_live() && now < deadline) {
    return deadline;
  }
  spdlog::info("partition {}: the copy has lost its source; restoring the earlier state",
               partition_);
  clear_role(now);
  wasted_copy_time_ += replaced_log_->progress_time - replaced_log_->start_time;
  replaced_log_.reset();
  expected_end_.reset();
  start_restore(RestoreTarget::kEndOfLog);
  return now;
}

TimePoint PartitionReplica::poll(TimePoint now) {
  const TimePoint copy_deadline = is_copying() ? cancel_copy_without_source(now) : kNever;
  if (is_restoring()) {
    poll_restore(now);
  } else if (is_role_deferred_ && !awaits_succession()) {
    assign_role(now);
  }
  if (!is_steady_ || log_.get_buffer().get_chunk_count() != trimmed_chunk_count_) {
    trim_log();
    update_checkpoint_limit();
    trimmed_chunk_count_ = log_.get_buffer().get_chunk_count();
  }
  const TimePoint deadline = std::min(copy_deadline, poll_role(now));
  set_steady(primary_ ? is_steady_ || primary_->is_steady()
                      : is_current_follower() && (is_steady_ || has_term_started()));
  return deadline;
}

void PartitionReplica::set_steady(bool is_steady) {
  if (std::exchange(is_steady_, is_steady) != is_steady && follower_) {
    follower_->set_defers_commits(is_steady);
  }
}

bool PartitionReplica::has_term_started() const {
  return is_live() && log_.is_complete() &&
         log_.get_buffer().get_position(log_.get_commit_lsn()).term >= term_;
}

TimePoint PartitionReplica::poll_role(TimePoint now) {
  if (primary_) {
    return primary_->poll(is_steady_, now);
  }
  if (has_stream()) {
    return follower_->poll(now);
  }
  if (is_role_deferred_) {
    return kNever;
  }
  update_fetcher(now);
  // Each fetched record restarts the stream, so on a slow link no start would arrive in time.
  const bool awaits_primary =
      follower_ && follower_->expects_start(now) && get_log_state() == LogState::kCurrent;
  // No holder answers during a cluster recovery.
  const bool has_holder = seal_fetcher_.has_source() && !context_.is_fenced;
  const bool needs_witnesses =
      fetcher_ && !awaits_primary && !(get_group().is_sealed() && (is_at_seal() || has_holder));
  TimePoint fetch_time = kNever;
  if (needs_witnesses) {
    fetch_time = fetcher_->poll(now);
  } else if (fetcher_ && context_.is_fenced && is_at_seal()) {
    // A recovery waits while records are expected, which gives the disk time to sync the last ones.
    fetch_time = fetcher_->count_idle_rounds(now);
  }
  return std::min({fetch_time, seal_fetcher_.poll(now), follower_ ? follower_->poll(now) : kNever});
}

// Witnesses backfill their log to the durable LSN, so that it extends the disk of a crashed
// replica.
Lsn PartitionReplica::get_last_trimmable_lsn() const {
  const Lsn tail_lsn = log_.get_buffer().get_tail().lsn;
  const Lsn durable_lsn = primary_ && primary_->is_only_backfill_source()
                              ? std::min(common_durable_lsn_, log_.get_durable_lsn())
                              : log_.get_durable_lsn();
  return log_.is_complete() && is_live()
             ? std::clamp(durable_lsn, log_.get_buffer().get_base().lsn, tail_lsn)
             : tail_lsn;
}

Lsn PartitionReplica::get_last_synced_lsn() const {
  const Lsn lsn = std::min(primary_ ? primary_->get_synced_limit() : log_.get_commit_lsn(),
                           get_witnessed_lsn());
  return is_live() && get_group().witnesses.empty() &&
                 common_durable_lsn_ >= log_.get_buffer().get_base().lsn
             ? std::min(lsn, common_durable_lsn_)
             : lsn;
}

Lsn PartitionReplica::get_witnessed_lsn() const {
  Lsn lsn = std::numeric_limits<Lsn>::max();
  if (!has_serving_witnesses()) {
    const bool keeps_log =
        get_group().is_offline() || catch_up_lsn_ == log_.get_buffer().get_base().lsn;
    return keeps_log && has_absent_peer() ? 0 : lsn;
  }
  for (const Member witness : get_group().witnesses) {
    const auto entry = witness_progress_.find(witness);
    lsn = std::min(lsn, entry == witness_progress_.end() ? 0 : entry->second.synced_lsn);
  }
  return lsn;
}

// A restore replays only the records after its checkpoint.
void PartitionReplica::update_checkpoint_limit() {
  const GroupView& group = get_group();
  const LogBuffer& buffer = log_.get_buffer();
  const Lsn start_lsn = log_.get_checkpoint_lsn();
  const bool must_wait = (group.is_offline() || group.is_promoting || has_serving_witnesses()) &&
                         start_lsn >= buffer.get_base().lsn && start_lsn <= buffer.get_tail().lsn &&
                         buffer.count_bytes_after(start_lsn) <= context_.get_max_unsynced_bytes();
  log_.set_checkpoint_limit(must_wait ? get_witnessed_lsn() : start_lsn);
}

void PartitionReplica::trim_log() {
  const auto get_limit = [this](bool is_required_only) {
    return primary_ ? primary_->get_trim_limit(is_required_only) : log_.get_commit_lsn();
  };
  const Lsn max_lsn = context_.is_log_memory_full
                          ? get_last_trimmable_lsn()
                          : std::min(get_last_trimmable_lsn(), get_last_synced_lsn());
  // A primary without backups commits a whole burst at once. That alone must not end a stream.
  log_.trim(context_.get_max_log_memory_bytes(),
            std::min(max_lsn, get_limit(/*is_required_only=*/true)));
  const bool awaits_catch_up = catch_up_lsn_ == log_.get_buffer().get_base().lsn;
  log_.trim(
      std::max(awaits_catch_up ? context_.get_catch_up_bytes() : 0, context_.get_retained_bytes()),
      std::min({max_lsn, get_witnessed_lsn(), log_.get_durable_lsn(),
                get_limit(/*is_required_only=*/false)}));
}

void PartitionReplica::add_to_report(WorkerReport& report) const {
  const bool is_listed = is_live();
  report.is_started &= has_term_started();
  report.is_at_seal &= is_at_seal();
  report.start_epoch = std::max(report.start_epoch, log_.get_state().get_epoch());
  // A promoted node reports an unusable log instead, and stays listed for its other partitions.
  report.has_lost_data |=
      is_listed && !get_group().is_promoting && !log_.is_complete() && !is_restoring();
  report.needs_witnesses |= needs_witnesses() || log_.has_disk_gap();
  report.has_inherited_logs &= expected_end_ && log_.is_complete();
  report.lacks_inherited_log |= lacks_inherited_log();
  report.is_fetching |= fetcher_ && fetcher_->expects_records();
  report.log_state = std::max(report.log_state, get_log_state());
  if (primary_) {
    primary_->add_to_report(report);
    if (const HistoryFork* fork = find_open_fork(context_.view)) {
      report.fork_bounds.merge(fork_bounds_.first == fork->term ? fork_bounds_.second
                                                                : kUnknownForkBounds);
    }
  } else if (follower_ && !is_listed) {
    follower_->add_to_report(report);
  }
}

}  // namespace tessdb

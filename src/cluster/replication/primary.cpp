#include "cluster/replication/primary.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "common/backoff.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// Returns true if a switch would only exchange the roles of the partition's replicas.
bool keeps_all_replicas(const ReplicationContext& context, PartitionId partition) {
  const Topology& topology = context.view.topology;
  return !context.learner_hold.is_draining && !topology.get_target_group(partition) &&
         topology.nodes[context.actor.self.node.value].stage == NodeStage::kActive;
}

}  // namespace

Primary::Primary(ReplicationContext& context, PartitionId partition, ReplicaLog& log,
                 bool is_after_recovery)
    : context_(context),
      partition_(partition),
      log_(log),
      may_have_witness_gap_(is_after_recovery) {
  log_.apply_uncommitted_records();
  start_term();
  last_exposed_lsn_ = term_start_lsn_;
}

void Primary::start_term() {
  end_relay();
  const GroupView& group = context_.view.get_group(partition_);
  const bool has_same_witness_log = group.witness_term == group_.witness_term;
  if (!has_same_witness_log) {
    witness_start_lsn_ = find_witness_start_lsn(group);
  }
  group_ = group;
  may_have_witness_gap_ |= has_lost_witness_set();
  // Other streams continue, so a copy survives the view change and a suspended node is a learner.
  std::erase_if(streams_, [&](const auto& stream) {
    const Member follower = stream->get_follower();
    return !is_group_peer(follower.node) &&
           !(has_same_witness_log && contains_member(group_.witnesses, follower));
  });
  required_followers_ = group_.get_ack_set();
  std::erase(required_followers_, context_.get_self());
  required_learners_.clear();
  last_started_streams_.clear();
  needs_new_term_ = false;
  commit_resume_time_.reset();
  get_switch_gate().start_term();
  term_start_lsn_ = append_record(RecordType::kTermStart, {}).lsn;
  for (const Member follower : required_followers_) {
    if (find_stream(follower) == nullptr) {
      context_.send(follower.node, StreamProbe{{partition_}});
    }
  }
}

LogPosition Primary::append_record(RecordType type, ByteView payload) {
  constexpr std::size_t kMaxSmallRecordSize = 64 * kKiB;
  const LogPosition position = log_.append_and_apply(type, group_.term, payload);
  context_.request_poll(partition_);
  if (const GuardNumber request = context_.write_guard.request_connection();
      request > context_.write_guard.get_progress().connected &&
      (commit_limits_.empty() || commit_limits_.back().request != request)) {
    commit_limits_.push_back({request, position.lsn - 1, issued_barrier_});
  }
  if (payload.size() > kMaxSmallRecordSize) [[unlikely]] {
    large_record_sizes_.erase(large_record_sizes_.begin(),
                              large_record_sizes_.upper_bound(log_.get_commit_lsn()));
    large_record_sizes_[position.lsn] = payload.size();
  }
  return position;
}

Barrier Primary::request_barrier() {
  is_barrier_requested_ = true;
  context_.request_poll(partition_);
  return issued_barrier_ + 1;
}

RelayId Primary::relay_frame(Endpoint receiver, ByteView frame) {
  constexpr std::size_t kMaxRelayedSize = 8 * kMiB;
  OutboundStream* stream =
      has_only_one_backup() ? find_stream(required_followers_.front()) : nullptr;
  if (stream == nullptr || stream->get_relayed_frames().size() + frame.size() > kMaxRelayedSize) {
    return kNoRelay;
  }
  encode(stream->get_relayed_frames(), RelayedFrame{receiver, frame});
  last_exposed_lsn_ = log_.get_tail().lsn;
  return relay_;
}

std::optional<LogPosition> Primary::find_confirmable_commit() const {
  const Lsn commit_lsn = log_.get_commit_lsn();
  return has_only_one_backup() && commit_lsn >= term_start_lsn_
             ? std::optional(LogPosition{group_.term, commit_lsn})
             : std::nullopt;
}

void Primary::end_relay() {
  ++relay_;
  for (const auto& stream : streams_) {
    stream->get_relayed_frames().clear();
  }
}

std::size_t Primary::count_ignored_bytes() const {
  std::size_t byte_count = 0;
  for (const auto& [lsn, size] : large_record_sizes_) {
    byte_count += lsn > log_.get_commit_lsn() ? size : 0;
  }
  return std::min<std::size_t>(byte_count, kMaxNodePayloadSize);
}

bool Primary::is_congested() const {
  const std::size_t byte_count = count_uncommitted_bytes();
  const std::size_t limit_bytes = context_.settings.uncommitted_log_bytes;
  return byte_count > limit_bytes && byte_count > limit_bytes + count_ignored_bytes();
}

bool Primary::has_backlog() const {
  return count_uncommitted_bytes() > context_.settings.uncommitted_log_bytes / 2;
}

OutboundStream* Primary::find_stream(Member follower) const {
  const auto iterator = std::find_if(streams_.begin(), streams_.end(), [&](const auto& stream) {
    return stream->get_follower() == follower;
  });
  return iterator == streams_.end() ? nullptr : iterator->get();
}

bool Primary::is_group_peer(NodeId node) const {
  const Topology& topology = context_.view.topology;
  return topology.is_member(node) &&
         (topology.get_group(node) == topology.get_group(partition_) ||
          topology.get_group(node) == topology.get_target_group(partition_));
}

Lsn Primary::find_witness_start_lsn(const GroupView& next_group) const {
  // A replica that was live until now has acknowledged every committed record.
  if (next_group.witness_term == next_group.term && next_group.former_witnesses.empty()) {
    return log_.get_commit_lsn();
  }
  // A former witness that returns after a gap keeps only what it knows to be committed.
  Lsn known_commit_lsn = group_.witnesses.empty() ? 0 : log_.get_commit_lsn();
  for (const Member witness : group_.witnesses) {
    const OutboundStream* stream = find_stream(witness);
    known_commit_lsn =
        std::min(known_commit_lsn, stream == nullptr ? 0 : stream->get_acked_commit_lsn());
  }
  return std::max({known_commit_lsn, witness_start_lsn_, log_.get_durable_lsn()});
}

std::optional<Lsn> Primary::find_start_lsn(Member follower, const StreamRequest& request) const {
  // Nothing has committed in this generation without a follower that is still live.
  if (request.is_at_restart_epoch && contains_member(group_.live, follower)) {
    return log_.get_commit_lsn();
  }
  const LogBuffer& buffer = log_.get_buffer();
  const std::optional<Lsn> common_lsn =
      request.log ? buffer.find_common_prefix(*request.log) : std::nullopt;
  if (!is_witness(follower) || (common_lsn && !is_required(follower))) {
    return common_lsn;
  }
  // Commits wait until a witness has its backlog, so one with an outdated log starts a new one.
  const Lsn start_lsn = std::max(witness_start_lsn_, buffer.get_base().lsn);
  const bool can_continue =
      common_lsn && buffer.count_bytes_after(*common_lsn) <=
                        buffer.count_bytes_after(start_lsn) + context_.get_retained_bytes();
  return can_continue ? *common_lsn : start_lsn;
}

std::optional<Lsn> Primary::rewind_copy(NodeId receiver, const CopyResumeRequest& resume) {
  const std::shared_ptr<CopyCursor>& cursor = log_.get_copy_cursor(receiver);
  const std::optional<Lsn> common_lsn = log_.get_buffer().find_common_prefix(resume.log);
  return common_lsn && cursor && cursor->get_id() == resume.first_stream &&
                 cursor->rewind_to_piece(resume.piece_count)
             ? common_lsn
             : std::nullopt;
}

void Primary::handle_stream_request(Member sender, const StreamRequest& request, TimePoint now,
                                    const CopyResumeRequest* resume) {
  if (request.term != group_.term ||
      !(is_group_peer(sender.node) || is_required(sender) || is_witness(sender))) {
    return;
  }
  StreamId& last_started_stream = last_started_streams_[sender];
  if (request.stream <= last_started_stream) {
    if (find_stream(sender) == nullptr) {
      reject_stream(sender, request.stream);
    }
    return;
  }
  const std::optional<Lsn> start_lsn = resume != nullptr && !is_required(sender)
                                           ? rewind_copy(sender.node, *resume)
                                           : find_start_lsn(sender, request);
  if (!start_lsn) {
    TESSDB_CHECK(!is_required(sender), "partition {}: the log of node {} lacks committed records",
                 partition_, sender.node);
    if (!request.accepts_copy) {
      return;
    }
    spdlog::info("partition {}: copying to node {}", partition_, sender.node);
    log_.get_copy_cursor(sender.node) =
        std::make_shared<CopyCursor>(request.stream, log_.get_state());
  }
  end_relay();
  std::erase_if(streams_, [&](const auto& stream) {
    const Member follower = stream->get_follower();
    return follower == sender || (follower.node == sender.node && !is_required(follower));
  });
  last_started_stream = request.stream;
  streams_.push_back(std::make_unique<OutboundStream>(
      context_, log_, sender, request, start_lsn.value_or(log_.get_tail().lsn),
      !start_lsn || resume != nullptr ? log_.get_copy_cursor(sender.node) : nullptr, now));
}

// Shows the follower a gap, which makes it open a new stream if it has not done so.
void Primary::reject_stream(Member follower, StreamId stream) const {
  context_.send(follower.node,
                StreamProbe{{partition_, stream, std::numeric_limits<std::uint64_t>::max()}});
}

void Primary::handle_stream_ack(Member sender, const StreamAck& ack, TimePoint now) {
  OutboundStream* stream = find_stream(sender);
  if (stream == nullptr || stream->get_id() != ack.header.stream) {
    reject_stream(sender, ack.header.stream);
    return;
  }
  const std::uint64_t previous_bytes = stream->get_acked_bytes();
  const std::optional<Duration> delay = stream->handle_ack(ack, now);
  if (!delay && !may_have_witness_gap_) {
    return;
  }
  if (delay &&
      (contains_member(group_.live, sender) || contains_member(group_.witnesses, sender))) {
    context_.record_ack_delay(sender.node, *delay, now);
    context_.catch_up_throttle.record_ack_delay(*delay);
  } else if (is_rejoining(sender)) {
    context_.catch_up_throttle.record_learner_ack(
        stream->get_acked_bytes() - previous_bytes,
        !is_required(sender) && !context_.is_held(sender.node) && stream->is_behind(), now);
  }
  advance_commit(now);
}

void Primary::handle_guard_progress(TimePoint now) {
  if (!commit_limits_.empty() || log_.get_commit_lsn() < term_start_lsn_) {
    advance_commit(now);
    context_.request_poll(partition_);
  }
}

bool Primary::can_finish_move(TimePoint now) const {
  const View& view = context_.view;
  const std::optional<GroupId> target = view.topology.get_target_group(partition_);
  return target && now >= move_retry_time_ && is_group_complete(view, *target) &&
         is_group_complete(view, view.topology.get_group(partition_));
}

bool Primary::is_switch_planned() const {
  const Topology& topology = context_.view.topology;
  const NodeId self = context_.actor.self.node;
  const auto is_live = [&](NodeId node) { return find_member(group_.live, node) != nullptr; };
  if (context_.learner_hold.is_draining ||
      find_member(required_followers_, topology.get_preferred_primary(partition_)) != nullptr) {
    return true;
  }
  if (const std::optional<GroupId> target = topology.get_target_group(partition_)) [[unlikely]] {
    return contains_members(required_followers_, context_.view.groups[target->value].live);
  }
  if (topology.nodes[self.value].stage == NodeStage::kActive) [[likely]] {
    return false;
  }
  const std::vector<NodeId> successors = topology.list_active_members(topology.get_group(self));
  return !successors.empty() && std::ranges::all_of(successors, is_live);
}

// The disks of the live replicas have the durable LSN, and their logs in memory start no later.
bool Primary::has_disk_gap(const OutboundStream& learner) const {
  const Lsn durable_lsn = log_.get_durable_lsn();
  return !group_.witnesses.empty() && is_rejoining(learner.get_follower()) &&
         (learner.get_base_lsn() > durable_lsn || learner.get_synced_lsn() < durable_lsn);
}

Duration Primary::get_learner_timeout(NodeId learner) const {
  const MembershipSettings& membership = context_.actor.config.membership;
  const Duration timeout = context_.settings.learner_timeout;
  // It outlasts TCP's retransmissions, or the peer could never replace this node.
  if (context_.learner_hold.has_lossy_link) {
    return membership.get_quorum_timeout();
  }
  // A rejoining node that pauses should stay out. The targets of a move are live, and a move ends
  // only if they may pause about as long as the failure detector lets them.
  return context_.get_copy_kind(partition_, learner) == CopyKind::kMove
             ? compute_backoff(2 * move_stall_count_, timeout,
                               std::max(timeout, membership.descheduled_worker_timeout), 0)
             : timeout;
}

void Primary::require_if_current(OutboundStream& stream, TimePoint now) {
  const Member learner = stream.get_follower();
  // If the arbitrator has failed, the term starts only after the admission has released it.
  const bool has_term_started =
      log_.get_commit_lsn() >= term_start_lsn_ || group_.is_witnessed_by_arbitrator();
  // The admission releases the witnesses, so this log must extend the learner's disk.
  const bool needs_witness_log =
      !group_.witnesses.empty() && stream.get_synced_lsn() < log_.get_buffer().get_base().lsn;
  if (is_required(learner) || is_witness(learner) || context_.is_held(learner.node) ||
      group_.is_promoting || !has_term_started || stream.get_acked_lsn() < term_start_lsn_ ||
      !stream.is_nearly_current(estimate_queue_delay(now), now) || needs_witness_log ||
      (context_.get_copy_kind(partition_, learner.node) == CopyKind::kMove &&
       !can_finish_move(now))) {
    return;
  }
  // Working disks close the gap within this time. Otherwise the admission keeps the witnesses.
  constexpr int kMaxDiskWaitEpochCount = 10;
  if (has_disk_gap(stream) &&
      stream.measure_disk_wait(now) <
          kMaxDiskWaitEpochCount * context_.actor.config.durability.epoch_interval) {
    return;
  }
  // The timeout allows for a slow network. It is bounded, because the delay may include a pause.
  const Duration base_timeout = get_learner_timeout(learner.node);
  end_relay();
  required_followers_.push_back(learner);
  required_learners_.push_back(
      {learner, log_.get_tail().lsn,
       base_timeout + std::min(4 * stream.get_ack_delay(), 2 * base_timeout)});
}

bool Primary::is_rejoining(Member follower) const {
  return !is_in_ack_set(follower) &&
         context_.get_copy_kind(partition_, follower.node) == CopyKind::kRejoin;
}

Duration Primary::get_ack_set_delay() const {
  Duration delay{};
  for (const auto& stream : streams_) {
    if (is_in_ack_set(stream->get_follower())) {
      delay = std::max(delay, stream->get_ack_delay());
    }
  }
  return delay;
}

Duration Primary::estimate_queue_delay(TimePoint now) const {
  Duration delay = get_ack_set_delay();
  for (const auto& stream : streams_) {
    if (const TimePoint send_time = stream->get_ack_deadline({});
        send_time < now && is_in_ack_set(stream->get_follower())) {
      delay = std::max(delay, now - send_time);
    }
  }
  return std::min(3 * delay, context_.actor.config.membership.control_timeout);
}

void Primary::throttle_commits(Lsn commit_lsn, TimePoint now) {
  const auto learner_count = std::ranges::count_if(
      streams_, [&](const auto& stream) { return is_rejoining(stream->get_follower()); });
  if (learner_count > 0 && commit_lsn > log_.get_commit_lsn()) {
    const std::size_t byte_count =
        count_uncommitted_bytes() - log_.get_buffer().count_bytes_after(commit_lsn);
    commit_resume_time_ = context_.catch_up_throttle.record_commit(byte_count * learner_count,
                                                                   get_ack_set_delay(), now);
  }
}

bool Primary::is_behind_ack_set(const OutboundStream& learner) const {
  bool has_member = false;
  for (const auto& stream : streams_) {
    if (is_in_ack_set(stream->get_follower())) {
      has_member = true;
      if (stream->get_acked_lsn() > std::max(learner.get_acked_lsn(), log_.get_commit_lsn()) ||
          stream->get_acked_barrier() > std::max(learner.get_acked_barrier(), confirmed_barrier_)) {
        return true;
      }
    }
  }
  return !has_member;
}

// The last part of the timeout starts only when this worker runs. After its own pause, the batch
// may just have left, or the acknowledgement may be unread.
TimePoint Primary::update_learner_deadline(RequiredLearner& learner, const OutboundStream& stream,
                                           TimePoint now) const {
  const Duration last_part = context_.settings.learner_timeout / 2;
  const TimePoint last_part_time =
      is_behind_ack_set(stream)
          ? stream.get_ack_deadline(learner.timeout - last_part + estimate_queue_delay(now))
          : kNever;
  learner.release_time =
      now < last_part_time ? kNever : std::min(learner.release_time, now + last_part);
  return now < last_part_time ? last_part_time : learner.release_time;
}

TimePoint Primary::check_required_learners(TimePoint now) {
  TimePoint deadline = kNever;
  for (RequiredLearner& learner : required_learners_) {
    const OutboundStream& stream = *find_stream(learner.member);
    learner.is_ready |= stream.get_acked_lsn() >= learner.ready_lsn;
    deadline = std::min(deadline, update_learner_deadline(learner, stream, now));
  }
  if (now >= deadline && !std::exchange(needs_new_term_, true)) {
    context_.count_event("replication_learner_stalls_total",
                         "Required learners that stalled before admission");
    if (context_.view.topology.get_target_group(partition_)) {
      constexpr Duration kFirstRetryDelay = 200ms;
      move_retry_time_ =
          now + compute_backoff(move_stall_count_++, kFirstRetryDelay,
                                context_.actor.config.membership.max_readmission_delay, 0);
    }
  }
  return needs_new_term_ ? kNever : deadline;
}

void Primary::handle_link_failure(NodeId node, TimePoint now) {
  for (const auto& stream : streams_) {
    if (stream->get_follower().node == node) {
      stream->handle_link_failure(now);
    }
  }
  context_.request_poll(partition_);
}

TimePoint Primary::poll(bool is_steady, TimePoint now) {
  if (std::exchange(is_barrier_requested_, false)) {
    ++issued_barrier_;
    if (sampled_barrier_ == 0) {
      sampled_barrier_ = issued_barrier_;
      // The requests of this batch may have waited as long as a copy has, as for its last piece.
      sample_start_time_ = std::min(copy_deadline_, now);
    }
  }
  // Without followers the batch commits here, and its results are released by the next poll.
  TimePoint deadline = required_followers_.empty() && advance_commit(now) ? now : kNever;
  if (commit_resume_time_) [[unlikely]] {
    deadline = std::min(deadline, advance_commit(now) ? now : commit_resume_time_.value_or(kNever));
  }
  if (is_steady) [[likely]] {
    for (const auto& stream : streams_) {
      deadline =
          std::min(deadline, stream->send_batches(issued_barrier_, /*is_required=*/true, now));
    }
    return deadline;
  }
  remove_stale_streams(now);
  copy_deadline_ = kNever;
  for (const auto& stream : streams_) {
    if (stream->is_copying()) [[unlikely]] {
      copy_deadline_ = std::min(copy_deadline_, stream->continue_copy(now));
      continue;
    }
    require_if_current(*stream, now);
    deadline = std::min(
        deadline, stream->send_batches(issued_barrier_, is_required(stream->get_follower()), now));
  }
  const bool is_planned = is_switch_planned();
  is_switch_ready_ = get_switch_gate().update_readiness(
      is_planned, now, is_planned && keeps_all_replicas(context_, partition_));
  return std::min({deadline, copy_deadline_, check_required_learners(now)});
}

void Primary::remove_stale_streams(TimePoint now) {
  const Duration timeout = 200 * context_.settings.retransmit_interval;
  std::erase_if(streams_, [&](const auto& stream) {
    return !is_required(stream->get_follower()) &&
           (stream->get_sent_lsn() < log_.get_buffer().get_base().lsn ||
            now >= stream->get_ack_deadline(timeout));
  });
}

bool Primary::advance_commit(TimePoint now) {
  if (commit_resume_time_) [[unlikely]] {
    if (now < *commit_resume_time_) {
      return false;
    }
    commit_resume_time_.reset();
  }
  if (awaits_backfill()) [[unlikely]] {
    return false;
  }
  Lsn commit_lsn = log_.get_tail().lsn;
  Barrier barrier = issued_barrier_;
  while (!commit_limits_.empty() &&
         commit_limits_.front().request <= context_.write_guard.get_progress().connected) {
    commit_limits_.pop_front();
  }
  if (!commit_limits_.empty()) {
    commit_lsn = commit_limits_.front().lsn;
    barrier = commit_limits_.front().barrier;
  }
  for (const Member follower : required_followers_) {
    const OutboundStream* stream = find_stream(follower);
    if (stream == nullptr || stream->get_acked_lsn() < term_start_lsn_) {
      return false;
    }
    commit_lsn = std::min(commit_lsn, stream->get_acked_lsn());
    barrier = std::min(barrier, stream->get_acked_barrier());
  }
  if (streams_.size() >= group_.live.size() + group_.witnesses.size()) [[unlikely]] {
    throttle_commits(commit_lsn, now);
  }
  log_.advance_commit(commit_lsn);
  may_have_witness_gap_ &= commit_lsn < term_start_lsn_;
  if (barrier <= confirmed_barrier_) {
    return false;
  }
  confirmed_barrier_ = barrier;
  if (sampled_barrier_ != 0 && barrier >= sampled_barrier_) {
    context_.copy_pacer.record_commit_latency(now - sample_start_time_, now);
    sampled_barrier_ = 0;
  }
  return true;
}

bool Primary::is_steady() const {
  return log_.get_commit_lsn() >= term_start_lsn_ && required_learners_.empty() &&
         std::ranges::all_of(
             streams_, [&](const auto& stream) { return is_required(stream->get_follower()); }) &&
         !is_switch_planned();
}

Lsn Primary::get_trim_limit(bool is_required_only) const {
  Lsn limit = log_.get_commit_lsn();
  for (const auto& stream : streams_) {
    if (!is_required_only || is_required(stream->get_follower())) {
      limit = std::min(limit, stream->get_acked_lsn());
    }
  }
  return limit;
}

bool Primary::has_lost_witness_set() const {
  const View& view = context_.view;
  return std::ranges::any_of(group_.former_witnesses, std::ranges::empty, &WitnessSet::members) &&
         std::ranges::any_of(view.topology.list_peers(context_.actor.self.node), [&](NodeId peer) {
           return find_member(group_.live, peer) == nullptr && can_be_survivor(view, peer);
         });
}

bool Primary::has_backfilling_witness(Lsn min_lsn) const {
  return std::ranges::any_of(group_.witnesses, [&](Member witness) {
    const OutboundStream* stream = find_stream(witness);
    return stream == nullptr || stream->get_base_lsn() >= min_lsn;
  });
}

Lsn Primary::get_synced_limit() const {
  Lsn limit = has_backfilling_witness() ? 0 : log_.get_commit_lsn();
  for (const auto& stream : streams_) {
    if (!contains_member(group_.live, stream->get_follower())) {
      limit = std::min(limit, stream->get_synced_lsn().value_or(limit));
    }
  }
  return limit;
}

bool Primary::is_only_backfill_source() const {
  return has_backfilling_witness() &&
         std::ranges::all_of(group_.former_witnesses, std::ranges::empty, &WitnessSet::members);
}

void Primary::add_to_report(WorkerReport& report) const {
  for (const RequiredLearner& learner : required_learners_) {
    if (learner.is_ready && !needs_new_term_) {
      report.ready_learners.push_back({partition_, learner.member});
      report.needs_witnesses |= has_disk_gap(*find_stream(learner.member));
    }
  }
  if (is_switch_ready_) {
    report.switchable_partitions.push_back(partition_);
  }
  report.needs_new_term |= needs_new_term_;
}

}  // namespace tessdb

#include "cluster/replication/witness.h"

#include <algorithm>

#include "cluster/replication/log_fetcher.h"
#include "cluster/replication/seal_fetcher.h"
#include "common/backoff.h"

namespace tessdb {
namespace {

// A piece from the archive may continue after `last_lsn`.
WitnessTailResponse make_tail_response(const WitnessTailRequest& request, Lsn last_lsn,
                                       const LogPiece& piece) {
  WitnessTailResponse response{request.holder, request.log, piece.base, {.lsn = last_lsn}};
  ByteView remainder = piece.records;
  while (const std::optional<LogRecord> record = consume_log_record(remainder)) {
    if (record->position.lsn == last_lsn) {
      response.last = record->position;
      response.records = {ByteView(piece.records.data(), remainder.data())};
      break;
    }
  }
  return response;
}

// Returns Epoch{} if `piece` has no close record.
Epoch find_last_closed_epoch(const LogPiece& piece) {
  Epoch epoch;
  ByteView remainder = piece.records;
  while (const std::optional<LogRecord> record = consume_log_record(remainder)) {
    epoch = find_closed_epoch(*record).value_or(epoch);
  }
  return epoch;
}

}  // namespace

bool is_restarted_holder(const View& view, const GroupView& group, Member self) {
  return self.node == kArbitratorId && self != view.arbitrator &&
         contains_member(group.list_log_holders(), view.arbitrator);
}

Witness::Witness(ReplicationContext& context, PartitionId partition)
    : context_(context),
      partition_(partition),
      generation_(context.view.get_generation()),
      log_(context, partition),
      backfill_(Backfill{}),
      is_listed_(contains_member(get_group().list_log_holders(), context.get_self())) {
  context_.common_durable_lsns[partition] = 0;
  update_role();
}

void Witness::restore_log(StoredWitnessLog stored) {
  has_unlisted_records_ = true;
  search_ = {};
  for (const StoredWitnessPiece& piece : stored.pieces) {
    record_requirements(piece.header.common_durable_lsn, piece.header.max_group_bytes);
  }
  if (!log_.is_started()) {
    follower_.reset();  // Its request describes an empty log.
  }
  coverage_ = log_.restore_pieces(std::move(stored)).value_or(coverage_);
  update_role();
}

void Witness::restore_archives(std::vector<StoredWitnessPiece> pieces) {
  has_unlisted_records_ = true;
  for (const StoredWitnessPiece& piece : pieces) {
    record_requirements(piece.header.common_durable_lsn, piece.header.max_group_bytes);
  }
  log_.add_stored_archives(std::move(pieces));
}

void Witness::record_idle_predecessor() {
  coverage_ = {context_.view.arbitrator.incarnation, kLastTerm};
  update_role();
}

void Witness::close_log(bool ends_generation) {
  if (std::exchange(is_closed_, true)) {
    return;
  }
  follower_.reset();
  if (ends_generation) {
    remove_mirror();
  }
  if (is_listed_) {
    log_.write_tail({context_.actor.incarnation, ends_generation ? Term{} : kLastTerm});
  } else if (!ends_generation && (log_.get_tail().lsn > log_.get_commit_lsn() || is_restored())) {
    // A later view may list this process, and a proof in shared memory would end with the host.
    log_.write_tail(coverage_);
  } else {
    log_.archive_records(0);
  }
}

void Witness::remove_mirror() {
  if (mirror_) {
    mirror_->remove_file();
    mirror_.reset();
  }
}

bool Witness::is_restored() const {
  return has_coverage({context_.view.arbitrator.incarnation, get_group().term});
}

void Witness::start_mirror(AckCoverage coverage) {
  if (context_.shared_memory != nullptr) {
    (mirror_ ? *mirror_ : mirror_.emplace(context_, partition_, log_)).set_coverage(coverage);
  }
}

// Nothing commits without the listed process, which ended before the primary started this stream.
void Witness::update_coverage() {
  if (!is_listed_ && !is_restored() && follower_->has_reached_initial_tail()) {
    coverage_ = {context_.view.arbitrator.incarnation, get_group().term};
    log_.write_tail(coverage_);
    start_mirror(coverage_);  // A view may rely on the log before the disk has it.
  }
}

bool Witness::is_needed() const {
  const Topology& topology = context_.view.topology;
  const GroupId group = topology.get_group(partition_);
  const NodeId self = context_.actor.self.node;
  return (self == kArbitratorId || topology.get_group(self) != group) &&
         (get_group().live.size() < topology.list_members(group).size() ||
          !get_group().witnesses.empty());
}

// Until the generation ends, nothing distinguishes those records from the remaining nodes' log.
bool Witness::is_excluded_by_declaration() const {
  const View& view = context_.view;
  const Member self = context_.get_self();
  return may_have_discarded_log(view, self.node) && !is_restarted_holder(view, get_group(), self);
}

bool Witness::install_view() {
  const bool is_new_generation =
      std::exchange(generation_, context_.view.get_generation()) != context_.view.get_generation();
  const bool was_listed = std::exchange(
      is_listed_, contains_member(get_group().list_log_holders(), context_.get_self()));
  const Member* process = find_member(context_.view, context_.actor.self.node);
  const bool is_copied = !get_group().witnesses.empty() && !log_.has_earlier_archives() &&
                         process != nullptr && *process == context_.get_self();
  has_unlisted_records_ |= is_new_generation || (!is_listed_ && !(was_listed && is_copied));
  const bool is_released =
      !is_listed_ && (!(has_unlisted_records_ && is_needed()) || is_excluded_by_declaration());
  if (is_new_generation || is_released || (!is_listed_ && !is_restored())) {
    remove_mirror();
  }
  if (is_released) {
    log_.discard_archive();
    return false;
  }
  if (is_new_generation) {
    follower_.reset();
    log_.start_generation();
    backfill_ = Backfill{};
    reaches_every_disk_ = false;
    coverage_ = {};
  }
  search_ = {.source = search_.source};
  update_role();
  if (!is_listed_ || !follower_) {
    log_.archive_records(0);
  }
  return true;
}

// While no view can admit a restarted arbitrator, it follows the primary without being required.
bool Witness::should_follow() const {
  const GroupView& group = get_group();
  if (is_closed_ || group.is_offline() || !context_.is_addressable) {
    return false;
  }
  return contains_member(group.witnesses, context_.get_self()) ||
         (context_.actor.self.node == kArbitratorId && group.is_witnessed_by_arbitrator() &&
          !is_restored() && log_.get_tail().term <= group.term);
}

void Witness::update_role() {
  const GroupView& group = get_group();
  const bool is_new_set = std::exchange(witness_term_, group.witness_term) != group.witness_term;
  if (is_listed_ && !is_closed_) {
    start_mirror({context_.actor.incarnation, kLastTerm});
  }
  if (precedes_return(context_.view, partition_, log_.get_recent_log())) {
    follower_.reset();
    truncate_to_seal(context_.view, partition_, log_.get_recent_log());
  }
  if (!should_follow()) {
    follower_.reset();
  } else if (is_listed_ && !is_new_set && follower_ && follower_->can_continue()) {
    follower_->start_term();
  } else {
    follower_.emplace(context_, partition_, log_.get_recent_log());
  }
  if (is_new_set && backfill_) {
    backfill_ = Backfill{};
  }
}

std::optional<bool> Witness::extends_every_disk() const {
  const Lsn common_lsn = context_.common_durable_lsns.at(partition_);
  if (log_.is_started() && log_.get_base().lsn <= common_lsn) {
    return true;
  }
  return common_lsn > 0 || has_overflowed() ? std::optional(false) : std::nullopt;
}

bool Witness::has_whole_log() const {
  return follower_ && !backfill_ && log_.get_archive().find_synced_end().term >= witness_term_;
}

void Witness::handle_message(Member sender, const Message& message, TimePoint now) {
  if (get_family(message.type) == MessageFamily::kLocal) {
    log_.handle_disk_message(message, now);
    dispatch_message<WitnessPieceLost>(message, [&](const WitnessPieceLost& lost) {
      if (log_.remove_lost_piece(lost.id)) {
        reaches_every_disk_ = false;
        search_ = {};
      }
    });
    return;
  }
  if (follower_) {
    dispatch_message<StreamStart>(
        message, [&](const StreamStart& start) { log_.prepare_start(start.start); });
    follower_->handle_message(sender, message, now);
    if (log_.handle_restart()) {
      backfill_ = Backfill{};
      reaches_every_disk_ = false;
    }
    update_coverage();
  }
  if (contains_member(get_group().live, sender)) {
    group_contact_time_ = now;
  }
  dispatch_message<FetchRequest>(message, [&](const FetchRequest& request) {
    is_group_silent_ = find_member(get_group().witnesses, context_.actor.self.node) != nullptr &&
                       now - 4 * context_.settings.retransmit_interval > group_contact_time_;
    answer_fetch_request(sender, request, log_.find_common_lsn(request.log));
  });
  dispatch_message<ReplicaProgress>(
      message, [&](const ReplicaProgress& progress) { handle_replica_progress(sender, progress); });
  dispatch_message<WitnessEndRequest>(message, [&](const WitnessEndRequest& request) {
    if (is_listed_ && has_installed_seal(request.log) && !awaits_first_backfill()) {
      context_.send(sender.node, WitnessEndResponse{request.holder, request.log, request.number,
                                                    log_.get_tail()});
    }
  });
  dispatch_message<WitnessTailRequest>(
      message, [&](const WitnessTailRequest& request) { answer_holder(sender, request); });
  dispatch_message<BackfillRequest>(message, [&](const BackfillRequest& request) {
    schedule_piece(sender.node, request.is_urgent,
                   std::bind_front(&Witness::answer_backfill_request, this, sender, request));
  });
  dispatch_message<BackfillResponse>(message, [&](BackfillResponse& response) {
    handle_backfill_response(sender, response, now);
  });
}

void Witness::handle_replica_progress(Member sender, const ReplicaProgress& progress) {
  if (progress.term != get_group().term || !follower_ || !follower_->has_stream()) {
    return;
  }
  record_requirements(progress.common_durable_lsn, progress.max_group_bytes);
  send_progress(sender.node);
}

void Witness::send_progress(NodeId replica) {
  context_.send_unless_backlogged(
      replica, WitnessProgress{partition_, get_group().term,
                               needs_records_of_primary() ? 0 : log_.get_archive().get_synced_lsn(),
                               log_.get_closes().get_epoch()});
}

TimePoint Witness::poll_closes(TimePoint now) {
  CloseTracker& closes = log_.get_closes();
  if (closes.get_deadline() == kNever) {
    return kNever;
  }
  // A backfill can take long, and the status shows that it has not ended.
  const Lsn synced_lsn = log_.get_archive().find_synced_end(/*includes_backfill=*/false).lsn;
  // A durable epoch is on two disks. Among several witnesses, their own group needs one that syncs.
  const bool is_second_disk =
      get_group().witnesses.size() == 1 && get_group().list_counted_disks().size() < 2;
  const bool has_new_epoch =
      is_second_disk
          ? closes.release_epochs(synced_lsn, TimePoint::min())
          : closes.release_epochs(log_.has_bad_disk(now) ? log_.get_commit_lsn() : synced_lsn, now);
  if (has_new_epoch && follower_) {
    for (const Member replica : get_group().live) {
      send_progress(replica.node);
    }
  }
  return is_second_disk ? kNever : closes.get_deadline();
}

void Witness::record_requirements(Lsn common_durable_lsn, std::uint64_t max_group_bytes) {
  Lsn& known_lsn = context_.common_durable_lsns.at(partition_);
  known_lsn = std::max(known_lsn, common_durable_lsn);
  if (max_group_bytes > context_.announced_group_bytes) {
    context_.announced_group_bytes = max_group_bytes;
    context_.send_to_witness_store(RaiseWitnessLogLimit{max_group_bytes});
  }
}

void Witness::update_mirror(TimePoint now) {
  if (is_closed_ && !log_.has_pending_write() && !log_.has_failed_tail_write()) {
    remove_mirror();
  } else if (mirror_) {
    mirror_->update_file(now);
  }
}

TimePoint Witness::poll(bool is_memory_full, TimePoint now) {
  update_mirror(now);
  if (follower_) {
    follower_->set_witness_state(
        log_.get_archive().get_synced_lsn(),
        needs_records_of_primary() ? std::optional(log_.get_base().lsn) : std::nullopt);
  }
  is_memory_full |= log_.count_unwritten_bytes() > context_.get_max_unwritten_bytes();
  const TimePoint deadline =
      follower_ && !is_memory_full ? std::min(follower_->poll(now), poll_backfill(now)) : kNever;
  return std::min({deadline, poll_search(now), log_.poll(now), poll_closes(now)});
}

bool Witness::is_collecting() const {
  return is_listed_ && follower_ &&
         std::ranges::all_of(get_group().former_witnesses, std::ranges::empty,
                             &WitnessSet::members) &&
         (backfill_ || (context_.is_reading_witness_files && !context_.has_witness_read_error) ||
          (is_searching() && log_.has_earlier_archives() && search_.round_count <= 1));
}

void Witness::schedule_piece(NodeId receiver, bool is_urgent, PieceScheduler::Sender sender) {
  if (is_urgent || get_group().is_promoting || get_group().is_offline() || context_.is_fenced ||
      receiver == context_.actor.self.node) {
    sender(/*ticket=*/0);
  } else {
    context_.piece_scheduler.add_sender(partition_, context_.get_endpoint(receiver, partition_),
                                        std::move(sender));
  }
}

void Witness::answer_fetch_request(Member requester, const FetchRequest& request, Lsn after_lsn) {
  if (request.window_bytes == 0) {
    send_fetched_piece(requester, request, after_lsn, /*ticket=*/0);
  } else {
    schedule_piece(
        requester.node, request.is_urgent || is_group_silent_,
        std::bind_front(&Witness::send_fetched_piece, this, requester, request, after_lsn));
  }
}

void Witness::send_fetched_piece(Member requester, FetchRequest request, Lsn after_lsn,
                                 PieceScheduler::Ticket ticket) {
  PieceScheduler& scheduler = context_.piece_scheduler;
  // If the stream is ahead of the installed view, a later view has ended the requester's term.
  if (request.term != get_group().term || log_.get_tail().term > request.term) {
    scheduler.record_piece(ticket, 0);
    return;
  }
  FetchResponse response = make_fetch_response(request, log_.get_recent_log());
  // A log that has not started in this generation ends before its archives.
  if (const LogArchive* archive = log_.find_forward_source(after_lsn + 1, request.closed_epoch)) {
    response.tail = std::max(response.tail, archive->get_end());
    response.commit_lsn = archive->get_end().lsn;
  }
  if (request.window_bytes == 0 || response.tail <= response.requester_tail) {
    response.has_next_piece =
        log_.has_pending_read(requester.node) ||
        scheduler.has_sender(partition_, context_.get_endpoint(requester.node, partition_));
    response.is_collecting = is_collecting();
    if (response.tail > response.requester_tail &&
        log_.can_read_forward(after_lsn + 1, request.closed_epoch)) {
      response.availability = RecordAvailability::kPresent;
    } else if (context_.is_reading_witness_files ||
               (is_searching() && (search_.source || (backfill_ && search_.round_count <= 1)))) {
      response.availability = RecordAvailability::kUnknown;
    }
    context_.send(requester.node, response);
    scheduler.record_piece(ticket, 0);
    return;
  }
  log_.read_forward(after_lsn + 1, request.closed_epoch, requester.node,
                    [this, requester, request, response, ticket](const LogPiece& piece) mutable {
                      request.closed_epoch =
                          std::max(request.closed_epoch, find_last_closed_epoch(piece));
                      response.has_next_piece =
                          !piece.records.empty() && piece.records.size() < request.window_bytes &&
                          log_.can_read_forward(piece.last_lsn + 1, request.closed_epoch);
                      response.piece = piece;
                      response.views = context_.view_dependencies->get_views();
                      context_.send(requester.node, response);
                      context_.piece_scheduler.record_piece(ticket, piece.records.size());
                      if (response.has_next_piece) {
                        request.window_bytes -= piece.records.size();
                        // If this piece is lost, the next must not look like the earliest one.
                        request.log = {};
                        answer_fetch_request(requester, request, piece.last_lsn);
                      }
                    });
}

bool Witness::awaits_first_backfill() const {
  return needs_records_of_primary() && get_group().former_witnesses.empty() &&
         get_group().earlier_seals.empty();
}

bool Witness::has_installed_seal(const SealedLogId& log) const {
  const std::optional<Seal>& seal = get_group().seal;
  return seal && seal->term == log.seal_term && log_.get_tail().term < seal->term;
}

// After a seal, a replica that cannot reach it cannot start a cluster recovery either.
void Witness::answer_holder(Member sender, const WitnessTailRequest& request) {
  if (!has_installed_seal(request.log)) {
    return;
  }
  const Lsn last_lsn = request.last_lsn;
  log_.read_backward(last_lsn, sender.node,
                     [this, sender, request, last_lsn](const LogPiece& piece) {
                       context_.send(sender.node, make_tail_response(request, last_lsn, piece));
                     });
}

void Witness::answer_backfill_request(Member sender, const BackfillRequest& request,
                                      PieceScheduler::Ticket ticket) {
  const bool has_oldest_record = is_listed_ && log_.is_started() && !backfill_ &&
                                 request.base.lsn <= log_.get_base().lsn &&
                                 !log_.get_archive().has_dropped_piece();
  log_.read_backward(
      request.base.lsn, sender.node,
      [this, sender, base = request.base, has_oldest_record, ticket](const LogPiece& piece) {
        context_.send(sender.node, BackfillResponse{partition_, base, has_oldest_record, piece,
                                                    /*is_last=*/false,
                                                    context_.common_durable_lsns.at(partition_),
                                                    context_.get_witness_log_limit()});
        context_.piece_scheduler.record_piece(ticket, piece.records.size());
      });
}

void Witness::handle_backfill_response(Member sender, BackfillResponse& response, TimePoint now) {
  if ((!is_backfilling() && !is_searching()) || !log_.is_started() ||
      response.requester_base != log_.get_base()) {
    return;
  }
  record_requirements(response.common_durable_lsn, response.max_group_bytes);
  const bool is_extended = log_.prepend_piece(std::move(response.piece));
  if (is_extended) {
    context_.count_event("replication_backfilled_pieces_total",
                         "Log pieces that a new witness copied from another holder");
  }
  if (!is_backfilling()) {
    search_ = is_extended ? Search{.source = sender.node} : search_;
    return;
  }
  if (response.is_last) {
    reaches_every_disk_ = true;
    backfill_.reset();
    return;
  }
  if (is_extended) {
    backfill_ = Backfill{.response_delay = measure_backfill_delay(now), .source = sender};
    return;
  }
  backfill_->is_primary_exhausted |= sender == context_.get_primary(partition_);
  backfill_->exhausted_holders.push_back(sender);
  backfill_->has_reached_oldest_record |= response.has_oldest_record;
  if (backfill_->source == sender) {
    backfill_->source.reset();
    backfill_->request_time = now;
    backfill_->first_request_time.reset();
  }
}

Duration Witness::measure_backfill_delay(TimePoint now) const {
  return std::min(now - backfill_.value().first_request_time.value_or(now),
                  4 * context_.settings.retransmit_interval);
}

bool Witness::is_backfill_memory_full() const {
  return log_.get_archive().get_backfilled_memory_bytes() >
         std::min(context_.settings.learner_window_bytes, context_.get_max_log_memory_bytes() / 2);
}

bool Witness::is_searching() const {
  return !reaches_every_disk_ && !is_closed_ && log_.is_started() &&
         !log_.get_archive().has_dropped_piece() &&
         (follower_ ? !is_backfilling() : is_listed_ && get_group().is_offline());
}

// After a cluster recovery, a backup may have restored older records than the primary.
std::vector<NodeId> Witness::list_search_sources() const {
  std::vector<NodeId> nodes = context_.list_possible_holders(partition_);
  std::ranges::transform(get_group().live, std::back_inserter(nodes), &Member::node);
  return nodes;
}

TimePoint Witness::poll_search(TimePoint now) {
  if (!is_searching() || is_backfill_memory_full()) {
    return kNever;
  }
  if (now < search_.request_time) {
    return search_.request_time;
  }
  if (search_.round_count > 0) {
    search_.source.reset();
  }
  for (const NodeId node : search_.source ? std::vector{*search_.source} : list_search_sources()) {
    if (node != context_.actor.self.node || log_.has_earlier_archives()) {
      context_.send_unless_backlogged(
          node, BackfillRequest{partition_, log_.get_base(), context_.is_fenced});
    }
  }
  const Duration interval = context_.settings.retransmit_interval;
  search_.request_time =
      now + compute_backoff(search_.round_count++, 8 * interval, 128 * interval, 0);
  return search_.request_time;
}

TimePoint Witness::poll_backfill(TimePoint now) {
  if (!is_backfilling()) {
    return kNever;
  }
  if (now < backfill_->request_time) {
    return backfill_->request_time;
  }
  // The primary has the records from before the first witnesses, and may have those of a lost one.
  std::vector<Member> holders = get_group().list_log_holders();
  holders.push_back(context_.get_primary(partition_));
  std::erase_if(holders, [&](Member holder) {
    return (holder.node == context_.actor.self.node && !log_.has_earlier_archives()) ||
           find_member(backfill_->exhausted_holders, holder.node) != nullptr;
  });
  const LogArchive& archive = log_.get_archive();
  const bool has_waited = backfill_->first_request_time.has_value();
  if (holders.empty() || (backfill_->has_reached_oldest_record && has_waited) ||
      archive.has_dropped_piece()) {
    backfill_.reset();
    return kNever;
  }
  if (is_backfill_memory_full()) {
    return kNever;
  }
  if (backfill_->source && !has_waited) {
    holders = {*backfill_->source};
  } else if (!has_waited && holders.size() > 1 && !get_group().former_witnesses.empty()) {
    std::erase(holders, context_.get_primary(partition_));  // It has the highest load.
  }
  for (const Member holder : holders) {
    context_.send_unless_backlogged(
        holder.node, BackfillRequest{partition_, log_.get_base(), context_.is_fenced});
  }
  backfill_->first_request_time = backfill_->first_request_time.value_or(now);
  // A repetition on a congested link would add another copy of the piece to its queue.
  backfill_->request_time = now + context_.settings.retransmit_interval +
                            2 * std::max(backfill_->response_delay, measure_backfill_delay(now));
  return backfill_->request_time;
}

}  // namespace tessdb

#include "cluster/replication/witness.h"

#include <algorithm>

#include "cluster/replication/log_fetcher.h"
#include "cluster/replication/seal_fetcher.h"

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

}  // namespace

Witness::Witness(ReplicationContext& context, PartitionId partition)
    : context_(context),
      partition_(partition),
      generation_(context.view.get_generation()),
      log_(context, partition),
      backfill_(Backfill{}) {
  update_role();
}

bool Witness::install_view() {
  if (context_.view.get_generation() != generation_ ||
      !contains_member(get_group().list_log_holders(), context_.get_self())) {
    log_.discard_archive();
    return false;
  }
  update_role();
  return true;
}

void Witness::update_role() {
  const GroupView& group = get_group();
  const bool is_new_set = std::exchange(witness_term_, group.witness_term) != group.witness_term;
  if (precedes_return(context_.view, partition_, log_.get_recent_log())) {
    follower_.reset();
    truncate_to_seal(context_.view, partition_, log_.get_recent_log());
  }
  if (group.is_offline() || !contains_member(group.witnesses, context_.get_self())) {
    follower_.reset();
  } else if (!is_new_set && follower_ && follower_->can_continue()) {
    follower_->start_term();
  } else {
    follower_.emplace(context_, partition_, log_.get_recent_log());
  }
  if (is_new_set && backfill_) {
    backfill_ = Backfill{};
  }
}

bool Witness::has_whole_log() const {
  return follower_ && !backfill_ && log_.get_tail().term >= witness_term_;
}

void Witness::handle_message(Member sender, const Message& message, TimePoint now) {
  if (get_family(message.type) == MessageFamily::kLocal) {
    log_.handle_disk_message(message, now);
    return;
  }
  if (follower_) {
    dispatch_message<StreamStart>(
        message, [&](const StreamStart& start) { log_.prepare_start(start.start); });
    follower_->handle_message(sender, message, now);
    if (log_.handle_restart()) {
      backfill_ = Backfill{};
    }
  }
  dispatch_message<FetchRequest>(message, [&](const FetchRequest& request) {
    send_fetched_pieces(sender, request, log_.find_common_lsn(request.log));
  });
  dispatch_message<WitnessEndRequest>(message, [&](const WitnessEndRequest& request) {
    if (has_installed_seal(request.log) && !awaits_first_backfill()) {
      context_.send(sender.node, WitnessEndResponse{request.holder, request.log, request.number,
                                                    log_.get_tail()});
    }
  });
  dispatch_message<WitnessTailRequest>(
      message, [&](const WitnessTailRequest& request) { answer_holder(sender, request); });
  dispatch_message<BackfillRequest>(
      message, [&](const BackfillRequest& request) { answer_backfill_request(sender, request); });
  dispatch_message<BackfillResponse>(message, [&](BackfillResponse& response) {
    handle_backfill_response(sender, response, now);
  });
}

TimePoint Witness::poll(bool is_memory_full, TimePoint now) {
  const TimePoint deadline =
      follower_ && !is_memory_full ? std::min(follower_->poll(now), poll_backfill(now)) : kNever;
  if (!backfill_) {
    log_.discard_earlier_archives();
  }
  return std::min(deadline, log_.poll(is_memory_full, now));
}

void Witness::send_fetched_pieces(Member requester, FetchRequest request, Lsn after_lsn) {
  // If the stream is ahead of the installed view, a later view has ended the requester's term.
  if (request.term != get_group().term || log_.get_tail().term > request.term) {
    return;
  }
  FetchResponse response = make_fetch_response(request, log_.get_recent_log());
  if (response.tail <= response.requester_tail) {
    context_.send(requester.node, response);
    return;
  }
  log_.read_piece(after_lsn + 1, ReadDirection::kForward, requester.node,
                  [this, requester, request, response](const LogPiece& piece) mutable {
                    response.has_next_piece = !piece.records.empty() &&
                                              piece.last_lsn < response.tail.lsn &&
                                              piece.records.size() < request.window_bytes;
                    response.piece = piece;
                    context_.send(requester.node, response);
                    if (response.has_next_piece) {
                      request.window_bytes -= piece.records.size();
                      // If this piece is lost, the next must not look like the earliest one.
                      request.log = {};
                      send_fetched_pieces(requester, std::move(request), piece.last_lsn);
                    }
                  });
}

// Nothing commits without a current witness, and a primary had all earlier commits when it wrote
// the last record of this log.
bool Witness::has_all_commits() const {
  const std::vector<WitnessSet> sets = get_group().list_witness_sets();
  for (auto set = sets.rbegin(); set != sets.rend(); ++set) {
    if (!contains_member(set->members, context_.get_self())) {
      return false;
    }
    if (set->term <= log_.get_tail().term) {
      return true;
    }
  }
  return false;
}

bool Witness::awaits_first_backfill() const {
  return backfill_ && !backfill_->is_primary_exhausted && get_group().former_witnesses.empty();
}

bool Witness::has_installed_seal(const SealedLogId& log) const {
  const std::optional<Seal>& seal = get_group().seal;
  return seal && seal->term == log.seal_term && log_.get_tail().term < seal->term;
}

// After a seal, a replica that cannot reach it cannot start a cluster recovery either.
void Witness::answer_holder(Member sender, const WitnessTailRequest& request) {
  if (!has_installed_seal(request.log) ||
      (!request.last_lsn && (!has_all_commits() || awaits_first_backfill()))) {
    return;
  }
  const Lsn last_lsn = request.last_lsn.value_or(log_.get_tail().lsn);
  log_.read_piece(last_lsn, ReadDirection::kBackward, sender.node,
                  [this, sender, request, last_lsn](const LogPiece& piece) {
                    context_.send(sender.node, make_tail_response(request, last_lsn, piece));
                  });
}

void Witness::answer_backfill_request(Member sender, const BackfillRequest& request) {
  const bool has_oldest_record = log_.is_started() && !backfill_ &&
                                 request.base.lsn <= log_.get_base().lsn &&
                                 !log_.get_archive().has_dropped_piece();
  log_.read_piece(
      request.base.lsn, ReadDirection::kBackward, sender.node,
      [this, sender, base = request.base, has_oldest_record](const LogPiece& piece) {
        context_.send(sender.node, BackfillResponse{partition_, base, has_oldest_record, piece});
      });
}

void Witness::handle_backfill_response(Member sender, BackfillResponse& response, TimePoint now) {
  if (!follower_ || !backfill_ || response.requester_base != log_.get_base()) {
    return;
  }
  const bool is_extended = log_.prepend_piece(std::move(response.piece));
  if (is_extended) {
    context_.count_event("replication_backfilled_pieces_total",
                         "Log pieces that a new witness copied from another holder");
  }
  if (response.is_last) {
    backfill_.reset();
    return;
  }
  if (is_extended) {
    backfill_ = Backfill{.response_delay = measure_backfill_delay(now), .source = sender};
    return;
  }
  backfill_->is_primary_exhausted |= contains_member(get_group().live, sender);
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

TimePoint Witness::poll_backfill(TimePoint now) {
  if (!backfill_ || !follower_->has_stream()) {
    return kNever;
  }
  if (now < backfill_->request_time) {
    return backfill_->request_time;
  }
  // The primary has the records from before the first witnesses, and may have those of a lost one.
  std::vector<Member> holders = get_group().list_log_holders();
  holders.push_back(context_.get_primary(partition_));
  std::erase_if(holders, [&](Member holder) {
    return (holder == context_.get_self() && !log_.has_earlier_archives()) ||
           contains_member(backfill_->exhausted_holders, holder);
  });
  const LogArchive& archive = log_.get_archive();
  const bool has_waited = backfill_->first_request_time.has_value();
  if (holders.empty() || (backfill_->has_reached_oldest_record && has_waited) ||
      archive.has_dropped_piece()) {
    backfill_.reset();
    return kNever;
  }
  if (archive.get_memory_bytes() >
      std::min(context_.settings.learner_window_bytes, context_.get_max_log_memory_bytes() / 2)) {
    return kNever;
  }
  if (backfill_->source && !has_waited) {
    holders = {*backfill_->source};
  } else if (!has_waited && holders.size() > 1 && !get_group().former_witnesses.empty()) {
    std::erase(holders, context_.get_primary(partition_));  // It has the highest load.
  }
  for (const Member holder : holders) {
    context_.send_unless_backlogged(holder.node, BackfillRequest{partition_, log_.get_base()});
  }
  backfill_->first_request_time = backfill_->first_request_time.value_or(now);
  // A repetition on a congested link would add another copy of the piece to its queue.
  backfill_->request_time = now + context_.settings.retransmit_interval +
                            2 * std::max(backfill_->response_delay, measure_backfill_delay(now));
  return backfill_->request_time;
}

}  // namespace tessdb

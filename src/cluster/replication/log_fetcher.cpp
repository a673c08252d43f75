#include "cluster/replication/log_fetcher.h"

#include <algorithm>

#include "common/errors.h"
#include "protocol/commit_proof.h"

namespace tessdb {
namespace {

// The rounds of requests for which a silent witness may still have the missing records.
constexpr std::uint32_t kMaxStalledRoundCount = 20;
// The same for a former live node, which is less likely to answer.
constexpr std::uint32_t kMaxReplicaRoundCount = 2;
// No epoch becomes durable during a promotion. Its requests wait, while those of an offline group
// fail.
constexpr Duration kMaxPromotionDuration = 1s;
// A node that was paused for that long still gets these rounds.
constexpr std::uint32_t kMinPromotionRoundCount = 5;
constexpr Duration kMinBacklogSampleInterval = 5s;
// The log of a former witness does not grow, so any progress shrinks the backlog that it reports.
constexpr Lsn kMaxCatchUpSampleCount = 4;
// The rounds after which a copy replaces the records that no witness delivers.
constexpr std::uint32_t kCopyRoundCount = 100;

// A witness sends the pieces of a window that it has in memory within one turn of its event loop.
std::uint64_t get_window_bytes(const ReplicationSettings& settings) {
  constexpr std::size_t kMaxWindowPieceCount = 16;
  return std::min(settings.learner_window_bytes, kMaxWindowPieceCount * settings.copy_piece_bytes);
}

}  // namespace

FetchResponse make_fetch_response(const FetchRequest& request, const ReplicaLog& log) {
  return {.partition = request.partition,
          .term = request.term,
          .requester_tail = request.log.get_tail(),
          .requester_commit_lsn = request.log.commit.lsn,
          .tail = log.get_tail(),
          .commit_lsn = log.get_commit_lsn(),
          .request_id = request.request_id};
}

LogFetcher::LogFetcher(ReplicationContext& context, PartitionId partition, ReplicaLog& log,
                       LogState state, TimePoint start_time)
    : context_(context),
      partition_(partition),
      log_(log),
      witnesses_(get_group().list_log_holders()),
      state_(std::min(state, LogState::kBlocked)),
      start_time_(start_time),
      request_time_(start_time) {
  TESSDB_CHECK(log.is_complete() && !get_group().list_witness_sets().empty());
  sources_ = witnesses_;
  for (const std::vector<Member>& set : get_group().former_live_sets) {
    std::ranges::copy_if(set, std::back_inserter(sources_), [&](Member member) {
      return member != context.get_self() && !contains_member(sources_, member);
    });
  }
}

bool LogFetcher::handle_response(Member sender, const FetchResponse& response, TimePoint now) {
  if (response.term != get_group().term) {
    return false;
  }
  tails_[sender] = response.tail;
  Holder& holder = holders_[sender.node];
  holder.contact_round = round_count_;
  const bool is_piece_response = response.request_id == holder.piece_request;
  if (is_piece_response) {
    max_piece_delay_ = std::max(max_piece_delay_, now - std::exchange(holder.progress_time, now));
  }
  if (holder.is_sending && response.request_id >= holder.piece_request &&
      !response.has_next_piece) {
    holder.is_sending = false;
    source_ = source_ == sender.node ? std::nullopt : source_;
  }
  // Only a more recent log may replace uncommitted records: it has all committed ones of this log.
  const bool has_changed =
      response.tail > log_.get_tail() && log_.merge_piece(response.piece, response.commit_lsn);
  // A pause of either process says nothing about the rate, unlike the wait for a paced piece.
  if ((has_changed || response.has_next_piece) &&
      now - std::exchange(last_transfer_time_, now) > kMinBacklogSampleInterval / 5) {
    backlog_sample_.reset();
  }
  if (has_changed) {
    context_.view_dependencies->record_views(response.views);
    handle_extension(sender, response, now);
  } else if (response.requester_tail == log_.get_tail() &&
             response.requester_commit_lsn == log_.get_commit_lsn()) {
    holder.availability = response.availability;
    if (std::exchange(holder.is_collecting, response.is_collecting) &&
        response.availability != RecordAvailability::kAbsent) {
      state_ = std::min(state_, LogState::kFarBehind);
    }
    holder.has_failed |= is_piece_response;
    if (response.availability != RecordAvailability::kPresent &&
        !std::exchange(holder.is_exhausted, true) && !has_all_commits()) {
      needs_probes_ |= is_piece_response || contains_member(witnesses_, sender);
    }
  }
  update_state();
  return has_changed;
}

void LogFetcher::handle_extension(Member sender, const FetchResponse& response, TimePoint now) {
  for (auto& [node, holder] : holders_) {
    // The answers concerned the earlier tail, and no probe repeats them while pieces arrive.
    holder.is_exhausted = holder.has_failed = holder.is_collecting = false;
    holder.availability = RecordAvailability::kAbsent;
  }
  if (!contains_member(get_group().witnesses, sender)) {
    context_.count_event("replication_former_witness_fetches_total",
                         "Log pieces that a replica fetched from a former witness");
  }
  record_progress(response.tail.lsn - std::min(response.tail.lsn, log_.get_tail().lsn), now);
  stalled_round_count_ = 0;
  request_time_ = now + context_.settings.retransmit_interval;
  needs_probes_ = response.tail <= log_.get_tail();
  source_.reset();
  if (!needs_probes_) {
    holders_[sender.node].availability = RecordAvailability::kPresent;
    source_ = sender.node;
    source_deadline_ = request_time_ + 2 * max_piece_delay_;
  }
}

std::optional<LogPosition> LogFetcher::find_log_end(Member source) const {
  if (source == context_.get_self()) {
    return log_.get_tail();
  }
  const auto tail = tails_.find(source);
  return tail != tails_.end() ? std::optional(tail->second) : std::nullopt;
}

// The former live nodes prove it even if all witnesses have restarted.
bool LogFetcher::has_all_commits() const {
  return tessdb::has_all_commits(
      context_.view, partition_,
      {.end = log_.get_tail(),
       .suspension_term = get_group().get_suspension_term(context_.get_self()),
       .closed_epoch = log_.get_state().get_closed_epoch(),
       .replica_sets = get_group().former_live_sets,
       .find_log_end = std::bind_front(&LogFetcher::find_log_end, this)});
}

bool LogFetcher::is_exhausted(Member witness) const {
  return tails_.contains(witness) && holders_.at(witness.node).is_exhausted;
}

bool LogFetcher::has_recent_contact(NodeId node) const {
  const auto entry = holders_.find(node);
  const auto round = entry == holders_.end() ? std::nullopt : entry->second.contact_round;
  return round && round_count_ - *round <= kMaxStalledRoundCount;
}

// A holder whose piece is damaged still finds the record in its index.
bool LogFetcher::has_holder(RecordAvailability availability) const {
  return std::ranges::any_of(holders_, [&](const auto& entry) {
    return entry.second.availability == availability && has_recent_contact(entry.first) &&
           !(availability == RecordAvailability::kPresent && entry.second.has_failed);
  });
}

bool LogFetcher::is_awaited_holder(NodeId node) const {
  const Member* process = find_member(context_.view, node);
  const auto entry = holders_.find(node);
  return process != nullptr && is_live_process(context_.view, *process) &&
         (entry == holders_.end() || !entry->second.is_exhausted);
}

bool LogFetcher::is_stalled() const {
  return stalled_round_count_ > kCopyRoundCount && !has_all_commits() &&
         !has_holder(RecordAvailability::kUnknown) &&
         std::ranges::all_of(get_group().witnesses,
                             [&](Member witness) { return has_recent_contact(witness.node); });
}

bool LogFetcher::expects_records() const {
  return stalled_round_count_ <= kMaxStalledRoundCount ||
         has_holder(RecordAvailability::kPresent) || has_holder(RecordAvailability::kUnknown);
}

bool LogFetcher::has_collecting_witness() const {
  return std::ranges::any_of(holders_, [&](const auto& entry) {
    return entry.second.is_collecting && has_recent_contact(entry.first);
  });
}

// A copy discards the log with which this replica could replace its peer, and that peer may be too
// slow to reach even the minimum rate. So it must promise to take at most half of the time.
Duration LogFetcher::get_backlog_sample_interval() const {
  const std::chrono::seconds copy_duration(std::min<std::uint64_t>(
      log_.get_state().estimate_snapshot_bytes() * context_.node_partition_count /
          context_.settings.min_copy_bytes_per_second,
      1h / 1s));
  return std::max<Duration>(kMinBacklogSampleInterval,
                            2 * copy_duration / static_cast<int>(kMaxCatchUpSampleCount));
}

// The group must be offline before the other groups refuse writes.
Duration LogFetcher::get_max_promotion_duration() const {
  return std::min(kMaxPromotionDuration, context_.actor.config.durability.max_durable_lag / 2);
}

bool LogFetcher::is_promotion_overdue(TimePoint now) const {
  return get_group().is_promoting && contains_member(get_group().live, context_.get_self()) &&
         round_count_ > kMinPromotionRoundCount && now - start_time_ > get_max_promotion_duration();
}

bool LogFetcher::lacks_only_proof() const {
  return get_group().is_witnessed_by_arbitrator() && !tails_.empty() &&
         std::ranges::all_of(tails_,
                             [&](const auto& entry) { return entry.second <= log_.get_tail(); });
}

void LogFetcher::record_progress(Lsn remaining_record_count, TimePoint now) {
  if (!backlog_sample_ || now >= backlog_sample_->first + get_backlog_sample_interval()) {
    is_falling_behind_ = backlog_sample_ && remaining_record_count > backlog_sample_->second -
                                                                         backlog_sample_->second /
                                                                             kMaxCatchUpSampleCount;
    backlog_sample_ = {now, remaining_record_count};
  }
  if (remaining_record_count == 0) {
    backlog_sample_.reset();
  }
  const Lsn lsn = log_.get_tail().lsn;
  first_progress_ = first_progress_.value_or(std::pair(now, lsn));
  const auto [start_time, start_lsn] = *first_progress_;
  // The group must be offline before the other groups refuse writes.
  const Duration min_observation =
      std::min(kMaxPromotionDuration, context_.actor.config.durability.max_durable_lag) / 4;
  const bool is_too_slow =
      now - start_time > min_observation && lsn > start_lsn &&
      (now - start_time) * (1.0 + 1.0 * remaining_record_count / (lsn - start_lsn)) >
          kMaxPromotionDuration;
  state_ = is_too_slow || state_ == LogState::kFarBehind ? LogState::kFarBehind : LogState::kBehind;
}

void LogFetcher::update_state() {
  const auto is_exhausted = [this](Member witness) { return this->is_exhausted(witness); };
  if (has_all_commits()) {
    state_ = LogState::kCurrent;
  } else if (has_holder(RecordAvailability::kPresent) || has_holder(RecordAvailability::kUnknown)) {
    if (stalled_round_count_ > kMaxStalledRoundCount) {
      state_ = LogState::kFarBehind;
    }
  } else if (std::ranges::all_of(sources_, is_exhausted)) {
    if (stalled_round_count_ > kMaxStalledRoundCount ||
        std::ranges::none_of(context_.list_possible_holders(partition_),
                             std::bind_front(&LogFetcher::is_awaited_holder, this))) {
      state_ = LogState::kUnusable;
    }
  } else if (stalled_round_count_ > (std::ranges::all_of(witnesses_, is_exhausted)
                                         ? kMaxReplicaRoundCount
                                         : kMaxStalledRoundCount) &&
             std::ranges::any_of(get_group().witnesses, is_exhausted)) {
    state_ = LogState::kBlocked;
  } else if (state_ == LogState::kFarBehind && lacks_only_proof()) {
    state_ = LogState::kBehind;
  }
}

FetchRequest LogFetcher::make_request(std::uint64_t window_bytes) const {
  return {partition_,
          get_group().term,
          log_.summarize(),
          window_bytes,
          ++context_.last_fetch_request,
          log_.get_state().get_closed_epoch(),
          context_.is_fenced};
}

void LogFetcher::request_pieces(TimePoint now) {
  if (now >= source_deadline_) {
    source_.reset();
  }
  if (!source_) {
    // The holders take turns, so one that cannot read its disk does not exclude the others.
    const auto is_unsuitable = [](const Holder& holder) {
      return holder.is_sending || holder.availability != RecordAvailability::kPresent;
    };
    const auto best = std::ranges::min_element(holders_, {}, [&](const auto& entry) {
      return std::pair(is_unsuitable(entry.second), entry.second.piece_request);
    });
    if (best == holders_.end() || is_unsuitable(best->second)) {
      return;
    }
    source_ = best->first;
  }
  Holder& holder = holders_[*source_];
  if (!std::exchange(holder.is_sending, true)) {
    const FetchRequest request = make_request(get_window_bytes(context_.settings));
    holder.piece_request = request.request_id;
    holder.progress_time = now;
    source_deadline_ = now + 2 * (context_.settings.retransmit_interval + max_piece_delay_);
    context_.send(*source_, request);
  }
}

void LogFetcher::send_probes() {
  const FetchRequest request = make_request(0);
  for (const Member source : sources_) {
    context_.send_unless_backlogged(source.node, request);
  }
  if (has_all_commits() ||
      (stalled_round_count_ <= 1 &&
       std::ranges::none_of(witnesses_, [this](Member witness) { return is_exhausted(witness); }) &&
       !witnesses_.empty())) {
    return;
  }
  const bool asks_all = stalled_round_count_ <= kMaxReplicaRoundCount ||
                        round_count_ % (kMaxStalledRoundCount / 2) == 0;
  for (const NodeId node : context_.list_possible_holders(partition_)) {
    const auto entry = holders_.find(node);
    const bool may_have_record =
        entry != holders_.end() && entry->second.availability != RecordAvailability::kAbsent;
    if (find_member(sources_, node) == nullptr &&
        (asks_all || may_have_record || is_awaited_holder(node))) {
      context_.send_unless_backlogged(node, request);
    }
  }
}

TimePoint LogFetcher::count_idle_rounds(TimePoint now) {
  if (!expects_records()) {
    return kNever;
  }
  start_due_round(now);
  return request_time_;
}

bool LogFetcher::start_due_round(TimePoint now) {
  if (now < request_time_) {
    return false;
  }
  request_time_ = now + context_.settings.retransmit_interval;
  ++round_count_;
  ++stalled_round_count_;
  return true;
}

TimePoint LogFetcher::poll(TimePoint now) {
  // A promoted node does not wait for its disk, because its group does not serve meanwhile.
  if (log_.is_backlogged() && !contains_member(get_group().live, context_.get_self())) {
    return kNever;
  }
  request_pieces(now);
  if (start_due_round(now)) {
    if (is_promotion_overdue(now) && !lacks_only_proof()) {
      state_ = std::max(state_, LogState::kFarBehind);
    }
    update_state();
    needs_probes_ = true;
  }
  if (std::exchange(needs_probes_, false)) {
    send_probes();
  }
  return request_time_;
}

}  // namespace tessdb

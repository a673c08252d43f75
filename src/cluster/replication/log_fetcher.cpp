#include "cluster/replication/log_fetcher.h"

#include <algorithm>

#include "cluster/replication/seal_fetcher.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// The rounds of requests for which a silent witness may still have the missing records.
constexpr std::uint32_t kMaxStalledRoundCount = 20;
// The same for a former live node, which is less likely to answer.
constexpr std::uint32_t kMaxReplicaRoundCount = 2;
// No epoch becomes durable during a promotion. Its requests wait, while those of an offline group
// fail.
constexpr Duration kMaxPromotionDuration = 1s;
constexpr Duration kBacklogSampleInterval = 5s;
// The log of a former witness does not grow, so any progress shrinks the backlog that it reports.
constexpr Lsn kMaxCatchUpSampleCount = 4;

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
          .commit_lsn = log.get_commit_lsn()};
}

LogFetcher::LogFetcher(ReplicationContext& context, PartitionId partition, ReplicaLog& log,
                       LogState state, TimePoint start_time)
    : context_(context),
      partition_(partition),
      log_(log),
      witness_sets_(get_group().list_witness_sets()),
      witnesses_(get_group().list_log_holders()),
      state_(std::min(state, LogState::kBlocked)),
      request_time_(start_time) {
  TESSDB_CHECK(log.is_complete() && !witness_sets_.empty());
  sources_ = witnesses_;
  for (const std::vector<Member>& set : get_group().former_live_sets) {
    std::ranges::copy_if(set, std::back_inserter(sources_), [&](Member member) {
      return member != context.get_self() && !contains_member(sources_, member);
    });
  }
}

bool LogFetcher::handle_response(Member sender, const FetchResponse& response, TimePoint now) {
  if (response.term != get_group().term || !contains_member(sources_, sender)) {
    return false;
  }
  Answer& answer = answers_[sender];
  answer.tail = response.tail;
  // Only a more recent log may replace uncommitted records: it has all committed ones of this log.
  const bool has_changed =
      response.tail > log_.get_tail() && log_.merge_piece(response.piece, response.commit_lsn);
  if (has_changed) {
    for (auto& [witness, other_answer] : answers_) {
      other_answer.is_exhausted = false;
    }
    if (!contains_member(get_group().witnesses, sender)) {
      context_.count_event("replication_former_witness_fetches_total",
                           "Log pieces that a replica fetched from a former witness");
    }
    record_progress(response.tail.lsn - std::min(response.tail.lsn, log_.get_tail().lsn), now);
    stalled_round_count_ = 0;
    source_ = response.tail > log_.get_tail() ? std::optional(sender) : std::nullopt;
    needs_next_piece_ = !response.has_next_piece;
    request_time_ = now + context_.settings.retransmit_interval;
  } else if (response.requester_tail == log_.get_tail() &&
             response.requester_commit_lsn == log_.get_commit_lsn()) {
    answer.is_exhausted = true;
    needs_next_piece_ |= source_ == sender;
    source_ = source_ == sender ? std::nullopt : source_;
  }
  update_state();
  return has_changed;
}

bool LogFetcher::includes_log_of(Member source) const {
  const auto answer = answers_.find(source);
  return source == context_.get_self() ||
         (answer != answers_.end() && answer->second.tail <= log_.get_tail());
}

// The former live nodes prove it even if all witnesses have restarted.
bool LogFetcher::has_all_commits() const {
  const auto is_included = [this](const std::vector<Member>& set) {
    return std::ranges::any_of(set, std::bind_front(&LogFetcher::includes_log_of, this));
  };
  const auto& live_sets = get_group().former_live_sets;
  return includes_witness_logs() ||
         (!live_sets.empty() && std::ranges::all_of(live_sets, is_included));
}

// A set holds every record that was committed from its term until the next set's term. A primary
// had all earlier commits when it wrote a record, so the term of the tail ends the search.
bool LogFetcher::includes_witness_logs() const {
  const LogPosition tail = log_.get_tail();
  Term first_unknown_term =
      std::max(tail.term, get_group().get_suspension_term(context_.get_self()));
  // The seal commits records that a witness may lack, and the next commit follows the return.
  if (const PartitionSeal* seal = find_complete_seal(context_.view, partition_)) {
    if (tail < seal->end) {
      return false;
    }
    first_unknown_term = std::max(first_unknown_term, get_group().seal.value().return_term);
  }
  for (auto set = witness_sets_.rbegin(); set != witness_sets_.rend(); ++set) {
    if (std::ranges::none_of(set->members, std::bind_front(&LogFetcher::includes_log_of, this))) {
      return false;
    }
    if (set->term <= first_unknown_term) {
      return true;
    }
  }
  return false;
}

bool LogFetcher::is_exhausted(Member witness) const {
  const auto answer = answers_.find(witness);
  return answer != answers_.end() && answer->second.is_exhausted;
}

void LogFetcher::record_progress(Lsn remaining_record_count, TimePoint now) {
  if (!backlog_sample_ || now >= backlog_sample_->first + kBacklogSampleInterval) {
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
  } else if (std::ranges::all_of(sources_, is_exhausted)) {
    state_ = LogState::kUnusable;
  } else if (stalled_round_count_ > (std::ranges::all_of(witnesses_, is_exhausted)
                                         ? kMaxReplicaRoundCount
                                         : kMaxStalledRoundCount) &&
             std::ranges::any_of(get_group().witnesses, is_exhausted)) {
    state_ = LogState::kBlocked;
  }
}

TimePoint LogFetcher::poll(TimePoint now) {
  // A promoted node does not wait for its disk, because its group does not serve meanwhile.
  if (log_.is_backlogged() && !contains_member(get_group().live, context_.get_self())) {
    return kNever;
  }
  if (!needs_next_piece_ && now < request_time_) {
    return request_time_;
  }
  if (!std::exchange(needs_next_piece_, false)) {
    source_.reset();
    ++stalled_round_count_;
    if (stalled_round_count_ > kMaxStalledRoundCount) {
      backlog_sample_.reset();
    }
    update_state();
  }
  const FetchRequest request{partition_, get_group().term, log_.summarize(),
                             source_ ? get_window_bytes(context_.settings) : 0};
  for (const Member witness : source_ ? std::vector{*source_} : sources_) {
    context_.send_unless_backlogged(witness.node, request);
  }
  request_time_ = now + context_.settings.retransmit_interval;
  return request_time_;
}

}  // namespace tessdb

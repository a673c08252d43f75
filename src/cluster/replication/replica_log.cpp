#include "cluster/replication/replica_log.h"

#include <limits>

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::size_t kUnlimitedBytes = std::numeric_limits<std::size_t>::max();
// Bounds the memory while no epoch becomes durable.
constexpr std::size_t kMaxTrackedEpochCount = 256;

}  // namespace

void ReplicaLog::reset(LogPosition base, Content content) {
  buffer_.reset(base);
  content_ = content;
  is_ahead_of_restore_ = false;
  commit_lsn_ = applied_lsn_ = durable_lsn_ = base.lsn;
  epoch_lsns_.clear();
  reported_commit_lsn_ = 0;
  pending_pieces_.clear();
  copy_cursors_.clear();
}

void ReplicaLog::start_restore(const View& view, RestoreTarget target,
                               std::size_t kept_record_bytes) {
  reset({}, Content::kRestoring);
  restart_epochs_ = target == RestoreTarget::kEndOfLog ? view.restart_epochs : std::vector<Epoch>();
  store_->set_kept_record_bytes(kept_record_bytes);
  store_->start_restore(view, target);
}

std::optional<Status> ReplicaLog::poll_restore() {
  const std::optional<Result<LogPosition>> result = store_->poll_restore();
  if (!result) {
    return std::nullopt;
  }
  if (result->is_ok() && is_ahead_of_restore_) {
    TESSDB_CHECK(**result == buffer_.get_base(), "restored up to LSN {}; expected LSN {}",
                 (*result)->lsn, buffer_.get_base().lsn);
    content_ = Content::kComplete;
    is_ahead_of_restore_ = false;
    apply_records(commit_lsn_, false);
    prepend_records(store_->take_restored_records());
  } else if (result->is_ok()) {
    reset(**result, Content::kComplete);
    prepend_records(store_->take_restored_records());
    store_->set_applied_position(**result);
  } else {
    reset({}, Content::kEmpty);
  }
  return result->get_status();
}

void ReplicaLog::restore_non_durable_records(const LogPiece& piece) {
  LogBuffer records;
  records.reset(piece.base);
  records.append_encoded(piece.records);
  if (records.contains(buffer_.get_base())) {
    records.truncate_after(buffer_.get_base().lsn);
    prepend_records(std::move(records));
  }
  durable_lsn_ = std::clamp(piece.base.lsn, buffer_.get_base().lsn, durable_lsn_);
}

void ReplicaLog::keep_records_since(Epoch durable) {
  Lsn base_lsn = buffer_.get_base().lsn;
  for (Lsn lsn = base_lsn; lsn < durable_lsn_;) {
    RecordRange range = buffer_.read(lsn, durable_lsn_, kUnlimitedBytes);
    while (const std::optional<LogRecord> record = consume_log_record(range.bytes)) {
      if (find_closed_epoch(*record).value_or(durable) < durable) {
        base_lsn = record->position.lsn;
      }
    }
    lsn = range.last_lsn;
  }
  durable_lsn_ = base_lsn;
}

void ReplicaLog::prepend_records(std::optional<LogBuffer> records) {
  if (!records || records->get_tail() != buffer_.get_base()) {
    return;
  }
  while (records->get_tail() != get_tail()) {
    records->append_encoded(
        buffer_.read(records->get_tail().lsn, get_tail().lsn, kUnlimitedBytes).bytes);
  }
  buffer_ = *std::move(records);
}

void ReplicaLog::continue_during_restore(LogPosition position) {
  reset(position, Content::kRestoring);
  is_ahead_of_restore_ = true;
  store_->continue_log(position);
}

void ReplicaLog::start_copy(const View& view, LogPosition start, const CopyProgress& progress) {
  reset(start, Content::kCopying);
  copy_progress_ = progress;
  restart_epochs_.clear();
  store_->start_copy(view, start);
  store_->set_applied_position(start);
}

void ReplicaLog::add_copy_piece(ByteView piece) {
  TESSDB_CHECK(content_ == Content::kCopying);
  if (reported_commit_lsn_ >= get_tail().lsn) {
    advance_commit(reported_commit_lsn_);
    install_copy_piece(piece);
  } else {
    pending_pieces_.push_back({get_tail().lsn, std::string(piece)});
  }
}

void ReplicaLog::install_copy_piece(ByteView piece) {
  if (piece.empty()) {
    store_->finish_copy();
    content_ = Content::kComplete;
    return;
  }
  const Status status = state_->install_piece(piece);
  TESSDB_CHECK(status.is_ok(), "the primary sent an invalid snapshot piece: {}", status);
  store_->append_copy_piece(piece);
  ++copy_progress_.piece_count;
  copy_progress_.byte_count += piece.size();
}

void ReplicaLog::truncate_after(Lsn lsn) {
  TESSDB_CHECK(lsn >= commit_lsn_, "lsn is {}; expected at least commit_lsn ({})", lsn,
               commit_lsn_);
  buffer_.truncate_after(lsn);
}

bool ReplicaLog::merge_piece(const LogPiece& piece, Lsn commit_lsn) {
  TESSDB_CHECK(is_complete() && applied_lsn_ <= commit_lsn_,
               "applied_lsn is {}; expected a complete log and at most commit_lsn ({})",
               applied_lsn_, commit_lsn_);
  const LogSummary before = summarize();
  ByteView records = piece.records;
  LogPosition last = piece.base;
  while (const std::optional<LogRecord> record = consume_log_record(records)) {
    if (record->position.lsn > commit_lsn_ && !buffer_.contains(record->position)) {
      if (!buffer_.contains(last)) {
        return false;
      }
      if (last.lsn < get_tail().lsn) {
        truncate_after(last.lsn);
      }
      buffer_.append(*record);
    }
    last = record->position;
  }
  if (buffer_.contains(last)) {
    advance_commit(std::min(commit_lsn, last.lsn));
  }
  return get_tail() != before.get_tail() || commit_lsn_ != before.commit.lsn;
}

void ReplicaLog::record_durable_epoch(Epoch durable) {
  if (!is_complete()) {
    return;
  }
  if (epoch_lsns_.size() < kMaxTrackedEpochCount) {
    epoch_lsns_.emplace_back(state_->get_epoch(), commit_lsn_);
  }
  while (!epoch_lsns_.empty() && epoch_lsns_.front().first <= durable) {
    durable_lsn_ = epoch_lsns_.front().second;
    epoch_lsns_.pop_front();
  }
}

// Every history that continues the generation has the committed records. It may lack the others
// even if their primary was declared, because that primary may have crashed.
ForkBounds ReplicaLog::find_fork_bounds(const HistoryFork& fork) const {
  const LogPiece uncommitted =
      commit_lsn_ < get_tail().lsn
          ? buffer_.copy_records(commit_lsn_, get_tail().lsn, kUnlimitedBytes)
          : LogPiece{};
  return {state_->get_closed_epoch(), state_->has_unfinished_transaction(uncommitted.records),
          get_tail().term > fork.last_common_view};
}

void ReplicaLog::apply_uncommitted_records() { apply_records(get_tail().lsn, true); }

LogPosition ReplicaLog::append_and_apply(RecordType type, Term term, ByteView payload) {
  const LogRecord record{type, {term, ++applied_lsn_}, payload};
  buffer_.append(record);
  state_->apply_record(record, true);
  store_->set_applied_position(record.position);
  return record.position;
}

std::uint64_t ReplicaLog::revoke_uncommitted_records() {
  const std::uint64_t record_count = applied_lsn_ - commit_lsn_;
  if (record_count > 0) {
    state_->revoke_records();
    applied_lsn_ = commit_lsn_;
    store_->handle_revocation();
    store_->set_applied_position(buffer_.get_position(applied_lsn_));
  }
  return record_count;
}

void ReplicaLog::advance_commit(Lsn commit_lsn) {
  reported_commit_lsn_ = std::max(reported_commit_lsn_, commit_lsn);
  while (!pending_pieces_.empty() && pending_pieces_.front().lsn <= commit_lsn) {
    commit_records(pending_pieces_.front().lsn);
    install_copy_piece(pending_pieces_.front().bytes);
    pending_pieces_.pop_front();
  }
  commit_records(std::min(commit_lsn, get_tail().lsn));
}

void ReplicaLog::apply_records(Lsn last_lsn, bool is_revocable) {
  while (applied_lsn_ < last_lsn) {
    const RecordRange range = buffer_.read(applied_lsn_, last_lsn, kUnlimitedBytes);
    state_->apply_records(range.bytes, is_revocable);
    applied_lsn_ = range.last_lsn;
    store_->set_applied_position(buffer_.get_position(applied_lsn_));
  }
}

// The other replicas restored these records from disk, which omits the effects of lost epochs.
void ReplicaLog::replay_earlier_generations(Lsn last_lsn) {
  while (applied_lsn_ < last_lsn && state_->get_epoch().generation <= restart_epochs_.size()) {
    ByteView records = buffer_.read(applied_lsn_, applied_lsn_ + 1, kUnlimitedBytes).bytes;
    const LogRecord record = consume_log_record(records).value();
    const Status status = state_->replay_record(record, restart_epochs_);
    TESSDB_CHECK(status.is_ok(), "cannot apply a committed record: {}", status);
    applied_lsn_ = record.position.lsn;
    store_->set_applied_position(record.position);
  }
  if (state_->get_epoch().generation > restart_epochs_.size()) {
    restart_epochs_.clear();
  }
}

void ReplicaLog::commit_records(Lsn last_lsn) {
  if (last_lsn <= commit_lsn_) {
    return;
  }
  if (is_witness()) {
    commit_lsn_ = last_lsn;
    return;
  }
  if (!is_ahead_of_restore_) {
    if (!restart_epochs_.empty()) [[unlikely]] {
      replay_earlier_generations(last_lsn);
    }
    apply_records(last_lsn, false);
    state_->confirm_records(last_lsn);
  }
  while (commit_lsn_ < last_lsn) {
    const RecordRange range = buffer_.read(commit_lsn_, last_lsn, kUnlimitedBytes);
    const std::shared_ptr<Buffer>& storage = buffer_.get_storage(commit_lsn_ + 1);
    commit_lsn_ = range.last_lsn;
    store_->append_committed(storage, range.bytes, buffer_.get_position(commit_lsn_));
  }
}

}  // namespace tessdb

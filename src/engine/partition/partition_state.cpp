#include "engine/partition/partition_state.h"

#include <boost/container/static_vector.hpp>

#include "common/errors.h"
#include "engine/storage/row_prefetcher.h"
#include "protocol/view.h"

namespace tessdb {
namespace {

// Returns the write set that `record` is likely to apply.
ByteView peek_write_set(const LogRecord& record, const PrepareTable& prepares) {
  Decoder decoder(record.payload);
  if (record.type == OutcomeRecord::kType) [[likely]] {
    return decoder.read<OutcomeRecord>().effects.write_set;
  }
  if (record.type == DecisionRecord::kType) {
    const auto decision = decoder.read<DecisionRecord>();
    return decision.outcome ? decision.outcome->effects.write_set : decision.write_set;
  }
  if (record.type != ResolveRecord::kType) {
    return {};
  }
  const auto resolve = decoder.read<ResolveRecord>();
  if (!resolve.write_set.empty()) {
    return resolve.write_set;
  }
  const Prepare* prepare = prepares.find_prepare(resolve.id);
  return prepare == nullptr ? ByteView() : prepare->record.effects.write_set;
}

}  // namespace

PartitionState::PartitionState(std::uint64_t hash_seed, std::size_t retained_result_bytes,
                               std::shared_ptr<RowMemory> memory)
    : retained_result_bytes_(retained_result_bytes),
      store_(hash_seed, std::move(memory)),
      outcomes_(retained_result_bytes) {}

template <typename Action>
void PartitionState::add_undo_action(Action&& undo) {
  if (is_revocable_) {
    undo_log_.add_action(position_.lsn, std::forward<Action>(undo));
  }
}

template <typename Record>
bool PartitionState::apply_payload(ByteView payload) {
  const std::optional<Record> record = decode<Record>(payload);
  return record && apply_change(*record);
}

void PartitionState::apply_record(const LogRecord& record, bool is_revocable) {
  const bool is_applied = dispatch_record(record, is_revocable);
  TESSDB_CHECK(is_applied, "invalid record of type {} at LSN {}", static_cast<int>(record.type),
               record.position.lsn);
}

void PartitionState::apply_records(ByteView records, bool is_revocable) {
  constexpr std::size_t kWindowSize = 32;
  constexpr std::size_t kMaxPrefetchedWriteSetSize = 8 * kKiB;
  prepares_.drop_lock_index();
  RowPrefetcher prefetcher;
  while (!records.empty()) {
    boost::container::static_vector<LogRecord, kWindowSize> window;
    while (!records.empty() && window.size() < kWindowSize) {
      const std::optional<LogRecord> record = consume_log_record(records);
      TESSDB_CHECK(record.has_value(), "incomplete record of {} bytes", records.size());
      window.push_back(*record);
      const ByteView write_set = peek_write_set(*record, prepares_);
      prefetcher.add_writes(store_, write_set.substr(0, kMaxPrefetchedWriteSetSize));
    }
    prefetcher.prefetch_all();
    for (const LogRecord& record : window) {
      apply_record(record, is_revocable);
    }
  }
}

void PartitionState::confirm_records(Lsn commit_lsn) {
  undo_log_.discard_entries(commit_lsn);
  if (unconfirmed_removal_lsn_ != 0 && unconfirmed_removal_lsn_ <= commit_lsn) {
    unconfirmed_removal_lsn_ = 0;
    store_.release_dropped_tables();
  }
}

void PartitionState::revoke_records() {
  digest_.reset();
  undo_log_.revert_entries({store_, outcomes_, prepares_, decisions_});
  unconfirmed_removal_lsn_ = 0;
  store_.release_dropped_tables();
}

Status PartitionState::replay_record(const LogRecord& record,
                                     const std::vector<Epoch>& restart_epochs) {
  const bool is_in_lost_epoch = is_epoch_lost(restart_epochs, epoch_);
  bool is_valid = true;
  if (!is_in_lost_epoch || record.type == RecordType::kEpochAdvance) {
    is_valid = record.type == kDigestRecordType || dispatch_record(record, false);
  } else if (record.type == ResolveRecord::kType) {
    // A prepare of a surviving epoch may be resolved, and even commit, after that epoch.
    std::optional<ResolveRecord> resolve = decode<ResolveRecord>(record.payload);
    is_valid = resolve.has_value();
    if (resolve && prepares_.find_prepare(resolve->id) != nullptr) {
      if (resolve->commit_epoch && is_epoch_lost(restart_epochs, *resolve->commit_epoch)) {
        resolve->commit_epoch.reset();
      }
      is_valid = dispatch_record({record.type, record.position, encode_to_string(*resolve)}, false);
    }
  }
  return is_valid ? Status()
                  : make_error(ErrorCode::kCorruption, "invalid record of type {} at LSN {}",
                               static_cast<int>(record.type), record.position.lsn);
}

void PartitionState::clear() {
  digest_.reset();
  undo_log_ = UndoLog();
  unconfirmed_removal_lsn_ = 0;
  store_.clear();
  prepares_ = PrepareTable();
  decisions_.clear();
  sealed_logs_ = {};
  outcomes_ = OutcomeTable(retained_result_bytes_);
  epoch_ = closed_epoch_ = Epoch();
}

bool PartitionState::run_background_step(std::size_t digest_bytes) {
  bool has_work = store_.free_garbage();
  if (unconfirmed_removal_lsn_ == 0) {
    has_work |= outcomes_.free_expired_sessions();
  }
  if (digest_ && digest_->cursor) {
    if (digest_->cursor->digest_rows(digest_bytes)) {
      return true;
    }
    digest_->digest.row_count = digest_->cursor->get_row_count();
    digest_->digest.row_hash = digest_->cursor->get_digest();
    digest_->cursor.reset();
  }
  return has_work;
}

std::optional<StateDigest> PartitionState::get_digest(Lsn lsn) const {
  return has_digest(lsn) && !digest_->cursor ? std::optional(digest_->digest) : std::nullopt;
}

bool PartitionState::dispatch_record(const LogRecord& record, bool is_revocable) {
  position_ = record.position;
  is_revocable_ = is_revocable;
  const RecordType type = record.type;
  if (type == OutcomeRecord::kType) [[likely]] {
    return apply_payload<OutcomeRecord>(record.payload);
  }
  if (type == PrepareRecord::kType) {
    return apply_prepare(record.payload);
  }
  if (type == ResolveRecord::kType) {
    return apply_payload<ResolveRecord>(record.payload);
  }
  if (type == DecisionRecord::kType) {
    return apply_payload<DecisionRecord>(record.payload);
  }
  if (type == ForgetDecisionsRecord::kType) {
    return apply_payload<ForgetDecisionsRecord>(record.payload);
  }
  if (type == ExpireOutcomesRecord::kType) {
    return apply_payload<ExpireOutcomesRecord>(record.payload);
  }
  if (type == RecordType::kEpochAdvance || type == RecordType::kEpochClose) {
    return apply_epoch(record.payload, type == RecordType::kEpochAdvance ? epoch_ : closed_epoch_);
  }
  if (type == SealedPieceRecord::kType) {
    return apply_payload<SealedPieceRecord>(record.payload);
  }
  if (type == DropSealedLogRecord::kType) {
    return apply_payload<DropSealedLogRecord>(record.payload);
  }
  if (type == kDigestRecordType) {
    start_digest();
    return true;
  }
  return type == RecordType::kTermStart;
}

bool PartitionState::apply_change(const OutcomeRecord& record) {
  return apply_outcome(record, epoch_);
}

bool PartitionState::apply_outcome(const OutcomeRecord& record, Epoch commit_epoch) {
  if (record.identity.sequence > kMaxSequence) {
    return false;
  }
  if (outcomes_.add_outcome(record, commit_epoch) && is_revocable_) {
    undo_log_.add_outcome(position_.lsn, record.identity);
  }
  return apply_effects(record.effects, commit_epoch);
}

bool PartitionState::apply_prepare(ByteView payload) {
  const auto prepare = Prepare::parse_record(payload, position_, epoch_);
  if (!prepare || !prepares_.add_prepare(prepare)) {
    return false;
  }
  if (is_revocable_) {
    undo_log_.add_prepare(position_.lsn, prepare->record.id);
  }
  return true;
}

bool PartitionState::apply_change(const ResolveRecord& record) {
  PreparePointer removed = prepares_.remove_prepare(record.id);
  const Prepare* prepare = removed.get();
  if (prepare == nullptr) {
    return false;
  }
  if (is_revocable_) {
    undo_log_.add_resolution(position_.lsn, std::move(removed));
  }
  return !record.commit_epoch ||
         (apply_effects(prepare->record.effects, *record.commit_epoch) &&
          apply_effects({record.write_set}, *record.commit_epoch) &&
          (!record.outcome || apply_outcome(*record.outcome, *record.commit_epoch)));
}

bool PartitionState::apply_change(const DecisionRecord& record) {
  if (!decisions_.emplace(record.attempt, make_decision(record, epoch_)).second) {
    return false;
  }
  if (is_revocable_) {
    undo_log_.add_decision(position_.lsn, record.attempt);
  }
  return apply_effects({record.write_set}, epoch_) &&
         (!record.outcome || apply_change(*record.outcome));
}

bool PartitionState::apply_change(const ForgetDecisionsRecord& record) {
  if (!is_revocable_) {
    for (const AttemptId& attempt : record.attempts) {
      decisions_.erase(attempt);
    }
    return true;
  }
  std::vector<std::pair<AttemptId, Decision>> removed;
  removed.reserve(record.attempts.size());
  for (const AttemptId& attempt : record.attempts) {
    if (const auto decision = decisions_.find(attempt); decision != decisions_.end()) {
      removed.emplace_back(attempt, std::move(decision->second));
      decisions_.erase(decision);
    }
  }
  add_undo_action(
      [this, removed = std::move(removed)] { decisions_.insert(removed.begin(), removed.end()); });
  return true;
}

bool PartitionState::apply_change(const ExpireOutcomesRecord& record) {
  add_undo_action(
      [this, previous = outcomes_.get_expiry_epoch()] { outcomes_.set_expiry_epoch(previous); });
  outcomes_.set_expiry_epoch(record.expiry_epoch);
  outcomes_.free_replies_before(record.reply_expiry_epoch);
  if (is_revocable_) {
    unconfirmed_removal_lsn_ = position_.lsn;
  }
  return true;
}

bool PartitionState::apply_change(const SealedPieceRecord& record) {
  sealed_logs_.add_piece(record);
  add_undo_action([this, key = SealedLogTable::Key{record.log, record.base}] {
    sealed_logs_.remove_piece(key);
  });
  return true;
}

bool PartitionState::apply_change(const DropSealedLogRecord& record) {
  add_undo_action(
      [this, removed = sealed_logs_.remove_log(record.log)] { sealed_logs_.add_pieces(removed); });
  return true;
}

bool PartitionState::apply_epoch(ByteView payload, Epoch& field) {
  Decoder decoder(payload);
  const auto epoch = decoder.read<Epoch>();
  if (decoder.is_ok()) {
    add_undo_action([&field, previous = field] { field = previous; });
    field = epoch;
  }
  return decoder.is_ok();
}

bool PartitionState::apply_effects(const Effects& effects, Epoch commit_epoch) {
  return (effects.write_set.empty() || apply_write_set(effects.write_set, commit_epoch)) &&
         (effects.catalog_change.empty() || apply_catalog_change(effects.catalog_change));
}

bool PartitionState::apply_write_set(ByteView write_set, Epoch commit_epoch) {
  if (write_observer_ != nullptr) {
    write_observer_->observe_write(write_set, commit_epoch);
  }
  DigestCursor* digest_cursor = digest_ ? digest_->cursor.get() : nullptr;
  if (digest_cursor != nullptr) {
    digest_cursor->begin_write(write_set);
  }
  const bool is_well_formed = is_revocable_
                                  ? undo_log_.apply_write_set(store_, write_set, position_)
                                  : store_.apply(write_set, make_row_version(position_), nullptr);
  if (digest_cursor != nullptr) {
    digest_cursor->finish_write(write_set);
  }
  return is_well_formed;
}

bool PartitionState::apply_catalog_change(ByteView encoded_change) {
  const std::optional<CatalogChange> change = decode<CatalogChange>(encoded_change);
  if (!change) {
    return false;
  }
  Result<Catalog> catalog = get_catalog().replay_change(*change);
  if (!catalog.is_ok()) {
    return false;
  }
  digest_.reset();
  add_undo_action([this, previous = get_catalog()] { store_.set_catalog(previous); });
  store_.set_catalog(*std::move(catalog));
  if (is_revocable_) {
    unconfirmed_removal_lsn_ = position_.lsn;
  } else {
    store_.release_dropped_tables();
  }
  return true;
}

void PartitionState::start_digest() {
  Buffer metadata;
  write_header(metadata, true);
  outcomes_.write_summary(metadata);
  encode(metadata, sealed_logs_.list_logs(), sealed_logs_.get_bytes());
  digest_ = DigestJob{position_.lsn,
                      {.metadata_hash = hash_partition_key(metadata.get_view())},
                      std::make_unique<DigestCursor>(store_)};
}

}  // namespace tessdb

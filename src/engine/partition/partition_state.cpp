#include "engine/partition/partition_state.h"

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "common/errors.h"
#include "engine/records/record_dispatch.h"
#include "engine/storage/row_memory.h"
#include "engine/storage/row_prefetcher.h"
#include "protocol/epoch_numbers.h"
#include "protocol/view.h"

namespace tessdb {
namespace {

// These return the write set that a record carries and applies.
ByteView get_write_set(const OutcomeRecord& record) { return record.effects.write_set; }
ByteView get_write_set(const ResolveRecord& record) { return record.write_set; }
ByteView get_write_set(const DecisionRecord& record) {
  return record.outcome ? get_write_set(*record.outcome) : record.write_set;
}
ByteView get_write_set(const auto& /*record*/) { return {}; }

// Another replica's disk may lack a forgotten decision, so this one must forget it too.
template <typename Payload>
constexpr bool kAppliesInLostEpoch =
    std::is_same_v<Payload, EpochAdvanceRecord> || std::is_same_v<Payload, EpochCloseRecord> ||
    std::is_same_v<Payload, ForgetDecisionsRecord> || std::is_same_v<Payload, ForgetAttemptsRecord>;

Status make_invalid_record_error(const LogRecord& record) {
  return make_error(ErrorCode::kCorruption, "invalid record of type {} at LSN {}",
                    static_cast<int>(record.type), record.position.lsn);
}

// Keeps the sum of untrusted sizes from overflowing.
std::int64_t limit_reservation(std::uint64_t reserved_bytes) {
  return static_cast<std::int64_t>(std::min<std::uint64_t>(reserved_bytes, UINT32_MAX));
}

struct DecodedRecord {
  DecodedRecord(const LogRecord& log_record, const auto& decoded_payload)
      : record(log_record), payload(decoded_payload) {}

  LogRecord record;
  StateRecord payload;
};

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

template <typename Payload>
bool PartitionState::apply_payload(const LogRecord& record, const Payload& payload,
                                   bool is_revocable) {
  position_ = record.position;
  payload_ = record.payload;
  is_revocable_ = is_revocable;
  if (!is_revocable) {
    irrevocable_lsn_ = std::max(irrevocable_lsn_, position_.lsn);
  }
  return apply_change(payload);
}

void PartitionState::apply_record(const LogRecord& record, bool is_revocable) {
  const bool is_applied = dispatch_record(
      record, [&](const auto& payload) { return apply_payload(record, payload, is_revocable); });
  TESSDB_CHECK(is_applied, "{}", make_invalid_record_error(record));
}

void PartitionState::apply_records(ByteView records, bool is_revocable) {
  constexpr std::size_t kWindowSize = 32;
  constexpr std::size_t kMaxPrefetchedWriteSetSize = 8 * kKiB;
  RowPrefetcher prefetcher;
  while (!records.empty()) {
    boost::container::static_vector<DecodedRecord, kWindowSize> window;
    while (!records.empty() && window.size() < kWindowSize) {
      const std::optional<LogRecord> record = consume_log_record(records);
      TESSDB_CHECK(record.has_value(), "incomplete record of {} bytes", records.size());
      const bool is_decoded = dispatch_record(*record, [&](const auto& payload) {
        window.emplace_back(*record, payload);
        if (const ByteView write_set = get_write_set(payload); !write_set.empty()) {
          prefetcher.add_writes(store_, write_set.substr(0, kMaxPrefetchedWriteSetSize));
        }
        return true;
      });
      TESSDB_CHECK(is_decoded, "{}", make_invalid_record_error(*record));
    }
    prefetcher.prefetch_all();
    for (const DecodedRecord& decoded : window) {
      const bool is_applied = std::visit(
          [&](const auto& payload) { return apply_payload(decoded.record, payload, is_revocable); },
          decoded.payload);
      TESSDB_CHECK(is_applied, "{}", make_invalid_record_error(decoded.record));
    }
  }
}

void PartitionState::confirm_records(Lsn commit_lsn) {
  undo_log_.discard_entries(commit_lsn);
  for (; !restore_points_.empty() && restore_points_.front() <= confirmed_lsn_;
       restore_points_.pop_front()) {
    released_restore_point_ = restore_points_.front();
  }
  // The release passes a restore point only in the next call, so that the records before it can
  // still be trimmed.
  const Lsn released_lsn =
      restore_points_.empty() ? commit_lsn : std::min(commit_lsn, restore_points_.front() - 1);
  prepares_.release_records(released_lsn);
  decisions_.release_records(released_lsn);
  confirmed_lsn_ = commit_lsn;
  irrevocable_lsn_ = std::max(irrevocable_lsn_, commit_lsn);
  if (unconfirmed_removal_lsn_ != 0 && unconfirmed_removal_lsn_ <= commit_lsn) {
    unconfirmed_removal_lsn_ = 0;
    store_.release_dropped_tables();
  }
}

void PartitionState::revoke_records() {
  digest_.reset();
  undo_log_.revert_entries({store_, outcomes_});
  prepares_.revoke_records(irrevocable_lsn_);
  decisions_.revoke_records(irrevocable_lsn_);
  std::erase_if(restore_points_, [&](Lsn lsn) { return lsn > irrevocable_lsn_; });
  set_prepare_table_enabled(is_prepare_table_enabled_);
  if (write_observer_ != nullptr) {
    write_observer_->observe_revocation();
  }
  unconfirmed_removal_lsn_ = 0;
  store_.release_dropped_tables();
}

bool PartitionState::has_unfinished_transaction(ByteView records) const {
  while (const std::optional<LogRecord> record = consume_log_record(records)) {
    if (record->type == OutcomeRecord::kType || record->type == PrepareRecord::kType ||
        record->type == DecisionRecord::kType) {
      return true;
    }
  }
  return !prepares_.empty();
}

Status PartitionState::replay_record(const LogRecord& record,
                                     const std::vector<Epoch>& restart_epochs) {
  announce_replacement();
  const bool is_in_lost_epoch = is_epoch_lost(restart_epochs, epoch_);
  const bool is_valid = dispatch_record(record, [&]<typename Payload>(Payload& payload) {
    if constexpr (requires { payload.commit_epoch; }) {
      // A prepare of a surviving epoch may be resolved, and even commit, after that epoch.
      if (is_in_lost_epoch && payload.commit_epoch &&
          is_epoch_lost(restart_epochs, *payload.commit_epoch)) {
        payload.commit_epoch.reset();
      }
      // Its own version has also covered the lost writes before it, in a prefix or a range. A
      // peer's checkpoint may hold the version with which an earlier release replayed its epochs.
      if (is_in_lost_epoch && replayed_advance_position_ && epoch_.number > kEpochOffsetSpacing) {
        return apply_payload({record.type, *replayed_advance_position_, record.payload}, payload,
                             false);
      }
    } else if (std::is_same_v<Payload, DigestRecord> ||
               (is_in_lost_epoch && !kAppliesInLostEpoch<Payload>)) {
      return true;
    }
    return apply_payload(record, payload, false);
  });
  if (record.type == RecordType::kEpochAdvance) {
    replayed_advance_position_ = record.position;
  }
  confirm_records(record.position.lsn);
  return is_valid ? Status() : make_invalid_record_error(record);
}

void PartitionState::clear() {
  announce_replacement();
  digest_.reset();
  undo_log_ = UndoLog();
  unconfirmed_removal_lsn_ = 0;
  store_.clear();
  irrevocable_lsn_ = confirmed_lsn_ = released_restore_point_ = 0;
  restore_points_.clear();
  prepares_ = {};
  decisions_ = {};
  prepare_table_ = {};
  sealed_logs_ = {};
  slices_ = {};
  outages_.clear();
  epoch_intervals_.clear();
  replayed_advance_position_.reset();
  outcomes_ = OutcomeTable(retained_result_bytes_);
  epoch_ = closed_epoch_ = Epoch();
}

bool PartitionState::run_background_task(std::size_t digest_bytes) {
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

PrepareView PartitionState::decode_prepare(const OpenRecordQueue::Entry& entry) const {
  return Decoder(prepares_.get_contents(entry)).read<PrepareView>();
}

PrepareView PartitionState::get_prepare_record(const Prepare& prepare) const {
  return decode_prepare(prepares_.get_entry(prepare.position.lsn));
}

Decision PartitionState::get_decision(Lsn lsn) const {
  return Decoder(decisions_.get_contents(decisions_.get_entry(lsn))).read<OpenDecision>().decision;
}

std::pair<DecisionMap, std::vector<Lsn>> PartitionState::collect_decisions() const {
  std::vector<std::pair<OpenDecision, Lsn>> sorted;
  decisions_.visit_open_records([&](Lsn lsn, const OpenRecordQueue::Entry& entry) {
    sorted.emplace_back(Decoder(decisions_.get_contents(entry)).read<OpenDecision>(), lsn);
  });
  std::ranges::sort(sorted, {}, [](const auto& element) { return element.first.attempt; });
  std::pair<DecisionMap, std::vector<Lsn>> result;
  for (const auto& [open, lsn] : sorted) {
    result.first.emplace_hint(result.first.end(), open.attempt, open.decision);
    result.second.push_back(lsn);
  }
  return result;
}

void PartitionState::set_prepare_table_enabled(bool is_enabled) {
  is_prepare_table_enabled_ = is_enabled;
  prepare_table_ = {};
  if (is_enabled) {
    prepares_.visit_open_records([&](Lsn lsn, const OpenRecordQueue::Entry& entry) {
      const bool is_unique =
          prepare_table_.add_prepare(decode_prepare(entry), {entry.attributes.term, lsn});
      TESSDB_CHECK(is_unique, "the prepare at LSN {} repeats an earlier one", lsn);
    });
  }
}

std::size_t PartitionState::count_locked_keys() const {
  std::size_t key_count = 0;
  prepares_.visit_open_records([&](Lsn /*lsn*/, const OpenRecordQueue::Entry& entry) {
    key_count += decode_prepare(entry).locks.size();
  });
  return key_count;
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

bool PartitionState::add_prepare(const PrepareView& record, ByteView payload, LogPosition position,
                                 Epoch vote_epoch) {
  store_.get_memory().record_growth(limit_reservation(record.reserved_bytes));
  return (!is_prepare_table_enabled_ || prepare_table_.add_prepare(record, position)) &&
         prepares_.add_record(
             position.lsn,
             {vote_epoch, record.reserved_bytes, position.term, !record.effects.is_empty()},
             TrailingBytes{payload});
}

bool PartitionState::apply_change(const ResolveRecord& record) {
  Effects prepared_effects;
  if (const auto* entry = prepares_.end_record(record.prepare_lsn, position_.lsn)) {
    if (is_prepare_table_enabled_) {
      prepare_table_.remove_prepare(Decoder(prepares_.get_contents(*entry)).read<PrepareId>());
    }
    store_.get_memory().record_growth(-limit_reservation(entry->attributes.reserved_bytes));
    if (entry->attributes.has_effects) {
      prepared_effects = decode_prepare(*entry).effects;
    }
  }
  return !record.commit_epoch ||
         (apply_effects(prepared_effects, *record.commit_epoch) &&
          apply_effects({record.write_set}, *record.commit_epoch) &&
          (!record.outcome || apply_outcome(*record.outcome, *record.commit_epoch)));
}

bool PartitionState::apply_change(const ResolveByIdRecord& record) {
  const std::string prefix = encode_to_string(record.id);
  ResolveRecord resolve{0, record.commit_epoch, record.write_set, record.outcome};
  prepares_.visit_open_records([&](Lsn lsn, const OpenRecordQueue::Entry& entry) {
    if (prepares_.get_contents(entry).starts_with(prefix)) {
      resolve.prepare_lsn = lsn;
    }
  });
  return apply_change(resolve);
}

bool PartitionState::apply_change(const DecisionRecord& record) {
  return decisions_.add_record(
             position_.lsn, {epoch_},
             OpenDecision{record.attempt, {epoch_, record.prepares, record.remote_effects}}) &&
         apply_effects({record.write_set}, epoch_) &&
         (!record.outcome || apply_change(*record.outcome));
}

bool PartitionState::apply_change(const ForgetDecisionsRecord& record) {
  for (const Lsn lsn : record.decision_lsns) {
    decisions_.end_record(lsn, position_.lsn);
  }
  return true;
}

bool PartitionState::apply_change(const ForgetAttemptsRecord& record) {
  boost::unordered_flat_set<AttemptId> attempts;
  for (const AttemptId attempt : record.attempts) {
    attempts.insert(attempt);
  }
  decisions_.visit_open_records([&](Lsn lsn, const OpenRecordQueue::Entry& entry) {
    if (attempts.contains(Decoder(decisions_.get_contents(entry)).read<AttemptId>())) {
      decisions_.end_record(lsn, position_.lsn);
    }
  });
  return true;
}

bool PartitionState::apply_change(const WriteRecord& record) {
  return apply_effects({record.write_set.bytes}, epoch_);
}

bool PartitionState::apply_change(const EpochCloseRecord& record) {
  restore_points_.push_back(position_.lsn);
  return set_epoch(closed_epoch_, record.closed_epoch);
}

bool PartitionState::apply_change(const TermStartRecord& /*record*/) {
  restore_points_.push_back(position_.lsn);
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

bool PartitionState::apply_change(const OutagesRecord& record) {
  add_undo_action([this, previous = std::exchange(outages_, {})] { outages_ = previous; });
  for (const Outage outage : record.outages) {
    outages_.push_back(outage);
  }
  return true;
}

bool PartitionState::apply_change(const EpochIntervalsRecord& record) {
  if (std::ranges::any_of(record.intervals, [](const EpochInterval& interval) {
        return interval.nanoseconds <= 0;
      })) {
    return false;
  }
  add_undo_action([this, previous = std::exchange(epoch_intervals_, record.intervals)] {
    epoch_intervals_ = previous;
  });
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

bool PartitionState::apply_change(const SliceRecord& record) {
  slices_.add_slice(record, store_.get_memory());
  add_undo_action([this, key = SliceTable::Key(record.owner, record.index)] {
    slices_.remove_slice(key, store_.get_memory());
  });
  return true;
}

bool PartitionState::apply_change(const DropSliceRecord& record) {
  if (auto slice = slices_.remove_slice({record.owner, record.index}, store_.get_memory())) {
    add_undo_action([this, record, removed = *std::move(slice)] {
      slices_.add_slice({record.owner, record.index, removed.reserved_bytes, {removed.contents}},
                        store_.get_memory());
    });
  }
  return true;
}

bool PartitionState::set_epoch(Epoch& field, Epoch epoch) {
  add_undo_action([&field, previous = field] { field = previous; });
  field = epoch;
  return true;
}

bool PartitionState::apply_effects(const Effects& effects, Epoch commit_epoch) {
  return (effects.write_set.empty() || apply_write_set(effects.write_set, commit_epoch)) &&
         (effects.catalog_change.empty() ||
          apply_catalog_change(effects.catalog_change, commit_epoch));
}

bool PartitionState::apply_write_set(ByteView write_set, Epoch commit_epoch) {
  if (write_observer_ != nullptr) {
    write_observer_->observe_write(write_set, commit_epoch);
  }
  if (slice_locks_ != nullptr) [[unlikely]] {
    slice_locks_->observe_write(write_set);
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

bool PartitionState::apply_catalog_change(ByteView encoded_change, Epoch commit_epoch) {
  Result<Catalog> catalog = get_catalog().replay_logged_change(encoded_change);
  if (!catalog.is_ok()) {
    return false;
  }
  digest_.reset();
  add_undo_action([this, previous = get_catalog()] { store_.set_catalog(previous); });
  store_.set_catalog(*std::move(catalog));
  if (write_observer_ != nullptr) {
    write_observer_->observe_catalog_change(commit_epoch);
  }
  if (is_revocable_) {
    unconfirmed_removal_lsn_ = position_.lsn;
  } else {
    store_.release_dropped_tables();
  }
  return true;
}

bool PartitionState::apply_change(const DigestRecord& /*record*/) {
  Buffer metadata;
  write_header(metadata, true);
  outcomes_.write_summary(metadata);
  encode(metadata, sealed_logs_.list_logs(), sealed_logs_.get_bytes());
  for (const auto& [key, slice] : slices_.get_slices()) {
    encode(metadata, key.first, key.second, slice.contents.size());
  }
  digest_ = DigestJob{position_.lsn,
                      {.metadata_hash = hash_partition_key(metadata.get_view())},
                      std::make_unique<DigestCursor>(store_)};
  return true;
}

}  // namespace tessdb

#include "cluster/migration/format_1.h"
#include "engine/records/state_records.h"

namespace tessdb::format_1 {
namespace {

constexpr RecordType kOutcomeType{16};
constexpr RecordType kPrepareType{17};
constexpr RecordType kResolveType{18};
constexpr RecordType kDecisionType{19};

struct Effects {
  ByteView write_set;
  ByteView catalog_change;
};

struct OutcomeRecord {
  SessionId session;
  std::uint32_t sequence = 0;
  std::uint32_t acknowledged_below = 0;
  bool is_committed = false;
  Effects effects;
  TrailingBytes reply;
};

struct PrepareRecord {
  PrepareId id;
  TransactionAge age;
  LockList locks;
  std::uint64_t reserved_bytes = 0;
  Effects effects;
};

struct ResolveRecord {
  PrepareId id;
  std::optional<Epoch> commit_epoch;
};

struct DecisionRecord {
  AttemptId attempt;
  PrepareLocations prepares;
  OutcomeRecord outcome;
};

// The result points into `storage`.
Result<tessdb::Effects> upgrade_effects(const Effects& effects, std::string& storage) {
  if (!effects.catalog_change.empty()) {
    TESSDB_ASSIGN_OR_RETURN(change, upgrade_catalog_change(effects.catalog_change));
    storage = std::move(change);
  }
  return tessdb::Effects{.write_set = effects.write_set, .catalog_change = storage};
}

// The result points into `storage`. A reply serves only a resend by a running client, and no client
// of version 1 can connect, so it is dropped.
Result<tessdb::OutcomeRecord> upgrade_outcome(const OutcomeRecord& record, std::string& storage) {
  TESSDB_ASSIGN_OR_RETURN(effects, upgrade_effects(record.effects, storage));
  return tessdb::OutcomeRecord{.identity = {.session = record.session,
                                            .sequence = record.sequence,
                                            .acknowledged_below = record.acknowledged_below},
                               .is_committed = record.is_committed,
                               .effects = effects};
}

Result<std::string> upgrade_payload(const LogRecord& record) {
  std::string storage;
  if (record.type == kOutcomeType) {
    TESSDB_ASSIGN_OR_RETURN(stored, decode_stored<OutcomeRecord>("outcome", record.payload));
    TESSDB_ASSIGN_OR_RETURN(outcome, upgrade_outcome(stored, storage));
    return encode_to_string(outcome);
  }
  if (record.type == kResolveType) {
    TESSDB_ASSIGN_OR_RETURN(stored, decode_stored<ResolveRecord>("resolution", record.payload));
    return encode_to_string(
        ResolveByIdRecord{.id = stored.id, .commit_epoch = stored.commit_epoch});
  }
  if (record.type == kDecisionType) {
    TESSDB_ASSIGN_OR_RETURN(stored, decode_stored<DecisionRecord>("decision", record.payload));
    TESSDB_ASSIGN_OR_RETURN(outcome, upgrade_outcome(stored.outcome, storage));
    return encode_to_string(tessdb::DecisionRecord{
        .attempt = stored.attempt, .prepares = stored.prepares, .outcome = outcome});
  }
  return record.type == kPrepareType ? upgrade_prepare(record.payload)
                                     : std::string(record.payload);
}

}  // namespace

Result<std::string> upgrade_prepare(ByteView bytes) {
  TESSDB_ASSIGN_OR_RETURN(stored, decode_stored<PrepareRecord>("prepare", bytes));
  std::string storage;
  TESSDB_ASSIGN_OR_RETURN(effects, upgrade_effects(stored.effects, storage));
  return encode_to_string(tessdb::PrepareRecord{.id = stored.id,
                                                .age = stored.age,
                                                .locks = stored.locks,
                                                .reserved_bytes = stored.reserved_bytes,
                                                .effects = effects});
}

Result<std::string> upgrade_log_records(ByteView bytes) {
  Buffer output;
  while (const std::optional<LogRecord> record = consume_log_record(bytes)) {
    TESSDB_ASSIGN_OR_RETURN(payload, upgrade_payload(*record));
    append_log_record(output, {record->type, record->position, payload});
  }
  return std::string(output.get_view());
}

}  // namespace tessdb::format_1

#include "testing/sim/expiry_workload.h"

#include "common/errors.h"

namespace tessdb::sim {
namespace {

constexpr const char* kExpiryTable = "expiring_row";
constexpr Timestamp kExpiredTime{1s};
constexpr Timestamp kRenewedTime{1'000'000h};
constexpr Duration kExpiryTimeout = 10s;

}  // namespace

void ExpiryWorkload::create_table(AsyncClient& client, const StatusCallback& callback) {
  // The unique key makes a deletion involve other partitions, so it can wait and restart.
  client.create_table_async(
      {.name = kExpiryTable,
       .columns = {{"key"}, {"code"}, {"expiry_time", ValueType::kTimestamp}},
       .primary_key = {"key"},
       .unique_keys = {{"code", {"code"}}},
       .expiry_column = "expiry_time"},
      [callback](const TransactionResult& result) { callback(result.get_status()); });
}

void ExpiryWorkload::start_transactions() {
  if (is_stopped_) {
    return;
  }
  insert_row(++last_key_);
  if (random_.draw_bool()) {
    scheduler_.schedule_after(random_.draw_duration({1ms, 50ms}),
                              [this, key = last_key_] { renew_row(key); });
  }
  scheduler_.schedule_after(random_.draw_duration({{}, 40ms}), [this] { start_transactions(); });
}

Status ExpiryWorkload::check_rows() {
  std::string cause;
  for (const TimePoint deadline = scheduler_.get_time() + kExpiryTimeout;
       scheduler_.get_time() < deadline; scheduler_.run_for(100ms)) {
    // A copy, because a renewal that completes during the scan may follow the snapshot.
    const std::set<std::int64_t> expected_keys = renewed_keys_;
    const Result<Snapshot> snapshot = read_snapshot();
    if (!snapshot.is_ok()) {
      cause = to_string(snapshot.get_status());
      continue;
    }
    TESSDB_RETURN_IF_ERROR(check_snapshot(*snapshot, expected_keys));
    const std::size_t expired_count = snapshot->row_count - snapshot->unexpired_keys.size();
    if (expired_count == 0) {
      return {};
    }
    cause = fmt::format("{} expired rows remain", expired_count);
  }
  return make_error(ErrorCode::kUnavailable, "liveness: row expiry did not finish in {} s: {}",
                    kExpiryTimeout / 1s, cause);
}

void ExpiryWorkload::insert_row(std::int64_t key) {
  Program program;
  program.insert(kExpiryTable, {parameter(0)})
      .set("code", parameter(1))
      .set("expiry_time", kExpiredTime);
  draw_library().execute_async(program, {key, -key}, {}, [](const TransactionResult&) {});
}

void ExpiryWorkload::renew_row(std::int64_t key) {
  if (is_stopped_) {
    return;
  }
  Program program;
  program.update(kExpiryTable, {parameter(0)}).set("expiry_time", kRenewedTime);
  draw_library().execute_async(program, {key}, {.waits_for_durability = true},
                               [this, key](const TransactionResult& result) {
                                 if (result.has_results() && result[0].has_row()) {
                                   renewed_keys_.insert(key);
                                 }
                               });
}

Result<ExpiryWorkload::Snapshot> ExpiryWorkload::read_snapshot() {
  std::vector<ScanQuery> queries(2);
  queries[0].program.scan(kExpiryTable).returning_columns({"key", "expiry_time"});
  queries[1].program.scan(fmt::format("{}.code", kExpiryTable)).returning_columns({"primary_key"});
  Snapshot snapshot;
  const auto add_page = [&](const ScanPage& page) {
    if (page.query_index == 1) {
      snapshot.entry_count += page.rows.get_row_count();
      return;
    }
    snapshot.row_count += page.rows.get_row_count();
    for (const ResultRow& row : page.rows.get_rows()) {
      if (row.at(1) == ValueView(kRenewedTime)) {
        snapshot.unexpired_keys.insert(row.at(0).get_int64());
      }
    }
  };
  std::optional<Status> status;
  draw_client().get_recording_client().scan_tables(
      std::move(queries), add_page,
      [&](const Result<Epoch>& epoch) { status = epoch.get_status(); });
  const bool has_completed = scheduler_.run_until([&] { return status.has_value(); }, 1min);
  TESSDB_CHECK(has_completed, "the scan of {} outlived its timeout", kExpiryTable);
  TESSDB_RETURN_IF_ERROR(*status);
  return snapshot;
}

Status ExpiryWorkload::check_snapshot(const Snapshot& snapshot,
                                      const std::set<std::int64_t>& expected_keys) {
  if (snapshot.entry_count != snapshot.row_count) {
    return make_error(ErrorCode::kCorruption, "P3: {} has {} unique-key entries; expected {}",
                      kExpiryTable, snapshot.entry_count, snapshot.row_count);
  }
  for (const std::int64_t key : expected_keys) {
    if (!snapshot.unexpired_keys.contains(key)) {
      return make_error(ErrorCode::kCorruption, "P2: a renewed row is missing: key {} of {}", key,
                        kExpiryTable);
    }
  }
  return {};
}

}  // namespace tessdb::sim

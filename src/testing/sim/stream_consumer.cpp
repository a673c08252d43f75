#include "testing/sim/stream_consumer.h"

#include <spdlog/spdlog.h>

#include "client/schema_changer.h"
#include "common/errors.h"
#include "engine/program/staged_table_name.h"
#include "testing/history/workload_schema.h"

namespace tessdb::sim {
namespace {

constexpr const char* kSubscriptionName = "copy";
constexpr const char* kLoadedTable = "stream_loaded";

enum LoadStep : std::uint8_t { kCreateStaged, kFirstInsert, kSecondInsert, kPublish, kDropStaged };

TableSchema make_loaded_schema(std::string name) {
  return {.name = std::move(name),
          .columns = {{"key", ValueType::kText}, {"number", ValueType::kInt64}},
          .primary_key = {"key"}};
}

template <typename... Arguments>
Status make_stream_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {ErrorCode::kCorruption,
          "subscription: " + fmt::format(format, std::forward<Arguments>(arguments)...)};
}

std::string format_row(const auto& values) {
  std::string text;
  for (const ValueView value : values) {
    text += to_string(value) + ' ';
  }
  return text;
}

std::string format_key(std::span<const ColumnValue> key) {
  std::vector<ValueView> values;
  std::ranges::transform(key, std::back_inserter(values), &ColumnValue::value);
  return format_row(values);
}

template <typename T, typename Start>
Result<T> run_stream_call(Scheduler& scheduler, const Start& start) {
  const auto result = std::make_shared<std::optional<Result<T>>>();
  start([result](Result<T> value) { *result = std::move(value); });
  TESSDB_CHECK(scheduler.run_until([&] { return result->has_value(); }, 1min));
  return **result;
}

}  // namespace

Status StreamConsumer::start_reading(ClientGetter get_setup_client) {
  std::swap(get_client_, get_setup_client);
  TESSDB_RETURN_IF_ERROR(
      run_stream_call<Epoch>(scheduler_, [&](auto done) {
        get_client_().create_table_async(make_loaded_schema(kLoadedTable), [=](const auto& result) {
          done(result.is_ok() ? Result<Epoch>(result.get_epoch()) : result.get_status());
        });
      }).get_status());
  TESSDB_RETURN_IF_ERROR(run_stream_call<Epoch>(scheduler_, [&](auto done) {
                           get_client_().create_subscription_async(kSubscriptionName, {}, done);
                         }).get_status());
  TESSDB_ASSIGN_OR_RETURN(epoch, scan_tables(tables_));
  position_ = snapshot_epoch_ = epoch;
  std::vector<Row> entries;
  for (const auto& [key, row] : tables_[history::kLedgerTable]) {
    entries.push_back(row);
  }
  std::ranges::sort(entries, {}, [](const Row& row) { return row[1].get_int64(); });
  for (const Row& row : entries) {
    TESSDB_RETURN_IF_ERROR(record_ledger_entry(row, epoch));
  }
  TESSDB_RETURN_IF_ERROR(run_stream_call<bool>(scheduler_, [&](auto done) {
                           get_client_().wait_until_durable_async(
                               *position_, [=](const Status& status) {
                                 done(status.is_ok() ? Result<bool>(true) : status);
                               });
                         }).get_status());
  std::swap(get_client_, get_setup_client);
  open_cursor();
  run_load_step(kCreateStaged, 1);
  return {};
}

void StreamConsumer::open_cursor() {
  cursor_.reset();
  if (is_stalled_) {
    return scheduler_.schedule_after(100ms, [this] { open_cursor(); });
  }
  get_client_().open_subscription_async(kSubscriptionName, position_,
                                        [this](Result<SubscriptionCursor> cursor) {
                                          if (!cursor.is_ok()) {
                                            return handle_failure(cursor.get_status());
                                          }
                                          cursor_ = *cursor;
                                          read_epoch_ = cursor->get_start_epoch();
                                          read_batch();
                                        });
}

void StreamConsumer::read_batch() {
  if (is_stalled_) {
    return open_cursor();
  }
  get_client_().read_changes_async(*cursor_, [this](const Result<ChangeBatch>& batch) {
    if (!batch.is_ok()) {
      return handle_failure(batch.get_status());
    }
    error_ = apply_batch(*batch);
    if (!error_.is_ok()) {
      return;
    }
    if (random_.draw_bool(0.3)) {
      get_client_().acknowledge_changes_async(*batch, [](const Status& /*status*/) {});
    }
    const bool stalls = !is_calm_ && random_.draw_bool(0.03);
    const bool restarts = !is_calm_ && random_.draw_bool(stalls ? 0.7 : 0.04);
    if (restarts) {
      cursor_.reset();  // Otherwise it would read ahead during the stall.
    }
    scheduler_.schedule_after(stalls ? random_.draw_between(1, 1500) * 1ms : 0ms,
                              [this, restarts] { restarts ? open_cursor() : read_batch(); });
  });
}

void StreamConsumer::handle_failure(const Status& error) {
  using enum ErrorCode;
  spdlog::info("the consumer at epoch {} got: {}", read_epoch_, error);
  last_failure_ = error;
  constexpr std::array kTransientCodes{kUnavailable, kDeadlineExceeded, kOverloaded, kAborted};
  if (std::ranges::count(kTransientCodes, error.get_code()) == 0) {
    error_ = make_error(error.get_code(), "subscription: {}", error.get_message());
    drop_subscription();
  } else {
    scheduler_.schedule_after(20ms, [this] { cursor_ ? read_batch() : open_cursor(); });
  }
}

// Otherwise no node could retire.
void StreamConsumer::drop_subscription() {
  get_client_().drop_subscription_async(kSubscriptionName, [this](const Status& /*status*/) {
    scheduler_.schedule_after(1s, [this] { drop_subscription(); });
  });
}

Status StreamConsumer::apply_batch(const ChangeBatch& batch) {
  const Epoch epoch = batch.get_epoch();
  if (epoch <= std::exchange(read_epoch_, epoch)) {
    return make_stream_violation("the batch of epoch {} is out of order", epoch);
  }
  const std::size_t previous_count = change_count_;
  TESSDB_RETURN_IF_ERROR(
      batch.visit_changes([&](const Change& change) { return apply_change(change, epoch); }));
  if (batch.is_empty() != (change_count_ == previous_count)) {
    return make_stream_violation("is_empty is wrong for epoch {}", epoch);
  }
  if (batch.is_empty()) {
    return {};
  }
  position_ = epoch;
  // A write changes the rows of its keys, and inserts their ledger entries.
  for (const char* table : {history::kAccountTable, history::kReferenceTable}) {
    const auto rows = tables_.find(table);
    for (const auto& [key, row] : rows != tables_.end() ? rows->second : Rows()) {
      if (const auto count = std::ssize(sequence_epochs_[row[0].get_int64()]);
          row[1].get_int64() != count) {
        return make_stream_violation("after epoch {}, key {}has the sequence {} and {} entries",
                                     epoch, key, row[1].get_int64(), count);
      }
    }
  }
  // Each published load has both of its inserts.
  if (const auto rows = tables_.find(kLoadedTable);
      rows != tables_.end() && rows->second.size() % 4 != 0) {
    return make_stream_violation("after epoch {}, a load has {} rows", epoch, rows->second.size());
  }
  return {};
}

Status StreamConsumer::apply_change(const Change& change, Epoch epoch) {
  ++change_count_;
  const TableSchema& table = change.table;
  const auto make_violation = [&](std::string_view problem) {
    return make_stream_violation("the {} of {} {}in epoch {} {}", to_string(change.kind),
                                 table.name, format_key(change.key), epoch, problem);
  };
  if (tables_.contains(table.name) == (change.kind == ChangeKind::kCreateTable)) {
    return make_violation("has an unexpected table");
  }
  Rows& rows = tables_[table.name];
  if (change.kind > ChangeKind::kDelete) {
    for (auto& [key, row] : rows) {
      while (row.size() < table.columns.size()) {
        row.push_back(table.columns[row.size()].default_value);
      }
    }
    if (change.kind == ChangeKind::kTruncateTable) {
      rows.clear();
    } else if (change.kind == ChangeKind::kDropTable) {
      tables_.erase(table.name);
    }
    return change.kind == ChangeKind::kReplaceTable ? make_violation("lacks its rows") : Status();
  }
  const auto [entry, is_new] = rows.try_emplace(format_key(change.key), table.columns.size());
  if (is_new != (change.kind == ChangeKind::kInsert)) {
    return make_violation(is_new ? "finds no row" : "finds a row");
  }
  for (const ColumnValue& element : change.values) {
    entry->second.at(element.column_index) = element.value;
  }
  if (change.kind == ChangeKind::kDelete) {
    rows.erase(entry);
  } else if (table.name == history::kLedgerTable) {
    return record_ledger_entry(entry->second, epoch);
  }
  return {};
}

Status StreamConsumer::record_ledger_entry(const Row& row, Epoch epoch) {
  const history::LedgerEntry& entry = ledger_.emplace_back(
      history::LedgerEntry{row[0].get_int64(), row[1].get_int64(), row[2].get_int64()});
  std::vector<Epoch>& epochs = sequence_epochs_[entry.key];
  epochs.push_back(epoch);
  if (entry.sequence != std::ssize(epochs)) {
    return make_stream_violation("write {} of key {} has the sequence {}", epochs.size(), entry.key,
                                 entry.sequence);
  }
  const Epoch first_epoch = commit_epochs_.try_emplace(entry.writer, epoch).first->second;
  return first_epoch == epoch ? Status()
                              : make_stream_violation("operation {} is in epochs {} and {}",
                                                      entry.writer, first_epoch, epoch);
}

// After a failure, the staged table is dropped.
void StreamConsumer::run_load_step(int step, std::uint64_t staging_number) {
  is_loading_ = step != kCreateStaged || !is_calm_;
  if (!is_loading_) {
    return drop_staged_tables();
  }
  SchemaChanger::allow_staged_tables(get_client_());
  const std::string staged = make_staged_table_name(kLoadedTable, staging_number);
  const auto continue_load = [=, this](const TransactionResult& result) {
    const bool is_dropped =
        step >= kPublish && (result.is_ok() || result.get_code() == ErrorCode::kUnknownTable);
    const int next_step = is_dropped ? kCreateStaged : result.is_ok() ? step + 1 : kDropStaged;
    scheduler_.schedule_after(random_.draw_between(1, is_calm_     ? 20
                                                      : is_dropped ? 900
                                                                   : 100) *
                                  1ms,
                              [=, this] {
                                // A recovery can bring back the table of an earlier load, so there
                                // are only two names.
                                run_load_step(next_step,
                                              is_dropped ? 1 - staging_number : staging_number);
                              });
  };
  AsyncClient& client = get_client_();
  if (step == kCreateStaged) {
    client.create_table_async(make_loaded_schema(staged), continue_load);
  } else if (step == kPublish) {
    client.replace_tables_async({{kLoadedTable, staged}}, continue_load);
  } else if (step == kDropStaged) {
    client.drop_table_async(staged, continue_load);
  } else {
    Program insert;
    for (int index = 0; index < 4; ++index) {
      insert.insert(staged, {fmt::to_string(random_.draw_bits())}).set("number", index);
    }
    client.execute_async(insert, {}, {}, continue_load);
  }
}

void StreamConsumer::drop_staged_tables() {
  get_client_().list_tables_async([this](const Result<std::vector<TableSchema>>& tables) {
    for (const TableSchema& table : tables.is_ok() ? *tables : std::vector<TableSchema>()) {
      if (is_staged_table_name(table.name)) {
        get_client_().drop_table_async(table.name, [](const TransactionResult& /*result*/) {});
      }
    }
    scheduler_.schedule_after(500ms, [this] { drop_staged_tables(); });
  });
}

Status StreamConsumer::check_changes(const history::History& history, const View& view) {
  stop_disturbances();
  if (!scheduler_.run_until([&] { return !is_loading_; }, 30s)) {
    return make_stream_violation("liveness: the load has not ended");
  }
  Status status = compare_tables();
  if (status.is_ok() || status.get_code() == ErrorCode::kExpired) {
    TESSDB_RETURN_IF_ERROR(compare_history(history, view));
  }
  return status;
}

Result<Epoch> StreamConsumer::scan_tables(std::map<std::string, Rows>& tables) {
  TESSDB_ASSIGN_OR_RETURN(
      schemas, run_stream_call<std::vector<TableSchema>>(
                   scheduler_, [&](auto done) { get_client_().list_tables_async(done); }));
  std::erase_if(schemas, [](const TableSchema& table) { return is_staged_table_name(table.name); });
  std::vector<ScanQuery> queries;
  tables.clear();
  for (const TableSchema& table : schemas) {
    queries.push_back(ScanQuery::for_table(table.name));
    tables.try_emplace(table.name);
  }
  TESSDB_ASSIGN_OR_RETURN(scan, run_stream_call<ScanCursor>(scheduler_, [&](auto done) {
                            get_client_().open_scan_async(queries, done);
                          }));
  for (bool is_last = false; !is_last;) {
    TESSDB_ASSIGN_OR_RETURN(page,
                            run_stream_call<ScanPage>(scheduler_, [&, &cursor = scan](auto done) {
                              get_client_().read_scan_page_async(cursor, done);
                            }));
    const TableSchema& table = schemas[page.query_index];
    for (const ResultRow& row : page.rows.get_rows()) {
      std::vector<ValueView> key;
      for (const std::string& name : table.primary_key) {
        key.push_back(row[std::ranges::find(table.columns, name, &ColumnSchema::name) -
                          table.columns.begin()]);
      }
      tables[table.name][format_row(key)] = {row.begin(), row.end()};
    }
    is_last = page.is_last;
  }
  return scan.get_epoch();
}

Status StreamConsumer::compare_tables() {
  std::map<std::string, Rows> expected;
  // The client has the short timeouts of the workload, and may not have noticed the end of a fault.
  Result<Epoch> epoch = scan_tables(expected);
  for (int attempt = 0; attempt < 30 && !epoch.is_ok(); ++attempt) {
    scheduler_.run_for(500ms);
    epoch = scan_tables(expected);
  }
  TESSDB_RETURN_IF_ERROR(epoch.get_status());
  if (!scheduler_.run_until([&] { return !error_.is_ok() || read_epoch_ >= *epoch; }, 3min)) {
    return make_stream_violation("liveness: it is at epoch {}; expected {}; the last failure is {}",
                                 read_epoch_, *epoch, last_failure_);
  }
  TESSDB_RETURN_IF_ERROR(error_);
  const auto format_table = [](const auto& table) {
    std::string text = table.first;
    for (const auto& [key, row] : table.second) {
      text += '\n' + format_row(row);
    }
    return text;
  };
  const auto [copied, scanned] =
      std::ranges::mismatch(tables_, expected, {}, format_table, format_table);
  return copied == tables_.end() && scanned == expected.end()
             ? Status()
             : make_stream_violation("the copy of table {} differs from the snapshot of epoch {}",
                                     (copied != tables_.end() ? copied : scanned)->first, *epoch);
}

Status StreamConsumer::compare_history(const history::History& history, const View& view) const {
  const std::multiset delivered(ledger_.begin(), ledger_.end());
  const std::multiset committed(history.ledger.begin(), history.ledger.end());
  if (error_.is_ok() ? delivered != committed : !std::ranges::includes(committed, delivered)) {
    return make_stream_violation("it has {} ledger entries; expected the {} of the history",
                                 ledger_.size(), history.ledger.size());
  }
  for (const auto& [id, epoch] : commit_epochs_) {
    if (is_epoch_lost(view.restart_epochs, epoch)) {
      return make_stream_violation("operation {} is in the lost epoch {}", id, epoch);
    }
  }
  for (const history::Operation& operation : history.operations) {
    if (operation.completion != history::Completion::kSucceeded ||
        operation.epoch < snapshot_epoch_ || is_epoch_lost(view.restart_epochs, operation.epoch) ||
        operation.epoch > read_epoch_ || is_epoch_forked(view, operation.epoch)) {
      continue;
    }
    // The reply to a repeated request may name a later epoch than that of the commit.
    if (const auto commit = commit_epochs_.find(operation.id);
        !operation.writes.empty() &&
        (commit == commit_epochs_.end() || commit->second > operation.epoch)) {
      return make_stream_violation("operation {} is not in epoch {}", operation.id,
                                   operation.epoch);
    }
    for (const history::Read& read : operation.reads) {
      const auto epochs = sequence_epochs_.find(read.key);
      if (operation.kind == history::OperationKind::kSnapshot && read.field == history::kSequence &&
          epochs != sequence_epochs_.end() &&
          std::ranges::upper_bound(epochs->second, operation.epoch) - epochs->second.begin() !=
              read.minimum) {
        return make_stream_violation("the snapshot of epoch {} has other writes of key {}",
                                     operation.epoch, read.key);
      }
    }
  }
  return {};
}

}  // namespace tessdb::sim

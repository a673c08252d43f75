#include "testing/history/recording_client.h"

#include "testing/history/workload_schema.h"

namespace tessdb::history {
namespace {

// Classifies a status that the data does not explain.
Completion classify_status(const Status& status) {
  switch (status.get_code()) {
    case ErrorCode::kOk:
      return Completion::kSucceeded;
    case ErrorCode::kOutcomeUnknown:
      return Completion::kUnknown;
    case ErrorCode::kOverloaded:
    case ErrorCode::kUnavailable:
    case ErrorCode::kDeadlineExceeded:
    case ErrorCode::kOutOfMemory:
    case ErrorCode::kAborted:
    case ErrorCode::kSchemaChanged:
    case ErrorCode::kCancelled:
      return Completion::kFailed;
    default:
      return Completion::kInvalid;
  }
}

void set_status(Operation& operation, const Status& status) {
  if (operation.completion != Completion::kInvalid) {
    operation.completion = classify_status(status);
    operation.error = status.is_ok() ? "" : to_string(status);
  }
}

void describe_outcome(const OutcomeResult& outcome, const std::vector<Write>& writes,
                      Operation& query) {
  query.answer = *outcome == Outcome::kCommitted ? Answer::kCommitted
                 : *outcome == Outcome::kAborted ? Answer::kAborted
                                                 : Answer::kExpired;
  const TransactionResult& result = outcome.get_transaction_result();
  if (result.is_ok() != (query.answer == Answer::kCommitted)) {
    query.completion = Completion::kInvalid;
    query.error = fmt::format("the outcome has the result {}", result.get_status());
  } else if (result.is_ok()) {
    query.result_epoch = result.get_epoch();
    if (result.has_results()) {
      query.result_reads = list_sequence_reads(writes, result);
    }
  }
}

}  // namespace

struct RecordingClient::Call {
  Operation operation;
  Statement statement;
  OperationCallback callback;
  bool is_optimistic = false;
};

struct RecordingClient::OptimisticRun {
  AsyncOptimisticTransaction transaction;
  std::vector<std::vector<Step>> statements;
  bool previews_write = false;
  RequestOptions options;
  OperationCallback callback;
  std::size_t next_index = 0;
};

RecordingClient::RecordingClient(AsyncClient& client, std::int64_t client_number,
                                 std::function<Timestamp()> read_clock, OperationCallback record)
    : client_(client),
      last_id_(client_number * kOperationsPerClient),
      read_clock_(std::move(read_clock)),
      record_(std::move(record)) {}

OperationId RecordingClient::execute_steps(std::string name, std::vector<Step> steps,
                                           const RequestOptions& options,
                                           const OperationCallback& callback) {
  const std::shared_ptr<Call> call = begin_call(std::move(name), std::move(steps), callback);
  prepare_call(call, options, [this, call](const TransactionOptions& transaction_options) {
    client_.execute_async(call->statement.get_transaction(), call->statement.get_parameters(),
                          transaction_options, make_result_handler(call));
  });
  return call->operation.id;
}

void RecordingClient::run_optimistic(std::vector<std::vector<Step>> statements, bool previews_write,
                                     const RequestOptions& options,
                                     const OperationCallback& callback) {
  OptimisticRun run{AsyncOptimisticTransaction(client_, {options.timeout, options.priority}),
                    std::move(statements), previews_write, options, callback};
  continue_optimistic(std::make_shared<OptimisticRun>(std::move(run)), {});
}

void RecordingClient::read_snapshot(Key key_count, const OperationCallback& callback) {
  const auto operation =
      std::make_shared<Operation>(begin_operation(OperationKind::kSnapshot, "snapshot"));
  scan_tables(
      make_snapshot_queries(),
      [=](const ScanPage& page) { describe_snapshot_page(page, key_count, *operation); },
      [=, this](const Result<Epoch>& epoch) {
        operation->epoch = epoch.is_ok() ? *epoch : Epoch{};
        finish_operation(*operation, epoch.get_status(), callback);
      });
}

void RecordingClient::read_ledger(const ResultCallback<std::vector<LedgerEntry>>& callback) {
  ScanQuery query;
  query.program.scan(kLedgerTable).returning_columns({"key", "sequence", "writer"});
  const auto entries = std::make_shared<std::vector<LedgerEntry>>();
  scan_tables(
      {query},
      [entries](const ScanPage& page) {
        for (const ResultRow& row : page.rows.get_rows()) {
          entries->push_back({row.at(0).get_int64(), row.at(1).get_int64(), row.at(2).get_int64()});
        }
      },
      [entries, callback](const Result<Epoch>& epoch) {
        callback(epoch.is_ok() ? Result(std::move(*entries)) : epoch.get_status());
      });
}

void RecordingClient::query_outcome(const Operation& write, const OperationCallback& callback) {
  Operation query = begin_operation(OperationKind::kOutcomeQuery, "get_outcome");
  query.target = write.id;
  client_.get_outcome_async(write.transaction_id,
                            [=, this, writes = write.writes](const OutcomeResult& outcome) mutable {
                              if (outcome.is_ok()) {
                                describe_outcome(outcome, writes, query);
                              }
                              finish_operation(query, outcome.get_status(), callback);
                            });
}

void RecordingClient::query_durable_epoch(const OperationCallback& callback) {
  Operation query = begin_operation(OperationKind::kEpochQuery, "get_durable_epoch");
  client_.get_durable_epoch_async([=, this](const Result<Epoch>& epoch) mutable {
    if (epoch.is_ok()) {
      query.epoch = *epoch;
      query.answer = Answer::kDurable;
    }
    finish_operation(query, epoch.get_status(), callback);
  });
}

void RecordingClient::query_epoch_status(Epoch epoch, const OperationCallback& callback) {
  Operation query = begin_operation(OperationKind::kEpochQuery, "get_epoch_status");
  client_.get_epoch_status_async(epoch, [=, this](const Result<EpochStatus>& status) mutable {
    if (status.is_ok()) {
      query.epoch = epoch;
      constexpr std::array kAnswers{Answer::kDurable, Answer::kPending, Answer::kLost,
                                    Answer::kUnknown};
      query.answer = kAnswers.at(static_cast<std::size_t>(*status));
    }
    finish_operation(query, status.get_status(), callback);
  });
}

void RecordingClient::wait_for_epoch(Epoch epoch, const OperationCallback& callback) {
  Operation query = begin_operation(OperationKind::kEpochQuery, "wait_until_durable");
  client_.wait_until_durable_async(epoch, [=, this](const Status& status) mutable {
    const bool is_answered = status.is_ok() || status.get_code() == ErrorCode::kAborted ||
                             status.get_code() == ErrorCode::kOutcomeUnknown;
    if (is_answered) {
      query.epoch = epoch;
      query.answer = status.is_ok()                             ? Answer::kDurable
                     : status.get_code() == ErrorCode::kAborted ? Answer::kLost
                                                                : Answer::kUnknown;
    }
    finish_operation(query, is_answered ? Status() : status, callback);
  });
}

void RecordingClient::add_column(const std::string& table, const OperationCallback& callback) {
  Operation change = begin_operation(OperationKind::kSchemaChange, "add_column");
  const ColumnSchema column{.name = fmt::format("extra_{}", change.id), .default_value = change.id};
  client_.add_column_async(table, column, [=, this](const TransactionResult& result) mutable {
    set_status(change, result.get_status());
    if (result.get_code() == ErrorCode::kLimitExceeded) {
      change.completion = Completion::kFailed;
    }
    finish_operation(change, callback);
  });
}

void RecordingClient::create_and_drop_table(const OperationCallback& callback) {
  Operation change = begin_operation(OperationKind::kSchemaChange, "create_and_drop_table");
  const std::string name = fmt::format("history_temporary_{}", change.id);
  const auto drop_table = [=, this](const TransactionResult& creation) mutable {
    if (!creation.is_ok()) {
      finish_operation(change, creation.get_status(), callback);
      return;
    }
    const std::uint32_t generation = creation.get_epoch().generation;
    client_.drop_table_async(name, [=, this](const TransactionResult& result) mutable {
      set_status(change, result.get_status());
      // Only a cluster recovery can undo the creation.
      if (result.get_code() == ErrorCode::kUnknownTable &&
          result.get_epoch().generation != generation) {
        change.completion = Completion::kFailed;
      }
      finish_operation(change, callback);
    });
  };
  client_.create_table_async({.name = name, .columns = {{"key"}}, .primary_key = {"key"}},
                             drop_table);
}

Operation RecordingClient::begin_operation(OperationKind kind, std::string name) {
  return {.id = ++last_id_, .kind = kind, .name = std::move(name), .start_time = read_clock_()};
}

void RecordingClient::finish_operation(Operation& operation, const OperationCallback& callback) {
  operation.end_time = read_clock_();
  record_(operation);
  callback(operation);
}

void RecordingClient::finish_operation(Operation& operation, const Status& status,
                                       const OperationCallback& callback) {
  set_status(operation, status);
  finish_operation(operation, callback);
}

std::shared_ptr<RecordingClient::Call> RecordingClient::begin_call(
    std::string name, std::vector<Step> steps, const OperationCallback& callback) {
  Operation operation = begin_operation(OperationKind::kTransaction, std::move(name));
  Statement statement(std::move(steps), operation.id);
  return std::make_shared<Call>(Call{std::move(operation), std::move(statement), callback});
}

void RecordingClient::prepare_call(const std::shared_ptr<Call>& call, const RequestOptions& options,
                                   const std::function<void(const TransactionOptions&)>& send) {
  call->statement.describe_request(call->operation);
  TransactionOptions transaction_options{options.timeout, options.priority, options.is_durable};
  const bool is_write = !call->operation.writes.empty();
  call->operation.is_durable = is_write && options.is_durable;
  if (!is_write || !options.creates_id_first) {
    send(transaction_options);
    return;
  }
  for (std::uint32_t count = options.unused_id_count; count > 0; --count) {
    client_.create_transaction_id_async(call->statement.get_transaction(),
                                        call->statement.get_parameters(), [](const auto&) {});
  }
  client_.create_transaction_id_async(
      call->statement.get_transaction(), call->statement.get_parameters(),
      [=, this](const Result<TransactionId>& id) mutable {
        if (!id.is_ok()) {
          finish_operation(call->operation, id.get_status(), call->callback);
          return;
        }
        transaction_options.id = call->operation.transaction_id = *id;
        record_(call->operation);
        send(transaction_options);
      });
}

TransactionCallback RecordingClient::make_result_handler(const std::shared_ptr<Call>& call) {
  return [this, call](const TransactionResult& result) {
    Operation& operation = call->operation;
    set_status(operation, result.get_status());
    operation.transaction_id = result.get_id().value_or(operation.transaction_id);
    if (result.has_results()) {
      call->statement.describe_success(result, operation);
    } else if (result.is_ok()) {
      operation.error = "the results were discarded";
      operation.result_epoch = result.get_epoch();
    } else if (call->statement.describe_rejection(result, operation)) {
      operation.completion = Completion::kRejected;
    } else if (call->is_optimistic && result.get_code() == ErrorCode::kConflict) {
      operation.completion = Completion::kFailed;
    }
    if (result.has_results() || operation.completion == Completion::kRejected) {
      operation.epoch = result.get_epoch();
      if (operation.epoch == Epoch{}) {
        set_status(operation, {ErrorCode::kCorruption, "the reply has no epoch"});
      }
    }
    finish_operation(operation, call->callback);
  };
}

void RecordingClient::continue_optimistic(const std::shared_ptr<OptimisticRun>& run,
                                          const Operation& previous) {
  const bool is_last = run->next_index + 1 == run->statements.size();
  const std::shared_ptr<Call> call =
      begin_call(is_last ? "optimistic_commit" : "optimistic_read",
                 run->statements[run->next_index++], [=, this](const Operation& operation) {
                   if (is_last || operation.completion != Completion::kSucceeded) {
                     run->callback(operation);
                   } else {
                     continue_optimistic(run, operation);
                   }
                 });
  // Each call revalidates the earlier reads, so they are part of its operation.
  call->is_optimistic = true;
  call->operation.reads = previous.reads;
  call->operation.absent_alias = previous.absent_alias;
  const PreparedTransaction& statement = call->statement.get_transaction();
  const std::vector<Value>& parameters = call->statement.get_parameters();
  if (!is_last) {
    run->transaction.execute_async(statement, parameters, make_result_handler(call));
  } else if (!run->previews_write) {
    run->transaction.write(statement, parameters);
    commit_optimistic(run, call);
  } else {
    run->transaction.execute_async(statement, parameters,
                                   [=, this](const TransactionResult& result) {
                                     if (result.is_ok()) {
                                       commit_optimistic(run, call);
                                     } else {
                                       call->statement.describe_request(call->operation);
                                       make_result_handler(call)(result);
                                     }
                                   });
  }
}

void RecordingClient::commit_optimistic(const std::shared_ptr<OptimisticRun>& run,
                                        const std::shared_ptr<Call>& call) {
  prepare_call(call, run->options, [=, this](const TransactionOptions& transaction_options) {
    run->transaction.get_options() = transaction_options;
    run->transaction.commit_async(make_result_handler(call));
  });
}

void RecordingClient::scan_tables(std::vector<ScanQuery> queries, const PageVisitor& visit_page,
                                  const ResultCallback<Epoch>& callback) {
  client_.open_scan_async(std::move(queries), [=, this](const Result<ScanCursor>& cursor) {
    if (cursor.is_ok()) {
      read_pages(*cursor, visit_page, callback);
    } else {
      callback(cursor.get_status());
    }
  });
}

void RecordingClient::read_pages(const ScanCursor& cursor, const PageVisitor& visit_page,
                                 const ResultCallback<Epoch>& callback) {
  client_.read_scan_page_async(cursor, [=, this](const Result<ScanPage>& page) {
    if (!page.is_ok()) {
      callback(page.get_status());
      return;
    }
    visit_page(*page);
    if (page->is_last) {
      callback(cursor.get_epoch());
    } else {
      read_pages(cursor, visit_page, callback);
    }
  });
}

}  // namespace tessdb::history

#include "testing/history/final_state.h"

#include <numeric>
#include <set>

#include "common/errors.h"
#include "protocol/session_owner.h"
#include "testing/history/history_file.h"
#include "testing/history/workload_schema.h"

namespace tessdb::history {
namespace {

// Calls start(subject, callback) for each of `subjects`, with bounded concurrency.
template <typename Subjects, typename Start>
Status run_operations(const WaitFunction& wait_until, std::size_t concurrency,
                      const Subjects& subjects, Start start) {
  std::size_t unfinished_count = 0;
  Status status;
  for (auto subject = subjects.begin(); subject != subjects.end() && status.is_ok(); ++subject) {
    ++unfinished_count;
    start(*subject, [&](const Operation& operation) {
      --unfinished_count;
      if (operation.completion != Completion::kSucceeded) {
        status =
            make_error(ErrorCode::kUnavailable, "a final query failed: {}", to_string(operation));
      }
    });
    wait_until([&] { return unfinished_count < concurrency; });
  }
  wait_until([&] { return unfinished_count == 0; });
  return status;
}

Status query_outcomes(RecordingClient& client, const WaitFunction& wait_until,
                      const std::vector<Operation>& writes) {
  return run_operations(wait_until, 64, writes, [&](const Operation& write, const auto& callback) {
    client.query_outcome(write, callback);
  });
}

Status resolve_outcomes(RecordingClient& client, const WaitFunction& wait_until,
                        const History& history) {
  // A sample of the known outcomes shows whether the outcome table agrees with the data.
  constexpr std::size_t kSampleSize = 60;
  const std::size_t sample_interval = history.operations.size() / kSampleSize + 1;
  std::vector<Operation> writes;
  for (std::size_t index = 0; index < history.operations.size(); ++index) {
    const Operation& operation = history.operations[index];
    if (operation.transaction_id != TransactionId{} &&
        (operation.completion == Completion::kUnknown || index % sample_interval == 0)) {
      writes.push_back(operation);
    }
  }
  return query_outcomes(client, wait_until, writes);
}

Status read_keys(RecordingClient& client, const WaitFunction& wait_until, Key key_count) {
  std::vector<Key> keys(key_count - kReferenceKey);
  std::iota(keys.begin(), keys.end(), kReferenceKey);
  return run_operations(wait_until, 2, keys, [&](Key key, const auto& callback) {
    client.execute_steps("final_read",
                         {{StepKind::kReadRow, key}, {StepKind::kReadItems, key, kItemCount + 1}},
                         {}, callback);
  });
}

// The outcome of a write that may be in an unknown epoch is known only from a query.
Status resolve_epochs(RecordingClient& client, const WaitFunction& wait_until,
                      const History& history) {
  std::set<Epoch> epochs;
  for (const Operation& operation : history.operations) {
    for (const Epoch epoch : {operation.epoch, operation.result_epoch}) {
      if (epoch.generation != 0) {
        epochs.insert(epoch);
      }
    }
  }
  std::set<Epoch> unknown_epochs;
  TESSDB_RETURN_IF_ERROR(
      run_operations(wait_until, 256, epochs, [&](Epoch epoch, const auto& callback) {
        client.wait_for_epoch(epoch, [&unknown_epochs, epoch, callback](const Operation& query) {
          if (query.answer == Answer::kUnknown) {
            unknown_epochs.insert(epoch);
          }
          callback(query);
        });
      }));
  std::vector<Operation> writes;
  std::ranges::copy_if(history.operations, std::back_inserter(writes), [&](const Operation& write) {
    const auto has_same_generation = [&](Epoch epoch) {
      return epoch.generation == get_opening_epoch(write.transaction_id.session).generation;
    };
    return write.transaction_id != TransactionId{} &&
           (unknown_epochs.contains(write.epoch) ||
            (write.completion == Completion::kFailed &&
             std::ranges::any_of(unknown_epochs, has_same_generation)));
  });
  return query_outcomes(client, wait_until, writes);
}

}  // namespace

Status collect_final_state(RecordingClient& client, const WaitFunction& wait_until,
                           const ViewNumberReader& read_view_number, Key key_count,
                           History& history) {
  const std::uint64_t initial_view_number = read_view_number();
  TESSDB_RETURN_IF_ERROR(resolve_outcomes(client, wait_until, history));
  TESSDB_RETURN_IF_ERROR(read_keys(client, wait_until, key_count));
  std::optional<Result<std::vector<LedgerEntry>>> result;
  // Any failover ends a scan, even one after a false suspicion.
  constexpr int kMaxScanCount = 3;
  for (int count = 0;
       !result || (result->get_code() == ErrorCode::kAborted && count < kMaxScanCount &&
                   read_view_number() > initial_view_number);
       ++count) {
    result.reset();
    client.read_ledger(
        [&](Result<std::vector<LedgerEntry>> ledger) { result = std::move(ledger); });
    wait_until([&] { return result.has_value(); });
  }
  TESSDB_ASSIGN_OR_RETURN(ledger, *std::move(result));
  history.ledger = std::move(ledger);
  return resolve_epochs(client, wait_until, history);
}

}  // namespace tessdb::history

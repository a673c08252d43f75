#include "bench/batch_inserter.h"

#include <thread>

namespace tessdb::bench {
namespace {

constexpr std::size_t kBatchRowCount = 256;
// A cluster refuses writes while its disks lag behind the load.
constexpr Duration kRefusalTimeout = 120s;
constexpr Duration kRefusalBackoff = 20ms;

struct Batch {
  PreparedTransaction transaction;
  std::vector<Value> values;
  TimePoint deadline;
};

Program make_insert_program(const TableSchema& schema, std::size_t row_count) {
  Program program;
  for (std::uint32_t parameter_index = 0; program.operations.size() < row_count;) {
    OperationBuilder insert = program.insert(schema.name);
    for (const ColumnSchema& column_schema : schema.columns) {
      insert.set(column_schema.name, parameter(parameter_index++));
    }
  }
  return program;
}

void execute_batch(CallWindow& window, const std::shared_ptr<const Batch>& batch) {
  window.get_client().execute_async(
      batch->transaction, batch->values, {}, [&window, batch](const TransactionResult& result) {
        const bool is_refused = result.get_code() == ErrorCode::kOverloaded ||
                                result.get_code() == ErrorCode::kUnavailable;
        if (is_refused && std::chrono::steady_clock::now() < batch->deadline) {
          std::this_thread::sleep_for(kRefusalBackoff);  // Also delays this thread's other batches.
          execute_batch(window, batch);
        } else {
          window.end_call(result.get_status());
        }
      });
}

}  // namespace

BatchInserter::BatchInserter(TableSchema schema, CallWindow& window)
    : schema_(std::move(schema)),
      window_(window),
      full_batch_transaction_(make_insert_program(schema_, kBatchRowCount)) {}

void BatchInserter::add_row(std::vector<Value> row) {
  std::vector<Value>& values =
      batches_[window_.get_client().locate_key({row[0].get_view()}).partition];
  values.reserve(kBatchRowCount * row.size());
  std::move(row.begin(), row.end(), std::back_inserter(values));
  if (values.size() == kBatchRowCount * row.size()) {
    send_batch(values);
  }
}

void BatchInserter::flush_batches() {
  for (auto& [partition, values] : batches_) {
    if (!values.empty() && !window_.has_failed()) {
      send_batch(values);
    }
  }
}

void BatchInserter::send_batch(std::vector<Value>& values) {
  const std::size_t row_count = values.size() / schema_.columns.size();
  window_.begin_call();
  Batch batch{.transaction = row_count == kBatchRowCount ? full_batch_transaction_
                                                         : make_insert_program(schema_, row_count),
              .values = std::exchange(values, {}),
              .deadline = std::chrono::steady_clock::now() + kRefusalTimeout};
  execute_batch(window_, std::make_shared<const Batch>(std::move(batch)));
}

}  // namespace tessdb::bench

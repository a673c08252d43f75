// Times every kind of operation through each kind of call, on the cluster of $TESSDB_CONFIG. It
// creates and drops the tables operation_benchmark_rows and operation_benchmark_items.
//
// A name is OPERATION/CALL/ROW_BYTES/OPERATIONS_PER_TRANSACTION. Time is wall time for each
// transaction, and CPU is that of the whole client process.

#include <benchmark/benchmark.h>

#include <condition_variable>
#include <mutex>

#include "common/buffer.h"
#include "common/errors.h"
#include "common/ids.h"
#include "common/time.h"
#include "tessdb/client.h"

namespace tessdb {
namespace {

constexpr const char* kRowTable = "operation_benchmark_rows";
constexpr const char* kItemTable = "operation_benchmark_items";
constexpr std::int64_t kMaxTransactionSize = 16 * kMiB;

// Adds one operation on the row `key`. parameter(1) is the row's data.
using AddOperation = void (*)(Program&, const Expression& key);

void add_insert(Program& program, const Expression& key) {
  program.insert(kRowTable, {key}).set("data", parameter(1));
}
void add_unique_insert(Program& program, const Expression& key) {
  program.insert(kRowTable, {key}).set("alias", key).set("data", parameter(1));
}
void add_item_insert(Program& program, const Expression& key) {
  program.insert(kItemTable, {key, 0}).set("data", parameter(1));
}
void add_read(Program& program, const Expression& key) {
  program.read(kRowTable, {key}).returning_columns({"data"});
}
void add_unique_read(Program& program, const Expression& key) {
  program.read(kRowTable, by_unique_key("alias", {key})).returning_columns({"data"});
}
void add_prefix_read(Program& program, const Expression& key) {
  program.read(kItemTable, by_prefix({key})).returning_columns({"data"});
}
void add_update(Program& program, const Expression& key) {
  program.update(kRowTable, {key}).set("data", parameter(1));
}
void add_increment(Program& program, const Expression& key) {
  program.update(kRowTable, {key}).set("counter", column("counter") + 1);
}
void add_upsert(Program& program, const Expression& key) {
  program.upsert(kRowTable, {key}).set("data", parameter(1));
}
void add_erase(Program& program, const Expression& key) { program.erase(kRowTable, {key}); }

struct OperationCase {
  const char* name;
  AddOperation add_operation;
  AddOperation add_initial_row;
  bool is_repeatable = true;   // Otherwise each transaction needs rows of its own.
  bool is_optimistic = false;  // Reads the rows first, in a round trip of its own.
};

constexpr std::array<OperationCase, 10> kOperationCases{{
    {"read", add_read, add_insert},
    {"unique_read", add_unique_read, add_unique_insert},
    {"prefix_read", add_prefix_read, add_item_insert},
    {"insert", add_insert, nullptr, false},
    {"unique_insert", add_unique_insert, nullptr, false},
    {"upsert", add_upsert, add_insert},
    {"update", add_update, add_insert},
    {"increment", add_increment, add_insert},
    {"erase", add_erase, add_insert, false},
    {"optimistic_update", add_update, add_insert, false, true},
}};

struct TransactionShape {
  std::int64_t row_size;
  std::int64_t operation_count;
};

// A transaction on the consecutive rows of one block, in which each operation has its own data.
class BlockTransaction {
 public:
  BlockTransaction(AddOperation add_operation, TransactionShape shape)
      : operation_count_(shape.operation_count), data_(shape.row_size, 'x') {
    Program program;
    for (std::int64_t index = 0; index < operation_count_; ++index) {
      add_operation(program, parameter(0) + index);
      for (Assignment& assignment : program.operations.back().assignments) {
        if (assignment.column == "data") {
          assignment.value = parameter(parameters_.size());
          parameters_.emplace_back(Bytes{data_});
        }
      }
    }
    prepared = program;
  }

  // Returns the parameters for `block`, with data that differs from that of the last call.
  Parameters bind_block(std::int64_t block) {
    store_unaligned(data_.data(), ++bind_count_);
    parameters_[0] = block * operation_count_;
    return parameters_;
  }

  PreparedTransaction prepared;

 private:
  std::int64_t operation_count_;
  std::int64_t bind_count_ = 0;
  std::string data_;
  std::vector<ValueView> parameters_{ValueView()};
};

void check_result(const TransactionResult& result) {
  TESSDB_CHECK(result.is_ok() && result[result.size() - 1].has_row(), "{}", result.get_status());
}

// Counts the unfinished asynchronous calls of one client.
class PendingCalls {
 public:
  PendingCalls(Client& client, Threading threading) : client_(client), threading_(threading) {}

  TransactionCallback begin_call() {
    const std::scoped_lock lock(mutex_);
    ++count_;
    return [this](const TransactionResult& result) {
      check_result(result);
      const std::scoped_lock callback_lock(mutex_);
      --count_;
      call_ended_.notify_one();
    };
  }

  void wait_until_below(std::int64_t limit) {
    while (threading_ == Threading::kCallerDriven && count_ >= limit) {
      client_.poll(1s);
    }
    std::unique_lock lock(mutex_);
    call_ended_.wait(lock, [&] { return count_ < limit; });
  }

 private:
  Client& client_;
  Threading threading_;
  std::mutex mutex_;
  std::condition_variable call_ended_;
  std::int64_t count_ = 0;
};

class OperationBenchmark {
 public:
  OperationBenchmark(const OperationCase& operation, Threading threading, TransactionShape shape)
      : operation_(operation),
        shape_(shape),
        window_size_(std::clamp<std::int64_t>(
            4 * kMiB / (shape.operation_count * std::max<std::int64_t>(shape.row_size, kKiB)), 2,
            1024)),
        client_(connect(threading)),
        calls_(*client_, threading),
        transaction_(operation.add_operation, shape),
        read_(add_read, shape) {
    drop_tables();
    const ColumnSchema data{"data", ValueType::kBytes};
    const ColumnSchema counter{"counter", ValueType::kInt64, false, 0};
    for (const TableSchema& table :
         {TableSchema{
              kRowTable, {{"id"}, {"alias"}, counter, data}, {"id"}, {}, {{"alias", {"alias"}}}},
          TableSchema{kItemTable, {{"id"}, {"item"}, data}, {"id", "item"}, {"id"}}}) {
      const Status status = client_->create_table(table);
      TESSDB_CHECK(status.is_ok(), "{}", status);
    }
  }
  ~OperationBenchmark() { drop_tables(); }

  void run(benchmark::State& state, bool is_blocking) {
    const std::int64_t block_count =
        operation_.is_repeatable ? 2 * window_size_ : state.max_iterations;
    // The warm-up fills the hint and program caches. A program is registered at its second use.
    const std::int64_t first_warm_up_block = operation_.is_repeatable ? 0 : block_count;
    const std::int64_t end_block = operation_.is_repeatable ? block_count : block_count + 2;
    load_rows(end_block);
    for (std::int64_t block = first_warm_up_block; block < end_block; ++block) {
      execute_async(block);
    }
    calls_.wait_until_below(1);
    for (std::int64_t index = 0; state.KeepRunning(); ++index) {
      if (is_blocking) {
        execute_blocking(index % block_count);
      } else {
        execute_async(index % block_count);
        calls_.wait_until_below(index + 1 == state.max_iterations ? 1 : window_size_);
      }
    }
    state.SetItemsProcessed(state.iterations() * shape_.operation_count);
    state.SetBytesProcessed(state.items_processed() * shape_.row_size);
  }

 private:
  static std::unique_ptr<Client> connect(Threading threading) {
    const char* config_path = std::getenv("TESSDB_CONFIG");
    TESSDB_CHECK(config_path != nullptr, "set TESSDB_CONFIG to the path of a cluster.toml");
    auto client = Client::connect(config_path, {.threading = threading, .default_timeout = 60s});
    TESSDB_CHECK(client.is_ok(), "{}", client.get_status());
    const Status status = (*client)->warm_up();
    TESSDB_CHECK(status.is_ok(), "{}", status);
    return std::move(*client);
  }

  void drop_tables() {
    std::ignore = client_->drop_table(kRowTable);
    std::ignore = client_->drop_table(kItemTable);
  }

  void load_rows(std::int64_t block_count) {
    if (operation_.add_initial_row == nullptr) {
      return;
    }
    BlockTransaction insert(operation_.add_initial_row, shape_);
    for (std::int64_t block = 0; block < block_count; ++block) {
      calls_.wait_until_below(window_size_);
      client_->execute_async(insert.prepared, insert.bind_block(block), {}, calls_.begin_call());
    }
    calls_.wait_until_below(1);
  }

  void execute_blocking(std::int64_t block) {
    if (!operation_.is_optimistic) {
      return check_result(client_->execute(transaction_.prepared, transaction_.bind_block(block)));
    }
    OptimisticTransaction optimistic(*client_);
    check_result(optimistic.execute(read_.prepared, read_.bind_block(block)));
    optimistic.write(transaction_.prepared, transaction_.bind_block(block));
    check_result(optimistic.commit());
  }

  void execute_async(std::int64_t block) {
    if (!operation_.is_optimistic) {
      return client_->execute_async(transaction_.prepared, transaction_.bind_block(block), {},
                                    calls_.begin_call());
    }
    const auto optimistic = std::make_shared<AsyncOptimisticTransaction>(*client_);
    optimistic->execute_async(
        read_.prepared, read_.bind_block(block),
        [this, optimistic, block, end_call = calls_.begin_call()](const TransactionResult& result) {
          check_result(result);
          optimistic->write(transaction_.prepared, transaction_.bind_block(block));
          optimistic->commit_async(end_call);
        });
  }

  const OperationCase& operation_;
  TransactionShape shape_;
  std::int64_t window_size_;
  std::unique_ptr<Client> client_;
  PendingCalls calls_;
  BlockTransaction transaction_;
  BlockTransaction read_;
};

void register_benchmarks(const OperationCase& operation, TransactionShape shape) {
  for (const bool is_blocking : {true, false}) {
    for (const Threading threading : {Threading::kInternalThread, Threading::kCallerDriven}) {
      const std::string name = fmt::format(
          "{}/{}{}/{}/{}", operation.name, threading == Threading::kCallerDriven ? "driven_" : "",
          is_blocking ? "blocking" : "async", shape.row_size, shape.operation_count);
      const auto run = [=](benchmark::State& state) {
        OperationBenchmark(operation, threading, shape).run(state, is_blocking);
      };
      benchmark::RegisterBenchmark(name.c_str(), run)
          ->UseRealTime()
          ->MeasureProcessCPUTime()
          ->Unit(benchmark::kMicrosecond);
    }
  }
}

const bool kAreBenchmarksRegistered = [] {
  for (const OperationCase& operation : kOperationCases) {
    for (const std::int64_t row_size : {100, 2048, 65536}) {
      for (const std::int64_t operation_count : {1, 100, 10000}) {
        if (row_size * operation_count <= kMaxTransactionSize) {
          register_benchmarks(operation, {row_size, operation_count});
        }
      }
    }
  }
  return true;
}();

}  // namespace
}  // namespace tessdb

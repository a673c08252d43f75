// Times indexes, ranges and sequences on the cluster of $TESSDB_CONFIG, and checks each answer. It
// replaces the tables index_benchmark_*. $INDEX_BENCHMARK_ROWS is the row count; 2,000,000 by
// default.
//
// A "local" case uses an index. A "global" case keeps a second table that is partitioned by the
// indexed column, in the same request. The argument is the number of concurrent calls.

#include <benchmark/benchmark.h>

#include <random>

#include "benchmarks/bench/call_window.h"
#include "common/errors.h"
#include "transfer/bulk_loader.h"

namespace tessdb::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kLocalTable = "index_benchmark_local";
constexpr const char* kGlobalTable = "index_benchmark_global";
constexpr const char* kEntryTable = "index_benchmark_entries";
constexpr const char* kSerialTable = "index_benchmark_serial";
constexpr std::int64_t kRowsPerAccount = 10;

std::int64_t get_row_count() {
  const char* text = std::getenv("INDEX_BENCHMARK_ROWS");
  return text != nullptr ? std::stoll(text) : 2'000'000;
}

void check_status(const Status& status) { TESSDB_CHECK(status.is_ok(), "{}", to_string(status)); }

void load_table(Client& client, const TableSchema& table, std::int64_t row_count) {
  std::ignore = client.drop_table(table.name);
  check_status(client.create_table(table));
  transfer::BulkLoader loader(client, table);
  for (std::int64_t id = 0; id < row_count; ++id) {
    loader.add_values({id, id / kRowsPerAccount, 0});
  }
  check_status(loader.finish());
}

Client& get_client() {
  static const std::unique_ptr<Client> client = [] {
    const char* config_path = std::getenv("TESSDB_CONFIG");
    auto connected = Client::connect(config_path != nullptr ? config_path : "cluster.toml",
                                     {.threading = Threading::kCallerDriven});
    check_status(connected.get_status());
    const std::vector<ColumnSchema> columns{{"id"}, {"account"}, {"balance"}};
    load_table(**connected,
               {.name = kLocalTable,
                .columns = columns,
                .primary_key = {"id"},
                .indexes = {{"by_account", {"account"}}, {"by_id", {"id"}}}},
               get_row_count());
    load_table(**connected, {kGlobalTable, columns, {"id"}}, get_row_count());
    load_table(**connected, {kEntryTable, columns, {"account", "id"}, {"account"}},
               get_row_count());
    load_table(**connected,
               {kSerialTable, {{.name = "id", .computed_default = next_value()}}, {"id"}}, 0);
    return *std::move(connected);
  }();
  return *client;
}

// Each program has the row's ID as parameter(0).
Expression get_account() { return parameter(0) / kRowsPerAccount; }

Program build_local_lookup() {
  Program program;
  program.read(kLocalTable, by_index("by_account", {get_account()})).returning_all_columns();
  return program;
}

Program build_global_lookup() {
  Program program;
  const auto entries = program.read(kEntryTable, by_prefix({get_account()}));
  program.for_each_row(entries, kRowsPerAccount, [&](const LoopRow& entry) {
    program.read(kGlobalTable, {entry.get_column("id")}).returning_all_columns();
  });
  return program;
}

Program build_key_range() {
  Program program;
  program.read(kLocalTable, by_key_range())
      .start_at({get_account() * kRowsPerAccount})
      .end_before({(get_account() + 1) * kRowsPerAccount})
      .returning_all_columns();
  return program;
}

Program build_balance_update(const char* table) {
  Program program;
  program.update(table, {parameter(0)}).set("balance", column("balance") + 1);
  return program;
}

// Moves the row between its account and a negative one.
Program build_account_update(const char* table) {
  Program program;
  const auto row = program.update(table, {parameter(0)})
                       .set("account", -1 - column("account"))
                       .returning({column("account"), new_column("account")});
  if (table == kGlobalTable) {
    program.erase(kEntryTable, {row.get_result(0), parameter(0)}).abort_unless(row_exists());
    program.insert(kEntryTable, {row.get_result(1), parameter(0)});
  }
  return program;
}

Program build_serial_insert() {
  Program program;
  program.insert(kSerialTable).abort_unless(parameter(0) >= 0);
  return program;
}

void run_program(benchmark::State& state, const Program& program, std::size_t expected_row_count) {
  CallWindow window(get_client(), state.range(0));
  const PreparedTransaction transaction(program);
  const std::int64_t row_count = get_row_count();
  std::mt19937_64 random(std::random_device{}());
  std::vector<double> microseconds;
  for ([[maybe_unused]] const auto iteration : state) {
    window.begin_call();
    get_client().execute_async(
        transaction, {random() % row_count}, {},
        [&, start_time = Clock::now()](const TransactionResult& result) {
          microseconds.push_back((Clock::now() - start_time) / 1.0us);
          TESSDB_CHECK(!result.is_ok() || result[0].get_row_count() == expected_row_count);
          window.end_call(result.get_status());
        });
  }
  check_status(window.wait_for_calls());
  std::ranges::sort(microseconds);
  state.counters["p50_us"] = microseconds[microseconds.size() / 2];
  state.counters["p99_us"] = microseconds[microseconds.size() * 99 / 100];
  state.SetItemsProcessed(state.iterations());
}

// Reads state.range(1) rows while state.range(0) calls keep transferring between them.
void read_contended_range(benchmark::State& state) {
  Client& client = get_client();
  Program program;
  program.update(kLocalTable, {parameter(0)}).set("balance", column("balance") + 1);
  program.update(kLocalTable, {parameter(1)}).set("balance", column("balance") - 1);
  const PreparedTransaction transfer(program);
  const std::int64_t row_count = state.range(1);
  Program read;
  read.read(kLocalTable, by_index("by_account"))
      .end_before({row_count / kRowsPerAccount})
      .returning_columns({"balance"});
  std::mt19937_64 random;
  std::int64_t running_count = 0;
  std::int64_t transfer_count = 0;
  bool is_stopped = false;
  const std::function<void()> start_transfer = [&] {
    ++running_count;
    client.execute_async(transfer, {random() % row_count, random() % row_count}, {},
                         [&](const TransactionResult& result) {
                           --running_count;
                           transfer_count += result.is_ok() ? 1 : 0;
                           is_stopped ? void() : start_transfer();
                         });
  };
  while (running_count < state.range(0)) {
    start_transfer();
  }
  for ([[maybe_unused]] const auto iteration : state) {
    const TransactionResult result = client.execute(read);
    state.counters["errors"] += result.is_ok() ? 0 : 1;
    std::int64_t sum = 0;
    for (const ResultRow& row : result.is_ok() ? result[0].get_rows() : std::vector<ResultRow>()) {
      sum += row[0].get_int64();
    }
    TESSDB_CHECK(sum == 0, "the balances add up to {}", sum);
  }
  state.counters["transfers"] = {static_cast<double>(transfer_count), benchmark::Counter::kIsRate};
  for (is_stopped = true; running_count > 0;) {
    client.poll(100ms);
  }
}

void set_call_counts(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1)->Arg(256)->UseRealTime()->Unit(benchmark::kMicrosecond);
}

// The last two cases move rows, so they follow the lookups.
BENCHMARK_CAPTURE(run_program, local_lookup, build_local_lookup(), kRowsPerAccount)
    ->Apply(set_call_counts);
BENCHMARK_CAPTURE(run_program, global_lookup, build_global_lookup(), kRowsPerAccount)
    ->Apply(set_call_counts);
BENCHMARK_CAPTURE(run_program, key_range, build_key_range(), kRowsPerAccount)
    ->Apply(set_call_counts);
BENCHMARK(read_contended_range)
    ->Args({16, 10})
    ->Args({256, 1000})
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);
BENCHMARK_CAPTURE(run_program, serial_insert, build_serial_insert(), 1)->Apply(set_call_counts);
BENCHMARK_CAPTURE(run_program, local_other_update, build_balance_update(kLocalTable), 1)
    ->Apply(set_call_counts);
BENCHMARK_CAPTURE(run_program, unindexed_update, build_balance_update(kGlobalTable), 1)
    ->Apply(set_call_counts);
BENCHMARK_CAPTURE(run_program, local_indexed_update, build_account_update(kLocalTable), 1)
    ->Apply(set_call_counts);
BENCHMARK_CAPTURE(run_program, global_indexed_update, build_account_update(kGlobalTable), 1)
    ->Apply(set_call_counts);

}  // namespace
}  // namespace tessdb::bench

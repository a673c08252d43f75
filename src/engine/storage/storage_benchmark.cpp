// The storage cost of the telco transactions in one partition: bind, execute and apply with undo.

#include <benchmark/benchmark.h>
#include <unistd.h>

#include <deque>
#include <fstream>
#include <random>

#include "engine/storage/row_prefetcher.h"
#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

constexpr std::int64_t kSubscriberCount = 170'000;  // About one node of the reference setup.
constexpr std::size_t kBatchSize = 32;

std::size_t get_resident_bytes() {
  std::size_t virtual_pages = 0;
  std::size_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

class TelcoPartition {
 public:
  explicit TelcoPartition(std::int64_t subscriber_count) {
    using enum ValueType;
    const TableSchema subscriber{.name = "subscriber",
                                 .columns = {{"imsi"},
                                             {"msisdn", kText},
                                             {"status"},
                                             {"location", kText},
                                             {"serving_node", kText},
                                             {"forwarding_number", kText},
                                             {"balance"},
                                             {"reserved"},
                                             {"spent"},
                                             {"profile", kBytes}},
                                 .primary_key = {"imsi"},
                                 .unique_keys = {{"msisdn", {"msisdn"}}}};
    store_.set_catalog(*Catalog()
                            .apply_change(CreateTable{subscriber})
                            ->apply_change(CreateTable{make_session_schema()}));
    Program load;
    load.insert("subscriber", {parameter(0)})
        .set("msisdn", concatenate("+", cast_to_text(parameter(0) + 491'000'000'000)))
        .set("status", 1)
        .set("location", std::string(40, 'l'))
        .set("serving_node", std::string(39, 's'))
        .set("forwarding_number", std::string(13, 'f'))
        .set("balance", INT64_MAX / 2)
        .set("reserved", 0)
        .set("spent", 0)
        .set("profile", Bytes{std::string(1900, 'p')});
    const auto compiled = compile(load);
    for (std::int64_t imsi = 0; imsi < subscriber_count; ++imsi) {
      bind_request(0, *compiled, {imsi});
      commit_request(0);
    }
  }

  std::shared_ptr<const CompiledProgram> compile(const Program& program) const {
    return *compile_program(program, store_.get_catalog());
  }

  void bind_request(std::size_t index, const CompiledProgram& program,
                    std::initializer_list<ValueView> parameters) {
    parameters_[index].clear();
    encode_parameters(parameters_[index], parameters);
    TESSDB_CHECK(
        requests_[index].bind(program, parameters_[index].get_view(), {}, topology_).is_ok());
  }

  void commit_request(std::size_t index) {
    const ExecutionOutput& output = executor_.get_output();
    TESSDB_CHECK(executor_.execute(store_, requests_[index], {}).is_ok());
    TESSDB_CHECK(output.index_changes.empty() ||
                 executor_.execute_index_changes(store_, output.index_changes).is_ok());
    undo_.clear();
    store_.apply(output.write_set.get_view(), ++version_, &undo_);
  }

  void commit_batch(std::size_t batch_size, bool uses_prefetch) {
    RowPrefetcher prefetcher;
    for (std::size_t index = 0; index < batch_size && uses_prefetch; ++index) {
      prefetcher.add_program(store_, requests_[index], {});
    }
    prefetcher.prefetch_all();
    for (std::size_t index = 0; index < batch_size; ++index) {
      commit_request(index);
    }
  }

  [[nodiscard]] const RowStore& get_store() const { return store_; }

 private:
  const Topology topology_ = Topology::make_uniform({.replica_count = 1});
  RowStore store_;
  Executor executor_;
  std::array<Buffer, kBatchSize> parameters_;
  std::array<BoundProgram, kBatchSize> requests_;
  Buffer undo_;
  RowVersion version_ = 0;
};

// Parameter 0 of these programs is a counter, and parameter 1 is a uniformly drawn subscriber.
Program make_routing_read() {
  Program program;
  program.read("subscriber", {parameter(1)})
      .returning_columns({"status", "location", "serving_node", "forwarding_number"});
  return program;
}

Program make_profile_read() {
  Program program;
  program.read("subscriber", {parameter(1)}).returning_all_columns();
  return program;
}

Program make_debit() {
  const Expression grant = minimum(10, column("balance"));
  Program program;
  program.update("subscriber", {parameter(1)})
      .abort_unless(column("balance") > 0)
      .set("balance", column("balance") - grant)
      .set("reserved", column("reserved") + grant)
      .returning({grant});
  return program;
}

Program make_reservation() {
  Program program = make_debit();
  program.insert("session", {parameter(1), parameter(0)})
      .set("amount", OperationBuilder(program, 0).get_result(0));
  return program;
}

Program make_settlement() {
  Program program;
  const Expression grant = program.erase("session", {parameter(1), parameter(0)})
                               .abort_unless(row_exists())
                               .returning_columns({"amount"})
                               .get_result(0);
  program.update("subscriber", {parameter(1)})
      .set("reserved", column("reserved") - grant)
      .set("spent", column("spent") + minimum(7, grant))
      .set("balance", column("balance") + grant - minimum(7, grant));
  return program;
}

void measure_transaction(benchmark::State& state, const Program& program) {
  static TelcoPartition partition(kSubscriberCount);
  static std::int64_t counter = 0;
  const auto compiled = partition.compile(program);
  std::minstd_rand random(counter + 1);
  while (state.KeepRunningBatch(kBatchSize)) {
    for (std::size_t index = 0; index < kBatchSize; ++index) {
      partition.bind_request(index, *compiled, {++counter, random() % kSubscriberCount});
    }
    partition.commit_batch(kBatchSize, state.range(0) != 0);
  }
}
BENCHMARK_CAPTURE(measure_transaction, read_routing, make_routing_read())
    ->ArgName("prefetch")
    ->DenseRange(0, 1);
BENCHMARK_CAPTURE(measure_transaction, read_profile, make_profile_read())
    ->ArgName("prefetch")
    ->DenseRange(0, 1);
BENCHMARK_CAPTURE(measure_transaction, debit, make_debit())->ArgName("prefetch")->DenseRange(0, 1);
BENCHMARK_CAPTURE(measure_transaction, reserve, make_reservation())
    ->ArgName("prefetch")
    ->DenseRange(0, 1)
    ->Iterations(50'000);

// A random mix mispredicts branches as a worker does. Its typical batch has four requests.
void measure_mix(benchmark::State& state) {
  constexpr std::size_t kMinSessionCount = 500;
  TelcoPartition partition(kSubscriberCount);
  const auto reservation = partition.compile(make_reservation());
  const auto settlement = partition.compile(make_settlement());
  const auto routing_read = partition.compile(make_routing_read());
  const auto profile_read = partition.compile(make_profile_read());
  const std::array programs = {routing_read, routing_read, routing_read,
                               profile_read, profile_read, partition.compile(make_debit()),
                               reservation,  reservation,  settlement,
                               settlement};
  std::deque<std::pair<std::int64_t, std::int64_t>> sessions;
  std::int64_t counter = 0;
  std::minstd_rand random(1);
  while (state.KeepRunningBatch(state.range(0))) {
    for (std::int64_t index = 0; index < state.range(0); ++index) {
      const CompiledProgram* program = programs[random() % programs.size()].get();
      std::pair<std::int64_t, std::int64_t> parameters(++counter, random() % kSubscriberCount);
      if (program == settlement.get() && sessions.size() > kMinSessionCount) {
        parameters = sessions.front();
        sessions.pop_front();
      } else if (program == settlement.get() || program == reservation.get()) {
        program = reservation.get();
        sessions.push_back(parameters);
      }
      partition.bind_request(index, *program, {parameters.first, parameters.second});
    }
    partition.commit_batch(state.range(0), true);
  }
}
BENCHMARK(measure_mix)->ArgName("batch_size")->Arg(4)->Arg(kBatchSize)->Iterations(1'000'000);

void measure_subscriber_memory(benchmark::State& state) {
  while (state.KeepRunning()) {
    const std::size_t initial_bytes = get_resident_bytes();
    const TelcoPartition partition(state.range(0));
    state.counters["resident_bytes_per_row"] =
        static_cast<double>(get_resident_bytes() - initial_bytes) / state.range(0);
  }
}
// The hash segments have just split at 115,000 rows, which is the worst case.
BENCHMARK(measure_subscriber_memory)
    ->Arg(83'333)
    ->Arg(115'000)
    ->Arg(416'667)
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

// Checkpoints, scans and row expiry visit rows in such steps.
void measure_row_visit(benchmark::State& state) {
  constexpr int kRowsPerStep = 256;
  const TelcoPartition partition(83'333);
  const RowIndex& index = partition.get_store().find_next_table({})->get_index();
  for (TableCursor cursor; state.KeepRunningBatch(kRowsPerStep);) {
    int row_count = 0;
    index.visit_rows(cursor, [&](const Row& row) {
      benchmark::DoNotOptimize(row.version + 1);
      return ++row_count < kRowsPerStep;
    });
    if (cursor.is_finished) {
      cursor = {};
    }
  }
}
BENCHMARK(measure_row_visit)->Iterations(2'000'000);

void measure_prefix_read(benchmark::State& state) {
  TelcoPartition partition(0);
  Program insert, read;
  insert.insert("session", {1, parameter(0)});
  read.read("session", by_prefix({1}))
      .start_at({parameter(0)})
      .limit_rows(1)
      .returning_all_columns();
  const auto compiled_insert = partition.compile(insert), compiled_read = partition.compile(read);
  for (std::int64_t number = 0; number < state.range(0); ++number) {
    partition.bind_request(0, *compiled_insert, {number});
    partition.commit_request(0);
  }
  std::minstd_rand random(1);
  while (state.KeepRunning()) {
    partition.bind_request(0, *compiled_read, {random() % state.range(0)});
    partition.commit_request(0);
  }
}
BENCHMARK(measure_prefix_read)->Arg(1000)->Arg(1'000'000)->Iterations(500'000);

}  // namespace
}  // namespace tessdb

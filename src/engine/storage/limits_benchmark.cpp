// The time for which transactions at the limits of tessdb/limits.h block a worker.

#include <benchmark/benchmark.h>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

// A table of sessions of one subscriber, with `column_count` columns.
class WideTable {
 public:
  WideTable(std::size_t column_count, std::size_t row_count, std::size_t row_size) {
    TableSchema schema{.name = "wide",
                       .columns = {{"owner"}, {"id"}, {"data", ValueType::kText}},
                       .primary_key = {"owner", "id"},
                       .partition_key = {"owner"}};
    while (schema.columns.size() < column_count) {
      schema.columns.push_back({std::to_string(schema.columns.size())});
    }
    store_.set_catalog(*Catalog().apply_change(CreateTable{schema}));
    for (std::size_t id = 0; id < row_count; ++id) {
      Program insert;
      insert.insert("wide", {1, id}).set("data", std::string(row_size, 'd'));
      TESSDB_CHECK(commit_program(encode_to_string(insert)).is_ok());
    }
  }

  Status commit_program(ByteView encoded_program) {
    TESSDB_ASSIGN_OR_RETURN(compiled, compile_program(encoded_program, store_.get_catalog()));
    BoundProgram bound;
    TESSDB_RETURN_IF_ERROR(
        bound.bind(*compiled, {}, {}, Topology::make_uniform({.replica_count = 1})));
    TESSDB_RETURN_IF_ERROR(executor_.execute(store_, bound, {}));
    Buffer undo;
    store_.apply(executor_.get_output().write_set.get_view(), 1, &undo);
    return {};
  }

 private:
  RowStore store_;
  Executor executor_;
};

void measure_program(benchmark::State& state, WideTable& table, const Program& program) {
  const std::string encoded = encode_to_string(program);
  while (state.KeepRunning()) {
    state.SetLabel(std::string(to_string(table.commit_program(encoded).get_code())));
  }
}

void erase_rows(benchmark::State& state) {
  WideTable table(3, state.range(0), state.range(1));
  Program program;
  program.erase("wide", by_prefix({1}));
  measure_program(state, table, program);
}
BENCHMARK(erase_rows)
    ->ArgNames({"rows", "size"})
    ->Args({131'072, 900})
    ->Args({2000, 64'000})
    ->Args({10'000, 64'000})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

void update_wide_rows(benchmark::State& state) {
  WideTable table(kMaxColumnCount, 32'000, 0);
  Program program;
  program.update("wide", by_prefix({1})).set("255", 1).returning_all_columns();
  measure_program(state, table, program);
}
BENCHMARK(update_wide_rows)->Iterations(1)->Unit(benchmark::kMillisecond);

// Each condition has 4,096 nodes.
void evaluate_conditions(benchmark::State& state) {
  WideTable table(kMaxColumnCount, 1, 0);
  Expression sum = column("255");
  for (int depth = 0; depth < 11; ++depth) {
    sum = sum + sum;
  }
  Program program;
  for (std::int64_t count = 0; count < state.range(0); ++count) {
    program.read("wide", {1, 0}).abort_unless(is_null(sum));
  }
  measure_program(state, table, program);
}
BENCHMARK(evaluate_conditions)->Arg(570)->Arg(1400)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tessdb

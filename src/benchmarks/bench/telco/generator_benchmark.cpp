// The generator's own cost for each transaction, without the client library.

#include <benchmark/benchmark.h>

#include "benchmarks/bench/telco/answer_check.h"
#include "benchmarks/bench/telco/ledger.h"
#include "benchmarks/bench/telco/transactions.h"
#include "benchmarks/load_generator/recorder.h"

namespace tessdb::bench::telco {
namespace {

void draw_and_record_request(benchmark::State& state) {
  RequestGenerator generator(Population(2'000'000), 0.9, 0);
  Random random(1);
  Ledger ledger;
  Statistics statistics;
  while (state.KeepRunning()) {
    const Request request = generator.draw_request({}, random);
    if (request.type == TransactionType::kReserveCredit) {
      generator.open_session(request, request.amount, 1);
    }
    add_transaction(ledger, request, request.amount);
    statistics.record_transaction(Duration(std::llrint(random.generate_exponential(1e6))),
                                  Verdict::kRightAnswer);
  }
}
BENCHMARK(draw_and_record_request);

void check_answer(benchmark::State& state, TransactionType type) {
  const Subscriber subscriber{.index = 1'234'567};
  Random random(1);
  const std::vector<Value> row = make_initial_row(subscriber, random);
  const std::vector<ValueView> values(row.begin(), row.end());
  while (state.KeepRunning()) {
    if (!is_answer_right({.subscriber = subscriber, .type = type}, values)) {
      state.SkipWithError("the initial row fails the answer check");
    }
  }
}
BENCHMARK_CAPTURE(check_answer, route_call, TransactionType::kRouteCall);
BENCHMARK_CAPTURE(check_answer, get_profile, TransactionType::kGetProfile);

}  // namespace
}  // namespace tessdb::bench::telco

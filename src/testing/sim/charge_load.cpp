#include "testing/sim/charge_load.h"

#include "common/errors.h"
#include "engine/program/key_encoding.h"

namespace tessdb::sim {
namespace {

// The parameters are the session, its account if it is new, and its state.
Program make_charge(bool omits_session) {
  Program program;
  const Expression account_id =
      omits_session
          ? parameter(1)
          : coalesce(program.read("charged_session", {parameter(0)}).get_column("account_id"),
                     parameter(1));
  program.upsert("charged_account", {account_id}).set("spent", coalesce(column("spent"), 0) + 1);
  if (!omits_session) {
    program.upsert("charged_session", {parameter(0)})
        .set("account_id", account_id)
        .set("state", parameter(2));
  }
  return program;
}

}  // namespace

Duration ChargeLoad::Tally::get_latency_quantile(double quantile) const {
  std::vector<Duration> latencies;
  std::ranges::transform(charges, std::back_inserter(latencies), &Charge::latency);
  std::ranges::sort(latencies);
  return latencies.at(static_cast<std::size_t>(quantile * (latencies.size() - 1.0)));
}

ChargeLoad::ChargeLoad(Cluster& cluster, const Options& options)
    : cluster_(cluster), options_(options), charge_(make_charge(options.omits_sessions)) {
  for (const TableSchema& schema :
       {TableSchema{"charged_account", {{"id"}, {"spent"}}, {"id"}},
        TableSchema{
            "charged_session", {{"id"}, {"account_id"}, {"state", ValueType::kText}}, {"id"}}}) {
    choose_client().create_table_async(schema,
                                       [](const auto& result) { TESSDB_CHECK(result.is_ok()); });
    cluster_.run_for(100ms);
  }
}

ChargeLoad::Tally ChargeLoad::offer_load(double rate, Duration duration) {
  constexpr Duration kBatchInterval = 500us;
  tally_ = {};
  double due_count = 0;
  for (Duration elapsed{}; elapsed < duration; elapsed += kBatchInterval) {
    for (due_count += rate * (kBatchInterval / 1.0s); due_count >= 1; --due_count) {
      start_charge();
    }
    cluster_.run_for(kBatchInterval);
  }
  return std::exchange(tally_, {});
}

AsyncClient& ChargeLoad::choose_client() {
  return cluster_.get_client(random_.draw_element(cluster_.get_client_hosts())).get_library();
}

GroupId ChargeLoad::find_group(const Value& id) const {
  Buffer key;
  append_key_value(key, id.get_view());
  const Topology& topology = cluster_.get_topology();
  return topology.get_group(topology.get_partition(hash_partition_key(key.get_view())));
}

void ChargeLoad::start_charge() {
  std::vector<Value> parameters = {options_.account_count + started_count_++,
                                   random_.draw_between(0, options_.account_count - 1),
                                   std::string(200, 's')};
  parameters.resize(options_.omits_sessions ? 2 : 3);
  const Simulation& simulation = cluster_.get_simulation();
  choose_client().execute_async(
      charge_, parameters, {.timeout = options_.timeout},
      [this, &simulation, start_time = simulation.get_time(),
       session_group = find_group(parameters[options_.omits_sessions ? 1 : 0]),
       account_group = find_group(parameters[1])](const TransactionResult& result) {
        ++ended_count_;
        tally_.charges.push_back(
            {session_group, account_group, simulation.get_time() - start_time, result.get_code()});
        if (result.is_ok()) {
          ++tally_.commit_count;
          ++commit_count_;
        } else {
          ++tally_.error_counts[result.get_code()];
        }
      });
}

std::int64_t ChargeLoad::read_total_spent() {
  Program program;
  for (std::int64_t id = 0; id < options_.account_count; ++id) {
    program.read("charged_account", {id}).returning_columns({"spent"});
  }
  const auto total = std::make_shared<std::int64_t>();
  choose_client().execute_async(program, {}, {}, [total](const TransactionResult& result) {
    for (std::size_t index = 0; index < result.size(); ++index) {
      *total += result[index].get_value(0).get_int64();
    }
  });
  cluster_.run_for(1s);
  return *total;
}

}  // namespace tessdb::sim

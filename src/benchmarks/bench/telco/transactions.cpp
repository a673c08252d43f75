#include "benchmarks/bench/telco/transactions.h"

namespace tessdb::bench::telco {
namespace {

using enum ValueType;

// Subtracts `amount` from the balance of the subscriber parameter(0), if it is at least `required`.
OperationBuilder add_debit(Program& program, const Expression& amount, const Expression& required) {
  return program.update("subscriber", {parameter(0)})
      .abort_unless(!row_exists() || column("balance") >= required)
      .set("balance", column("balance") - amount)
      .returning({amount, new_column("balance")});
}

Program make_route_call() {
  const Expression msisdn = parameter(0);
  Program program;
  program.read("subscriber", by_unique_key("msisdn", {msisdn}))
      .returning_columns(
          {"imsi", "msisdn", "status", "location", "serving_node", "forwarding_number"});
  return program;
}

Program make_get_profile() {
  const Expression imsi = parameter(0);
  Program program;
  program.read("subscriber", {imsi}).returning_all_columns();
  return program;
}

Program make_update_location() {
  const Expression imsi = parameter(0), location = parameter(1), serving_node = parameter(2);
  Program program;
  program.update("subscriber", {imsi}).set("location", location).set("serving_node", serving_node);
  return program;
}

Program make_reserve_credit() {
  const Expression imsi = parameter(0), requested = parameter(1), session_id = parameter(2),
                   started_at = parameter(3);
  const Expression grant = minimum(requested, column("balance"));
  Program program;
  const auto debit = add_debit(program, grant, 1).set("reserved", column("reserved") + grant);
  program.insert("call_session", {imsi, session_id})
      .set("granted", debit.get_result(0))
      .set("started_at", started_at);
  return program;
}

Program make_settle_call() {
  const Expression imsi = parameter(0), call_cost = parameter(1), session_id = parameter(2);
  Program program;
  const Expression granted = program.erase("call_session", {imsi, session_id})
                                 .abort_unless(row_exists())
                                 .returning_columns({"granted"})
                                 .get_result(0);
  const Expression used = minimum(call_cost, granted);
  program.update("subscriber", {imsi})
      .set("reserved", column("reserved") - granted)
      .set("spent", column("spent") + used)
      .set("balance", column("balance") + granted - used)
      .returning_columns({"reserved"});
  return program;
}

Program make_transfer_credit() {
  const Expression amount = parameter(1), payee_imsi = parameter(2);
  Program program;
  add_debit(program, amount, amount);
  program.update("subscriber", {payee_imsi})
      .set("balance", column("balance") + amount)
      .returning_columns({"balance"});
  return program;
}

Program make_update_profile() {
  const Expression imsi = parameter(0), profile = parameter(1);
  Program program;
  program.update("subscriber", {imsi}).set("profile", profile);
  return program;
}

Program make_read_balances() {
  Program program;
  for (const Expression& imsi : {parameter(0), parameter(1)}) {
    program.read("subscriber", {imsi}).returning_columns({"imsi", "balance", "reserved", "spent"});
  }
  return program;
}

Program make_hot_debit() {
  const Expression amount = parameter(1);
  Program program;
  add_debit(program, amount, amount).set("spent", column("spent") + amount);
  return program;
}

Program make_hot_debit_insert() {
  const Expression imsi = parameter(0), amount = parameter(1), record_id = parameter(2);
  Program program = make_hot_debit();
  program.insert("charge_record", {record_id}).set("imsi", imsi).set("amount", amount);
  return program;
}

}  // namespace

std::vector<TableSchema> make_schemas() {
  return {{.name = "subscriber",
           .columns = {{"imsi", kInt64, false},
                       {"msisdn", kText, false},
                       {"status", kInt64, false},
                       {"location", kInt64, false},
                       {"serving_node", kText, false},
                       {"forwarding_number", kText},
                       {"balance", kInt64, false},
                       {"reserved", kInt64, false},
                       {"spent", kInt64, false},
                       {"profile", kBytes, false}},
           .primary_key = {"imsi"},
           .unique_keys = {{"msisdn", {"msisdn"}}}},
          {.name = "call_session",
           .columns = {{"imsi", kInt64, false},
                       {"session_id", kInt64, false},
                       {"granted", kInt64, false},
                       {"started_at", kTimestamp, false}},
           .primary_key = {"imsi", "session_id"},
           .partition_key = {"imsi"}},
          {.name = "charge_record",
           .columns = {{"record_id", kInt64, false},
                       {"imsi", kInt64, false},
                       {"amount", kInt64, false}},
           .primary_key = {"record_id"}}};
}

std::vector<Value> make_initial_row(Subscriber subscriber, Random& random) {
  const std::int64_t location = random.generate_below(UINT32_MAX);
  return {subscriber.get_imsi(),
          subscriber.get_msisdn().get_view(),
          subscriber.get_status(),
          location,
          subscriber.get_serving_node(location).get_view(),
          subscriber.get_forwarding_number().get_view(),
          subscriber.get_initial_balance(),
          /*reserved*/ 0,
          /*spent*/ 0,
          Bytes{subscriber.generate_profile(random).get_view()}};
}

Program make_program(TransactionType type) {
  // In the order of TransactionType.
  constexpr std::array kFactories = {make_route_call,      make_get_profile,   make_update_location,
                                     make_reserve_credit,  make_settle_call,   make_transfer_credit,
                                     make_update_profile,  make_read_balances, make_hot_debit,
                                     make_hot_debit_insert};
  static_assert(kFactories.size() == std::size(kTransactionNames));
  return kFactories[static_cast<int>(type)]();
}

}  // namespace tessdb::bench::telco

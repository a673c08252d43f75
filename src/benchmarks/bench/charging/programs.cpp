#include "benchmarks/bench/charging/programs.h"

namespace tessdb::bench::charging {
namespace {

OperationBuilder read_session(Program& program) {
  return program.read("data_session", {parameter(0)}).abort_unless(row_exists());
}

OperationBuilder read_device(Program& program, const Expression& msisdn) {
  return program.read("device", by_unique_key("msisdn", {msisdn}));
}

Expression compute_cost(const OperationBuilder& session, const Expression& used_units) {
  return minimum(used_units * session.get_column("unit_price"), session.get_column("granted"));
}

Program make_start_session() {
  const Expression session_key = parameter(0), imsi = parameter(1), zone = parameter(2),
                   units = parameter(3), state = parameter(4);
  Program program;
  const auto device = program.read("device", {imsi}).abort_unless(row_exists());
  const Expression account_id = device.get_column("account_id");
  const Expression unit_price =
      program.read("tariff", {device.get_column("plan_id"), zone}).get_column("unit_price");
  const Expression grant = minimum(units * unit_price, column("balance"));
  const auto account = program.update("account", {account_id})
                           .abort_unless(column("balance") > 0)
                           .set("balance", column("balance") - grant)
                           .set("reserved", column("reserved") + grant)
                           .returning({grant});
  program.insert("data_session", {session_key})
      .set("account_id", account_id)
      .set("unit_price", unit_price)
      .set("sequence", 0)
      .set("granted", account.get_result(0))
      .set("used", 0)
      .set("state", state)
      .returning_columns({"account_id", "granted"});
  return program;
}

Program make_update_session() {
  const Expression session_key = parameter(0), sequence = parameter(1), used = parameter(2),
                   units = parameter(3), state = parameter(4);
  Program program;
  const auto session = read_session(program);
  const Expression account_id = session.get_column("account_id");
  const Expression released = session.get_column("granted");
  program.return_if(sequence <= session.get_column("sequence"), {account_id, released});
  const Expression cost = compute_cost(session, used);
  const Expression available = column("balance") + released - cost;
  const Expression grant = minimum(units * session.get_column("unit_price"), available);
  const auto account = program.update("account", {account_id})
                           .set("balance", available - grant)
                           .set("reserved", column("reserved") - released + grant)
                           .set("spent", column("spent") + cost)
                           .returning({grant});
  program.update("data_session", {session_key})
      .set("sequence", sequence)
      .set("granted", account.get_result(0))
      .set("used", column("used") + cost)
      .set("state", state)
      .returning_columns({"account_id", "granted"});
  return program;
}

Program make_end_session() {
  const Expression session_key = parameter(0), used = parameter(1), expires_at = parameter(2);
  Program program;
  const auto session = program.erase("data_session", {session_key}).abort_unless(row_exists());
  const Expression account_id = session.get_column("account_id");
  const Expression released = session.get_column("granted");
  const Expression cost = compute_cost(session, used);
  program.update("account", {account_id})
      .set("balance", column("balance") + released - cost)
      .set("reserved", column("reserved") - released)
      .set("spent", column("spent") + cost);
  program.insert("usage", {session_key})
      .set("account_id", account_id)
      .set("amount", session.get_column("used") + cost)
      .set("expires_at", expires_at)
      .returning_columns({"account_id", "amount"});
  return program;
}

Program make_get_balance() {
  Program program;
  const Expression account_id = read_device(program, parameter(0)).get_column("account_id");
  program.read("account", {account_id}).returning_columns({"account_id", "balance"});
  return program;
}

Program make_route_forwarded_call() {
  Program program;
  OperationBuilder device = read_device(program, parameter(0));
  for (int count = 0; count < kMaxForwardCount; ++count) {
    const Expression target = device.get_column("forward_to");
    program.return_if(is_null(target), {device.get_column("msisdn")});
    device = read_device(program, target);
  }
  device.returning_columns({"msisdn"});
  return program;
}

Program make_move_session() {
  Program program;
  const auto session = read_session(program);
  const Expression old_account_id = session.get_column("account_id");
  const Expression granted = session.get_column("granted");
  const Expression new_account_id =
      if_else(old_account_id == parameter(1), parameter(2), parameter(1));
  for (const auto& [account_id, amount] :
       {std::pair(old_account_id, -granted), std::pair(new_account_id, granted)}) {
    program.update("account", {account_id})
        .set("balance", column("balance") - amount)
        .set("reserved", column("reserved") + amount);
  }
  program.update("data_session", {parameter(0)})
      .set("account_id", new_account_id)
      .returning({old_account_id, granted, new_account_id});
  return program;
}

}  // namespace

Program make_program(TransactionType type) {
  // In the order of TransactionType.
  constexpr std::array kFactories = {make_start_session,        make_update_session,
                                     make_end_session,          make_get_balance,
                                     make_route_forwarded_call, make_move_session};
  static_assert(kFactories.size() == std::size(kTransactionNames));
  return kFactories[static_cast<int>(type)]();
}

}  // namespace tessdb::bench::charging

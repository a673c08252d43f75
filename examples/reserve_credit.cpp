// Reserves prepaid credit for three calls, each in one round trip.
// Usage: reserve_credit CLUSTER_TOML

#include "example_support.h"

using namespace tessdb;

namespace {

// Moves min(requested, balance) to `reserved`, records the call, and returns the grant.
PreparedTransaction prepare_reservation() {
  const Expression imsi = parameter(0), call_id = parameter(1), requested = parameter(2);
  const Expression grant = minimum(requested, column("balance"));
  Program program;
  const auto debit = program.update("example_subscriber", {imsi})
                         .abort_unless(column("balance") > 0)
                         .set("balance", column("balance") - grant)
                         .set("reserved", column("reserved") + grant)
                         .returning({grant});
  program.insert("example_call", {imsi, call_id}).set("granted", debit.get_result(0));
  return program;
}

void create_subscriber(Client& client, std::int64_t imsi, std::int64_t balance) {
  exit_on_error(client.create_table({.name = "example_subscriber",
                                     .columns = {{"imsi"}, {"balance"}, {"reserved"}},
                                     .primary_key = {"imsi"}}));
  exit_on_error(client.create_table({.name = "example_call",
                                     .columns = {{"imsi"}, {"call_id"}, {"granted"}},
                                     .primary_key = {"imsi", "call_id"},
                                     .partition_key = {"imsi"}}));
  Program program;
  program.insert("example_subscriber", {imsi}).set("balance", balance).set("reserved", 0);
  exit_on_error(client.execute(program).get_status());
}

}  // namespace

int main(int argc, char** argv) {
  const std::unique_ptr<Client> connection = connect_or_exit(argc, argv);
  Client& client = *connection;
  constexpr std::int64_t kImsi = 262010000000001;
  create_subscriber(client, kImsi, 100);

  const PreparedTransaction reservation = prepare_reservation();
  for (int call_id = 1; call_id <= 3; ++call_id) {
    const TransactionResult result = client.execute(reservation, {kImsi, call_id, 60});
    if (result.get_code() == ErrorCode::kConditionFailed) {
      std::cout << "call " << call_id << ": no credit\n";
      continue;
    }
    exit_on_error(result.get_status());
    std::cout << "call " << call_id << ": granted " << result[0].get_value(0).get_int64() << '\n';
  }

  exit_on_error(client.drop_table("example_call"));
  exit_on_error(client.drop_table("example_subscriber"));
}

// Charges a data session to the account that only its row names, in one round trip.
// Usage: update_session CLUSTER_TOML

#include "example_support.h"

using namespace tessdb;

namespace {

// Charges `used` units of the previous grant, reserves up to `units` again, and returns the new
// grant. A repeated `sequence` returns the earlier grant and charges nothing.
Program make_session_update() {
  const Expression key = parameter(0), sequence = parameter(1);
  const Expression used = parameter(2), units = parameter(3);
  Program program;

  const auto session = program.read("example_session", {key}).abort_unless(row_exists());
  const Expression price = session.get_column("unit_price");
  const Expression granted = session.get_column("granted");
  program.return_if(sequence <= session.get_column("sequence"), {granted});

  const Expression charge = minimum(used * price, granted);
  const Expression available = column("balance") + granted - charge;
  const Expression grant = minimum(units * price, available);
  const auto account = program.update("example_account", {session.get_column("account_id")})
                           .set("balance", available - grant)
                           .set("reserved", column("reserved") - granted + grant)
                           .set("spent", column("spent") + charge)
                           .returning({grant});

  program.update("example_session", {key})
      .set("sequence", sequence)
      .set("granted", account.get_result(0));
  program.return_values({account.get_result(0)});
  return program;
}

void create_session(Client& client, const std::string& key, std::int64_t balance) {
  exit_on_error(
      client.create_table({.name = "example_account",
                           .columns = {{"account_id"}, {"balance"}, {"reserved"}, {"spent"}},
                           .primary_key = {"account_id"}}));
  exit_on_error(client.create_table(
      {.name = "example_session",
       .columns =
           {{"key", ValueType::kText}, {"account_id"}, {"unit_price"}, {"sequence"}, {"granted"}},
       .primary_key = {"key"}}));
  Program program;
  program.insert("example_account", {7}).set("balance", balance).set("reserved", 0).set("spent", 0);
  program.insert("example_session", {key})
      .set("account_id", 7)
      .set("unit_price", 2)
      .set("sequence", 0)
      .set("granted", 0);
  exit_on_error(client.execute(program).get_status());
}

}  // namespace

int main(int argc, char** argv) {
  const std::unique_ptr<Client> client = connect_or_exit(argc, argv);
  const std::string key = "pgw1;1096298391;42";
  create_session(*client, key, 100);

  const Result<PreparedTransaction> update = client->prepare(make_session_update());
  exit_on_error(update.get_status());
  for (const int sequence : {1, 1, 2, 3}) {
    const TransactionResult result = client->execute(*update, {key, sequence, 25, 30});
    exit_on_error(result.get_status());
    std::cout << "update " << sequence << ": granted " << result.get_returned_value(0).get_int64()
              << '\n';
  }

  exit_on_error(client->drop_table("example_session"));
  exit_on_error(client->drop_table("example_account"));
}

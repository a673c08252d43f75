// Usage: store_ids CONFIG IDLE_SECONDS QUERY_DELAY_SECONDS POLLS
//
// A caller-driven client is idle for IDLE_SECONDS; it polls meanwhile only if POLLS is 1. It then
// creates an ID and commits a top-up under it. QUERY_DELAY_SECONDS later, another client queries
// that ID. Prints the top-up's code, the outcome and the stored balance.
#include <iostream>
#include <thread>

#include "tessdb/client.h"

using namespace tessdb;
using namespace std::chrono_literals;

int main(int /*argument_count*/, char** arguments) {
  const auto client = *Client::connect(arguments[1], {.threading = Threading::kCallerDriven});
  const auto observer = *Client::connect(arguments[1]);
  Program top_up, read;
  top_up.upsert("account", {1})
      .set("balance", 500)
      .set_on_conflict("balance", column("balance") + 500);
  read.read("account", {1}).returning({column("balance")});
  if (!client
           ->create_table(
               {.name = "account", .columns = {{"id"}, {"balance"}}, .primary_key = {"id"}})
           .is_ok()) {
    return 2;
  }
  const auto idle_end = std::chrono::steady_clock::now() + std::stoi(arguments[2]) * 1s;
  while (std::chrono::steady_clock::now() < idle_end) {
    std::stoi(arguments[4]) == 1 ? client->poll(50ms) : std::this_thread::sleep_for(50ms);
  }
  const TransactionId id = *client->create_transaction_id(top_up);
  const TransactionResult result =
      client->execute(top_up, {}, {.waits_for_durability = true, .id = id});
  std::this_thread::sleep_for(std::stoi(arguments[3]) * 1s);
  const OutcomeResult outcome = observer->get_outcome(id);
  const TransactionResult row = observer->execute(read);
  if (!outcome.is_ok() || !row.is_ok()) {
    return 2;
  }
  std::cout << to_string(result.get_code()) << " " << to_string(*outcome) << " "
            << (row[0].has_row() ? row[0].get_value(0).get_int64() : 0) << std::endl;
}

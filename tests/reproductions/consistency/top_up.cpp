// Usage: top_up CONFIG COMMAND [ARGUMENT]
//
// create           Creates the accounts 1 and 2 with a balance of 0.
// execute          Adds 500 to both accounts under a new ID and waits for durability. Prints the ID
// and the epoch. execute-and-die  The same, and then exits without acknowledging the result. repeat
// ID        Executes that transaction again with ID. Prints the code, has_results and the epoch.
// check EPOCH      Prints the status of EPOCH, the code of wait_until_durable, and the balance of
// account 1.
#include <iostream>
#include <thread>

#include "tessdb/client.h"

using namespace tessdb;
using namespace std::chrono_literals;

static void require_ok(const Status& status) {
  if (status.is_ok()) {
    return;
  }
  std::cerr << to_string(status) << std::endl;
  std::_Exit(2);
}

int main(int, char** arguments) {
  auto connection = Client::connect(arguments[1], {.default_timeout = 20s});
  require_ok(connection.get_status());
  Client& client = **connection;
  const std::string command = arguments[2];
  Program top_up, insert, read;
  for (const int account : {1, 2}) {
    top_up.update("account", {account}).set("balance", column("balance") + 500);
    insert.insert("account", {account}).set("balance", 0);
  }
  read.read("account", {1}).returning_columns({"balance"});
  if (command == "create") {
    require_ok(client.create_table(
        {.name = "account", .columns = {{"id"}, {"balance"}}, .primary_key = {"id"}}));
    require_ok(client.execute(insert, {}, {.waits_for_durability = true}).get_status());
  } else if (command.starts_with("execute")) {
    const TransactionId id = *client.create_transaction_id(top_up, {});
    const TransactionResult result =
        client.execute(top_up, {}, {.waits_for_durability = true, .id = id});
    require_ok(result.get_status());
    std::cout << to_string(id) << " " << to_string(result.get_epoch()) << std::endl;
    if (command == "execute-and-die") {
      std::_Exit(0);
    }
    std::this_thread::sleep_for(3s);  // The library acknowledges the result after 1 s.
  } else if (command == "repeat") {
    const TransactionResult result =
        client.execute(top_up, {}, {.id = *parse_transaction_id(arguments[3])});
    std::cout << to_string(result.get_code()) << " " << result.has_results() << " "
              << to_string(result.get_epoch()) << std::endl;
  } else {
    const Epoch epoch = *parse_epoch(arguments[3]);
    const ErrorCode wait_code = client.wait_until_durable(epoch).get_code();
    const Result<EpochStatus> status = client.get_epoch_status(epoch);
    const TransactionResult row = client.execute(read);
    require_ok(status.get_status());
    require_ok(row.get_status());
    std::cout << to_string(*status) << " " << to_string(wait_code) << " "
              << row[0].get_value(0).get_int64() << std::endl;
  }
}

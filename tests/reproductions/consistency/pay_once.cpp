// Usage: pay_once CONFIG COMMAND [PAYMENT_ID]
//
// create        Creates the table.
// optimistic N  Stores payment N without waiting for durability, like a first attempt whose
//               confirmation the application has lost. Then repeats it in an optimistic transaction
//               with waits_for_durability, which inserts it only if it is absent. Prints the code
//               and the epoch.
// program N     The same, but the repetition is one program.
// read N        Prints the number of rows of payment N.
#include <iostream>

#include "tessdb/client.h"

using namespace tessdb;

int main(int /*argument_count*/, char** arguments) {
  const auto client = *Client::connect(arguments[1]);
  const std::string command = arguments[2];
  if (command == "create") {
    const Status status = client->create_table(
        {.name = "payment", .columns = {{"id"}, {"amount"}}, .primary_key = {"id"}});
    return status.is_ok() ? 0 : 2;
  }
  const std::int64_t id = std::stoi(arguments[3]);
  Program read, insert, insert_if_absent;
  read.read("payment", {id});
  insert.insert("payment", {id}).set("amount", 500);
  insert_if_absent.return_if(insert_if_absent.read("payment", {id}).get_row_count() > 0);
  insert_if_absent.insert("payment", {id}).set("amount", 500);
  if (command == "read") {
    std::cout << client->execute(read)[0].get_row_count() << std::endl;
    return 0;
  }
  if (!client->execute(insert).is_ok()) {
    return 2;
  }
  const auto pay_if_absent = [&](OptimisticTransaction& transaction) {
    const TransactionResult stored = transaction.execute(read);
    if (stored.is_ok() && !stored[0].has_row()) {
      transaction.write(insert);
    }
    return stored.get_status();
  };
  const TransactionOptions options{.waits_for_durability = true};
  const TransactionResult result = command == "optimistic"
                                       ? client->run_optimistic(pay_if_absent, options)
                                       : client->execute(insert_if_absent, {}, options);
  std::cout << to_string(result.get_code()) << " " << to_string(result.get_epoch()) << std::endl;
}

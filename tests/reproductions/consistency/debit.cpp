// Usage: debit CONFIG COMMAND [ARGUMENT...]
//
// create    Creates 24 accounts with a balance of 1000.
// send      Prints "ready", waits for SIGUSR1, and debits 100 from each account. Prints each ID and
// code.
//           Further arguments are IDs, under which it debits only that many of the last accounts.
// outcomes  Reads one ID for each account from the standard input. Prints the outcome, the code of
// its transaction
//           result, the balance that this result returns or -1, and the stored balance.
// repeat N  Reads the same, adds N to each account and executes each ID again. Prints the returned
// balance or -1, and the code.
#include <csignal>
#include <iostream>

#include "tessdb/client.h"

using namespace tessdb;
using namespace std::chrono_literals;

constexpr int kAccountCount = 24;

static void require_ok(const Status& status) {
  if (status.is_ok()) {
    return;
  }
  std::cerr << to_string(status) << std::endl;
  std::_Exit(2);
}

int main(int argument_count, char** arguments) {
  sigset_t signals;
  sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigprocmask(SIG_BLOCK, &signals, nullptr);
  auto connection = Client::connect(
      arguments[1], {.threading = Threading::kCallerDriven, .default_timeout = 20s});
  require_ok(connection.get_status());
  Client& client = **connection;
  const std::string command = arguments[2];
  Program debit, credit, insert, read;
  debit.update("account", {parameter(0)})
      .abort_unless(column("balance") >= 100)
      .set("balance", column("balance") - 100)
      .returning_columns({"balance"});
  credit.update("account", {parameter(0)}).set("balance", column("balance") + parameter(1));
  insert.insert("account", {parameter(0)}).set("balance", 1000);
  read.read("account", {parameter(0)}).returning_columns({"balance"});
  if (command == "create") {
    require_ok(client.create_table(
        {.name = "account", .columns = {{"id"}, {"balance"}}, .primary_key = {"id"}}));
    for (int account = 0; account < kAccountCount; ++account) {
      require_ok(client.execute(insert, {account}, {.waits_for_durability = true}).get_status());
    }
  } else if (command == "send") {
    for (int account = 0; account < kAccountCount; ++account) {
      require_ok(client.execute(read, {account}).get_status());
    }
    std::cout << "ready" << std::endl;
    for (const timespec timeout{}; sigtimedwait(&signals, nullptr, &timeout) < 0;) {
      client.poll(1ms);
    }
    std::vector<TransactionResult> results(argument_count > 3 ? argument_count - 3 : kAccountCount);
    int pending_count = results.size();
    for (int index = 0, first_account = kAccountCount - pending_count; index < std::ssize(results);
         ++index) {
      TransactionOptions options{.timeout = 500ms};
      if (argument_count > 3) {
        options.id = *parse_transaction_id(arguments[3 + index]);
      }
      client.execute_async(debit, {first_account + index}, options,
                           [&, index](const TransactionResult& result) {
                             results[index] = result, --pending_count;
                           });
    }
    while (pending_count > 0) {
      client.poll(1ms);
    }
    for (const TransactionResult& result : results) {
      std::cout << to_string(*result.get_id()) << " " << to_string(result.get_code()) << std::endl;
    }
  } else {
    std::string text;
    for (int account = 0; std::cin >> text; ++account) {
      const TransactionId id = *parse_transaction_id(text);
      if (command == "repeat") {
        require_ok(client.execute(credit, {account, std::stoi(arguments[3])}).get_status());
        const TransactionResult result = client.execute(debit, {account}, {.id = id});
        std::cout << (result.has_results() ? result[0].get_value(0).get_int64() : -1) << " "
                  << to_string(result.get_code()) << std::endl;
        continue;
      }
      const OutcomeResult outcome = client.get_outcome(id);
      const TransactionResult& result = outcome.get_transaction_result();
      const TransactionResult row = client.execute(read, {account});
      require_ok(outcome.get_status()), require_ok(row.get_status());
      std::cout << to_string(*outcome) << " " << to_string(result.get_code()) << " "
                << (result.has_results() ? result[0].get_value(0).get_int64() : -1) << " "
                << row[0].get_value(0).get_int64() << std::endl;
    }
  }
}

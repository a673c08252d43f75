// Usage: run_beside_schema_changes CONFIG create|change|KIND...
//
// create  Creates the tables.
// change  Truncates the unrelated table "scratch" repeatedly, until it is killed.
// KIND    Makes 3 calls of that kind with a timeout of 3 s: plain, sequence, optimistic, unique or
// scan.
#include "support.h"

int main(int argument_count, char** arguments) {
  const auto client = connect_client(arguments[1], {.default_timeout = 3s});
  const std::string command = arguments[2];
  if (command == "create") {
    require_ok(
        client->create_table({.name = "scratch", .columns = {{"id"}}, .primary_key = {"id"}}));
    require_ok(client->create_table(
        {.name = "payment",
         .columns = {{.name = "id", .computed_default = next_value()}, {"amount"}, {"reference"}},
         .primary_key = {"id"},
         .unique_keys = {{"by_reference", {"reference"}}}}));
    Program first;
    first.insert("payment").set("amount", 0).set("reference", 1);
    require_ok(client->execute(first).get_status());
    return 0;
  }
  if (command == "change") {
    for (int count = 1;; ++count) {
      (void)client->truncate_table("scratch");
      std::cout << count << std::endl;
    }
  }
  Program update, insert, read, update_by_reference;
  update.update("payment", {1}).set("amount", column("amount") + 1);
  insert.insert("payment").set("amount", 1);
  read.read("payment", {1}).returning_columns({"amount"});
  update_by_reference.update("payment", by_unique_key("by_reference", {1})).set("amount", 1);
  const auto run_call = [&](const std::string& kind) {
    if (kind == "scan") {
      return client
          ->scan({ScanQuery::for_table("payment")}, [](const ScanPage&) { return Status(); })
          .get_status();
    }
    if (kind != "optimistic") {
      return client
          ->execute(kind == "plain"    ? update
                    : kind == "unique" ? update_by_reference
                                       : insert)
          .get_status();
    }
    const auto body = [&](OptimisticTransaction& transaction) {
      const TransactionResult result = transaction.execute(read);
      transaction.write(update);
      return result.get_status();
    };
    return client->run_optimistic(body).get_status();
  };
  for (const std::string kind : std::span(arguments + 2, arguments + argument_count)) {
    int success_count = 0;
    for (int trial = 0; trial < 3; ++trial) {
      const Clock::time_point start = Clock::now();
      const Status status = run_call(kind);
      success_count += status.is_ok();
      std::cout << kind << trial << " " << measure_milliseconds(start) << " ms, "
                << to_string(status) << std::endl;
    }
    std::cout << kind << "_success_count " << success_count << std::endl;
  }
}

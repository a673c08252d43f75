// Usage: charge_in_loop CONFIG one_validation|no_validation|row_validations ROW_COUNT
//
// One program debits ROW_COUNT accounts in for_each_row over a list, with max_row_count =
// ROW_COUNT. one_validation   First validates a tariff with expect_result. row_validations
// Validates each account with expect_result before its debit.
#include "support.h"

int main(int, char** arguments) {
  const auto client = connect_client(arguments[1], {.default_timeout = 40s, .link_timeout = 5s});
  const std::string kind = arguments[2];
  const int row_count = std::stoi(arguments[3]);
  require_ok(client->create_table(
      {.name = "account", .columns = {{"id"}, {"balance"}}, .primary_key = {"id"}}));
  require_ok(client->create_table(
      {.name = "tariff", .columns = {{"id"}, {"fee"}}, .primary_key = {"id"}}));
  std::vector<Value> ids;
  for (int id = 0; id < row_count;) {
    Program load;
    for (const int end = std::min(id + 2000, row_count); id < end; ++id) {
      load.insert("account", {id}).set("balance", 100);
      ids.emplace_back(id);
    }
    require_ok(client->execute(load).get_status());
  }
  Program first_read, charge;
  first_read.insert("tariff", {1}).set("fee", 5).returning_columns({"fee"});
  first_read.read("account", {0}).returning_columns({"balance"});
  const TransactionResult first = client->execute(first_read);
  require_ok(first.get_status());

  if (kind == "one_validation") {
    charge.read("tariff", {1}).returning_columns({"fee"}).expect_result(first[0].get_fingerprint());
  }
  charge.for_each_row(charge.read_list(parameter(0)), row_count, [&](const LoopRow& row) {
    if (kind == "row_validations") {
      charge.read("account", {row.get_result(0)})
          .returning_columns({"balance"})
          .expect_result(first[1].get_fingerprint());
    }
    charge.update("account", {row.get_result(0)}).set("balance", column("balance") - 5);
  });
  const Result<PreparedTransaction> prepared = client->prepare(charge);
  const Status status = prepared.is_ok()
                            ? client->execute(*prepared, {encode_list(ids)}).get_status()
                            : prepared.get_status();

  ScanQuery query;
  query.program.scan("account").skip_unless(column("balance") == 95);
  std::size_t debited_count = 0;
  const auto count_rows = [&](const ScanPage& page) {
    debited_count += page.rows.get_row_count();
    return Status();
  };
  require_ok(client->scan({query}, count_rows).get_status());
  std::cout << "code " << to_string(status.get_code()) << "\nstatus " << to_string(status)
            << "\ndebited_count " << debited_count << std::endl;
}

// Usage: expire_large_rows CONFIG ROW_BYTES
//
// Stores 512 rows of one mailbox that expire at the same time, in a table with three partial
// indexes whose predicates test the large column for null. Prints how many remain 15 s after that
// time.
#include "support.h"

int main(int, char** arguments) {
  const auto client = connect_client(arguments[1]);
  const Expression has_body = !is_null(column("body"));
  require_ok(client->create_table({.name = "message",
                                   .columns = {{"mailbox"},
                                               {"id"},
                                               {"sender"},
                                               {"thread"},
                                               {"expires_at", ValueType::kTimestamp},
                                               {"body", ValueType::kBytes}},
                                   .primary_key = {"mailbox", "id"},
                                   .partition_key = {"mailbox"},
                                   .expiry_column = "expires_at",
                                   .indexes = {{"by_sender", {"sender"}, has_body},
                                               {"by_thread", {"thread"}, has_body},
                                               {"by_expiry", {"expires_at"}, has_body}}}));
  const std::string body(std::stoi(arguments[2]), 'x');
  const Timestamp expiry_time = client->get_cluster_time() + 8s;
  Program insert, count;
  insert.insert("message", {1, parameter(0)})
      .set("expires_at", expiry_time)
      .set("body", parameter(1));
  count.read("message", by_prefix({1}));
  for (int id = 0; id < 512; ++id) {
    require_ok(client->execute(insert, {id, Bytes{body}}).get_status());
  }
  std::cout << "is_loaded_in_time " << (client->get_cluster_time() < expiry_time) << "\n";
  std::size_t row_count = 1;
  while (row_count > 0 && client->get_cluster_time() < expiry_time + 15s) {
    std::this_thread::sleep_for(200ms);
    if (const TransactionResult result = client->execute(count); result.is_ok()) {
      row_count = result[0].get_row_count();
    }
  }
  std::cout << "remaining_count " << row_count << "\nelapsed_milliseconds "
            << (client->get_cluster_time() - expiry_time) / 1ms << std::endl;
}

// Usage: compare_versions CONFIG truncate|erase
//
// Writes 100 rows, removes them in the given way, and writes them again. Prints how many later
// writes have a version that is not higher than that of the earlier write with the same key.
#include "support.h"

constexpr int kRowCount = 100;

int main(int, char** arguments) {
  const auto client = connect_client(arguments[1]);
  require_ok(client->create_table(
      {.name = "tariff", .columns = {{"id"}, {"price"}}, .primary_key = {"id"}}));
  Program insert, read, erase;
  for (int key = 0; key < kRowCount; ++key) {
    insert.insert("tariff", {key}).set("price", parameter(0));
    read.read("tariff", {key}).returning_version();
    erase.erase("tariff", {key});
  }
  require_ok(client->execute(insert, {10}).get_status());
  const TransactionResult earlier = client->execute(read);
  require_ok(std::string(arguments[2]) == "truncate" ? client->truncate_table("tariff")
                                                     : client->execute(erase).get_status());
  require_ok(client->execute(insert, {20}).get_status());
  const TransactionResult later = client->execute(read);
  require_ok(earlier.get_status());
  require_ok(later.get_status());
  int lower_count = 0;
  for (int key = 0; key < kRowCount; ++key) {
    lower_count += later[key].get_version() <= earlier[key].get_version();
  }
  std::cout << "lower_count " << lower_count << std::endl;
}

// Usage: time_call_in_split CONFIG write|unique_key
//
// Prints "ready", and then repeats a write until it fails, or adds a unique key to 200,000 rows.
// Prints the code of the last call, and the monotonic time of its end in seconds.
#include <iostream>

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

int main(int /*argument_count*/, char** arguments) {
  constexpr int kRowCount = 200'000, kBatchSize = 500;
  const auto client = *Client::connect(arguments[1]);
  const bool adds_key = std::string(arguments[2]) == "unique_key";
  require_ok(client->create_table(
      {.name = "account", .columns = {{"id"}, {"number"}}, .primary_key = {"id"}}));
  Program batch, write;
  for (int index = 0; index < kBatchSize; ++index) {
    batch.insert("account", {parameter(0) + index}).set("number", parameter(0) + index);
  }
  for (int first = 0; adds_key && first < kRowCount; first += kBatchSize) {
    require_ok(client->execute(batch, {first}).get_status());
  }
  write.upsert("account", {parameter(0)}).set("number", 1);
  require_ok(client->warm_up());
  std::cout << "ready" << std::endl;
  Status status;
  if (adds_key) {
    status = client->add_unique_key("account", {"by_number", {"number"}});
  }
  for (int key = 0; !adds_key && status.is_ok(); ++key) {
    status = client->execute(write, {key % 100}).get_status();
  }
  const std::chrono::duration<double> end = std::chrono::steady_clock::now().time_since_epoch();
  std::cout << to_string(status.get_code()) << " " << std::fixed << end.count() << std::endl;
}

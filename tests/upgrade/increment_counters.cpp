// For each line of its input, increments every counter twice and prints the sum of all counters.
// Usage: increment_counters CLUSTER_TOML

#include <tessdb/client.h>

#include <iostream>

int main(int /*argc*/, char** argv) {
  using namespace tessdb;
  constexpr std::int64_t kCounterCount = 50;

  const auto client = *Client::connect(argv[1]);
  Program increment;
  for (const Expression& key : {parameter(0), parameter(1)}) {
    increment.upsert("counter", {key})
        .set("value", 1)
        .set_on_conflict("value", column("value") + 1);
  }
  Program read;
  read.read("counter", {parameter(0)}).returning_columns({"value"});

  for (std::string line; std::getline(std::cin, line);) {
    for (std::int64_t key = 0; key < kCounterCount; ++key) {
      const TransactionResult result = client->execute(increment, {key, (key + 1) % kCounterCount});
      if (!result.is_ok()) {
        std::cout << result.get_status().get_message() << '\n';
        return 1;
      }
    }
    std::int64_t sum = 0;
    for (std::int64_t key = 0; key < kCounterCount; ++key) {
      sum += client->execute(read, {key})[0].get_value(0).get_int64();
    }
    std::cout << sum << std::endl;
  }
}

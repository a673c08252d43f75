// For each line of its input, prints the status of that epoch, or "error". For an empty line, it
// commits a write, waits until that is durable, and prints its epoch.
// Usage: query_epochs CLUSTER_TOML

#include <tessdb/client.h>

#include <iostream>

int main(int /*argc*/, char** argv) {
  using namespace tessdb;
  const auto client = *Client::connect(argv[1]);
  Program write;
  write.upsert("counter", {0}).set("value", 1);
  for (std::string line; std::getline(std::cin, line);) {
    if (line.empty()) {
      const TransactionResult result = client->execute(write);
      const bool is_durable =
          result.is_ok() && client->wait_until_durable(result.get_epoch()).is_ok();
      std::cout << (is_durable ? to_string(result.get_epoch()) : "error") << std::endl;
    } else {
      const Result<EpochStatus> status = client->get_epoch_status(*parse_epoch(line));
      std::cout << (status.is_ok() ? to_string(*status) : "error") << std::endl;
    }
  }
}

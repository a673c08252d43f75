// Runs the manual's "Charging exactly once" in a loop until SIGTERM, and prints each failure.
//
// Usage: charge_with_ids CLUSTER_TOML with_ids|without_ids

#include <atomic>
#include <csignal>
#include <iostream>

#include "tessdb/client.h"

namespace {
std::atomic<bool> has_stop_signal = false;
}

int main(int /*argc*/, char** argv) {
  using namespace tessdb;
  std::signal(SIGTERM, [](int /*signal*/) { has_stop_signal = true; });
  const auto client = *Client::connect(argv[1]);
  Program program;
  program.update("account", {parameter(0)}).set("balance", column("balance") + 1);
  const PreparedTransaction top_up = *client->prepare(program);
  std::cout << "ready" << std::endl;
  while (!has_stop_signal) {
    TransactionOptions options;
    if (std::string_view(argv[2]) == "with_ids") {
      options.id = *client->create_transaction_id(top_up, {1});
    }
    if (const TransactionResult result = client->execute(top_up, {1}, options); !result.is_ok()) {
      std::cout << to_string(result.get_code()) << ": " << result.get_status().get_message()
                << '\n';
    }
  }
}

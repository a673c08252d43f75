// Inserts consecutive keys into the table `item` until SIGTERM, and then prints each acknowledged
// key with the monotonic time of its invocation in seconds.
// Usage: insert_rows CLUSTER_TOML ROWS_PER_SECOND FIRST_KEY

#include <tessdb/client.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <vector>

namespace {

volatile std::sig_atomic_t is_stop_requested = 0;

double get_monotonic_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace

int main(int /*argc*/, char** argv) {
  using namespace tessdb;
  std::signal(SIGTERM, [](int) { is_stop_requested = 1; });
  std::vector<std::pair<std::int64_t, double>> acknowledgements;
  const auto client = *Client::connect(argv[1], {.threading = Threading::kCallerDriven});
  const double rate = std::atof(argv[2]);
  Program program;
  program.insert("item").set("id", parameter(0));
  const PreparedTransaction insertion = *client->prepare(program);
  std::puts("ready");
  std::fflush(stdout);

  const double start_seconds = get_monotonic_seconds();
  const std::int64_t first_key = std::atoll(argv[3]);
  for (std::int64_t key = first_key; !is_stop_requested;
       client->poll(std::chrono::milliseconds(1))) {
    for (; key - first_key < (get_monotonic_seconds() - start_seconds) * rate; ++key) {
      client->execute_async(insertion, {key}, {},
                            [&acknowledgements, key,
                             seconds = get_monotonic_seconds()](const TransactionResult& result) {
                              if (result.is_ok()) {
                                acknowledgements.emplace_back(key, seconds);
                              }
                            });
    }
  }
  for (const auto& [key, seconds] : acknowledgements) {
    std::printf("%lld %.6f\n", static_cast<long long>(key), seconds);
  }
  std::fflush(stdout);
  std::_Exit(0);
}

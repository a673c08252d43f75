// Offers transactions on random rows of the table `item` (id, note) and prints the counts of each
// second. Each transaction upserts or reads KEY_COUNT rows. RATES is a comma-separated list of
// transactions per second, each of which applies for SECONDS.
// Usage: offer_load CLUSTER_TOML write|read RATES SECONDS ROW_COUNT KEY_COUNT NOTE_BYTES
// CLIENT_COUNT

#include <tessdb/client.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <random>
#include <sstream>
#include <thread>
#include <utility>
#include <vector>

namespace {

double get_monotonic_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace

int main(int /*argc*/, char** argv) {
  using namespace tessdb;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const bool is_write = std::string(argv[2]) == "write";
  std::vector<double> rates;  // For each second.
  std::istringstream rate_list(argv[3]);
  for (std::string rate; std::getline(rate_list, rate, ',');) {
    rates.insert(rates.end(), std::atoi(argv[4]), std::stod(rate));
  }
  const std::int64_t row_count = std::atoll(argv[5]);
  const int key_count = std::atoi(argv[6]);
  const std::string note(std::atoi(argv[7]), 'n');
  std::vector<std::unique_ptr<Client>> clients;
  for (int index = std::atoi(argv[8]); index > 0; --index) {
    clients.push_back(*Client::connect(argv[1], {.threading = Threading::kCallerDriven,
                                                 .default_timeout = std::chrono::seconds(5)}));
  }
  Program program;
  for (int index = 1; index <= key_count; ++index) {
    if (is_write) {
      program.upsert("item", {parameter(index)}).set("note", parameter(0));
    } else {
      program.read("item", {parameter(index)}).returning_columns({"note"});
    }
  }
  const PreparedTransaction transaction = *clients.front()->prepare(program);
  std::puts("ready");

  std::mt19937_64 generator(std::random_device{}());
  std::map<ErrorCode, std::int64_t> counts;
  std::string last_message;
  const double start_seconds = get_monotonic_seconds();
  std::int64_t sent_count = 0;
  double next_arrival_seconds = 0;
  for (std::size_t second = 1; second <= rates.size();) {
    const double elapsed_seconds = get_monotonic_seconds() - start_seconds;
    // Arrivals that are over 100 ms late are dropped.
    next_arrival_seconds = std::max(next_arrival_seconds, elapsed_seconds - 0.1);
    for (; next_arrival_seconds < elapsed_seconds; ++sent_count) {
      next_arrival_seconds += 1 / rates[second - 1];
      std::vector<ValueView> parameters{ValueView(is_write ? std::string_view(note) : "")};
      for (int index = 0; index < key_count; ++index) {
        parameters.emplace_back(static_cast<std::int64_t>(generator() % row_count));
      }
      clients[sent_count % clients.size()]->execute_async(
          transaction, parameters, {}, [&](const TransactionResult& result) {
            ++counts[result.get_code()];
            if (!result.is_ok()) {
              last_message = result.get_status().get_message();
            }
          });
    }
    for (const auto& client : clients) {
      client->poll(std::chrono::milliseconds(0));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(500));
    if (elapsed_seconds >= second) {
      std::printf("second=%zu", second++);
      for (const auto& [code, count] : std::exchange(counts, {})) {
        std::printf(" %s=%lld", std::string(to_string(code)).c_str(),
                    static_cast<long long>(count));
      }
      std::printf(" | %s\n", std::exchange(last_message, {}).c_str());
    }
  }
  std::_Exit(0);
}

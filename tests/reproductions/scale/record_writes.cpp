// Runs write transactions at a fixed rate until SIGTERM, and prints one line for each result.
// Transaction K inserts the row 2K of `item`. If K % 3 > 0, it also inserts the row 2K + 1. If
// K % 3 == 2, it also increments the row K % 16 of `counter`.
// SIGUSR1 stops new transactions, and prints "idle" when none is pending. SIGUSR2 resumes them.
// Lines: "ok K EPOCH SECONDS", "unknown K ID SECONDS", "error K CODE SECONDS", "durable 0 EPOCH
// SECONDS". Usage: record_writes CLUSTER_TOML TRANSACTIONS_PER_SECOND NOTE_BYTES FIRST_KEY

#include <tessdb/client.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>
#include <vector>

namespace {

constexpr int kMaxPendingCount = 500;
volatile std::sig_atomic_t is_stop_requested = 0;
volatile std::sig_atomic_t is_paused = 0;

double get_monotonic_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void print_line(const char* kind, long long key, const std::string& detail) {
  std::printf("%s %lld %s %.6f\n", kind, key, detail.c_str(), get_monotonic_seconds());
}

}  // namespace

int main(int /*argc*/, char** argv) {
  using namespace tessdb;
  std::signal(SIGTERM, [](int) { is_stop_requested = 1; });
  std::signal(SIGUSR1, [](int) { is_paused = 1; });
  std::signal(SIGUSR2, [](int) { is_paused = 0; });
  const auto client = *Client::connect(argv[1], {.threading = Threading::kCallerDriven});
  const double rate = std::atof(argv[2]);
  std::string note(std::atoi(argv[3]), 'x');
  long long key = std::atoll(argv[4]);
  std::vector<PreparedTransaction> transactions;
  for (int kind = 0; kind < 3; ++kind) {
    Program program;
    program.insert("item").set("id", parameter(0)).set("note", parameter(3));
    if (kind > 0) {
      program.insert("item").set("id", parameter(1)).set("note", parameter(3));
    }
    if (kind > 1) {
      program.update("counter", {parameter(2)}).set("total", column("total") + 1);
    }
    transactions.push_back(*client->prepare(program));
  }
  print_line("ready", 0, "-");
  std::fflush(stdout);

  std::mt19937_64 random(key);
  int pending_count = 0;
  bool is_idle = false, is_epoch_pending = false;
  double next_seconds = get_monotonic_seconds(), next_epoch_seconds = 0;
  for (; !is_stop_requested; client->poll(std::chrono::milliseconds(1))) {
    const double now = get_monotonic_seconds();
    next_seconds = std::max(next_seconds, now - 0.02 - 1 / rate);
    for (; !is_paused && next_seconds < now && pending_count < kMaxPendingCount;
         next_seconds += 1 / rate, ++key) {
      for (std::size_t offset = 0; offset + 8 <= note.size(); offset += 8) {
        const std::uint64_t characters = (random() & 0x3f3f3f3f3f3f3f3f) + 0x3030303030303030;
        std::memcpy(note.data() + offset, &characters, 8);
      }
      ++pending_count;
      client->execute_async(
          transactions[key % 3],
          {std::int64_t{2 * key}, std::int64_t{2 * key + 1}, std::int64_t{key % 16}, note},
          {.timeout = std::chrono::seconds(2)}, [&, key](const TransactionResult& result) {
            --pending_count;
            if (result.is_ok()) {
              print_line("ok", key, to_string(result.get_epoch()));
            } else if (result.get_code() == ErrorCode::kOutcomeUnknown) {
              print_line("unknown", key, result.get_id() ? to_string(*result.get_id()) : "-");
            } else {
              print_line("error", key, std::string(to_string(result.get_code())));
            }
          });
    }
    if (!is_epoch_pending && now > next_epoch_seconds) {
      is_epoch_pending = true;
      next_epoch_seconds = now + 0.01;
      client->get_durable_epoch_async([&](const Result<Epoch>& epoch) {
        is_epoch_pending = false;
        if (epoch.is_ok()) {
          print_line("durable", 0, to_string(*epoch));
        }
      });
    }
    if (is_paused && pending_count == 0 && !is_idle) {
      print_line("idle", 0, "-");
    }
    is_idle = is_paused && pending_count == 0;
    std::fflush(stdout);
  }
  std::_Exit(0);
}

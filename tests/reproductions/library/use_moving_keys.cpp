// Usage: use_moving_keys CONFIG read|update unique|guarded|primary KEY_COUNT SWAPS_PER_SECOND
//
// One client swaps the addresses of two of 50 subscribers at a fixed rate. Another executes a
// program that selects KEY_COUNT rows, 3 times with the default timeout. "guarded" adds
// only_if(true) to each by_unique_key operation, so that the library uses no hint.
#include "support.h"

constexpr int kRowCount = 50;

int main(int, char** arguments) {
  const auto client = connect_client(arguments[1]), writer = connect_client(arguments[1]);
  const std::string kind = arguments[2], selector = arguments[3];
  const int key_count = std::stoi(arguments[4]), swap_rate = std::stoi(arguments[5]);
  require_ok(client->create_table({.name = "lease",
                                   .columns = {{"subscriber"}, {"address"}, {"octets"}},
                                   .primary_key = {"subscriber"},
                                   .unique_keys = {{"by_address", {"address"}}}}));
  Program load, swap, batch;
  for (int key = 0; key < kRowCount; ++key) {
    load.insert("lease", {key}).set("address", key).set("octets", 0);
  }
  require_ok(client->execute(load).get_status());
  const auto first = swap.read("lease", {parameter(0)}),
             second = swap.read("lease", {parameter(1)});
  swap.update("lease", {parameter(0)}).set("address", second.get_column("address"));
  swap.update("lease", {parameter(1)}).set("address", first.get_column("address"));
  for (int key = 0; key < key_count; ++key) {
    const KeySelector row =
        selector == "primary" ? KeySelector{key} : by_unique_key("by_address", {key});
    auto operation = kind == "read"
                         ? batch.read("lease", row)
                         : batch.update("lease", row).set("octets", column("octets") + 1);
    operation.returning_columns({"subscriber"});
    if (selector == "guarded") {
      operation.only_if(true);
    }
  }
  const PreparedTransaction prepared_swap(swap), prepared_batch(batch);

  std::atomic<bool> is_stopping = false;
  std::atomic<int> swap_count = 0;
  const Clock::time_point load_start = Clock::now();
  std::thread swapper([&] {
    std::mt19937 random(1);
    for (auto next_time = Clock::now(); !is_stopping;
         next_time += std::chrono::nanoseconds(1s) / swap_rate) {
      std::this_thread::sleep_until(next_time);
      writer->execute_async(prepared_swap, {random() % kRowCount, random() % kRowCount}, {},
                            [&](const TransactionResult& result) { swap_count += result.is_ok(); });
    }
  });
  std::this_thread::sleep_for(500ms);
  int success_count = 0;
  std::int64_t max_milliseconds = 0;
  for (int trial = 0; trial < 3; ++trial) {
    const Clock::time_point start = Clock::now();
    const TransactionResult result = client->execute(prepared_batch);
    max_milliseconds = std::max(max_milliseconds, measure_milliseconds(start));
    success_count += result.is_ok();
    std::cout << "trial" << trial << " " << measure_milliseconds(start) << " ms, "
              << to_string(result.get_status()) << "\n";
  }
  is_stopping = true;
  swapper.join();
  std::cout << "success_count " << success_count << "\nmax_milliseconds " << max_milliseconds
            << "\nswaps_per_second " << swap_count * 1000 / measure_milliseconds(load_start)
            << std::endl;
  std::_Exit(0);
}

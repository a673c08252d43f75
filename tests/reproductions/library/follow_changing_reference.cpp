// Usage: follow_changing_reference CONFIG read|update changing|constant
//
// Four clients update the row of a consumer 3,000 times a second in all, and advance its position
// unless the argument is "constant". Another executes a program with one reference, 3 times: it
// reads that position, and then reads or updates the message there, which is in another partition.
// A further client measures the longest unrelated write with waits_for_durability.
#include "support.h"

constexpr int kMessageCount = 20'000, kWritesPerSecond = 3000, kCallCount = 3, kWriterCount = 4;

int main(int, char** arguments) {
  const auto client = connect_client(arguments[1]);
  const bool is_read = std::string(arguments[2]) == "read";
  const int step = std::string(arguments[3]) == "changing";
  require_ok(client->create_table(
      {.name = "consumer", .columns = {{"id"}, {"position"}}, .primary_key = {"id"}}));
  require_ok(client->create_table({.name = "message",
                                   .columns = {{"topic"}, {"position"}, {"attempts"}},
                                   .primary_key = {"topic", "position"},
                                   .partition_key = {"topic"}}));
  int topic = 1;
  while (client->locate_key({topic}).group == client->locate_key({0}).group) {
    ++topic;
  }
  Program load, advance, follow;
  load.insert("consumer", {0}).set("position", 0);
  for (int position = 0; position < kMessageCount; ++position) {
    load.insert("message", {topic, position}).set("attempts", 0);
  }
  require_ok(client->execute(load).get_status());
  advance.update("consumer", {0}).set("position", (column("position") + step) % kMessageCount);
  // The manual asks to make the most contended row the home.
  const auto consumer =
      is_read
          ? follow.read("consumer", {0})
          : follow.update("consumer", {0}).set("position", column("position") + 1).set_as_home();
  const KeySelector message{topic, consumer.get_column("position")};
  (is_read ? follow.read("message", message)
           : follow.update("message", message).set("attempts", column("attempts") + 1))
      .returning_columns({"attempts"});
  const PreparedTransaction prepared_advance(advance), prepared_follow(follow);

  std::atomic<bool> is_stopping = false;
  std::atomic<int> write_count = 0;
  const Clock::time_point load_start = Clock::now();
  std::vector<std::jthread> advancers;
  advancers.reserve(kWriterCount);
  for (int index = 0; index < kWriterCount; ++index) {
    advancers.emplace_back([&] {
      const auto writer = connect_client(arguments[1], {.threading = Threading::kCallerDriven});
      for (auto next_time = Clock::now(); !is_stopping;
           next_time += std::chrono::nanoseconds(1s) * kWriterCount / kWritesPerSecond) {
        std::this_thread::sleep_until(next_time);
        writer->execute_async(prepared_advance, {}, {}, [&](const TransactionResult& result) {
          write_count += result.is_ok();
        });
        writer->poll();
        writer->flush();
      }
    });
  }
  std::int64_t max_durable_milliseconds = 0;
  int failed_durable_count = 0;
  advancers.emplace_back([&] {
    const auto payer = connect_client(arguments[1]);
    Program payment;
    payment.upsert("consumer", {1000}).set("position", 0);
    while (!is_stopping) {
      const Clock::time_point start = Clock::now();
      failed_durable_count += !payer->execute(payment, {}, {.waits_for_durability = true}).is_ok();
      max_durable_milliseconds = std::max(max_durable_milliseconds, measure_milliseconds(start));
    }
  });
  std::this_thread::sleep_for(1s);
  int success_count = 0;
  std::string last_error = "none";
  for (int trial = 0; trial < kCallCount; ++trial) {
    const Clock::time_point start = Clock::now();
    const TransactionResult result = client->execute(prepared_follow);
    result.is_ok() ? void(++success_count) : void(last_error = to_string(result.get_code()));
    std::cout << "trial" << trial << " " << measure_milliseconds(start) << " ms, "
              << to_string(result.get_status()) << "\n";
  }
  is_stopping = true;
  advancers.clear();
  std::cout << "success_count " << success_count << "\nlast_error " << last_error
            << "\nmax_durable_milliseconds " << max_durable_milliseconds
            << "\nfailed_durable_count " << failed_durable_count << "\nwrites_per_second "
            << write_count * 1000 / measure_milliseconds(load_start) << std::endl;
  std::_Exit(0);
}

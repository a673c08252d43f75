// Usage: chain_calls_at_destruction CONFIG chain|scan CALL_COUNT
//
// Destroys a client while a call is unfinished. Each callback starts the next of CALL_COUNT calls.
// With `scan`, the first call is a scan that waits for one of the max_scan_count slots. Prints the
// number of started calls and of callbacks that ran.
#include <iostream>
#include <thread>

#include "tessdb/client.h"

using namespace tessdb;
using namespace std::chrono_literals;

void require_ok(const Status& status) {
  if (!status.is_ok()) {
    std::cerr << to_string(status) << std::endl;
    std::_Exit(2);
  }
}

int main(int, char** arguments) {
  auto connection = Client::connect(arguments[1], {.threading = Threading::kCallerDriven});
  require_ok(connection.get_status());
  std::unique_ptr<Client> owner = std::move(*connection);
  Client* client = owner.get();
  require_ok(client->create_table(
      {.name = "account", .columns = {{"id"}, {"data", ValueType::kText}}, .primary_key = {"id"}}));
  Program insert;
  insert.insert("account", {parameter(0)}).set("data", parameter(1));

  const int call_count = std::stoi(arguments[3]);
  int started_count = 0;
  int callback_count = 0;
  std::function<void()> start_next_call = [&] {
    if (started_count < call_count) {
      client->execute_async(insert, {-++started_count, "x"}, {}, [&](const TransactionResult&) {
        ++callback_count;
        start_next_call();
      });
    }
  };

  std::vector<ScanCursor> cursors;
  if (std::string(arguments[2]) == "scan") {
    // Each partition needs several pages, so that a scan stays open.
    const std::string data(100'000, 'x');
    for (int key = 0; key < 1000; ++key) {
      require_ok(client->execute(insert, {key, data}).get_status());
    }
    ScanQuery query;
    query.program.scan("account").returning_all_columns();
    while (cursors.size() < 2) {
      const Result<ScanCursor> cursor = client->open_scan({query});
      require_ok(cursor.get_status());
      cursors.push_back(*cursor);
    }
    // The first of these scans is repeatedly refused, and the second waits in the client.
    client->open_scan_async({query}, [](const Result<ScanCursor>&) {});
    for (int index = 0; index < 100; ++index) {
      std::this_thread::sleep_for(1ms);
      client->poll(0ms);
    }
    ++started_count;
    client->open_scan_async({query}, [&](const Result<ScanCursor>&) {
      ++callback_count;
      start_next_call();
    });
    client->poll(0ms);
    if (callback_count > 0) {
      std::cerr << "the scan did not wait for a slot" << std::endl;
      return 2;
    }
  } else {
    start_next_call();
  }
  owner.reset();
  std::cout << "started_count " << started_count << "\ncallback_count " << callback_count
            << std::endl;
}

// Usage: cancel_waiting_scans CONFIG SCAN_COUNT
//
// Opens SCAN_COUNT scans and reads none. Then starts one more, whose callback starts a read after
// an error, and destroys the client. Prints that scan's code, and the callback count of the read.
#include <iostream>

#include "tessdb/client.h"

using namespace tessdb;
using namespace std::chrono_literals;

int main(int /*argument_count*/, char** arguments) {
  auto owner = *Client::connect(arguments[1], {.threading = Threading::kCallerDriven});
  Client& client = *owner;
  Program load, read;
  for (int key = 0; key < 30'000; ++key) {
    load.insert("item", {key});
  }
  read.read("item", {1});
  if (!client.execute(load).is_ok()) {
    return 2;
  }
  const int scan_count = std::stoi(arguments[2]);
  std::vector<ScanCursor> cursors;
  cursors.reserve(scan_count);
  for (int index = 0; index < scan_count; ++index) {
    cursors.push_back(*client.open_scan({ScanQuery::for_table("item")}));
  }
  ErrorCode code = ErrorCode::kOk;
  int callback_count = 0;
  // The second scan waits in the client while the first retries.
  for (int index = 0; index < 2; ++index) {
    client.open_scan_async(
        {ScanQuery::for_table("item")}, [&, index](const Result<ScanCursor>& cursor) {
          if (index == 1 && (code = cursor.get_code()) != ErrorCode::kOk) {
            client.execute_async(read, {}, {}, [&](const TransactionResult&) { ++callback_count; });
          }
        });
    const auto end = std::chrono::steady_clock::now() + (scan_count > 0 ? 100ms : 0ms);
    while (std::chrono::steady_clock::now() < end) {
      client.poll(1ms);
    }
  }
  owner.reset();
  std::cout << to_string(code) << " " << callback_count << std::endl;
}

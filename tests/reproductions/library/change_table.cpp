// Drops a table, or inserts a row with one text or bytes value, and prints the status.
// Usage: change_table CLUSTER_TOML drop TABLE
//        change_table CLUSTER_TOML insert TABLE KEY COLUMN text|bytes VALUE

#include <tessdb/client.h>

#include <cstdio>
#include <string>

int main(int /*argc*/, char** argv) {
  using namespace tessdb;
  const auto client = *Client::connect(argv[1]);
  Status status;
  if (std::string(argv[2]) == "drop") {
    status = client->drop_table(argv[3]);
  } else {
    const std::string text = argv[7];
    Program program;
    program.insert(argv[3], {static_cast<std::int64_t>(std::stoll(argv[4]))})
        .set(argv[5], std::string(argv[6]) == "bytes" ? Value(Bytes{text}) : Value(text));
    status = client->execute(program).get_status();
  }
  std::puts(status.is_ok() ? "ok" : status.get_message().c_str());
}

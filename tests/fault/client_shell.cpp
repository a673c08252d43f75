// Runs one call of the client library for each line of standard input, and prints one line:
// code, epoch, start and end (CLOCK_MONOTONIC, seconds), values and message, separated by tabs.
// Usage: client_shell CLUSTER_TOML, or client_shell PASSWORD_OF_ADMIN ADDRESS...

#include <iostream>
#include <sstream>

#include "tessdb/client.h"

using namespace tessdb;
using namespace std::chrono_literals;

namespace {

struct Reply {
  Reply(Status reply_status = {}, std::string reply_values = {})
      : status(std::move(reply_status)), values(std::move(reply_values)) {}
  Reply(const TransactionResult& result) : status(result.get_status()), epoch(result.get_epoch()) {
    for (std::size_t index = 0; index < result.size(); ++index) {
      for (const ResultRow& row : result[index].get_rows()) {
        for (const ValueView& value : row) {
          values += to_string(value) + ' ';
        }
      }
    }
  }

  Status status;
  Epoch epoch;
  std::string values;
};

double get_monotonic_seconds() {
  return std::chrono::steady_clock::now().time_since_epoch() / 1.0s;
}

template <typename T>
T read_argument(std::istream& input) {
  T value{};
  input >> value;
  return value;
}

// The commands are `locate KEY`, `create TABLE`, `read TABLE KEY` and
// `upsert TABLE KEY VALUE [TIMEOUT_MS]`.
Reply run_command(Client& client, std::istream& input) {
  const auto read_number = [&] { return read_argument<std::int64_t>(input); };
  const auto command = read_argument<std::string>(input);
  if (command == "locate") {
    return {Status(), std::to_string(client.locate_key({read_number()}).group.value)};
  }
  const auto table = read_argument<std::string>(input);
  if (command == "create") {
    return client.create_table(
        {.name = table, .columns = {{"id"}, {"value"}}, .primary_key = {"id"}});
  }
  const std::int64_t key = read_number();
  Program program;
  if (command == "read") {
    program.read(table, {key}).returning_columns({"value"});
  } else if (command == "upsert") {
    program.upsert(table, {key}).set("value", read_number());
  } else {
    return Status(ErrorCode::kInvalidArgument, "the command " + command + " is unknown");
  }
  return client.execute(program, {}, {.timeout = read_number() * 1ms});
}

}  // namespace

int main(int argc, char** argv) {
  const auto client = argc > 2 ? Client::connect({argv + 2, argv + argc}, {"admin", argv[1]})
                               : Client::connect(std::filesystem::path(argv[1]));
  std::cout << std::fixed << to_string(client.get_status()) << std::endl;
  for (std::string line; client.is_ok() && std::getline(std::cin, line);) {
    std::istringstream input(line);
    const double start_time = get_monotonic_seconds();
    const Reply reply = run_command(**client, input);
    std::cout << to_string(reply.status.get_code()) << '\t' << to_string(reply.epoch) << '\t'
              << start_time << '\t' << get_monotonic_seconds() << '\t' << reply.values << '\t'
              << reply.status.get_message() << std::endl;
  }
}

// Runs one call of the client library for each line of standard input, and prints one line:
// code, epoch, start and end (CLOCK_MONOTONIC, seconds), values and message, separated by tabs.
// Usage: client_shell CLUSTER_TOML [HOST:PORT PASSWORD CA_FILE]

#include <iostream>
#include <map>
#include <optional>
#include <sstream>
#include <thread>

#include "tessdb/client.h"

using namespace tessdb;
using namespace std::chrono_literals;

namespace {

std::filesystem::path config_path;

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

Program make_read(const std::string& table, std::int64_t key) {
  Program program;
  program.read(table, {key}).returning_columns({"value"});
  return program;
}

Program make_upsert(const std::string& table, std::int64_t key, std::int64_t value) {
  Program program;
  program.upsert(table, {key}).set("value", value);
  return program;
}

Reply fill_table(Client& client, const std::string& table, std::int64_t row_count) {
  constexpr std::int64_t kBatchSize = 500;
  for (std::int64_t first = 0; first < row_count; first += kBatchSize) {
    Program program;
    for (std::int64_t key = first; key < std::min(first + kBatchSize, row_count); ++key) {
      program.upsert(table, {key}).set("value", key);
    }
    if (const TransactionResult result = client.execute(program); !result.is_ok()) {
      return result;
    }
  }
  return {};
}

Reply scan_table(Client& client, const std::string& table) {
  std::string values;
  const Result<Epoch> epoch = client.scan({ScanQuery::for_table(table)}, [&](const ScanPage& page) {
    for (const ResultRow& row : page.rows.get_rows()) {
      values += to_string(row[0]) + ' ' + to_string(row[1]) + ' ';
    }
    return Status();
  });
  return {epoch.get_status(), values};
}

// Writes 1, 2, 3, ... to `first_key` and then, through another client, to `second_key`. Returns the
// number of scans, and of those that show a higher value for `second_key`, with the first such
// pair.
Reply compare_ordered_writes(Client& reader, const std::string& table, std::int64_t first_key,
                             std::int64_t second_key, std::int64_t seconds, bool uses_scan) {
  const auto first_client = *Client::connect(config_path),
             second_client = *Client::connect(config_path);
  const std::jthread writer([&](const std::stop_token& stop_token) {
    for (std::int64_t value = 1; !stop_token.stop_requested(); ++value) {
      if (first_client->execute(make_upsert(table, first_key, value)).is_ok()) {
        std::ignore = second_client->execute(make_upsert(table, second_key, value));
      }
    }
  });
  Program read_both = make_read(table, first_key);
  read_both.read(table, {second_key}).returning_columns({"value"});
  int read_count = 0, inversion_count = 0;
  std::string example;
  for (const double end_time = get_monotonic_seconds() + seconds;
       get_monotonic_seconds() < end_time;) {
    std::map<std::int64_t, std::int64_t> values;
    const Reply reply = uses_scan ? scan_table(reader, table) : Reply(reader.execute(read_both));
    std::istringstream numbers(reply.values);
    if (uses_scan) {
      for (std::int64_t key = 0; numbers >> key;) {
        numbers >> values[key];
      }
    } else {
      numbers >> values[first_key] >> values[second_key];
    }
    read_count += reply.status.is_ok();
    if (reply.status.is_ok() && values[second_key] > values[first_key] && inversion_count++ == 0) {
      example = std::to_string(values[first_key]) + ' ' + std::to_string(values[second_key]);
    }
  }
  return {Status(),
          std::to_string(read_count) + ' ' + std::to_string(inversion_count) + ' ' + example};
}

Reply run_command(Client& client, std::optional<OptimisticTransaction>& transaction,
                  std::istream& input) {
  const auto read_text = [&] { return read_argument<std::string>(input); };
  const auto read_number = [&] { return read_argument<std::int64_t>(input); };
  const std::string command = read_text();
  if (command == "warm_up") {
    return client.warm_up();
  }
  if (command == "schema_version") {
    const Result<SchemaSnapshot> schema = client.get_schema();
    return {schema.get_status(), schema.is_ok() ? std::to_string(schema->version.value) : ""};
  }
  if (command == "wait_until_durable") {
    return client.wait_until_durable(*parse_epoch(read_text()));
  }
  if (command == "epoch_status") {
    const Result<EpochStatus> status = client.get_epoch_status(*parse_epoch(read_text()));
    return {status.get_status(), status.is_ok() ? std::string(to_string(*status)) : ""};
  }
  if (command == "clock_error") {  // The cluster time minus the wall clock, in milliseconds.
    const Timestamp time = client.get_cluster_time();
    return {Status(), std::to_string((time - std::chrono::system_clock::now()) / 1ms)};
  }
  if (command == "locate") {
    const KeyLocation location = client.locate_key({read_number()});
    return {Status(),
            std::to_string(location.group.value) + ' ' + std::to_string(location.partition.value)};
  }
  if (command == "commit") {
    return transaction->commit();
  }

  const std::string table = read_text();
  if (command == "create") {
    return client.create_table(
        {.name = table, .columns = {{"id"}, {"value"}}, .primary_key = {"id"}});
  }
  if (command == "create_expiring") {
    return client.create_table({.name = table,
                                .columns = {{"id"}, {"value", ValueType::kTimestamp}},
                                .primary_key = {"id"},
                                .expiry_column = "value"});
  }
  if (command == "truncate") {
    return client.truncate_table(table);
  }
  if (command == "scan") {
    return scan_table(client, table);
  }
  if (command == "add_unique_key") {
    return client.add_unique_key(table, {.name = "unique_value", .columns = {"value"}});
  }
  if (command == "list_unique_keys") {
    const Result<TableSchema> schema = client.describe_table(table);
    std::string values;
    for (const UniqueKeySchema& key :
         schema.is_ok() ? schema->unique_keys : std::vector<UniqueKeySchema>()) {
      values += key.name + (key.is_ready ? ":ready " : ":not_ready ");
    }
    return {schema.get_status(), values};
  }

  const std::int64_t key = read_number();
  if (command == "fill") {
    return fill_table(client, table, key);
  }
  if (command == "read") {  // An optional timeout in milliseconds follows.
    return client.execute(make_read(table, key), {}, {.timeout = read_number() * 1ms});
  }
  if (command == "begin_and_read") {
    return transaction.emplace(client).execute(make_read(table, key));
  }

  const std::int64_t value = read_number();
  if (command == "upsert") {  // An optional timeout in milliseconds follows.
    return client.execute(make_upsert(table, key, value), {}, {.timeout = read_number() * 1ms});
  }
  if (command == "upsert_expiring") {  // `value` is the lifetime in milliseconds.
    Program program;
    program.upsert(table, {key}).set("value", parameter(0));
    return client.execute(program, {Timestamp(client.get_cluster_time() + value * 1ms)});
  }
  if (command == "upsert_at_version") {
    const SchemaVersion version{read_argument<decltype(SchemaVersion::value)>(input)};
    return client.execute(make_upsert(table, key, value), {}, {.schema_version = version});
  }
  if (command == "compare_ordered_writes") {  // `value` is the second key.
    const std::int64_t seconds = read_number();
    return compare_ordered_writes(client, table, key, value, seconds, read_text() == "scan");
  }
  if (command == "buffer_upsert") {
    transaction->write(make_upsert(table, key, value));
    return {};
  }
  return Status(ErrorCode::kInvalidArgument, "the command " + command + " is unknown");
}

}  // namespace

int main(int argc, char** argv) {
  config_path = argv[1];
  const auto client =
      argc > 2
          ? Client::connect({argv[2]}, {.user = "admin", .password = argv[3], .ca_file = argv[4]})
          : Client::connect(config_path);
  std::cout << std::fixed << to_string(client.get_status()) << std::endl;
  std::optional<OptimisticTransaction> transaction;
  for (std::string line; client.is_ok() && std::getline(std::cin, line);) {
    std::istringstream input(line);
    const double start_time = get_monotonic_seconds();
    const Reply reply = run_command(**client, transaction, input);
    std::cout << to_string(reply.status.get_code()) << '\t' << to_string(reply.epoch) << '\t'
              << start_time << '\t' << get_monotonic_seconds() << '\t' << reply.values << '\t'
              << reply.status.get_message() << std::endl;
  }
}

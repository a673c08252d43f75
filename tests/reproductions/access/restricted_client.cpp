// Sends requests of the public client library as $TESSDB_USER, and prints the result.
// Usage: restricted_client CLUSTER_TOML COMMAND ARGUMENT...
//   read TABLE KEY                    Reads one row.
//   search_integer TABLE KEY COLUMN   Derives a stored integer from the errors of duplicate
//   inserts. search_text TABLE KEY COLUMN      Likewise for a text of digits. It assigns the column
//   "amount". insert_returning TABLE KEY        Inserts a row and prints its columns. allocate
//   TABLE COLUMN             Allocates a sequence value. erase_sequence TABLE COLUMN       Erases
//   the row of a sequence. outcome ID...                     Prints the returned values of
//   transactions. insert_with_ids TABLE ID...       Inserts one row under each transaction ID.

#include <tessdb/client.h>

#include <cstdio>
#include <future>
#include <string>
#include <vector>

using namespace tessdb;

namespace {

std::string format_result(const TransactionResult& result) {
  std::string text = result.is_ok() ? "ok" : "error: " + result.get_status().get_message();
  for (std::size_t index = 0; index < result.size(); ++index) {
    for (const ResultRow& row : result[index].get_rows()) {
      for (std::size_t column_index = 0; column_index < row.size(); ++column_index) {
        text += " " + to_string(row[column_index]);
      }
    }
  }
  return text;
}

// Returns true if `predicate` holds for the stored row, according to the error of an insert.
bool test_predicate(Client& client, const std::string& table, std::int64_t key,
                    const Expression& predicate) {
  Program program;
  program.insert(table, {key}).set("amount", 1 / if_else(predicate, 0, 1));
  return client.execute(program).get_status().get_message().find("division by zero") !=
         std::string::npos;
}

}  // namespace

int main(int argc, char** argv) {
  auto connection = Client::connect(argv[1]);
  if (!connection.is_ok()) {
    std::printf("error: %s\n", connection.get_status().get_message().c_str());
    return 1;
  }
  Client& client = **connection;
  const std::string command = argv[2];
  const std::vector<std::string> arguments(argv + 3, argv + argc);
  const auto get_key = [&] { return static_cast<std::int64_t>(std::stoll(arguments[1])); };
  Program program;
  if (command == "read") {
    program.read(arguments[0], {get_key()}).returning_all_columns();
  } else if (command == "insert_returning") {
    program.insert(arguments[0], {get_key()}).returning_all_columns();
  } else if (command == "erase_sequence") {
    program.erase(arguments[0] + ".$sequences", {arguments[1]});
  } else if (command == "allocate") {
    const auto value = client.allocate_sequence_values(arguments[0], arguments[1]);
    std::puts(value.is_ok() ? std::to_string(*value).c_str()
                            : value.get_status().get_message().c_str());
  } else if (command == "search_integer") {
    std::int64_t value = 0;
    for (std::int64_t bit = 1 << 30; bit > 0; bit /= 2) {
      const Expression is_larger = column(arguments[2]) >= value + bit;
      value += test_predicate(client, arguments[0], get_key(), is_larger) ? bit : 0;
    }
    std::puts(std::to_string(value).c_str());
  } else if (command == "search_text") {
    std::string prefix;
    for (char digit = '0'; digit <= '9'; ++digit) {
      if (test_predicate(client, arguments[0], get_key(),
                         matches_pattern(column(arguments[2]), prefix + digit + "%"))) {
        prefix += digit;
        digit = '0' - 1;
      }
    }
    std::puts(prefix.c_str());
  } else if (command == "outcome") {
    std::vector<std::promise<std::string>> answers(arguments.size());
    for (std::size_t index = 0; index < arguments.size(); ++index) {
      client.get_outcome_async(*parse_transaction_id(arguments[index]),
                               [&answer = answers[index]](const OutcomeResult& outcome) {
                                 answer.set_value(format_result(outcome.get_transaction_result()));
                               });
    }
    for (std::promise<std::string>& answer : answers) {
      std::puts(answer.get_future().get().c_str());
    }
  } else if (command == "insert_with_ids") {
    std::size_t commit_count = 0;
    for (std::size_t index = 1; index < arguments.size(); ++index) {
      Program insertion;
      insertion.insert(arguments[0], {static_cast<std::int64_t>(index)});
      commit_count +=
          client.execute(insertion, {}, {.id = *parse_transaction_id(arguments[index])}).is_ok();
    }
    std::puts(std::to_string(commit_count).c_str());
  }
  if (!program.operations.empty()) {
    std::puts(format_result(client.execute(program)).c_str());
  }
}

// Usage: add_key_to_large_rows CONFIG BODY_BYTES
//
// Inserts 200 rows of one account into a table with six checks on their body, and adds a unique key
// on another column. Prints the code and the message of that call.
#include <iostream>

#include "tessdb/client.h"

using namespace tessdb;

int main(int /*argument_count*/, char** arguments) {
  const auto client = *Client::connect(arguments[1]);
  TableSchema schema{.name = "document",
                     .columns = {{"account"}, {"id"}, {"number"}, {"body", ValueType::kText}},
                     .primary_key = {"account", "id"},
                     .partition_key = {"account"}};
  for (int index = 0; index < 6; ++index) {
    const std::string text = std::to_string(index);
    schema.checks.push_back({"check_" + text, column("body") != text});
  }
  if (!client->create_table(schema).is_ok()) {
    return 2;
  }
  Program insert;
  insert.insert("document", {1, parameter(0)})
      .set("number", parameter(0))
      .set("body", parameter(1));
  const std::string body(std::stoi(arguments[2]), 'x');
  for (int id = 0; id < 200; ++id) {
    if (!client->execute(insert, {id, std::string_view(body)}).is_ok()) {
      return 2;
    }
  }
  const Status status = client->add_unique_key("document", {"by_number", {"number"}});
  std::cout << to_string(status.get_code()) << " " << status.get_message() << std::endl;
}

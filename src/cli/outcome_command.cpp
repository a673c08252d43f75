#include "cli/commands.h"
#include "common/errors.h"
#include "tessdb/client.h"

namespace tessdb {
namespace {

struct OutcomeOptions {
  std::string config_path;
  std::string transaction_id;
  bool prints_results = false;
  ClientOptions client;
};

Status print_outcome(const OutcomeOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(id, parse_transaction_id(options.transaction_id));
  TESSDB_ASSIGN_OR_RETURN(client, Client::connect(options.config_path, options.client));
  const OutcomeResult outcome = client->get_outcome(id);
  TESSDB_RETURN_IF_ERROR(outcome.get_status());
  fmt::print("{}\n", to_string(*outcome));
  const TransactionResult& result = outcome.get_transaction_result();
  for (std::size_t index = 0; options.prints_results && index < result.size(); ++index) {
    for (const ResultRow& row : result[index].get_rows()) {
      fmt::print("operation {}:", index);
      for (const ValueView value : row) {
        value.get_type() == ValueType::kText
            ? fmt::print(" {}", quote_excerpt(value.get_string(), std::string::npos))
            : fmt::print(" {}", to_string(value));
      }
      fmt::print("\n");
    }
  }
  return {};
}

}  // namespace

void add_outcome_command(CLI::App& app) {
  const auto options = std::make_shared<OutcomeOptions>();
  CLI::App& command = add_command(
      app, "outcome", "Print a transaction's final outcome: committed, aborted or expired",
      [options] { return print_outcome(*options); });
  add_config_option(command, options->config_path);
  command.add_option("ID", options->transaction_id, "Transaction ID")->required();
  command.add_flag("--results", options->prints_results,
                   "Also print the rows that a commit returned, while they are retained");
  add_timeout_option(command, options->client.default_timeout);
}

}  // namespace tessdb

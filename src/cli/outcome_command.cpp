#include "cli/commands.h"
#include "common/errors.h"
#include "tessdb/client.h"

namespace tessdb {
namespace {

struct OutcomeOptions {
  std::string config_path;
  std::string transaction_id;
  ClientOptions client;
};

Status print_outcome(const OutcomeOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(id, parse_transaction_id(options.transaction_id));
  TESSDB_ASSIGN_OR_RETURN(client, Client::connect(options.config_path, options.client));
  TESSDB_ASSIGN_OR_RETURN(outcome, client->get_outcome(id));
  fmt::print("{}\n", to_string(outcome));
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
  add_timeout_option(command, options->client.default_timeout);
}

}  // namespace tessdb

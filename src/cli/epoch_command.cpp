#include "cli/commands.h"
#include "common/errors.h"
#include "tessdb/client.h"

namespace tessdb {
namespace {

struct EpochOptions {
  std::string config_path;
  std::string epoch;
  bool waits = false;
  ClientOptions client;
};

Status print_epoch_status(Client& client, const EpochOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(epoch, parse_epoch(options.epoch));
  Status wait_status = options.waits ? client.wait_until_durable(epoch) : Status();
  TESSDB_ASSIGN_OR_RETURN(epoch_status, client.get_epoch_status(epoch));
  fmt::print("{}\n", to_string(epoch_status));
  if (epoch_status == EpochStatus::kUnknown && !options.waits) {
    fmt::print(stderr,
               "a declaration may have kept only some commits of epoch {}; run `tessdb outcome` "
               "with the transaction ID\n",
               epoch);
  }
  return wait_status;
}

Status print_epoch(const EpochOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(client, Client::connect(options.config_path, options.client));
  if (!options.epoch.empty()) {
    return print_epoch_status(*client, options);
  }
  TESSDB_ASSIGN_OR_RETURN(durable_epoch, client->get_durable_epoch());
  fmt::print("{}\n", to_string(durable_epoch));
  return {};
}

}  // namespace

void add_epoch_command(CLI::App& app) {
  const auto options = std::make_shared<EpochOptions>();
  CLI::App& command = add_command(
      app, "epoch",
      "Print the durable epoch, or whether an epoch is durable, pending, lost or unknown",
      [options] { return print_epoch(*options); });
  add_config_option(command, options->config_path);
  CLI::Option* epoch = command.add_option("EPOCH", options->epoch, "GENERATION.NUMBER");
  command.add_flag("--wait", options->waits, "Wait for EPOCH, and fail unless it becomes durable")
      ->needs(epoch);
  add_timeout_option(command, options->client.default_timeout);
}

}  // namespace tessdb

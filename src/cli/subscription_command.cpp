#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "common/errors.h"
#include "common/ids.h"
#include "transfer/change_json.h"
#include "transfer/change_pump.h"
#include "transfer/value_text.h"

namespace tessdb {
namespace {

struct SubscriptionOptions {
  std::string name;
  std::vector<std::string> tables;
  std::string position;
  bool follows = false;
  bool keeps_position = false;
  transfer::ChangeJsonOptions lines;
  bool prints_json = false;
  std::string config_path;  // This and `client` are only for `read`.
  ClientOptions client{.default_timeout = 60s};
};

Status create_subscription(Client& client, const SubscriptionOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(epoch, client.create_subscription(options.name, options.tables));
  if (options.prints_json) {
    print_json({{"name", options.name}, {"position", to_string(epoch)}});
  } else {
    fmt::print("subscription {} has the changes after epoch {}\n", options.name, epoch);
  }
  return {};
}

Status drop_subscription(Client& client, const SubscriptionOptions& options) {
  return client.drop_subscription(options.name);
}

std::string_view describe_state(const SubscriptionInfo& info) {
  if (!info.error.empty()) {
    return "failed";
  }
  return info.position == Epoch{} ? "creating" : "active";
}

Status list_subscriptions(Client& client, const SubscriptionOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(subscriptions, client.list_subscriptions());
  nlohmann::ordered_json list = nlohmann::json::array();
  for (const SubscriptionInfo& info : subscriptions) {
    const std::int64_t lag_milliseconds =
        std::max<std::int64_t>(0, (client.get_cluster_time() - info.position_time) / 1ms);
    list.push_back({{"name", info.name},
                    {"tables", info.tables},
                    {"state", describe_state(info)},
                    {"position", to_string(info.position)},
                    {"lag_ms", lag_milliseconds},
                    {"error", info.error.empty() ? nlohmann::json() : nlohmann::json(info.error)}});
    if (!options.prints_json) {
      fmt::print("{}: {}, at epoch {}, {:.1f} s behind; {}{}{}\n", info.name, describe_state(info),
                 info.position, lag_milliseconds / 1000.0,
                 info.tables.empty() ? "all tables" : fmt::to_string(fmt::join(info.tables, ", ")),
                 info.error.empty() ? "" : "\n  ", info.error);
    }
  }
  if (options.prints_json) {
    print_json({{"subscriptions", list}});
  }
  return {};
}

Status read_subscription(const SubscriptionOptions& options) {
  std::optional<Epoch> position;
  if (!options.position.empty()) {
    TESSDB_ASSIGN_OR_RETURN(epoch, parse_epoch(options.position));
    position = epoch;
  }
  TESSDB_ASSIGN_OR_RETURN(
      client, transfer::connect_consumer(options.config_path, options.client, options.follows));
  transfer::ChangePump pump(*client, options.name);
  TESSDB_RETURN_IF_ERROR(transfer::retry_during_outage(
      options.follows, [&] { return pump.open(position, options.follows); }));
  transfer::ChangeJsonWriter writer(options.lines);
  while (!pump.is_finished()) {
    TESSDB_ASSIGN_OR_RETURN(batch, pump.read_batch());
    if (!batch) {
      continue;
    }
    TESSDB_RETURN_IF_ERROR(writer.write_batch(*batch));
    if (!options.keeps_position && !position) {
      TESSDB_RETURN_IF_ERROR(pump.acknowledge_in_background(*batch));
    }
  }
  TESSDB_RETURN_IF_ERROR(pump.wait_for_durable_position());
  return pump.check_completion();
}

// The consumer has every batch up to its position, and needs none of the empty ones that follow.
Status acknowledge_position(Client& client, const SubscriptionOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(position, parse_epoch(options.position));
  TESSDB_RETURN_IF_ERROR(client.open_subscription(options.name, position).get_status());
  transfer::ChangePump pump(client, options.name);
  TESSDB_RETURN_IF_ERROR(pump.open({}, false));
  std::optional<ChangeBatch> last_batch;
  while (!pump.is_finished()) {
    TESSDB_ASSIGN_OR_RETURN(batch, pump.read_batch());
    if (!batch || (batch->get_epoch() > position && !batch->is_empty())) {
      break;
    }
    last_batch = batch;
  }
  TESSDB_RETURN_IF_ERROR(last_batch ? pump.acknowledge_batch(*last_batch) : Status());
  TESSDB_RETURN_IF_ERROR(pump.wait_for_durable_position());
  return pump.check_completion();
}

}  // namespace

void add_subscription_command(CLI::App& app) {
  const auto options = std::make_shared<SubscriptionOptions>();
  CLI::App& group = add_command_group(app, "subscription", "Retain and read the committed changes");
  CLI::App& create = add_client_command(group, "create", "Retain the changes from now on", options,
                                        create_subscription);
  CLI::App& list = add_client_command(group, "list", "Show each subscription's position and lag",
                                      options, list_subscriptions);
  CLI::App& read = add_command(group, "read", "Print the changes as JSON lines",
                               [options] { return read_subscription(*options); });
  add_config_option(read, options->config_path);
  add_timeout_option(read, options->client.default_timeout);
  CLI::App& drop = add_client_command(group, "drop", "Remove a subscription, and release its log",
                                      options, drop_subscription);
  CLI::App& acknowledge =
      add_client_command(group, "acknowledge", "Store a position, and release the log up to it",
                         options, acknowledge_position, Threading::kInternalThread);
  for (CLI::App* command : {&create, &read, &drop, &acknowledge}) {
    command->add_option("NAME", options->name, "Name of the subscription")->required();
  }
  acknowledge.add_option("EPOCH", options->position, "The last epoch that the consumer has stored")
      ->required();
  add_list_option(create, "--tables", options->tables, "Tables to include; by default all");
  add_json_flag(create, options->prints_json);
  add_json_flag(list, options->prints_json);
  read.add_flag("--follow", options->follows, "Wait for further changes until SIGINT or SIGTERM");
  read.add_option("--after", options->position,
                  "Start after this epoch, which the consumer has stored; implies --peek");
  read.add_flag("--peek", options->keeps_position, "Leave the stored position as it is");
  read.add_flag("--commits", options->lines.has_commit_lines,
                "End each epoch with a line whose operation is \"commit\"");
  read.add_flag("--schema", options->lines.has_schema_lines,
                "Also print the creation of tables and the addition of columns");
}

}  // namespace tessdb

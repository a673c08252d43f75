#include "cli/commands.h"
#include "cli/network_site_client.h"
#include "cli/observer_process.h"
#include "cli/standby_users.h"
#include "client/admin_client.h"
#include "client/connect.h"
#include "cluster/standby/site_procedures.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "security/credentials.h"

namespace tessdb {
namespace {

struct StandbyOptions {
  std::string config_path;
  std::string primary_path;
  bool is_confirmed = false;
  bool accepts_loss = false;
  bool is_forced = false;
  std::string failover_mode;
  Duration timeout = 1h;
  ObserverOptions observer;
};

void print_standby_wait(const std::string& reason) { fmt::print(stderr, "waiting: {}\n", reason); }

Status check_cluster_is_empty(const ClusterConfig& config, const std::string& config_path) {
  TESSDB_ASSIGN_OR_RETURN(client, connect_to_own_site(config));
  TESSDB_ASSIGN_OR_RETURN(tables, client->list_tables());
  return tables.empty() ? Status()
                        : make_error(ErrorCode::kFailedPrecondition,
                                     "the cluster of {} has {} tables; a new standby must be empty",
                                     config_path, tables.size());
}

Status run_standby_create(const StandbyOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(standby_config, load_config(options.config_path));
  TESSDB_ASSIGN_OR_RETURN(primary_config, load_config(options.primary_path));
  TESSDB_ASSIGN_OR_RETURN(key, read_cluster_key(primary_config.security));
  TESSDB_ASSIGN_OR_RETURN(standby_key, read_cluster_key(standby_config.security));
  NetworkSiteClient standby(standby_config, standby_key);  // Its users change.
  NetworkSiteClient primary(primary_config, key);
  const SiteProcedure procedure{standby, primary, options.timeout, print_standby_wait};
  TESSDB_ASSIGN_OR_RETURN(
      epoch, create_standby(
                 procedure, key,
                 [&] { return check_cluster_is_empty(standby_config, options.config_path); },
                 [&] { return add_standby_passwords(primary_config, standby_config); }));
  fmt::print("epoch {} is protected\n", epoch);
  return {};
}

Status run_standby_promote(const StandbyOptions& options) {
  if (!options.is_confirmed) {
    return {ErrorCode::kFailedPrecondition,
            "a promotion loses the commits that are not protected, and a primary that runs where "
            "this command cannot reach it keeps serving its own clients; make sure that it is "
            "stopped, and add --yes"};
  }
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  NetworkSiteClient standby(config);
  NetworkSiteClient primary(config);
  TESSDB_ASSIGN_OR_RETURN(epoch,
                          promote_standby({standby, primary, options.timeout, print_standby_wait},
                                          options.accepts_loss));
  fmt::print("{}\n", epoch);
  fmt::print(stderr,
             "a change of users or privileges whose command has warned about the standby may be "
             "lost, so check `tessdb user list`\n");
  return {};
}

Status run_standby_switchover(const StandbyOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  TESSDB_ASSIGN_OR_RETURN(key, read_cluster_key(config.security));
  NetworkSiteClient standby(config);
  NetworkSiteClient primary(config);
  TESSDB_ASSIGN_OR_RETURN(
      epoch, switch_sites({standby, primary, options.timeout, print_standby_wait}, key));
  fmt::print("the sites have exchanged their roles after epoch {}\n", epoch);
  return {};
}

// The primary may be cut off from a promoted standby that this program reaches.
Status check_standby_not_promoted(ClusterConfig config, SiteClient& primary_site) {
  const SiteReplies replies = primary_site.query_processes();
  if (replies.find_view() == nullptr || !replies.find_view()->site.has_standby()) {
    return {};
  }
  const View& primary = *replies.find_view();
  std::vector<NodeId> seeds;
  config.processes.clear();
  for (NodeId seed = kFirstSeedNodeId; const SiteAddress& address : primary.site.standby_nodes) {
    config.processes.push_back({seed, address.host, address.port});
    seeds.push_back({seed.value++});
  }
  TESSDB_ASSIGN_OR_RETURN(client, AdminClient::create(config));
  const auto is_promoted = [&](const Result<SiteReply>& reply) {
    if (!reply.is_ok()) {
      return false;
    }
    return reply->vote ? reply->vote->pairing == primary.site.pairing && reply->vote->accepted_view
                       : reply->view && reply->view->cluster_id == primary.cluster_id &&
                             reply->view->number > primary.number;
  };
  return std::ranges::none_of(client->send_site_command(seeds, QuerySite{}, 2s), is_promoted)
             ? Status()
             : Status(ErrorCode::kFailedPrecondition,
                      "the standby is promoted, so both sites would take writes; `tessdb standby "
                      "create` makes this site its standby");
}

Status run_standby_drop(const StandbyOptions& options) {
  if (!options.is_confirmed) {
    return {ErrorCode::kFailedPrecondition,
            "if the standby was promoted, both sites would then take writes; make sure that it was "
            "not and never will be, and add --yes"};
  }
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  NetworkSiteClient primary(config);
  TESSDB_RETURN_IF_ERROR(check_standby_not_promoted(config, primary));
  TESSDB_RETURN_IF_ERROR(drop_standby(primary, options.is_forced));
  fmt::print("the cluster has no standby\n");
  return {};
}

Status run_auto_failover(const StandbyOptions& options) {
  const bool is_enabled = options.failover_mode == "on";
  if (is_enabled && !options.is_confirmed) {
    return {ErrorCode::kFailedPrecondition,
            "a failover loses up to 3 s of acknowledged commits, and the primary stops while both "
            "the standby and the observer are out of its reach; add --yes to accept that"};
  }
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  NetworkSiteClient primary(config);
  if (options.is_forced) {
    TESSDB_RETURN_IF_ERROR(check_standby_not_promoted(config, primary));
  }
  TESSDB_RETURN_IF_ERROR(is_enabled ? enable_automatic_failover(primary)
                                    : disable_automatic_failover(primary, options.is_forced));
  fmt::print("automatic failover is {}\n",
             is_enabled ? "on; `tessdb status` shows when it is armed" : "off");
  return {};
}

Status run_standby_observe(const StandbyOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  return run_observer(config, options.observer);
}

}  // namespace

void add_standby_command(CLI::App& app) {
  const auto options = std::make_shared<StandbyOptions>();
  CLI::App& group = add_command_group(app, "standby", "Keep a copy of the cluster at another site");
  const auto add_action = [&](const std::string& name, const std::string& description,
                              Status (*action)(const StandbyOptions&)) -> CLI::App& {
    CLI::App& command =
        add_command(group, name, description, [options, action] { return action(*options); });
    add_config_option(command, options->config_path);
    return command;
  };
  CLI::App& create = add_action(
      "create", "Make an empty cluster or a former primary follow the primary", run_standby_create);
  create.add_option("--primary", options->primary_path, "Configuration file of the primary")
      ->required();
  CLI::App& promote = add_action(
      "promote", "Make the standby the primary at the protected epoch, and print that epoch",
      run_standby_promote);
  promote.add_flag("--yes", options->is_confirmed, "Confirm that the primary is stopped");
  promote.add_flag("--accept-loss", options->accepts_loss,
                   "Use an earlier epoch if no remaining disk restores the protected one");
  CLI::App& switchover =
      add_action("switchover", "Exchange the roles of the standby and its primary without a loss",
                 run_standby_switchover);
  CLI::App& drop =
      add_action("drop", "Make the primary of --config forget its standby", run_standby_drop);
  drop.add_flag("--yes", options->is_confirmed, "Confirm that the standby is not promoted");
  CLI::App& failover = add_action(
      "auto-failover", "Let the observer promote the standby of --config when that site is lost",
      run_auto_failover);
  failover.add_option("mode", options->failover_mode, "on or off")
      ->required()
      ->check(CLI::IsMember({"on", "off"}));
  failover.add_flag("--yes", options->is_confirmed, "Accept that a failover loses commits");
  for (CLI::App* command : {&drop, &failover}) {
    command->add_flag(
        "--force", options->is_forced,
        "Confirm that the observer is stopped, if neither it nor the standby answers");
  }
  CLI::App& observe = add_action(
      "observe", "Run the observer, which decides on automatic failovers, in the foreground",
      run_standby_observe);
  observe
      .add_option("--delay", options->observer.delay_seconds,
                  "Seconds without a serving primary after which a failover starts")
      ->check(CLI::Range(std::chrono::duration<double>(kMinFailoverDelay).count(), 3600.0));
  observe.add_option("--host", options->observer.metrics_host, "Address of the metrics port");
  observe.add_option("--metrics-port", options->observer.metrics_port,
                     "Port of /metrics and /health; 0 disables them");
  for (CLI::App* command : {&create, &promote, &switchover}) {
    add_timeout_option(*command, options->timeout);
  }
}

}  // namespace tessdb

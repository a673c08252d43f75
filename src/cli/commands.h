#pragma once

// Each function adds one top-level subcommand to `app`, and is defined in NAME_command.cpp.

#include "cli/command.h"

namespace tessdb {

void add_backup_commands(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_cluster_command(CLI::App& app);
void add_config_command(CLI::App& app);
void add_credentials_command(CLI::App& app);
void add_csv_commands(CLI::App& app);
void add_drain_command(CLI::App& app);
void add_epoch_command(CLI::App& app);
void add_gateway_command(CLI::App& app);
void add_node_commands(CLI::App& app);
void add_outcome_command(CLI::App& app);
void add_standby_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_subscription_command(CLI::App& app);
void add_table_command(CLI::App& app);
void add_user_command(CLI::App& app);

}  // namespace tessdb

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/commands.h"
#include "server/descriptor_limit.h"
#include "server/logging.h"

// Options of jemalloc: freed memory is reused for a second without page faults, and then a thread
// that serves no requests returns it to the kernel. See journal/memory_allocation.md.
extern "C" {
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,dirty_decay_ms:1000,oversize_threshold:0";
}

int main(int argc, char** argv) {
  tessdb::reserve_standard_descriptors();
  tessdb::reserve_descriptors();
  // Standard output is reserved for results.
  spdlog::set_default_logger(spdlog::stderr_color_mt("tessdb"));

  CLI::App app("A shared-nothing, in-memory database cluster", "tessdb");
  app.set_version_flag("--version", "tessdb " TESSDB_VERSION);
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1);

  tessdb::add_bench_command(app);
  tessdb::add_cluster_command(app);
  tessdb::add_table_command(app);
  tessdb::add_csv_commands(app);
  tessdb::add_backup_commands(app);
  tessdb::add_config_command(app);
  tessdb::add_credentials_command(app);
  tessdb::add_drain_command(app);
  tessdb::add_epoch_command(app);
  tessdb::add_gateway_command(app);
  tessdb::add_node_commands(app);
  tessdb::add_outcome_command(app);
  tessdb::add_standby_command(app);
  tessdb::add_status_command(app);
  tessdb::add_subscription_command(app);
  tessdb::add_user_command(app);
  tessdb::require_decimal_integers(app);

  CLI11_PARSE(app, argc, argv);
  return 0;
}

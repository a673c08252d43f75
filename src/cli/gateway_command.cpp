#include "cli/commands.h"
#include "common/resource_limits.h"
#include "gateway/gateway.h"

namespace tessdb {

void add_gateway_command(CLI::App& app) {
  const auto options = std::make_shared<gateway::GatewayOptions>();
  options->thread_count = std::max(1U, static_cast<unsigned>(read_resource_limits().cpu_count / 4));
  CLI::App& command = add_command(app, "gateway", "Serve PostgreSQL clients",
                                  [options] { return gateway::run_gateway(*options); });
  add_config_option(command, options->config_path);
  command.add_option("--host", options->host, "Address to listen on");
  command.add_option("--port", options->port, "Port to listen on");
  command.add_option("--metrics-port", options->metrics_port,
                     "Port of /metrics, /health and /ready; 0 disables them");
  command.add_option("--threads", options->thread_count, "Threads that serve sessions")
      ->check(CLI::Range(1, 256));
  command.add_option("--certificate", options->certificate_file,
                     "PEM file with the TLS key and certificate; by default that of the host in "
                     "the credentials directory");
  command
      .add_option_function<unsigned>(
          "--drain-timeout", [options](unsigned seconds) { options->drain_timeout = seconds * 1s; },
          "Seconds for which open transactions may continue after SIGTERM")
      ->default_str(std::to_string(options->drain_timeout / 1s));
  add_timeout_option(command, options->request_timeout);
}

}  // namespace tessdb

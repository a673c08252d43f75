#include <unistd.h>

#include <thread>

#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/status_report.h"
#include "common/errors.h"

namespace tessdb {
namespace {

struct StatusOptions {
  std::string config_path;
  bool is_json = false;
  bool includes_metrics = false;
  bool watches = false;
};

void print_report(nlohmann::ordered_json report, const StatusOptions& options) {
  if (!options.is_json) {
    constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";
    const std::string_view separator = isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n";
    fmt::print("{}{}", options.watches ? separator : "", format_status_report(report));
    return;
  }
  if (!options.includes_metrics) {
    report["arbitrator"].erase("metrics");
    for (auto& node : report["nodes"]) {
      node.erase("metrics");
    }
  }
  fmt::print("{}\n", report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

// Runs until a signal ends the process or the output is closed.
Status watch_status(ClusterSession& session, const StatusOptions& options) {
  std::optional<ClusterStatus> previous;
  TimePoint previous_time;
  while (std::fflush(stdout) == 0) {
    std::this_thread::sleep_until(previous_time + 1s);
    const TimePoint now = std::chrono::steady_clock::now();
    ClusterStatus current = session.fetch_status(/*includes_metrics=*/true);
    auto report = make_status_report(session, options.config_path, current);
    if (previous) {
      add_request_statistics(*previous, current, now - previous_time, report);
    }
    print_report(std::move(report), options);
    previous = std::move(current);
    previous_time = now;
  }
  return make_error(ErrorCode::kIoError, "cannot write to standard output");
}

Status print_status(const StatusOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(session, ClusterSession::open(options.config_path));
  if (options.watches) {
    return watch_status(session, options);
  }
  // The report derives the usage of the witness logs from the metrics.
  const ClusterStatus status = session.fetch_status(/*includes_metrics=*/true);
  print_report(make_status_report(session, options.config_path, status), options);
  if (status.list_answers().empty()) {
    const NodeId node = session.get_processes()[1].id;
    return make_error(status.get_reply(node).get_code(), "no process answers: {}",
                      status.get_reason(node));
  }
  return {};
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = add_command(app, "status", "Show the state of every process",
                                  [options] { return print_status(*options); });
  add_config_option(command, options->config_path);
  CLI::Option* json = command.add_flag("--json", options->is_json, "Print a JSON object");
  command.add_flag("--metrics", options->includes_metrics, "Include each process's metrics")
      ->needs(json);
  command.add_flag("--watch", options->watches, "Refresh each second, with rates and latencies");
}

}  // namespace tessdb

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "client/admin_client.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "testing/history/recorder.h"

namespace tessdb::history {
namespace {

volatile std::sig_atomic_t is_interrupted = 0;

struct Arguments {
  std::string config_file;
  RecordOptions record;
  CheckOptions check{.clock_tolerance = 10us};
  std::vector<std::string> splits;
  std::vector<std::string> files;
  bool prints_json = false;
};

nlohmann::ordered_json summarize_history(const History& history) {
  std::set<OperationId> survivors;
  for (const LedgerEntry& entry : history.ledger) {
    survivors.insert(entry.writer);
  }
  std::map<Completion, std::size_t> completion_counts;
  std::size_t lost_count = 0;
  std::uint32_t generation = 0;
  for (const Operation& operation : history.operations) {
    ++completion_counts[operation.completion];
    lost_count += operation.completion == Completion::kSucceeded && !operation.writes.empty() &&
                  !survivors.contains(operation.id);
    generation = std::max(generation, operation.epoch.generation);
  }
  return {{"operation_count", history.operations.size()},
          {"committed_count", survivors.size()},
          {"unknown_count", completion_counts[Completion::kUnknown]},
          {"failed_count", completion_counts[Completion::kFailed]},
          {"lost_count", lost_count},
          {"generation", generation}};
}

Status run_check(Client& client, Arguments& arguments) {
  for (const std::string& text : arguments.splits) {
    TESSDB_ASSIGN_OR_RETURN(split, parse_split(text));
    arguments.check.splits.push_back(split);
  }
  TESSDB_ASSIGN_OR_RETURN(config, load_config(arguments.config_file));
  TESSDB_ASSIGN_OR_RETURN(admin_client, AdminClient::create(config));
  const auto read_view_number = [&] {
    ViewNumber number;
    for (const Result<NodeStatus>& status : admin_client->get_statuses(500ms)) {
      number = status.is_ok() ? std::max(number, status->view.value_or(View()).number) : number;
    }
    return number.value;
  };
  TESSDB_ASSIGN_OR_RETURN(history, load_history(client, read_view_number, arguments.files,
                                                arguments.record.workload.key_count));
  const std::vector<Violation> violations = check_history(history, arguments.check);
  nlohmann::ordered_json report = summarize_history(history);
  if (arguments.prints_json) {
    report["violations"] = nlohmann::json::array();
    for (const Violation& violation : violations) {
      report["violations"].push_back(
          {{"promise", violation.promise}, {"description", violation.description}});
    }
    fmt::print("{}\n", report.dump());
  } else {
    for (const auto& item : report.items()) {
      fmt::print("{:<16} {}\n", item.key(), item.value().dump());
    }
    for (const Violation& violation : violations) {
      fmt::print("{}: {}\n", violation.promise, violation.description);
    }
  }
  return violations.empty() ? Status()
                            : make_error(ErrorCode::kFailedPrecondition, "the history violates {}",
                                         violations.front().promise);
}

Status run_command(const std::string& name, Arguments& arguments) {
  const ClientOptions options{
      .threading = Threading::kCallerDriven,
      .default_timeout = name == "record" ? arguments.record.workload.timeout : 30s};
  Result<std::unique_ptr<Client>> client = Client::connect(arguments.config_file, options);
  TESSDB_RETURN_IF_ERROR(client.get_status());
  if (name == "setup") {
    return set_up_tables(**client, arguments.record.workload.key_count);
  }
  if (name == "check") {
    return run_check(**client, arguments);
  }
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { is_interrupted = 1; });
  }
  return record_history(**client, arguments.record, [] { return is_interrupted != 0; });
}

void add_duration_option(CLI::App& command, const std::string& name, Duration& value, Duration unit,
                         const std::string& description) {
  const auto set_value = [&value, unit](double count) {
    value = std::chrono::duration_cast<Duration>(unit * count);
  };
  command.add_option_function<double>(name, set_value, description)
      ->check(CLI::Range(0.0, 1e9))
      ->default_str(fmt::to_string(1.0 * value / unit));
}

void add_commands(CLI::App& app, Arguments& arguments) {
  CLI::App& setup = *app.add_subcommand("setup", "Create and fill the tables of the workload");
  CLI::App& record = *app.add_subcommand("record", "Run the workload and write a history file");
  CLI::App& check = *app.add_subcommand("check", "Check history files and the cluster's data");
  for (CLI::App* command : {&setup, &record, &check}) {
    command->add_option("--config", arguments.config_file, "The cluster's configuration file")
        ->required();
    command->add_option("--keys", arguments.record.workload.key_count, "Equal in all commands")
        ->check(CLI::Range(2, 5000));
  }

  RecordOptions& options = arguments.record;
  record.add_option("--client", options.client_number, "A number that no other recorder has used")
      ->required()
      ->check(CLI::Range(1, 1'000'000'000));
  record.add_option("--output", options.output_file, "The history file")->required();
  record.add_option("--concurrency", options.concurrency, "Maximum of unfinished operations")
      ->check(CLI::PositiveNumber);
  record.add_option("--rate", options.rate, "Maximum of operations per second")
      ->check(CLI::PositiveNumber);
  add_duration_option(record, "--duration", options.duration, 1s, "Seconds; SIGTERM ends earlier");
  add_duration_option(record, "--timeout-ms", options.workload.timeout, 1ms, "Of each request");

  check.add_option("files", arguments.files, "All files recorded since setup")->required();
  check.add_flag("--allow-lost-epochs", arguments.check.allows_lost_epochs,
                 "The faults included a power loss or the loss of a whole group");
  check.add_flag("--allow-unknown-epochs", arguments.check.allows_unknown_epochs,
                 "Processes were declared stopped");
  check.add_option("--discard-time", arguments.check.discard_time,
                   "Unix time in ns of a declaration of processes that had served by themselves");
  check.add_option("--split", arguments.splits, "START_NS:END_NS:CLIENTS:CLIENTS, in Unix time")
      ->allow_extra_args(false);
  check.add_flag("--json", arguments.prints_json, "Print one JSON object");
  add_duration_option(check, "--clock-tolerance-ms", arguments.check.clock_tolerance, 1ms,
                      "Largest difference between the clocks of the recorders and this process");
}

}  // namespace
}  // namespace tessdb::history

int main(int argc, char** argv) {
  CLI::App app("Records what clients of a tessdb cluster send and receive, and checks it");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1);
  tessdb::history::Arguments arguments;
  add_commands(app, arguments);
  CLI11_PARSE(app, argc, argv);
  const tessdb::Status status = run_command(app.get_subcommands().front()->get_name(), arguments);
  if (!status.is_ok()) {
    fmt::print(stderr, "error: {}\n", status);
  }
  return status.is_ok() ? 0 : 1;
}

#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "common/errors.h"
#include "common/ids.h"
#include "common/resource_limits.h"
#include "transfer/csv_export.h"
#include "transfer/csv_import.h"

namespace tessdb {
namespace {

struct CsvOptions {
  transfer::RowSelection selection;
  transfer::ImportOptions import_options;
  std::string path{transfer::kStandardStreamPath};
  std::optional<char> delimiter;
  std::string time_zone;
  std::uint64_t row_limit = UINT64_MAX;
  bool omits_formula_guard = false;
  bool counts_rows = false;
  std::vector<std::string> summed_columns;
  bool prints_json = false;
};

void print_import_report(const transfer::ImportReport& report, bool is_complete,
                         const CsvOptions& options) {
  if (options.prints_json) {
    print_json({{"complete", is_complete},
                {"written_count", report.counts.written_count},
                {"skipped_count", report.counts.skipped_count},
                {"rejected_count", report.rejected_count}});
  } else {
    fmt::print("{} rows written, {} already present, {} rejected\n", report.counts.written_count,
               report.counts.skipped_count, report.rejected_count);
  }
}

Status run_import(Client& client, const CsvOptions& options) {
  transfer::ImportOptions import_options = options.import_options;
  import_options.table = options.selection.table;
  import_options.delimiter = options.delimiter;
  import_options.conventions.has_formula_guards = !options.omits_formula_guard;
  if (!options.time_zone.empty() &&
      !absl::LoadTimeZone(options.time_zone, &import_options.conventions.time_zone.emplace())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--time-zone is \"{}\"; expected a name such as UTC or Europe/Berlin",
                      options.time_zone);
  }
  TESSDB_ASSIGN_OR_RETURN(file, transfer::InputFile::open(options.path));
  transfer::ImportReport report;
  bool is_complete = false;
  Status status = transfer::import_csv(client, file, import_options, report, [&] {
    is_complete = true;
    // An exit code other than 0 asks for a repetition, which could now add the rows again.
    for (const int signal : {SIGHUP, SIGINT, SIGTERM}) {
      std::signal(signal, SIG_IGN);
    }
    print_import_report(report, is_complete, options);
    return flush_standard_output();
  });
  if (!is_complete) {
    print_import_report(report, is_complete, options);
  }
  return status;
}

// A decimal becomes a string, which JSON readers do not round.
nlohmann::ordered_json convert_sum(const Value& sum) {
  if (sum.get_type() == ValueType::kDecimal) {
    return sum.get_string();
  }
  return sum.get_type() == ValueType::kDouble ? nlohmann::ordered_json(sum.get_double())
                                              : nlohmann::ordered_json(sum.get_int64());
}

Status print_summary(const Result<transfer::ScanSummary>& summary, const CsvOptions& options) {
  TESSDB_RETURN_IF_ERROR(summary.get_status());
  nlohmann::ordered_json sums = nlohmann::ordered_json::object();
  for (std::size_t index = 0; index < summary->sums.size(); ++index) {
    sums[options.summed_columns[index]] = convert_sum(summary->sums[index]);
  }
  if (options.prints_json) {
    print_json(
        {{"epoch", to_string(summary->epoch)}, {"row_count", summary->row_count}, {"sums", sums}});
    return {};
  }
  fmt::print("{} rows at epoch {}\n", summary->row_count, summary->epoch);
  for (const auto& sum : sums.items()) {
    fmt::print("sum of {}: {}\n", sum.key(), sum.value().dump());
  }
  return {};
}

Status run_export(Client& client, const CsvOptions& options) {
  const Result<transfer::ScanSummary> summary = transfer::export_csv(
      client, options.selection, options.path,
      {options.delimiter.value_or(','), !options.omits_formula_guard}, options.row_limit);
  return transfer::writes_to_stream(options.path, stdout) ? summary.get_status()
                                                          : print_summary(summary, options);
}

Status run_scan(Client& client, const CsvOptions& options) {
  if (options.counts_rows || !options.summed_columns.empty()) {
    transfer::RowSelection selection = options.selection;
    selection.columns = options.summed_columns;
    return print_summary(transfer::summarize_rows(client, selection), options);
  }
  return options.prints_json ? Status(ErrorCode::kInvalidArgument, "--json needs --count or --sum")
                             : run_export(client, options);
}

void add_character_option(CLI::App& command, const std::string& name,
                          std::optional<char>& character, const std::vector<std::string>& choices,
                          const std::string& description) {
  command
      .add_option_function<std::string>(
          name,
          [&character](const std::string& text) { character = text == "tab" ? '\t' : text[0]; },
          description)
      ->check(CLI::IsMember(choices));
}

void add_import_options(CLI::App& command, CsvOptions& options) {
  using transfer::ConflictPolicy;
  static const std::map<std::string, ConflictPolicy> kPolicyByName{
      {"error", ConflictPolicy::kError},
      {"skip", ConflictPolicy::kSkip},
      {"replace", ConflictPolicy::kReplace}};
  command
      .add_option_function<std::string>(
          "--on-conflict",
          [&options](const std::string& name) {
            options.import_options.conflict_policy = kPolicyByName.at(name);
          },
          "Action if a row with the same primary key has other values")
      ->check(CLI::IsMember(kPolicyByName))
      ->default_str("error");
  add_list_option(command, "--ignore-columns", options.import_options.ignored_columns,
                  "Columns of the file that are not imported");
  command.add_option("--max-errors", options.import_options.max_error_count,
                     "Rejected rows above which the import stops");
  add_character_option(command, "--decimal-separator",
                       options.import_options.conventions.decimal_separator, {".", ","},
                       "Decimal separator of numbers");
  transfer::CsvDialect& dialect = options.import_options.dialect;
  command
      .add_option_function<std::string>(
          "--format",
          [&dialect](const std::string& name) {
            dialect.quoting =
                name == "text" ? text::CsvQuoting::kBackslash : text::CsvQuoting::kWholeField;
          },
          "With text, the file has the backslash escapes of COPY instead of quotes")
      ->check(CLI::IsMember({"csv", "text"}));
  command
      .add_option_function<std::string>(
          "--spaces",
          [&dialect](const std::string& name) { dialect.keeps_spaces = name == "keep"; },
          "Spaces around unquoted text; by default kept, unless the header or the line is padded")
      ->check(CLI::IsMember({"keep", "trim"}));
  CLI::Option* resume =
      command.add_flag("--resume", options.import_options.is_resuming,
                       "With generated keys: omit the rows that an unfinished import has stored");
  command
      .add_flag("--restart", options.import_options.is_restarting,
                "With generated keys: add every row despite an unfinished import")
      ->excludes(resume);
  command.add_option("--time-zone", options.time_zone, "Time zone of timestamps without an offset");
  command.add_flag("--apostrophe-guard", options.import_options.conventions.has_apostrophe_guards,
                   "Remove an apostrophe before a formula, as the export of 0.2.0 wrote it");
  command
      .add_flag("--no-formula-guard", options.omits_formula_guard,
                "Keep the apostrophe and the tab that the export writes before a formula")
      ->excludes("--apostrophe-guard");
  options.import_options.thread_count =
      std::clamp(static_cast<unsigned>(read_resource_limits().cpu_count), 1U, 8U);
  command.add_option("--threads", options.import_options.thread_count, "Parser threads")
      ->check(CLI::Range(1, 256));
}

void add_scan_options(CLI::App& command, CsvOptions& options) {
  command.add_option("--limit", options.row_limit, "Largest number of rows to print")
      ->default_str("");
  command.add_flag("--count", options.counts_rows, "Print the number of rows instead of the rows")
      ->excludes("--columns", "--limit");
  add_list_option(command, "--sum", options.summed_columns,
                  "Like --count, with the sums of these columns")
      ->excludes("--columns", "--limit");
}

}  // namespace

void add_csv_commands(CLI::App& app) {
  const auto options = std::make_shared<CsvOptions>();
  CLI::App& scan =
      add_client_command(app, "scan", "Print, count or sum rows of a snapshot", options, run_scan);
  CLI::App& importer =
      add_client_command(app, "import", "Load a CSV file into a table", options, run_import);
  CLI::App& exporter =
      add_client_command(app, "export", "Write a snapshot of a table as CSV", options, run_export);
  for (CLI::App* command : {&scan, &importer, &exporter}) {
    command->add_option("TABLE", options->selection.table, "Table name")->required();
    add_character_option(*command, "--delimiter", options->delimiter, {",", ";", "|", "tab"},
                         "Field delimiter");
    add_json_flag(*command, options->prints_json);
  }
  for (CLI::App* command : {&importer, &exporter}) {
    command->add_option("FILE", options->path, "CSV file, or - for the standard stream")
        ->required();
  }
  for (CLI::App* command : {&scan, &exporter}) {
    add_list_option(*command, "--columns", options->selection.columns, "Columns; by default all");
    command
        ->add_option("--where", options->selection.filters,
                     "COLUMN OPERATOR VALUE, or COLUMN is [not] null; a row must pass every filter")
        ->allow_extra_args(false);
    command->add_flag("--no-formula-guard", options->omits_formula_guard,
                      "Write text unchanged even if a spreadsheet would evaluate it");
  }
  add_import_options(importer, *options);
  add_scan_options(scan, *options);
}

}  // namespace tessdb

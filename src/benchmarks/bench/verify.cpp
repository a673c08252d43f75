#include "benchmarks/bench/dataset_registry.h"
#include "benchmarks/bench/table_checks.h"

namespace tessdb::bench {
namespace {

void add_check(const std::string& name, const Status& status, Json& fields, Report& report) {
  fields[name] = status.is_ok() ? "passed" : "failed: " + status.get_message();
  if (report.check_status.is_ok()) {
    report.check_status = status;
  }
}

}  // namespace

Result<Report> verify_database(const std::string& config_path) {
  TESSDB_ASSIGN_OR_RETURN(client, connect_bulk_client(config_path));
  Report report;
  for (const DatasetKind& kind : list_dataset_kinds()) {
    const Result<std::unique_ptr<Dataset>> dataset = open_dataset(*client, kind);
    if (dataset.get_code() == ErrorCode::kNotFound) {
      continue;
    }
    TESSDB_RETURN_IF_ERROR(dataset.get_status());
    fmt::print(stderr, "verifying the {} tables\n", kind.name);
    TESSDB_ASSIGN_OR_RETURN(checks, (*dataset)->verify_tables(*client));
    for (const auto& [name, status] : checks) {
      add_check(name, status, report.fields[kind.name], report);
    }
  }
  if (report.fields.empty()) {
    return make_error(ErrorCode::kNotFound, "no workload is loaded; run `tessdb bench load`");
  }
  add_check("replicas_identical", check_replicas(*client), report.fields, report);
  report.fields["passed"] = report.check_status.is_ok();
  return report;
}

}  // namespace tessdb::bench

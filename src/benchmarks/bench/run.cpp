#include "benchmarks/bench/dataset_registry.h"
#include "benchmarks/bench/table_checks.h"
#include "common/cpu_affinity.h"

namespace tessdb::bench {
namespace {

constexpr double kRatePerThread = 125'000;
constexpr double kMaxRatePerThread = 430'000;

// Many clients cannot batch, so each transaction costs several system calls.
bool has_many_clients(const RunOptions& options) { return options.client_count > 16; }

std::size_t choose_thread_count(const RunOptions& options) {
  // A local cluster leaves a quarter of the CPUs. Unless the clients need them all, a quarter of
  // those stays idle, so that other programs do not preempt a pinned thread.
  const std::size_t cpu_count = std::max<std::size_t>(list_allowed_cpus().size() / 4, 1);
  const double needed_count = options.load.get_peak_rate() / kRatePerThread;
  const std::size_t usable_count =
      std::clamp<std::size_t>(std::ceil(options.load.get_peak_rate() / kMaxRatePerThread),
                              cpu_count - cpu_count / 4, cpu_count);
  if (has_many_clients(options)) {
    // Without a list, the nodes are remote or are assumed to use half of the CPUs.
    const std::size_t free_cpu_count =
        options.load.cpus.empty() ? 2 * cpu_count : options.load.cpus.size();
    return std::min<std::size_t>(std::ceil(8 * needed_count),
                                 std::max(cpu_count, free_cpu_count - free_cpu_count / 8));
  }
  return std::min<std::size_t>(std::ceil(needed_count), usable_count);
}

Status connect_clients(const std::string& config_path, const RunOptions& options,
                       std::vector<ClientSet>& client_sets) {
  // Each batch of arrivals is flushed. Under load, the second step of a call that needed a hint
  // waits for that flush instead of taking a packet of its own.
  const ClientOptions client_options{
      .threading = Threading::kCallerDriven,
      .batch_delay_per_request = 16us,
      .max_batch_delay = 2 * options.load.get_batch_interval(),
      .confirming_calls_per_group = options.confirming_calls_per_group};
  for (std::size_t index = 0; index < options.client_count; ++index) {
    TESSDB_RETURN_IF_ERROR(
        client_sets[index % client_sets.size()].add_client(config_path, client_options));
  }
  return {};
}

Status check_answers(const Json& fields) {
  if (fields["count"] == 0 && fields["error_count"] != 0) {
    return make_error(ErrorCode::kUnavailable, "no transaction completed: {}",
                      fields["failure_examples"].dump());
  }
  return check_invariant(fields["wrong_answer_count"] == 0, "wrong_answer_count is {}; expected 0",
                         fields["wrong_answer_count"].dump());
}

}  // namespace

Result<Report> run_workload(const std::string& config_path, RunOptions options) {
  if (options.load.thread_count == 0) {
    options.load.thread_count = choose_thread_count(options);
  }
  if (has_many_clients(options)) {
    // A large batch would evict its clients and sockets from the processor's cache before the
    // replies are read.
    options.load.max_batch_size = 4;
    options.load.batch_interval = options.load.batch_interval.value_or(0s);
  }
  options.client_count = std::max(options.client_count, options.load.thread_count);
  TESSDB_ASSIGN_OR_RETURN(kind, find_dataset_kind(options.workload));
  TESSDB_ASSIGN_OR_RETURN(client, connect_bulk_client(config_path));
  TESSDB_ASSIGN_OR_RETURN(dataset, open_dataset(*client, *kind));
  TESSDB_RETURN_IF_ERROR(list_loaded_tables(*client, *kind, *dataset).get_status());
  std::vector<ClientSet> client_sets(options.load.thread_count);
  TESSDB_RETURN_IF_ERROR(connect_clients(config_path, options, client_sets));

  const std::unique_ptr<WorkloadRun> run = dataset->create_run(options);
  TESSDB_RETURN_IF_ERROR(run->begin_run(*client));
  const auto create_driver = [&](std::size_t index, Random& random, Recorder& recorder) {
    return run->create_driver({index, options.load.timeout, client_sets[index], random, recorder});
  };
  const Result<LoadResult> result =
      run_open_loop(options.load, run->get_type_names().size(), create_driver);

  Report report{{{"workload", options.workload}}, result.get_status()};
  if (result.is_ok()) {
    report.fields.update(make_report(options.load, *result, run->get_type_names()));
    report.fields["client_count"] = options.client_count;
    report.check_status = check_answers(report.fields);
  }
  run->finish_run(*client, report);
  TESSDB_RETURN_IF_ERROR(result.get_status());
  return report;
}

}  // namespace tessdb::bench

// Measures what whole transactions cost without sockets and disks; see docs/design/benchmarks.md.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "benchmarks/in_process/in_process_cluster.h"
#include "benchmarks/in_process/measurement.h"

// NOLINTBEGIN(cppcoreguidelines-no-malloc)
[[gnu::noinline]] void* operator new(std::size_t size) {
  ++tessdb::bench::process_allocation_count;
  void* memory = std::malloc(size);
  TESSDB_CHECK(memory != nullptr);
  return memory;
}
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return operator new(size);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*size*/) noexcept {
  std::free(memory);
}
// NOLINTEND(cppcoreguidelines-no-malloc)

int main(int argc, char** argv) {
  tessdb::bench::MeasurementOptions options;
  std::vector<std::string> workloads = {"telco", "charging", "policy"};
  CLI::App app("Measures the cost of whole transactions without sockets and disks");
  app.option_defaults()->always_capture_default();
  app.add_option("--workload", workloads)->check(CLI::IsMember(workloads));
  app.add_option("--type", options.type_name, "Only this transaction type, or `mix`");
  app.add_option("--subscribers", options.subscriber_count)->check(CLI::Range(4000, 100'000'000));
  app.add_option("--transactions", options.transaction_count, "Measured transactions of each type")
      ->check(CLI::PositiveNumber);
  app.add_option("--groups", options.shape.group_count)->check(CLI::Range(1, 12));
  app.add_option("--partitions-per-worker", options.shape.partitions_per_worker)
      ->check(CLI::Range(1, 16));
  app.add_option("--batch-size", options.batch_size, "New requests for each worker iteration")
      ->check(CLI::Range(1, 32));
  CLI11_PARSE(app, argc, argv);

  // Reference counts are atomic, as in a server, only once a process has started a thread.
  std::thread([] {}).join();
  spdlog::set_level(spdlog::level::err);
  for (const std::string& workload : workloads) {
    if (const tessdb::Status status = measure_workload(workload, options); !status.is_ok()) {
      fmt::print(stderr, "{}: {}\n", workload, to_string(status));
      return 1;
    }
  }
  return 0;
}

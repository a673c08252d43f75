#include "engine/transaction/maintenance/key_sampler.h"

#include <fmt/format.h>

namespace tessdb {
namespace {

constexpr std::size_t kReportedCount = 5;

// Returns a text such as "subscriber(262010000000001)".
std::string format_key(const BoundProgram& program, const CompiledOperation& operation) {
  constexpr std::size_t kMaxSize = 100;
  const std::size_t value_count =
      operation.unique_key != nullptr
          ? operation.key.size()
          : std::min(operation.key.size(), operation.table->partition_key_length);
  Evaluator evaluator;
  evaluator.reset(&program.get_program().expressions, program.get_parameters());
  std::vector<std::string> values;
  for (std::size_t index = 0; index < value_count; ++index) {
    values.push_back(
        to_string(evaluator.evaluate_expression(operation.key[index])).substr(0, kMaxSize));
  }
  return fmt::format("{}({})", operation.table->schema.name, fmt::join(values, ", "));
}

}  // namespace

void KeySampler::record_sample(const BoundProgram& program) {
  if (program.get_routes().empty() || !program.get_program().operations.front().has_table()) {
    return;
  }
  const CompiledOperation& operation = program.get_program().operations.front();
  ++table_counts_[operation.table->schema.name];
  const OperationRoute& route = program.get_routes().front();
  if (route.is_known && !route.is_reference) {
    KeySample& key = keys_[route.key_hash];
    if (++key.count == 2) {
      key.name = format_key(program, operation);
    }
  }
}

LoadReport KeySampler::take_report(Duration elapsed) {
  std::map<std::string, double> key_counts;
  for (const auto& [hash, key] : std::exchange(keys_, {})) {
    if (!key.name.empty()) {
      key_counts[key.name] += key.count;
    }
  }
  LoadReport report{
      .tables = select_highest_rates(std::exchange(table_counts_, {}), kReportedCount),
      .keys = select_highest_rates(key_counts, kReportedCount)};
  for (std::vector<NamedRate>* rates : {&report.tables, &report.keys}) {
    for (NamedRate& rate : *rates) {
      rate.request_rate *= kSampleInterval / (elapsed / 1.0s);
    }
  }
  return report;
}

}  // namespace tessdb

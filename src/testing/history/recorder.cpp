#include "testing/history/recorder.h"

#include <fstream>
#include <random>
#include <sstream>

#include "common/errors.h"
#include "testing/history/history_file.h"
#include "testing/history/workload_schema.h"

namespace tessdb::history {
namespace {

using std::chrono::steady_clock;

// Returns a clock of Unix time that ignores later steps of the system clock.
std::function<Timestamp()> create_clock() {
  // A preemption between the two readings can only enlarge a sample.
  Duration offset = Duration::max();
  for (int sample = 0; sample < 100; ++sample) {
    const Duration steady_time = steady_clock::now().time_since_epoch();
    offset = std::min(offset, std::chrono::system_clock::now().time_since_epoch() - steady_time);
  }
  return [offset] { return (steady_clock::now().time_since_epoch() + offset).count(); };
}

void poll_until(Client& client, const std::function<bool()>& condition) {
  while (!condition()) {
    client.poll(10ms);
  }
}

}  // namespace

Status set_up_tables(Client& client, Key key_count) {
  std::optional<Status> result;
  create_workload_tables(client, key_count, [&](Status status) { result = std::move(status); });
  poll_until(client, [&] { return result.has_value(); });
  return *result;
}

Status record_history(Client& client, const RecordOptions& options,
                      const std::function<bool()>& is_interrupted) {
  std::ofstream output(options.output_file);
  RecordingClient recording_client(
      client, options.client_number, create_clock(),
      [&](const Operation& operation) { output << to_string(operation) << std::endl; });
  Workload workload(recording_client, options.workload, std::random_device{}());
  const auto interval = std::chrono::duration_cast<Duration>(1.0s / options.rate);
  TimePoint next_start_time = steady_clock::now();
  const TimePoint end_time = next_start_time + options.duration;
  for (TimePoint now = next_start_time; now < end_time && output && !is_interrupted();
       now = steady_clock::now()) {
    if (workload.get_unfinished_count() >= options.concurrency) {
      client.poll(10ms);
    } else if (now < next_start_time) {
      client.poll(next_start_time - now);
    } else {
      workload.start_random_operation();
      next_start_time = std::max(next_start_time, now - 10ms) + interval;
    }
  }
  poll_until(client, [&] { return workload.get_unfinished_count() == 0; });
  return output ? Status()
                : make_error(ErrorCode::kIoError, "cannot write {}", options.output_file);
}

Result<History> load_history(Client& client, const ViewNumberReader& read_view_number,
                             const std::vector<std::string>& files, Key key_count) {
  History history;
  for (const std::string& file : files) {
    std::ifstream input(file);
    if (!input) {
      return make_error(ErrorCode::kNotFound, "cannot read {}", file);
    }
    Result<std::vector<Operation>> operations = read_operations(input);
    if (!operations.is_ok()) {
      return make_error(operations.get_code(), "{}: {}", file,
                        operations.get_status().get_message());
    }
    std::move(operations->begin(), operations->end(), std::back_inserter(history.operations));
  }
  RecordingClient recording_client(client, 0, create_clock(), [&](const Operation& operation) {
    history.operations.push_back(operation);
  });
  const auto wait_until = [&](const auto& condition) { poll_until(client, condition); };
  TESSDB_RETURN_IF_ERROR(
      collect_final_state(recording_client, wait_until, read_view_number, key_count, history));
  return history;
}

Result<Split> parse_split(const std::string& text) {
  std::istringstream input(text + ":");
  Split split;
  bool is_valid =
      (input >> split.start_time).get() == ':' && (input >> split.end_time).get() == ':';
  for (std::set<std::int64_t>& clients : split.clients) {
    int separator = ',';
    for (std::int64_t client = 0; separator == ',' && input >> client; separator = input.get()) {
      clients.insert(client);
    }
    is_valid = is_valid && separator == ':';
  }
  if (!is_valid || input.peek() != EOF) {
    return make_error(ErrorCode::kInvalidArgument,
                      "split is \"{}\"; expected START_NS:END_NS:CLIENTS:CLIENTS", text);
  }
  return split;
}

}  // namespace tessdb::history

#include "testing/sim/seed_range.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>

#include "common/errors.h"

namespace tessdb::sim {
namespace {

// The descriptors are files in memory.
struct Child {
  std::uint64_t seed = 0;
  int result_descriptor = memfd_create("result", 0);
  int error_descriptor = memfd_create("stderr", 0);
};

[[noreturn]] void run_child(const Child& child, std::chrono::seconds cpu_limit,
                            const std::function<RunResult(std::uint64_t)>& run) {
  const auto seconds = static_cast<rlim_t>(cpu_limit.count());
  const rlimit time_limit{seconds, seconds + 1};
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CPU, &time_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
  dup2(child.error_descriptor, STDERR_FILENO);
  const std::string result = encode_to_string(run(child.seed));
  const ssize_t written = write(child.result_descriptor, result.data(), result.size());
  std::exit(written == std::ssize(result) ? 0 : 1);
}

std::string read_and_close(int descriptor) {
  std::string content(lseek(descriptor, 0, SEEK_END), '\0');
  content.resize(std::max<ssize_t>(0, pread(descriptor, content.data(), content.size(), 0)));
  close(descriptor);
  return content;
}

RunResult collect_result(const Child& child, int wait_status) {
  const std::optional<RunResult> result =
      decode<RunResult>(read_and_close(child.result_descriptor));
  const std::string error_output = read_and_close(child.error_descriptor);
  if (result && wait_status == 0) {
    return *result;
  }
  const std::string cause = WIFSIGNALED(wait_status)
                                ? strsignal(WTERMSIG(wait_status))
                                : fmt::format("exit code {}", WEXITSTATUS(wait_status));
  return {Status(ErrorCode::kAborted, error_output + cause), {}};
}

}  // namespace

RangeSummary run_seed_range(
    const SeedRange& range, const std::function<RunResult(std::uint64_t)>& run,
    const std::function<void(std::uint64_t, const std::string&)>& report_failure) {
  RangeSummary summary;
  std::map<pid_t, Child> children;
  while (true) {
    while (children.size() < range.job_count && summary.seed_count < range.seed_count &&
           summary.failure_count < range.max_failure_count) {
      const Child child{range.first_seed + summary.seed_count++};
      std::fflush(nullptr);
      const pid_t pid = child.result_descriptor < 0 || child.error_descriptor < 0 ? -1 : fork();
      TESSDB_CHECK(pid >= 0, "cannot start a child process: {}", std::strerror(errno));
      if (pid == 0) {
        run_child(child, range.cpu_limit, run);
      }
      children.emplace(pid, child);
    }
    if (children.empty()) {
      return summary;
    }
    int wait_status = 0;
    const auto entry = children.extract(wait(&wait_status));
    if (entry.empty()) {
      continue;
    }
    const RunResult result = collect_result(entry.mapped(), wait_status);
    for (const auto& [name, value] : result.counters) {
      summary.counters[name].total += value;
      summary.counters[name].seed_count += value != 0;
    }
    if (!result.status.is_ok()) {
      ++summary.failure_count;
      report_failure(entry.mapped().seed, result.status.get_message());
    }
  }
}

}  // namespace tessdb::sim

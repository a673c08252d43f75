#include "server/process_restart.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "common/cpu_affinity.h"
#include "common/errors.h"
#include "server/logging.h"

namespace tessdb {

void restart_process(std::span<const int> cpus) {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    arguments.push_back(argument);
  }
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    pointers.push_back(argument.data());
  }
  pointers.push_back(nullptr);
  spdlog::info("restarting");
  wait_until_logged();
  set_allowed_cpus(cpus);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  // The path keeps the name of the process. The link also works after the file was replaced.
  std::error_code error;
  execv(std::filesystem::read_symlink("/proc/self/exe", error).c_str(), pointers.data());
  execv("/proc/self/exe", pointers.data());
  spdlog::error("stopped: {}", make_system_error("execute", "/proc/self/exe"));
  exit_after_logging(EXIT_FAILURE);
}

}  // namespace tessdb

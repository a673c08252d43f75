#include "cli/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>

#include "common/file_descriptor.h"

namespace tessdb {

Result<pid_t> spawn_daemon(std::vector<std::string> arguments, const std::string& log_path) {
  std::string program = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<char*> argument_pointers = {program.data()};
  for (std::string& argument : arguments) {
    argument_pointers.push_back(argument.data());
  }
  argument_pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, program.c_str(), &actions, &attributes, argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_error(ErrorCode::kIoError, "cannot run {} with the log {}: {}", program, log_path,
                      std::generic_category().message(error_number));
  }
  return pid;
}

bool is_child_running(pid_t pid) {
  siginfo_t exit_event{};
  return waitid(P_PID, pid, &exit_event, WEXITED | WNOHANG | WNOWAIT) == 0 &&
         exit_event.si_pid == 0;
}

bool is_data_directory_locked(const std::string& path) {
  const FileDescriptor directory = open_directory(path);
  return directory.is_open() && flock(directory.get(), LOCK_SH | LOCK_NB) != 0;
}

}  // namespace tessdb

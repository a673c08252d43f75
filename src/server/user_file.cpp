#include "server/user_file.h"

#include <spdlog/spdlog.h>

#include "security/secret_file.h"

namespace tessdb {

UserFile::UserFile(const std::string& data_directory)
    : path_(data_directory + "/cluster_users"),
      thread_([this](const std::stop_token& stop) { run_writer(stop); }) {}

UserDirectory UserFile::load_directory() {
  const Result<std::string> text = read_secret_file(path_);
  const Result<UserDirectory> directory =
      text.is_ok() ? UserDirectory::parse(*text) : text.get_status();
  if (directory.is_ok()) {
    start_saving(*directory);  // The previous process may not have synced the file's name.
    return *directory;
  }
  if (directory.get_code() != ErrorCode::kNotFound) {
    spdlog::warn("ignoring {}: {}", path_, directory.get_status());
  }
  return {};
}

void UserFile::start_saving(const UserDirectory& directory) {
  const std::lock_guard lock(mutex_);
  text_ = directory.get_text();
  digest_ = directory.get_digest();
  condition_.notify_one();
}

bool UserFile::has_saved(const UserDirectory& directory) const {
  const std::lock_guard lock(mutex_);
  return saved_digest_ == directory.get_digest();
}

void UserFile::run_writer(const std::stop_token& stop) {
  constexpr Duration kRetryDelay = 1s;
  pthread_setname_np(pthread_self(), "user-file");
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop, [this] { return digest_ != saved_digest_; }) &&
         !stop.stop_requested()) {
    const std::string text = text_;
    const std::string digest = digest_;
    lock.unlock();
    const Status status = write_secret_file(path_, text);
    if (!status.is_ok()) {
      spdlog::warn("cannot save the users: {}", status);
      std::this_thread::sleep_for(kRetryDelay);
    }
    lock.lock();
    saved_digest_ = status.is_ok() ? digest : saved_digest_;
  }
}

}  // namespace tessdb

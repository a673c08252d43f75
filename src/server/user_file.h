#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "security/user_directory.h"

namespace tessdb {

// The copy of the cluster's users in a data directory. Its own thread writes it, and retries after
// a disk error. Thread-safe.
class UserFile {
 public:
  explicit UserFile(const std::string& data_directory);

  // Returns an empty directory if the file is missing or damaged. Call before start_saving.
  UserDirectory load_directory();
  void start_saving(const UserDirectory& directory);
  [[nodiscard]] bool has_saved(const UserDirectory& directory) const;

 private:
  void run_writer(const std::stop_token& stop);

  std::string path_;
  mutable std::mutex mutex_;
  std::condition_variable_any condition_;
  std::string text_;
  std::string digest_;  // Of `text_`.
  std::string saved_digest_;
  std::jthread thread_;
};

}  // namespace tessdb

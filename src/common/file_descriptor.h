#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "common/errors.h"

namespace tessdb {

// Owns a POSIX file descriptor. A negative value means none.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) {
      ::close(value_);
    }
  }

  [[nodiscard]] int get() const { return value_; }
  [[nodiscard]] bool is_open() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

inline FileDescriptor open_directory(const std::string& path) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// Returns "cannot ACTION OBJECT: REASON" for errno: kNotFound for ENOENT, and otherwise kIoError.
inline Status make_system_error(std::string_view action, std::string_view object) {
  const int error = errno;
  return make_error(error == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                    "cannot {} {}: {}", action, object, std::generic_category().message(error));
}

}  // namespace tessdb

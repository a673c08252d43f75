#pragma once

#include <sys/epoll.h>

#include <span>
#include <vector>

#include "common/file_descriptor.h"
#include "io/clock.h"

namespace tessdb {

// An epoll instance. Not thread-safe.
class Poller {
 public:
  static Result<Poller> create();

  // Events of `descriptor` carry `token` in data.ptr.
  Status add_descriptor(const FileDescriptor& descriptor, std::uint32_t events, void* token);
  void set_events(const FileDescriptor& descriptor, std::uint32_t events, void* token);
  void remove_descriptor(const FileDescriptor& descriptor);

  // Waits for at most `timeout`, and may return early. The result is valid until the next call.
  std::span<const epoll_event> wait_for_events(Duration timeout);

  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

 private:
  explicit Poller(FileDescriptor epoll);
  int sleep_until_ready(Duration timeout);

  FileDescriptor epoll_;
  std::vector<epoll_event> events_;
  bool was_full_ = false;
  bool has_epoll_pwait2_ = true;
};

}  // namespace tessdb

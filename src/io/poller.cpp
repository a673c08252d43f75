#include "io/poller.h"

#include <poll.h>

namespace tessdb {
namespace {

constexpr std::size_t kInitialEventCount = 64;
constexpr std::size_t kMaxEventCount = 1024;

}  // namespace

Poller::Poller(FileDescriptor epoll) : epoll_(std::move(epoll)), events_(kInitialEventCount) {}

Result<Poller> Poller::create() {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) {
    return make_system_error("create", "an epoll instance");
  }
  return Poller(std::move(epoll));
}

Status Poller::add_descriptor(const FileDescriptor& descriptor, std::uint32_t events, void* token) {
  epoll_event event{events, {token}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) != 0) {
    return make_system_error("register", "a descriptor with epoll");
  }
  return {};
}

void Poller::set_events(const FileDescriptor& descriptor, std::uint32_t events, void* token) {
  epoll_event event{events, {token}};
  TESSDB_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor.get(), &event) == 0);
}

void Poller::remove_descriptor(const FileDescriptor& descriptor) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor.get(), nullptr);
}

std::span<const epoll_event> Poller::wait_for_events(Duration timeout) {
  if (was_full_) {
    events_.resize(std::min(2 * events_.size(), kMaxEventCount));
  }
  int count = timeout > 0ns ? sleep_until_ready(timeout) : -1;
  // SIGCONT interrupts the wait. Input that arrived during the pause must precede the timers.
  if (count < 0) {
    count = std::max(epoll_wait(epoll_.get(), events_.data(), events_.size(), 0), 0);
  }
  was_full_ = count == std::ssize(events_);
  return std::span(events_).first(count);
}

// Returns the number of events, or -1 if they have not been fetched.
int Poller::sleep_until_ready(Duration timeout) {
  const timespec limit{timeout / 1s, (timeout % 1s).count()};
  if (!has_epoll_pwait2_) {  // Linux before 5.11.
    pollfd descriptor{epoll_.get(), POLLIN, 0};
    return ppoll(&descriptor, 1, &limit, nullptr) == 0 ? 0 : -1;
  }
  const int count = epoll_pwait2(epoll_.get(), events_.data(), events_.size(), &limit, nullptr);
  has_epoll_pwait2_ = count >= 0 || errno == EINTR;
  return count;
}

}  // namespace tessdb

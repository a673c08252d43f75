#include "io/socket_batch.h"

#include <liburing.h>

namespace tessdb {
namespace {

constexpr std::size_t kRingCapacity = 64;
constexpr int kSendFlags = MSG_DONTWAIT | MSG_NOSIGNAL;

}  // namespace

void SocketBatch::RingDeleter::operator()(io_uring* ring) const {
  io_uring_queue_exit(ring);
  delete ring;
}

// Fails before Linux 5.19, and where a container or the administrator disables io_uring.
void SocketBatch::create_ring() {
  auto ring = std::make_unique<io_uring>();
  if (io_uring_queue_init(kRingCapacity, ring.get(), IORING_SETUP_COOP_TASKRUN) == 0) {
    ring_.reset(ring.release());
  }
}

void SocketBatch::submit() {
  std::span<const Operation> remaining = operations_;
  if (remaining.size() > 1 && std::exchange(may_create_ring_, false)) {
    create_ring();
  }
  while (remaining.size() > 1 && ring_) {
    remaining = remaining.subspan(
        submit_to_ring(remaining.first(std::min(remaining.size(), kRingCapacity))));
  }
  for (const auto& [socket, source, destination, size, result] : remaining) {
    const ssize_t count = destination != nullptr ? recv(socket, destination, size, MSG_DONTWAIT)
                                                 : send(socket, source, size, kSendFlags);
    *result = count < 0 ? -errno : static_cast<int>(count);
  }
  operations_.clear();
}

std::size_t SocketBatch::submit_to_ring(std::span<const Operation> operations) {
  for (const auto& [socket, source, destination, size, result] : operations) {
    io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
    if (destination != nullptr) {
      io_uring_prep_recv(entry, socket, destination, size, MSG_DONTWAIT);
    } else {
      io_uring_prep_send(entry, socket, source, size, kSendFlags);
    }
    io_uring_sqe_set_data(entry, result);
  }
  // Because of MSG_DONTWAIT, each operation completes during its submission.
  const std::size_t count = std::max(io_uring_submit(ring_.get()), 0);
  for (std::size_t index = 0; index < count; ++index) {
    io_uring_cqe* completion = nullptr;
    while (const int error = io_uring_wait_cqe(ring_.get(), &completion)) {
      TESSDB_CHECK(error == -EINTR, "io_uring_wait_cqe returned {}", error);
    }
    *static_cast<int*>(io_uring_cqe_get_data(completion)) = completion->res;
    io_uring_cqe_seen(ring_.get(), completion);
  }
  if (count < operations.size()) {
    ring_.reset();  // Discards the entries that the kernel did not accept.
  }
  return count;
}

}  // namespace tessdb

#include "io/mailbox.h"

#include <sys/eventfd.h>

namespace tessdb {

Result<std::shared_ptr<Mailbox>> Mailbox::create() {
  FileDescriptor event(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!event.is_open()) {
    return make_system_error("create", "an eventfd");
  }
  return std::make_shared<Mailbox>(std::move(event));
}

void Mailbox::add_batch(Batch batch) {
  constexpr std::size_t kMaxNormalBatchCount = 64;
  const std::lock_guard lock(mutex_);
  // Flow control counts the bytes of a backlog, not the capacity of its reused buffers.
  if (batches_.size() >= kMaxNormalBatchCount && batch.frames.capacity() > 4 * batch.frames.size())
      [[unlikely]] {
    const Buffer frames = std::exchange(batch.frames, {});
    batch.frames.append(frames.get_view());
  }
  batches_.push_back(std::move(batch));
}

void Mailbox::post_batch(Batch batch) {
  add_batch(std::move(batch));
  if (!is_signaled_.exchange(true) && is_receiver_waiting_) {
    eventfd_write(event_.get(), 1);
  }
}

void Mailbox::wake() {
  // Each write is an edge, so the counter is never read. It cannot reach 2^64.
  if (!is_signaled_.exchange(true)) {
    eventfd_write(event_.get(), 1);
  }
}

void Mailbox::take_batches(std::vector<Batch>& batches) {
  // An exchange, unlike a store, acquires the writes of every thread that skipped the system call.
  is_signaled_.exchange(false);
  const std::lock_guard lock(mutex_);
  batches.swap(batches_);
}

}  // namespace tessdb

#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "common/file_descriptor.h"
#include "protocol/actor.h"

namespace tessdb {

// Carries frames and wake-ups to one event loop from any thread of its process. Senders bound what
// they post with their own flow control. Thread-safe.
class Mailbox {
 public:
  struct Batch {
    Lane sender;
    Buffer frames;
  };

  static Result<std::shared_ptr<Mailbox>> create();
  explicit Mailbox(FileDescriptor event) : event_(std::move(event)) {}

  // The receiver gets `batch` at the next wake, at the latest.
  void add_batch(Batch batch);
  void post_batch(Batch batch) {
    add_batch(std::move(batch));
    wake();
  }
  void wake();

  // The receiver polls this descriptor edge-triggered and calls take_batches after each event.
  [[nodiscard]] const FileDescriptor& get_descriptor() const { return event_; }
  // Precondition: `batches` is empty.
  void take_batches(std::vector<Batch>& batches);

 private:
  FileDescriptor event_;
  std::atomic<bool> is_signaled_ = false;
  std::mutex mutex_;
  std::vector<Batch> batches_;
};

using MailboxMap = std::map<Lane, std::shared_ptr<Mailbox>>;

}  // namespace tessdb

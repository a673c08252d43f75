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
    ActorIndex sender;
    Buffer frames;
    FileDescriptor socket;  // If open, an incoming connection that the receiver takes over.
  };

  static Result<std::shared_ptr<Mailbox>> create();
  explicit Mailbox(FileDescriptor event) : event_(std::move(event)) {}

  // The receiver gets `batch` at the next wake, at the latest.
  void add_batch(Batch batch);
  void post_batch(Batch batch);
  void wake();

  // The receiver calls take_batches if this is true.
  [[nodiscard]] bool is_signaled() const { return is_signaled_; }
  // The receiver polls this descriptor edge-triggered.
  [[nodiscard]] const FileDescriptor& get_descriptor() const { return event_; }
  // While the receiver is not waiting, post_batch saves the event's system call. The receiver must
  // check is_signaled after it has set this to true.
  void set_receiver_waiting(bool is_waiting) { is_receiver_waiting_ = is_waiting; }
  // Precondition: `batches` is empty.
  void take_batches(std::vector<Batch>& batches);

 private:
  FileDescriptor event_;
  std::atomic<bool> is_signaled_ = false;
  std::atomic<bool> is_receiver_waiting_ = true;
  std::mutex mutex_;
  std::vector<Batch> batches_;
};

using MailboxMap = std::map<ActorIndex, std::shared_ptr<Mailbox>>;

}  // namespace tessdb

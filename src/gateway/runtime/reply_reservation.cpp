#include "gateway/runtime/reply_reservation.h"

#include <absl/cleanup/cleanup.h>

#include <list>
#include <mutex>

#include "common/buffer.h"
#include "common/errors.h"
#include "gateway/process_memory.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

constexpr std::uint64_t kMaxUnreservedReplyBytes = kMiB;
// Before it arrives: the receive buffer and the session's copy. Afterwards: that copy and the
// expected result of a step.
constexpr std::uint64_t kReplyCopyCount = 2;
constexpr std::uint64_t kMinMeasuredReplyBytes = 256 * kKiB;
// A refused reply enlarges the receive buffer of its connection for up to this long.
constexpr Duration kBufferRetentionTime = 4s;

std::atomic<std::uint64_t> reserved_reply_bytes = 0;
std::atomic<TimePoint> last_refusal_time{};
std::atomic<std::size_t> reservation_waiter_count = 0;
std::mutex reservation_mutex;
std::list<SessionTask*> reservation_waiters;

bool try_reserve_bytes(std::uint64_t byte_count, std::uint64_t limit) {
  for (std::uint64_t reserved = reserved_reply_bytes; reserved + byte_count <= limit;) {
    if (reserved_reply_bytes.compare_exchange_weak(reserved, reserved + byte_count)) {
      return true;
    }
  }
  return false;
}

// Precondition: reservation_mutex is locked.
void wake_first_waiter() {
  if (!reservation_waiters.empty()) {
    reservation_waiters.front()->wake_from_any_thread();
  }
}

// One request at a time continues without free memory, because most replies are small.
bool try_reserve_as_first_waiter(std::uint64_t byte_count, bool is_refusable) {
  if (try_reserve_bytes(byte_count, get_free_memory())) {
    return true;
  }
  if (!is_refusable && reserved_reply_bytes == 0) {
    check_free_memory(byte_count);
  }
  const bool waits_for_buffers =
      is_memory_exhausted() && read_clock() < last_refusal_time.load() + kBufferRetentionTime;
  return !waits_for_buffers && try_reserve_bytes(byte_count, byte_count);
}

void wait_for_reservation(std::uint64_t byte_count, bool is_refusable, SessionTask& task) {
  std::unique_lock guard(reservation_mutex);
  const auto position = reservation_waiters.insert(reservation_waiters.end(), &task);
  ++reservation_waiter_count;
  const absl::Cleanup leave_queue = [&] {
    reservation_waiters.erase(position);
    --reservation_waiter_count;
    wake_first_waiter();
  };
  while (true) {
    const bool is_first = position == reservation_waiters.begin();
    if (is_first && try_reserve_as_first_waiter(byte_count, is_refusable)) {
      return;
    }
    task.check_interrupts();
    guard.unlock();
    // Memory also becomes free without the end of a reservation.
    task.wait_interruptibly(is_first ? read_clock() + 1ms : kNever);
    guard.lock();
  }
}

}  // namespace

ReplyReservation::ReplyReservation(std::uint64_t max_reply_bytes, bool is_refusable,
                                   SessionTask& task) {
  if (max_reply_bytes <= kMaxUnreservedReplyBytes) {
    return;
  }
  byte_count_ = kReplyCopyCount * max_reply_bytes;
  if (reservation_waiter_count > 0 || !try_reserve_bytes(byte_count_, get_free_memory())) {
    wait_for_reservation(byte_count_, is_refusable, task);
  }
}

ReplyReservation::~ReplyReservation() {
  if (byte_count_ == 0) {
    return;
  }
  reserved_reply_bytes -= byte_count_;
  if (reservation_waiter_count > 0) {
    const std::lock_guard guard(reservation_mutex);
    wake_first_waiter();
  }
}

bool can_reserve_reply(std::uint64_t max_reply_bytes) {
  return max_reply_bytes <= kMaxUnreservedReplyBytes ||
         kReplyCopyCount * max_reply_bytes <= get_free_memory();
}

Status check_reply_memory(const TransactionResult& reply) {
  std::uint64_t byte_count = 0;
  for (std::size_t index = 0; index < reply.size(); ++index) {
    const OperationResult& result = reply[index];
    byte_count += kReplyCopyCount * result.get_fingerprint().data.size() +
                  result.get_row_count() * result.get_value_count() * sizeof(ValueView);
  }
  if (byte_count >= kMinMeasuredReplyBytes) {
    update_free_memory();
  }
  if (has_free_memory(byte_count)) {
    return {};
  }
  if (byte_count > kReplyCopyCount * kMaxUnreservedReplyBytes) {
    last_refusal_time = read_clock();
  }
  return make_error(ErrorCode::kOutOfMemory,
                    "the result needs {} bytes; the gateway's memory limit allows {} now",
                    byte_count, get_free_memory());
}

}  // namespace tessdb::gateway

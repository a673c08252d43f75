#pragma once

// Bounds the memory of the cluster's replies. The size of a reply is unknown until it has arrived,
// so a request first reserves the largest possible one. Thread-safe.

#include "gateway/runtime/session_task.h"
#include "tessdb/transaction.h"

namespace tessdb::gateway {

// Exists while its request is in flight.
class ReplyReservation {
 public:
  // Waits in arrival order until `max_reply_bytes` fit into the free memory beside the other
  // reservations. If there are none and it does not fit, it throws 53200 unless `is_refusable`,
  // which promises a call of check_reply_memory.
  ReplyReservation(std::uint64_t max_reply_bytes, bool is_refusable, SessionTask& task);
  ReplyReservation(const ReplyReservation&) = delete;
  ~ReplyReservation();

 private:
  std::uint64_t byte_count_ = 0;
};

// Returns true if the free memory suffices for a reservation that is not refusable.
bool can_reserve_reply(std::uint64_t max_reply_bytes);
// Returns kOutOfMemory unless a session may keep `reply`, which is still in the receive buffer.
Status check_reply_memory(const TransactionResult& reply);

}  // namespace tessdb::gateway

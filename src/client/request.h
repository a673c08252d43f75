#pragma once

#include "client/router.h"
#include "common/prefetch.h"
#include "protocol/client_messages.h"

namespace tessdb {

using TargetPartition = std::optional<PartitionId>;
// For a request that every partition can answer.
inline constexpr TargetPartition kAnyPartition;

// The share of a partition's limits up to which a request is accepted.
enum class Admission : std::uint8_t {
  kHalfLimit,
  kFullLimit,
  kUnlimited,
  kWithoutRetry,  // Unlimited, and an overloaded server is not retried.
  kUrgent,        // Unlimited, and sent through a full window, because other requests wait for it.
};

struct RequestTarget {
  TargetPartition partition;
  TimePoint deadline{};
  Admission admission = Admission::kFullLimit;
  std::size_t size = 0;  // Counts toward ClientOptions::max_pending_bytes_per_partition.
  bool is_write = false;
};

// What the Dispatcher sends. Each submission ends with exactly one call of a handle_ method, which
// may destroy the request or submit it again.
class Request {
 public:
  Request() = default;
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;
  virtual ~Request() = default;

  // Called before each append_frames. Unlike that, it may send other frames. Returns the batch for
  // which the reply to this send must pass the ReplyGate, or 0.
  virtual std::uint64_t prepare_send(PartitionId /*partition*/) { return 0; }
  virtual void append_frames(Buffer& output, const RequestHeader& header, WorkerLink& link) = 0;

  // Receives any answer other than a Refusal. Only its request ID has been validated.
  virtual void handle_reply(const Message& message) = 0;
  // Receives a refusal that resending the same frames would not overcome.
  virtual void handle_refusal(const Refusal& refusal) { handle_failure(refusal.status); }
  virtual void handle_failure(Status status) = 0;
  // Ends Dispatcher::hold, on behalf of the CatalogCache.
  virtual void handle_catalog_refresh() {}

  // With many pending requests, each step of each request would otherwise wait for main memory.
  void prefetch() const { prefetch_memory(this, kPrefetchedSize); }
  static constexpr std::size_t kPrefetchedSize = 384;
  static constexpr std::size_t kPrefetchDistance = 4;  // In requests.

  RequestTarget target;
  // A send of this write may have executed, or may still execute. The dispatcher sets it.
  bool has_open_send = false;
};

Status make_malformed_reply_error(const Message& message);

}  // namespace tessdb

#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

#include "common/buffer.h"
#include "common/time.h"

namespace tessdb {

// The [transaction] table of the configuration file. Limits other than `memory_limit_bytes` apply
// to each partition.
struct TransactionSettings {
  std::size_t memory_limit_bytes = 0;
  Duration outcome_retention = 24h;
  Duration result_retention = 60s;
  std::size_t retained_result_bytes = 128 * kMiB;
  std::uint32_t max_session_count = 1'000'000;

  std::uint32_t max_batch_requests = 8192;
  std::uint32_t max_running_transactions = 8192;
  std::size_t running_transaction_bytes = 64 * kMiB;
  std::size_t pending_reply_bytes = 32 * kMiB;
  std::uint32_t max_lock_waiters = 4096;

  std::uint32_t deferred_commit_threshold = 8;
  Duration retry_backoff = 200us;
  Duration stall_timeout = 10ms;
  Duration target_queue_delay = 40ms;
  std::uint32_t min_admitted_steps = 256;

  std::uint32_t max_scan_count = 16;
  std::size_t scan_page_bytes = 128 * kKiB;
  std::size_t scan_bytes_per_second = 64 * kMiB;
  std::size_t scan_memory_bytes = 256 * kMiB;
  Duration scan_idle_timeout = 60s;

  Duration row_expiry_interval = 250ms;

  // Calls visit(key, field, description) for each setting.
  template <typename Visitor>
  void visit_fields(Visitor&& visit) {
    visit("memory_limit_bytes", memory_limit_bytes,
          "Data of one node above which growing writes abort; 0 derives it from the host's or "
          "control group's memory");
    visit("outcome_retention", outcome_retention,
          "Time from the opening of a session for which its outcomes can be queried");
    visit("result_retention", result_retention,
          "Time for which unacknowledged results are kept for a resent transaction");
    visit("retained_result_bytes", retained_result_bytes,
          "Unacknowledged results kept by a partition; one session may use a quarter");
    visit("max_session_count", max_session_count,
          "Client sessions for which a partition retains unacknowledged results");
    visit("max_batch_requests", max_batch_requests,
          "Requests queued for a partition; low priority is refused at half of each queue limit");
    visit("max_running_transactions", max_running_transactions,
          "Transactions of one home that wait for locks or votes");
    visit("running_transaction_bytes", running_transaction_bytes,
          "Total request size of those transactions");
    visit("pending_reply_bytes", pending_reply_bytes,
          "Replies of a partition that wait for replication or durability");
    visit("max_lock_waiters", max_lock_waiters,
          "Transactions that wait for one key; 1/64 as many may wait to prepare it");
    visit("deferred_commit_threshold", deferred_commit_threshold,
          "Unacknowledged decisions of a home from which a commit waits to share a packet");
    visit("retry_backoff", retry_backoff,
          "First delay before a transaction that lost a lock conflict runs again");
    visit("stall_timeout", stall_timeout,
          "Wait for a vote after which an attempt that blocks others releases its locks");
    visit("target_queue_delay", target_queue_delay,
          "Backlog of a worker above which new transactions that need it wait at their homes");
    visit(
        "min_admitted_steps", min_admitted_steps,
        "Steps and handoffs that all workers together may send to one worker beyond that backlog");
    visit("max_scan_count", max_scan_count, "Open snapshot scans of a partition");
    visit("scan_page_bytes", scan_page_bytes, "Rows examined for one page of a scan or digest");
    visit("scan_bytes_per_second", scan_bytes_per_second, "Rate limit of all scans of a partition");
    visit("scan_memory_bytes", scan_memory_bytes,
          "Before-images of one table in one partition above which its scan fails");
    visit("scan_idle_timeout", scan_idle_timeout, "Time without a request after which a scan ends");
    visit("row_expiry_interval", row_expiry_interval, "Time between searches for expired rows");
  }
};

}  // namespace tessdb

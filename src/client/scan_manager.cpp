#include "client/scan_manager.h"

#include <deque>

#include "client/program_call.h"
#include "common/errors.h"
#include "engine/program/compiled_program.h"
#include "protocol/version.h"

namespace tessdb {
namespace {

constexpr Duration kCursorCheckInterval = 100ms;
constexpr Duration kMaxSlotRetryDelay = 20ms;
constexpr Duration kScanExtensionInterval = 250ms;
// For each attempt. The first ones delay no transaction for long, and the last ones suffice for
// slow workers.
constexpr std::array<std::uint32_t, 5> kFenceTimeoutMilliseconds = {15, 25, 100, 400, 1000};

struct EncodedQuery {
  std::string program;
  std::string parameters;
  std::vector<ColumnSchema> expected_columns;
  bool is_reference = false;
};

Status check_expected_columns(const std::vector<ColumnSchema>& expected, const TableSchema& table) {
  const auto is_same_column = [](const ColumnSchema& left, const ColumnSchema& right) {
    return left.name == right.name && left.get_type() == right.get_type();
  };
  if (const auto column = std::ranges::mismatch(expected, table.columns, is_same_column).in1;
      column != expected.end()) {
    return make_error(ErrorCode::kSchemaChanged,
                      "table '{}' was replaced by one without the expected column '{}'", table.name,
                      column->name);
  }
  return {};
}

Result<ScanPage> parse_page(const Result<ResumableScanPageReply>& reply,
                            const std::vector<std::size_t>& query_indexes) {
  TESSDB_RETURN_IF_ERROR(reply.get_status());
  TESSDB_RETURN_IF_ERROR(reply->status);
  auto storage = std::make_shared<const std::string>(reply->rows.bytes);
  ResultSet results;
  TESSDB_RETURN_IF_ERROR(results.parse(*storage));
  if (results.size() != 1 || reply->target_index >= query_indexes.size()) {
    return make_error(ErrorCode::kCorruption, "a scan page has {} results and target index {}",
                      results.size(), reply->target_index);
  }
  return ScanPage{query_indexes[reply->target_index], results[0], reply->is_last, storage};
}

}  // namespace

struct ScanManager::PageRequest {
  PartitionId partition;
  std::uint32_t page_index = 0;
  std::string token{};
  TimePoint deadline = kNever;  // Set by its first submission.
};

struct ScanManager::Scan {
  struct BufferedPage {
    ScanPage page;  // `is_last` refers to the partition.
    PageRequest next_request;
    Route route;  // Of the last message for that partition.
  };

  [[nodiscard]] std::vector<std::size_t> list_query_indexes(PartitionId partition) const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < queries.size(); ++index) {
      if (!queries[index].is_reference || partition == kReferencePartition) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  std::vector<EncodedQuery> queries;
  ScanId id = 0;
  Epoch epoch;
  Status error;
  bool is_resumable = false;

  std::uint64_t arrival_number = 0;
  bool is_opening = false;
  TimePoint open_deadline;
  std::uint32_t open_attempt_count = 0;
  std::size_t unanswered_open_count = 0;
  bool needs_reopening = false;
  std::size_t abort_count = 0;
  std::size_t missing_first_page_count = 0;
  TimePoint next_extension_time;
  ResultCallback<ScanCursor> open_callback;

  std::weak_ptr<const ScanId> cursor;
  std::size_t unfinished_partition_count = 0;
  std::deque<BufferedPage> pages;
  std::vector<PageRequest> delayed_requests;  // The next poll repeats them.
  Duration page_timeout{};
  ResultCallback<ScanPage> page_callback;
};

void ScanManager::open_scan(const std::vector<ScanQuery>& queries,
                            ResultCallback<ScanCursor> callback) {
  const auto scan = std::make_shared<Scan>();
  for (const ScanQuery& query : queries) {
    Buffer parameters;
    append_parameters(parameters, query.parameters);
    scan->queries.push_back({encode_to_string(query.program), std::string(parameters.get_view()),
                             query.expected_columns});
  }
  scan->open_deadline = context_.compute_deadline();
  scan->page_timeout = scan->open_deadline - context_.now;
  scan->open_callback = std::move(callback);
  next_poll_time_ = context_.now;  // Abandoned scans count toward the servers' limit.
  scan->arrival_number = ++arrival_count_;
  if (waiting_scans_.empty() || context_.is_closing()) {
    fetch_catalog_and_open(scan);
  } else {
    waiting_scans_.emplace(scan->arrival_number, scan);
  }
}

// The catalog's reply also supplies a recent epoch.
void ScanManager::fetch_catalog_and_open(const ScanPointer& scan) {
  scan->is_opening = true;
  catalog_.fetch_catalog(kAnyPartition, [this, scan](const Status& fetch_status) {
    Status status = fetch_status.is_ok() ? compile_queries(*scan) : fetch_status;
    status.is_ok() ? open_partitions(scan) : report_opening(scan, std::move(status));
  });
}

Status ScanManager::compile_queries(Scan& scan) const {
  std::size_t total_size = 0;
  for (EncodedQuery& query : scan.queries) {
    TESSDB_ASSIGN_OR_RETURN(program, catalog_.compile_program(query.program));
    if (!program->is_scan) {
      return {ErrorCode::kInvalidArgument, "a query's program is not from Program::scan"};
    }
    const TableSchema& table = program->operations.front().table->schema;
    TESSDB_RETURN_IF_ERROR(check_expected_columns(query.expected_columns, table));
    query.is_reference = table.is_reference;
    total_size += query.program.size() + query.parameters.size();
  }
  if (scan.queries.empty()) {
    return {ErrorCode::kInvalidArgument, "the scan has no query"};
  }
  constexpr std::size_t kMaxTotalSize = kMaxClientPayloadSize / 2;
  if (total_size > kMaxTotalSize) {
    return make_error(ErrorCode::kLimitExceeded, "the queries have {} bytes; expected at most {}",
                      total_size, kMaxTotalSize);
  }
  return {};
}

void ScanManager::open_partitions(const ScanPointer& scan) {
  // Each attempt has its own ID, so that a delayed request of an earlier one cannot replace it.
  scan->id = context_.random();
  scan->epoch = context_.latest_epoch;
  scan->epoch.number += ++scan->open_attempt_count;
  scan->needs_reopening = false;
  scan->is_resumable = views_.get_view().value().active_version >= kVersion6;
  scan->unanswered_open_count = router_.get_partition_count();
  for (PartitionId partition; partition.value < router_.get_partition_count(); ++partition.value) {
    OpenScanRequest request{{}, scan->id, scan->epoch, catalog_.get_catalog().get_version()};
    request.fence_timeout_milliseconds = kFenceTimeoutMilliseconds[scan->abort_count];
    for (const std::size_t index : scan->list_query_indexes(partition)) {
      request.targets.push_back({scan->queries[index].program, scan->queries[index].parameters});
    }
    if (request.targets.empty()) {
      // It is opened only to prove that this partition has not committed beyond the epoch.
      request.targets.push_back({scan->queries[0].program, scan->queries[0].parameters});
    }
    dispatcher_.submit_query<OpenScanReply>(
        {partition, scan->open_deadline, Admission::kWithoutRetry}, std::move(request),
        [this, scan](const Result<OpenScanReply>& reply) { handle_open_reply(scan, reply); });
  }
}

void ScanManager::handle_open_reply(const ScanPointer& scan, const Result<OpenScanReply>& reply) {
  if (reply.is_ok()) {
    context_.observe_epoch(reply->partition_epoch);
    scan->needs_reopening |= !reply->is_open;
  } else if (reply.get_code() == ErrorCode::kSchemaChanged) {
    scan->needs_reopening = true;
    catalog_.delay_schema_changes(context_.now - (scan->open_deadline - scan->page_timeout));
  } else if (scan->error.is_ok() || reply.get_code() != ErrorCode::kOverloaded) {
    scan->error = reply.get_status();
  }
  if (--scan->unanswered_open_count > 0) {
    return;
  }
  if (scan->error.is_ok() && !scan->needs_reopening) {
    return request_first_pages(scan);
  }
  close_scan(*scan);
  if (scan->error.get_code() == ErrorCode::kOverloaded) {
    return wait_for_slots(scan);
  }
  scan->error.is_ok() ? fetch_catalog_and_open(scan) : report_opening(scan, scan->error);
}

// The random delay separates clients that each got a part of the last slots.
void ScanManager::wait_for_slots(const ScanPointer& scan) {
  scan->error = {};
  scan->is_opening = false;
  scan->open_attempt_count = 0;
  waiting_scans_.emplace(scan->arrival_number, scan);
  next_admission_time_ = context_.now + Duration(context_.random() % kMaxSlotRetryDelay.count());
}

TimePoint ScanManager::poll_waiting_scans() {
  while (!waiting_scans_.empty() && !waiting_scans_.begin()->second->is_opening) {
    const ScanPointer scan = waiting_scans_.begin()->second;
    if (context_.is_closing()) {
      report_opening(scan, context_.closing_error);
    } else if (context_.now + kMaxSlotRetryDelay >= scan->open_deadline) {
      report_opening(scan, Status(ErrorCode::kOverloaded,
                                  "a partition had max_scan_count open scans until the timeout"));
    } else if (context_.now < next_admission_time_) {
      return next_admission_time_;
    } else {
      fetch_catalog_and_open(scan);
    }
  }
  return kNever;
}

void ScanManager::report_opening(const ScanPointer& scan, Result<ScanCursor> result) {
  waiting_scans_.erase(scan->arrival_number);
  std::exchange(scan->open_callback, nullptr)(std::move(result));
}

// The scan gets its cursor only with these pages, so until then it can start again in another
// epoch.
void ScanManager::request_first_pages(const ScanPointer& scan) {
  waiting_scans_.erase(scan->arrival_number);
  scan->pages.clear();
  scan->unfinished_partition_count = 0;
  scan->missing_first_page_count = 1;  // A request can fail before the next one is made.
  for (PartitionId partition; partition.value < router_.get_partition_count(); ++partition.value) {
    if (scan->list_query_indexes(partition).empty()) {
      close_partition(*scan, partition);
    } else {
      ++scan->unfinished_partition_count;
      ++scan->missing_first_page_count;
      request_page(scan, {partition});
    }
  }
  if (--scan->missing_first_page_count == 0) {
    finish_opening(scan);
  }
}

void ScanManager::finish_opening(const ScanPointer& scan) {
  if (scan->error.get_code() == ErrorCode::kAborted && context_.now < scan->open_deadline &&
      ++scan->abort_count < kFenceTimeoutMilliseconds.size()) {
    close_scan(*scan);
    scan->error = {};
    return fetch_catalog_and_open(scan);
  }
  ScanCursor cursor;
  cursor.scan_id_ = std::make_shared<const ScanId>(scan->id);
  cursor.epoch_ = scan->epoch;
  scan->cursor = cursor.scan_id_;
  open_scans_.emplace(scan->id, scan);
  next_poll_time_ = std::min(next_poll_time_, context_.now + kCursorCheckInterval);
  report_opening(scan, std::move(cursor));
}

void ScanManager::request_page(const ScanPointer& scan, PageRequest request) {
  if (request.deadline == kNever) {
    request.deadline = context_.compute_deadline(scan->page_timeout);
  }
  const RequestTarget target{request.partition, request.deadline, Admission::kUnlimited};
  if (scan->is_resumable) {
    return dispatcher_.submit_query<ResumableScanPageReply>(
        target, ResumableScanPageRequest{{}, scan->id, request.page_index, request.token},
        [this, scan, request](const Result<ResumableScanPageReply>& reply) {
          handle_page_reply(scan, request, reply);
        });
  }
  dispatcher_.submit_query<ScanPageReply>(
      target, ScanPageRequest{{}, scan->id, request.page_index},
      [this, scan, request](const Result<ScanPageReply>& reply) {
        if (!reply.is_ok()) {
          return handle_page_reply(scan, request, reply.get_status());
        }
        handle_page_reply(scan, request,
                          ResumableScanPageReply{.status = reply->status,
                                                 .is_last = reply->is_last,
                                                 .target_index = reply->target_index,
                                                 .rows = reply->rows});
      });
}

void ScanManager::handle_page_reply(const ScanPointer& scan, PageRequest request,
                                    const Result<ResumableScanPageReply>& reply) {
  // A group that is offline or unreachable for a moment keeps the scan.
  const bool is_retryable = reply.is_ok()
                                ? reply->is_retryable
                                : scan->is_resumable && reply.get_code() == ErrorCode::kUnavailable;
  if (is_retryable && request.page_index > 0 && !context_.is_closing() &&
      context_.now + 2 * kCursorCheckInterval < request.deadline) {
    scan->delayed_requests.push_back(std::move(request));
    return;
  }
  const bool is_first_page = request.page_index == 0;
  if (Result<ScanPage> page = parse_page(reply, scan->list_query_indexes(request.partition));
      page.is_ok()) {
    // A later write may depend on these rows, so it must not get an earlier epoch.
    context_.last_seen_epoch = std::max(context_.last_seen_epoch, scan->epoch);
    if (page->is_last && scan->is_resumable) {
      close_partition(*scan, request.partition);
    }
    scan->pages.push_back({std::move(*page),
                           {request.partition, request.page_index + 1, reply->token},
                           router_.get_route(request.partition)});
  } else if (scan->error.is_ok()) {
    scan->error = page.get_status();
  }
  is_first_page && --scan->missing_first_page_count == 0 ? finish_opening(scan)
                                                         : deliver_page(scan);
}

void ScanManager::read_page(const ScanCursor& cursor, ResultCallback<ScanPage> callback) {
  const auto entry = cursor.scan_id_ ? open_scans_.find(*cursor.scan_id_) : open_scans_.end();
  if (entry == open_scans_.end()) {
    return callback(Status(ErrorCode::kFailedPrecondition, "the scan is not open"));
  }
  const ScanPointer scan = entry->second;
  if (scan->page_callback) {
    return callback(Status(ErrorCode::kFailedPrecondition, "the scan has an unfinished read"));
  }
  scan->page_callback = std::move(callback);
  deliver_page(scan);
}

void ScanManager::deliver_page(const ScanPointer& scan) {
  if (!scan->page_callback || (scan->error.is_ok() && scan->pages.empty())) {
    return;
  }
  const ResultCallback<ScanPage> callback = std::exchange(scan->page_callback, nullptr);
  if (!scan->error.is_ok()) {
    close_scan(*scan);
    return callback(scan->error);
  }
  Scan::BufferedPage buffered = std::move(scan->pages.front());
  scan->pages.pop_front();
  if (context_.now >= scan->next_extension_time) {
    scan->next_extension_time = context_.now + kScanExtensionInterval;
    for (const Scan::BufferedPage& waiting : scan->pages) {
      if (!waiting.page.is_last) {
        extend_partition(*scan, waiting.next_request.partition);
      }
    }
  }
  if (!buffered.page.is_last) {
    request_page(scan, std::move(buffered.next_request));
  } else if (--scan->unfinished_partition_count > 0) {
    buffered.page.is_last = false;
  } else {
    open_scans_.erase(scan->id);
  }
  callback(std::move(buffered.page));
}

void ScanManager::extend_partition(const Scan& scan, PartitionId partition) {
  if (const WorkerLink* link = router_.get_route(partition).link) {
    context_.transport.send(link->endpoint, ExtendScan{partition, scan.id}, Urgency::kImmediate);
  }
}

void ScanManager::close_partition(const Scan& scan, PartitionId partition) {
  if (const WorkerLink* link = router_.get_route(partition).link) {
    context_.transport.send(link->endpoint, CloseScan{partition, scan.id}, Urgency::kImmediate);
  }
}

void ScanManager::close_scan(Scan& scan) {
  for (PartitionId partition; partition.value < router_.get_partition_count(); ++partition.value) {
    close_partition(scan, partition);
  }
  open_scans_.erase(scan.id);
}

void ScanManager::poll_open_scan(const ScanPointer& scan) {
  // After a new connection or primary, planned switches must learn that the reader still exists.
  for (Scan::BufferedPage& waiting : scan->pages) {
    const PartitionId partition = waiting.next_request.partition;
    const Route& route = router_.get_route(partition);
    if (std::exchange(waiting.route, route) != route && !waiting.page.is_last) {
      extend_partition(*scan, partition);
    }
  }
  for (PageRequest& request : std::exchange(scan->delayed_requests, {})) {
    request_page(scan, std::move(request));
  }
}

TimePoint ScanManager::poll() {
  const TimePoint admission_time = poll_waiting_scans();
  if (context_.now < next_poll_time_ && !context_.is_closing()) {
    return std::min(next_poll_time_, admission_time);
  }
  // A request that fails at once runs a callback, which may end any scan.
  for (const auto& [scan_id, scan] : std::map(open_scans_)) {
    if (context_.is_closing() || (scan->cursor.expired() && !scan->page_callback)) {
      close_scan(*scan);
    }
    poll_open_scan(scan);
  }
  next_poll_time_ = open_scans_.empty() ? kNever : context_.now + kCursorCheckInterval;
  return std::min(next_poll_time_, admission_time);
}

}  // namespace tessdb

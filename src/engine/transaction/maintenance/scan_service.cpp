#include "engine/transaction/maintenance/scan_service.h"

#include "common/errors.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

constexpr std::uint64_t kMaxScanEpochLead = 64;
constexpr Duration kMaxPageGracePeriod = 10s;
constexpr Duration kScanFenceTimeout = 1s;

// The programs of a backup of the largest schema take less, so they leave it the whole limit.
constexpr std::size_t kUncountedProgramBytes = 8 * kMiB;
// Bounds the time for which a catalog change reads the dropped tables of one partition.
constexpr std::uint64_t kMaxPreservedTableBytes = 4 * kMiB;

}  // namespace

void ScanService::open_scan(const Requester& requester, const OpenScanRequest& request) {
  WorkerEnvironment& environment = primary_.environment;
  next_poll_time_ = TimePoint::min();
  close_scan(request.scan_id);
  if (!outcomes_.admit_schema_version({&requester, 1}, request.schema_version)) {
    return;
  }
  if (!primary_.log.get_switch_gate().admit_scan(request.header.timeout_milliseconds * 1ms,
                                                 environment.now)) {
    environment.refuse_request(
        requester, RefusalReason::kNotPrimary,
        make_error(ErrorCode::kUnavailable, "the primary of partition {} is about to change",
                   primary_.id));
    return;
  }
  const Epoch epoch = primary_.state.get_epoch();
  const bool is_open = epoch.generation == request.epoch.generation && epoch <= request.epoch;
  if (is_open && request.epoch.number - epoch.number > kMaxScanEpochLead) {
    environment.refuse_request(
        requester, RefusalReason::kNotServing,
        make_error(ErrorCode::kUnavailable, "the scan's epoch is {}; partition {} is at {}",
                   request.epoch, primary_.id, epoch));
    return;
  }
  Scan scan{.epoch = request.epoch,
            .open_time = environment.now,
            .client = requester.endpoint,
            .last_request_time = environment.now,
            .idle_start_time = environment.now};
  scan.fence_timeout = std::min(
      environment.add_pacing_delay(request.fence_timeout_milliseconds * 1ms), kScanFenceTimeout);
  if (const Status status = create_table_scans(request, scan); !status.is_ok()) {
    environment.refuse_request(requester, RefusalReason::kInvalid, status);
    return;
  }
  if (!reserve_scan_slot()) {
    environment.refuse_request(
        requester, RefusalReason::kOverloaded,
        make_error(ErrorCode::kOverloaded, "partition {} has max_scan_count ({}) open scans",
                   primary_.id, environment.settings.max_scan_count));
    return;
  }
  if (is_open) {
    environment.scan_fence.record_scan(request.epoch);
    scans_.emplace(request.scan_id, std::move(scan));
    limit_before_images();
    update_fences();
    primary_.state.set_write_observer(this);
    environment.count_event("scans_total", "Snapshot scans opened in a partition");
  }
  primary_.replies.queue_reply(requester, OpenScanReply{requester.request_id, is_open, epoch});
}

TimePoint ScanService::find_oldest_open_time() const {
  TimePoint oldest_time = kNever;
  for (const auto& [scan_id, scan] : scans_) {
    if (scan.client &&
        (!scan.is_finished() || scan.last_page_barrier > primary_.log.get_confirmed_barrier())) {
      oldest_time = std::min(oldest_time, scan.open_time);
    }
  }
  return oldest_time;
}

void ScanService::request_page(const Requester& requester, const ScanPageRequest& request) {
  WorkerEnvironment& environment = primary_.environment;
  const auto entry = scans_.find(request.scan_id);
  if (entry == scans_.end()) {
    primary_.replies.queue_reply(
        requester,
        ScanPageReply{
            requester.request_id,
            make_error(ErrorCode::kAborted,
                       "partition {} has no scan {:x}: the primary changed in a failover, "
                       "or the scan was idle "
                       "for scan_idle_timeout or while max_scan_count was reached",
                       primary_.id, request.scan_id)});
    return;
  }
  next_poll_time_ = TimePoint::min();
  Scan& scan = entry->second;
  scan.client = requester.endpoint;
  scan.last_request_time = environment.now;
  // Only progress keeps a scan open.
  if (request.page_index == scan.page_count && !std::exchange(scan.is_next_page_requested, true)) {
    scan.idle_start_time =
        environment.now +
        std::min<Duration>(request.header.timeout_milliseconds * 1ms, kMaxPageGracePeriod);
  }
  if (std::uint64_t{request.page_index} + 1 == scan.page_count) {
    send_last_page(requester, scan);
  } else if (request.page_index != scan.page_count || scan.is_finished()) {
    // An open request that was resent after a failover leaves a scan on both primaries.
    environment.refuse_request(
        requester, RefusalReason::kInvalid,
        make_error(ErrorCode::kAborted, "page_index is {}; this primary has read {} pages",
                   request.page_index, scan.page_count));
  } else if (const auto replaced = std::exchange(scan.requester, requester)) {
    environment.refuse_request(*replaced, RefusalReason::kInterrupted,
                               {ErrorCode::kUnavailable, "the page was requested again"});
  }
}

// Each other partition has at most one page before that of this one, so no client can extend a scan
// forever.
void ScanService::extend_scan(ScanId scan_id) {
  const auto entry = scans_.find(scan_id);
  if (entry != scans_.end() &&
      entry->second.extension_count < primary_.environment.topology.get_partition_count()) {
    ++entry->second.extension_count;
    entry->second.extension_time = primary_.environment.now;
  }
}

void ScanService::close_scan(ScanId scan_id) {
  const auto closed = scans_.extract(scan_id);
  if (!closed.empty() && closed.mapped().requester) {
    request_page(closed.mapped().requester.value_or(Requester()), {.scan_id = scan_id});
  }
}

void ScanService::handle_client_failure(Endpoint client) {
  for (auto& [scan_id, scan] : scans_) {
    if (scan.client == client) {
      next_poll_time_ = TimePoint::min();
      scan.client.reset();
      scan.idle_start_time = std::min(scan.idle_start_time, primary_.environment.now);
    }
  }
}

void ScanService::refuse_all(RefusalReason reason, const Status& status) {
  for (auto& entry : scans_) {
    if (const auto requester = std::exchange(entry.second.requester, std::nullopt)) {
      primary_.environment.refuse_request(*requester, reason, status);
    }
  }
}

TimePoint ScanService::poll_scans() {
  const TimePoint oldest_open_time = find_oldest_open_time();
  primary_.log.get_switch_gate().set_oldest_scan_time(oldest_open_time);
  const TimePoint now = primary_.environment.now;
  const Duration idle_timeout = primary_.environment.settings.scan_idle_timeout;
  const bool was_finished =
      std::ranges::all_of(scans_, [](const auto& entry) { return entry.second.is_finished(); });
  TimePoint wake_time = update_fences();
  Scan* next_scan = nullptr;  // The readable scan that has waited longest.
  for (auto entry = scans_.begin(); entry != scans_.end();) {
    auto& [scan_id, scan] = *entry++;
    const TimePoint idle_deadline =
        std::max(scan.idle_start_time, scan.extension_time) + idle_timeout;
    if (now >= idle_deadline) {
      close_scan(scan_id);
      continue;
    }
    wake_time = std::min(wake_time, idle_deadline);
    if (scan.requester && scan.is_fenced && scan.epoch <= primary_.state.get_closed_epoch() &&
        (next_scan == nullptr || scan.last_request_time < next_scan->last_request_time)) {
      next_scan = &scan;
    }
  }
  // Until they expire, finished scans must cost neither writes nor polls anything.
  if (oldest_open_time == kNever && was_finished) {
    primary_.state.set_write_observer(nullptr);
    next_poll_time_ = wake_time;
  }
  if (next_scan == nullptr) {
    return wake_time;
  }
  if (now >= next_page_time_) {
    read_page(*next_scan);
  }
  return std::min(wake_time, next_page_time_);
}

void ScanService::observe_write(ByteView write_set, Epoch commit_epoch) {
  for (auto& [scan_id, scan] : scans_) {
    if (commit_epoch > scan.epoch) {
      for (const auto& table : scan.tables) {
        table->preserve_rows(write_set);
      }
    }
  }
  limit_before_images();
}

void ScanService::observe_catalog_change(const Catalog& next, Epoch commit_epoch) {
  std::uint64_t remaining_bytes = kMaxPreservedTableBytes;
  for (auto& [scan_id, scan] : scans_) {
    if (commit_epoch > scan.epoch) {
      for (const auto& table : scan.tables) {
        remaining_bytes -= table->preserve_dropped_table(next, remaining_bytes);
      }
    }
  }
  limit_before_images();
}

void ScanService::limit_before_images() {
  const std::size_t limit = primary_.environment.settings.scan_memory_bytes;
  while (true) {
    std::size_t image_bytes = 0;
    std::size_t program_bytes = 0;
    std::size_t largest_bytes = 0;
    Scan* largest = nullptr;
    for (auto& [scan_id, scan] : scans_) {
      const std::size_t earlier_bytes = image_bytes + program_bytes;
      for (const auto& table : scan.tables) {
        image_bytes += table->get_image_bytes();
        program_bytes += table->get_program_bytes();
      }
      if (const std::size_t bytes = image_bytes + program_bytes - earlier_bytes;
          bytes > largest_bytes) {
        largest_bytes = bytes;
        largest = &scan;
      }
    }
    if (largest == nullptr ||
        image_bytes + program_bytes - std::min(program_bytes, kUncountedProgramBytes) <= limit) {
      return;
    }
    fail_scan(*largest, make_error(ErrorCode::kOutOfMemory,
                                   "the before-images and programs of the scans of partition {} "
                                   "exceed scan_memory_bytes ({})",
                                   primary_.id, limit));
  }
}

void ScanService::fail_scan(Scan& scan, const Status& error) {
  scan.is_fenced = true;
  for (const auto& table : scan.tables) {
    table->set_error(error);
  }
}

void ScanService::handle_epoch_message(const Message& message) {
  dispatch_message<EpochAdvanceRequest>(message, [&](const EpochAdvanceRequest& request) {
    if (request.epoch.generation == primary_.state.get_epoch().generation) {
      primary_.advance_epoch(request.epoch);
    }
    if (request.sender) {
      primary_.replies.queue_message(
          message.sender,
          EpochAdvanceReply{*request.sender, primary_.id, primary_.state.get_epoch()},
          Urgency::kImmediate);
    }
  });
  dispatch_message<ExtendScan>(message,
                               [&](const auto& extension) { extend_scan(extension.scan_id); });
  dispatch_message<EpochAdvanceReply>(message, [&](const EpochAdvanceReply& reply) {
    primary_.environment.scan_fence.record_partition_epoch(reply.sender, reply.epoch);
  });
}

TimePoint ScanService::update_fences() {
  ScanFence& fence = primary_.environment.scan_fence;
  const TimePoint now = primary_.environment.now;
  std::optional<Epoch> epoch_limit;
  TimePoint wake_time = kNever;
  for (auto& [scan_id, scan] : scans_) {
    if (!scan.is_fenced && scan.epoch < primary_.state.get_epoch()) {
      if (primary_.replies.has_held_replies()) {
        scan.fence_deadline = std::min(scan.fence_deadline, now + scan.fence_timeout);
      }
      if (fence.have_all_left(scan.epoch)) {
        scan.is_fenced = true;
      } else if (now >= scan.fence_deadline) {
        fail_scan(scan, make_error(ErrorCode::kAborted,
                                   "a partition did not leave the scan's epoch {} within {} ms",
                                   scan.epoch, scan.fence_timeout / 1ms));
        wake_time = now;  // The next poll releases the results.
      } else {
        wake_time = std::min(
            {wake_time, scan.fence_deadline, fence.request_advance(scan.epoch, primary_.id)});
      }
    }
    if (!scan.is_fenced) {
      epoch_limit = std::min(epoch_limit.value_or(scan.epoch), scan.epoch);
    }
  }
  primary_.replies.set_epoch_limit(epoch_limit);
  return wake_time;
}

Status ScanService::create_table_scans(const OpenScanRequest& request, Scan& scan) {
  constexpr std::size_t kMaxTargetCount = kMaxTableCount;
  if (request.targets.empty() || request.targets.size() > kMaxTargetCount) {
    return make_error(ErrorCode::kInvalidArgument, "the scan has {} targets; expected 1 to {}",
                      request.targets.size(), kMaxTargetCount);
  }
  const std::size_t max_bytes =
      primary_.environment.settings.scan_memory_bytes + kUncountedProgramBytes;
  std::size_t program_bytes = 0;
  for (const ScanTarget& target : request.targets) {
    TESSDB_ASSIGN_OR_RETURN(program, compile_program(target.program, primary_.state.get_catalog()));
    if (!program->is_scan) {
      return {ErrorCode::kInvalidArgument, "the program of a scan target is not a scan"};
    }
    TESSDB_ASSIGN_OR_RETURN(
        table, TableScan::create(primary_.state.get_store(), program, target.parameters,
                                 primary_.environment.settings.scan_memory_bytes));
    program_bytes += table->get_program_bytes();
    if (program_bytes > max_bytes) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the programs and parameters of the scan take {} bytes; scan_memory_bytes "
                        "allows at most {}",
                        program_bytes, max_bytes);
    }
    scan.tables.push_back(std::move(table));
  }
  return {};
}

bool ScanService::reserve_scan_slot() {
  const std::size_t limit = primary_.environment.settings.max_scan_count;
  if (scans_.size() >= limit) {
    std::erase_if(scans_, [](const auto& entry) { return entry.second.is_finished(); });
  }
  if (scans_.size() >= limit) {
    // A reader that merely handles its other pages does not lose its scan.
    constexpr Duration kMinEvictionIdleTime = 3s;
    const auto oldest = std::ranges::min_element(
        scans_, {}, [](const auto& entry) { return entry.second.idle_start_time; });
    if (primary_.environment.now >= oldest->second.idle_start_time + kMinEvictionIdleTime) {
      close_scan(oldest->first);
      primary_.environment.count_event("evicted_scans_total",
                                       "Idle scans that ended because max_scan_count was reached");
    }
  }
  return scans_.size() < limit;
}

void ScanService::read_page(Scan& scan) {
  const TransactionSettings& settings = primary_.environment.settings;
  next_page_time_ = primary_.environment.now +
                    Duration(1s) * settings.scan_page_bytes / settings.scan_bytes_per_second;
  scan.last_rows.clear();
  const Result<bool> has_more_rows =
      scan.tables.front()->read_page(scan.last_rows, settings.scan_page_bytes);
  scan.last_page = {.status = has_more_rows.get_status(), .target_index = scan.target_index};
  if (!has_more_rows.is_ok()) {
    primary_.environment.count_event("failed_scans_total", "Snapshot scans that ended in an error");
    scan.last_rows.clear();
    scan.tables.clear();
  } else if (!*has_more_rows) {
    scan.tables.pop_front();
    ++scan.target_index;
  }
  scan.last_page.is_last = scan.is_finished();
  scan.last_page.rows = {scan.last_rows.get_view()};
  ++scan.page_count;
  scan.extension_count = 0;
  scan.is_next_page_requested = false;
  scan.idle_start_time = primary_.environment.now;
  if (const auto requester = std::exchange(scan.requester, std::nullopt)) {
    send_last_page(*requester, scan);
  }
}

void ScanService::send_last_page(const Requester& requester, Scan& scan) {
  scan.last_page.request_id = requester.request_id;
  scan.last_page_barrier = primary_.log.request_barrier();
  primary_.replies.queue_reply(requester, scan.last_page);
}

}  // namespace tessdb

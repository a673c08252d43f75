#include "engine/transaction/maintenance/replica_scans.h"

#include "common/errors.h"
#include "protocol/version.h"

namespace tessdb {
namespace {

constexpr Duration kMaxPageGracePeriod = 10s;

}  // namespace

std::vector<Member> ReplicaScans::list_members() const {
  const GroupView& group = environment_.view.get_group(partition_);
  std::vector<Member> members = group.live;
  members.insert(members.end(), group.suspended.begin(), group.suspended.end());
  return members;
}

bool ReplicaScans::is_on_all_replicas(const Scan& scan) const {
  const std::vector<Member> members = list_members();
  const Topology& topology = environment_.topology;
  return members.size() == topology.list_members(topology.get_group(partition_)).size() &&
         contains_members(scan.members, members);
}

void ReplicaScans::send_to_peers(const auto& message) {
  for (const Member& member : list_members()) {
    if (member.node != environment_.context.self.node &&
        environment_.view.active_version >= kVersion6) {
      environment_.context.transport.send(
          get_partition_endpoint(environment_.topology, partition_, member.node), message,
          Urgency::kImmediate);
    }
  }
}

ReplicaScans::Scan* ReplicaScans::find_scan(ScanId scan_id) {
  const auto entry = scans_.find(scan_id);
  return entry != scans_.end() ? &entry->second : nullptr;
}

bool ReplicaScans::reserve_scan_slot() {
  const std::size_t limit = environment_.settings.max_scan_count;
  if (scans_.size() >= limit) {
    std::erase_if(scans_, [](const auto& entry) { return entry.second.snapshot.is_finished(); });
  }
  if (scans_.size() >= limit) {
    // A reader that merely handles its other pages does not lose its scan.
    constexpr Duration kMinEvictionIdleTime = 3s;
    const auto oldest = std::ranges::min_element(
        scans_, {}, [](const auto& entry) { return entry.second.idle_start_time; });
    if (environment_.now >= oldest->second.idle_start_time + kMinEvictionIdleTime) {
      const ScanId scan_id = oldest->first;
      close_scan(scan_id);
      if (is_primary_) {
        send_to_peers(ScanLifetimeNotice{partition_, scan_id, true});
        environment_.count_event("evicted_scans_total",
                                 "Idle scans that ended because max_scan_count was reached");
      }
    }
  }
  return scans_.size() < limit;
}

ReplicaScans::Scan& ReplicaScans::add_scan(ScanId scan_id, PartitionScan snapshot,
                                           std::uint64_t token_key) {
  const auto [entry, is_new] = scans_.emplace(scan_id, Scan{.snapshot = std::move(snapshot),
                                                            .token_key = token_key,
                                                            .open_time = environment_.now,
                                                            .members = list_members(),
                                                            .last_request_time = environment_.now,
                                                            .idle_start_time = environment_.now});
  TESSDB_CHECK(is_new, "partition {} already has scan {:x}", partition_, scan_id);
  state_.set_write_observer(this);
  next_poll_time_ = TimePoint::min();
  limit_before_images();
  return entry->second;
}

ReplicaScans::Scan& ReplicaScans::open_scan(const OpenScanRequest& request, PartitionScan snapshot,
                                            PrimaryPartition& opener) {
  Scan& scan = add_scan(request.scan_id, std::move(snapshot), environment_.random());
  scan.opener = &opener;
  scan.has_all_rows = true;
  send_to_peers(CopyScan{partition_, request.scan_id, request.epoch, request.schema_version,
                         scan.token_key, request.targets});
  return scan;
}

// A primary that is sent a copy was deposed, or has replaced the sender. Its log may differ until
// it has left that role and revoked its uncommitted records.
void ReplicaScans::defer_copy(ScanId scan_id, const Message& message) {
  deferred_copies_.push_back({scan_id, message, std::string(message.payload)});
  if (deferred_copies_.size() > environment_.settings.max_scan_count) {
    deferred_copies_.erase(deferred_copies_.begin());
  }
}

void ReplicaScans::copy_scan(const CopyScan& copy) {
  const Epoch epoch = state_.get_epoch();
  if (epoch.generation != copy.epoch.generation || epoch > copy.epoch ||
      state_.get_catalog().get_version() != copy.schema_version) {
    return;
  }
  close_scan(copy.scan_id);
  Result<PartitionScan> snapshot = PartitionScan::create(state_, copy.epoch, copy.targets,
                                                         environment_.settings.scan_memory_bytes);
  if (snapshot.is_ok() && reserve_scan_slot()) {
    state_.set_cluster_id(environment_.view.cluster_id);
    add_scan(copy.scan_id, *std::move(snapshot), copy.token_key).is_resumable = true;
  }
}

void ReplicaScans::install_deferred_copies() {
  for (DeferredCopy& deferred : deferred_copies_) {
    deferred.message.payload = deferred.payload;
    dispatch_message<CopyScan>(deferred.message, [&](const CopyScan& copy) { copy_scan(copy); });
  }
}

void ReplicaScans::close_scan(ScanId scan_id) {
  if (Scan* scan = find_scan(scan_id)) {
    interrupt_request(*scan, {ErrorCode::kUnavailable, "the scan has ended"});
    scans_.erase(scan_id);
    next_poll_time_ = TimePoint::min();
  }
}

void ReplicaScans::start_primary_role() {
  is_primary_ = true;
  deferred_copies_.clear();
}

void ReplicaScans::end_primary_role() {
  is_primary_ = false;
  next_poll_time_ = TimePoint::min();
  std::erase_if(scans_, [](const auto& entry) {
    const Scan& scan = entry.second;
    return scan.opener != nullptr && (!scan.is_resumable || scan.page_barrier == 0);
  });
  for (auto& [scan_id, scan] : scans_) {
    scan.opener = nullptr;
  }
  // A revocation may follow at once, and then installs them again.
  if (!deferred_copies_.empty()) {
    state_.set_write_observer(this);
    install_deferred_copies();
  }
}

void ReplicaScans::handle_client_message(const Message& message) {
  dispatch_message<CloseScan>(message, [&](const CloseScan& close) {
    close_scan(close.scan_id);
    send_to_peers(ScanLifetimeNotice{partition_, close.scan_id, true});
  });
  dispatch_message<ExtendScan>(message, [&](const ExtendScan& extension) {
    if (Scan* scan = find_scan(extension.scan_id)) {
      record_client(*scan, message.sender);
    }
    extend_scan(extension.scan_id);
    send_to_peers(ScanLifetimeNotice{partition_, extension.scan_id});
  });
}

void ReplicaScans::handle_replica_message(const Message& message) {
  dispatch_message<CopyScan>(message, [&](const CopyScan& copy) {
    is_primary_ ? defer_copy(copy.scan_id, message) : copy_scan(copy);
  });
  dispatch_message<ScanProgressNotice>(message, [&](const ScanProgressNotice& notice) {
    if (Scan* scan = find_scan(notice.scan_id)) {
      advance_scan(*scan, notice.page_index, notice.token);
    }
  });
  dispatch_message<ScanLifetimeNotice>(message, [&](const ScanLifetimeNotice& notice) {
    std::erase_if(deferred_copies_, [&](const DeferredCopy& copy) {
      return notice.is_closed && copy.scan_id == notice.scan_id;
    });
    notice.is_closed ? close_scan(notice.scan_id) : extend_scan(notice.scan_id);
  });
}

// Each other partition has at most one page before that of this one, so no client can extend a scan
// forever.
void ReplicaScans::extend_scan(ScanId scan_id) {
  Scan* scan = find_scan(scan_id);
  if (scan != nullptr && scan->extension_count < environment_.topology.get_partition_count()) {
    ++scan->extension_count;
    scan->extension_time = environment_.now;
  }
}

void ReplicaScans::record_client(Scan& scan, Endpoint client) {
  scan.client = client;
  scan.reconnection_deadline = kNever;
}

void ReplicaScans::request_page(const Requester& requester, const ScanPageRequest& request) {
  Scan* scan = find_scan(request.scan_id);
  if (scan == nullptr || scan->opener == nullptr || scan->is_resumable) {
    environment_.context.transport.send(
        requester.endpoint,
        ScanPageReply{requester.request_id, make_missing_scan_error(request.scan_id)});
    return;
  }
  if (request.page_index == 0 && !scan->is_page_requested) {  // This client cannot use the copies.
    send_to_peers(ScanLifetimeNotice{partition_, request.scan_id, true});
  }
  if (const PartitionScan::Page* page = scan->snapshot.find_page();
      page != nullptr && !page->is_last && request.page_index == page->end.page_index) {
    set_position(*scan, page->end);
  }
  if (request.page_index == scan->snapshot.get_page_index()) {
    return wait_for_page(*scan, requester, request.header);
  }
  // An open request that was resent after a failover leaves a scan on both primaries.
  environment_.refuse_request(
      requester, RefusalReason::kInvalid,
      make_error(ErrorCode::kAborted, "page_index is {}; this primary is at page {}",
                 request.page_index, scan->snapshot.get_page_index()));
}

std::optional<Endpoint> ReplicaScans::request_page(const Requester& requester,
                                                   ResumableScanPageRequest& request) {
  Scan* scan = find_scan(request.scan_id);
  if (scan == nullptr) {
    return delegate_request(requester, request);
  }
  if (request.page_index == 0) {
    if (scan->opener == nullptr || scan->snapshot.get_page_index() != 0) {
      return delegate_request(requester, request);
    }
  } else {
    const bool is_new = request.page_index > scan->snapshot.get_page_index();
    if (!advance_scan(*scan, request.page_index, request.token) || !scan->has_all_rows) {
      return delegate_request(requester, request);
    }
    if (const Status& error = scan->snapshot.get_error(); !error.is_ok()) {
      request.failure = error.get_code() != ErrorCode::kAborted ? error : request.failure;
      return delegate_request(requester, request);
    }
    if (is_new) {
      send_to_peers(
          ScanProgressNotice{partition_, request.scan_id, request.page_index, request.token});
    }
  }
  scan->is_resumable = true;
  wait_for_page(*scan, requester, request.header);
  return std::nullopt;
}

std::optional<Endpoint> ReplicaScans::delegate_request(const Requester& requester,
                                                       ResumableScanPageRequest& request) {
  const GroupView& group = environment_.view.get_group(partition_);
  request.tried_nodes.push_back(environment_.context.self.node);
  for (const Member& member : group.live) {
    if (request.page_index > 0 && std::ranges::count(request.tried_nodes, member.node) == 0) {
      return get_partition_endpoint(environment_.topology, partition_, member.node);
    }
  }
  const bool has_failed = !request.failure.is_ok();
  environment_.context.transport.send(
      requester.endpoint,
      ResumableScanPageReply{
          .request_id = requester.request_id,
          .status = has_failed ? request.failure : make_missing_scan_error(request.scan_id),
          .is_retryable = !has_failed && request.page_index > 0 && !group.suspended.empty()});
  return std::nullopt;
}

Status ReplicaScans::make_missing_scan_error(ScanId scan_id) const {
  return make_error(ErrorCode::kAborted,
                    "partition {} has no scan {:x}: the replicas that had it were lost, or the "
                    "scan was idle for scan_idle_timeout or while max_scan_count was reached",
                    partition_, scan_id);
}

bool ReplicaScans::advance_scan(Scan& scan, std::uint32_t page_index, ByteView token) {
  std::optional<ScanPosition> position = decode_scan_token(token, page_index, scan.token_key);
  if (!position || page_index < scan.snapshot.get_page_index()) {
    return false;
  }
  if (page_index > scan.snapshot.get_page_index()) {
    set_position(scan, *std::move(position));
  }
  return true;
}

void ReplicaScans::set_position(Scan& scan, ScanPosition position) {
  interrupt_request(scan, {ErrorCode::kUnavailable, "a later page was requested"});
  scan.snapshot.set_position(std::move(position));
  scan.is_page_requested = false;
  scan.extension_count = 0;
  scan.idle_start_time = environment_.now;
}

void ReplicaScans::wait_for_page(Scan& scan, const Requester& requester,
                                 const RequestHeader& header) {
  next_poll_time_ = TimePoint::min();
  record_client(scan, requester.endpoint);
  scan.last_request_time = environment_.now;
  if (scan.snapshot.find_page() != nullptr) {
    return send_page(requester, scan);
  }
  // Only progress keeps a scan open.
  if (!std::exchange(scan.is_page_requested, true)) {
    scan.idle_start_time = environment_.now + std::min<Duration>(header.timeout_milliseconds * 1ms,
                                                                 kMaxPageGracePeriod);
  }
  interrupt_request(scan, {ErrorCode::kUnavailable, "the page was requested again"});
  scan.requester = requester;
}

void ReplicaScans::interrupt_request(Scan& scan, const Status& status) {
  if (const auto requester = std::exchange(scan.requester, std::nullopt)) {
    environment_.refuse_request(*requester, RefusalReason::kInterrupted, status);
  }
}

TimePoint ReplicaScans::poll_scans() {
  if (!is_primary_) {
    deferred_copies_.clear();
  }
  const TimePoint now = environment_.now;
  TimePoint wake_time = kNever;
  bool awaits_event = false;
  bool has_snapshot = false;
  Scan* next_scan = nullptr;  // The readable scan that has waited longest.
  for (auto entry = scans_.begin(); entry != scans_.end();) {
    auto& [scan_id, scan] = *entry++;
    const TimePoint idle_deadline = std::max(scan.idle_start_time, scan.extension_time) +
                                    environment_.settings.scan_idle_timeout;
    if (now >= idle_deadline) {
      close_scan(scan_id);
      continue;
    }
    wake_time = std::min(wake_time, idle_deadline);
    // A copy or a restore that was running would have replaced the rows since.
    scan.has_all_rows = scan.has_all_rows || is_primary_ ||
                        (environment_.find_own_term() != Term() &&
                         !environment_.view.get_group(partition_).is_promoting);
    if (!environment_.serving_status.is_ok()) {
      interrupt_request(scan, environment_.serving_status);
    } else if (scan.is_resumable && scan.snapshot.get_page_index() > 0) {
      if (const Status& error = scan.snapshot.get_error(); !error.is_ok()) {
        // The repeated request tries the other replicas.
        interrupt_request(scan, {ErrorCode::kUnavailable, error.get_message()});
      }
    }
    if (scan.requester && is_readable(scan) &&
        (next_scan == nullptr || scan.last_request_time < next_scan->last_request_time)) {
      next_scan = &scan;
    }
    awaits_event |= scan.requester || !scan.has_all_rows;
    has_snapshot |= scan.snapshot.has_snapshot();
  }
  // Until they expire, finished scans must cost neither writes nor polls anything.
  if (!has_snapshot) {
    state_.set_write_observer(nullptr);
  }
  next_poll_time_ = awaits_event ? TimePoint::min() : wake_time;
  if (next_scan == nullptr) {
    return wake_time;
  }
  if (now >= next_page_time_) {
    read_page(*next_scan);
  }
  return std::min(wake_time, next_page_time_);
}

bool ReplicaScans::is_readable(const Scan& scan) const {
  return scan.is_fenced && scan.snapshot.get_epoch() <= state_.get_closed_epoch();
}

void ReplicaScans::read_page(Scan& scan) {
  const TransactionSettings& settings = environment_.settings;
  next_page_time_ =
      environment_.now + Duration(1s) * settings.scan_page_bytes / settings.scan_bytes_per_second;
  scan.snapshot.read_page(settings.scan_page_bytes);
  if (!scan.snapshot.find_page()->status.is_ok()) {
    environment_.count_event("failed_scans_total", "Snapshot scans that ended in an error");
  }
  scan.extension_count = 0;
  scan.idle_start_time = environment_.now;
  if (const auto requester = std::exchange(scan.requester, std::nullopt)) {
    send_page(*requester, scan);
  }
}

// The rows of a committed epoch never change, so only page 0 needs the reply rule.
void ReplicaScans::send_page(const Requester& requester, Scan& scan) {
  const PartitionScan::Page& page = *scan.snapshot.find_page();
  const auto send_reply = [&](const auto& reply) {
    if (scan.is_resumable && scan.snapshot.get_page_index() > 0) {
      environment_.context.transport.send(requester.endpoint, reply);
    } else {
      scan.page_barrier = scan.opener->log.request_barrier();
      scan.opener->replies.queue_reply(requester, reply);
    }
  };
  const TrailingBytes rows{page.rows.get_view()};
  if (scan.is_resumable) {
    send_reply(ResumableScanPageReply{requester.request_id, page.status, page.is_last,
                                      page.target_index, false,
                                      encode_scan_token(page.end, scan.token_key), rows});
  } else {
    send_reply(
        ScanPageReply{requester.request_id, page.status, page.is_last, page.target_index, rows});
  }
}

void ReplicaScans::observe_write(ByteView write_set, Epoch commit_epoch) {
  for (auto& [scan_id, scan] : scans_) {
    scan.snapshot.observe_write(write_set, commit_epoch);
  }
  limit_before_images();
}

void ReplicaScans::observe_catalog_change(Epoch commit_epoch) {
  for (auto& [scan_id, scan] : scans_) {
    scan.snapshot.observe_catalog_change(commit_epoch);
  }
}

// A before-image stays right if only writes that follow the close of its epoch are undone.
void ReplicaScans::observe_revocation() {
  for (auto entry = scans_.begin(); entry != scans_.end();) {
    if (const auto& [scan_id, scan] = *entry++;
        scan.snapshot.get_epoch() > state_.get_closed_epoch()) {
      close_scan(scan_id);
    }
  }
  if (!is_primary_) {
    install_deferred_copies();
  }
}

void ReplicaScans::observe_replacement() {
  while (!scans_.empty()) {
    close_scan(scans_.begin()->first);
  }
}

void ReplicaScans::release_dropped_tables() {
  for (auto& [scan_id, scan] : scans_) {
    if (scan.snapshot.has_dropped_table()) {
      scan.snapshot.fail_scan(make_error(
          ErrorCode::kSchemaChanged,
          "a table was dropped or truncated during the scan, and partition {} needs the memory of "
          "its rows to stay within memory_limit_bytes",
          partition_));
    }
  }
}

void ReplicaScans::limit_before_images() {
  const std::size_t limit = environment_.settings.scan_memory_bytes;
  while (true) {
    std::size_t image_bytes = 0;
    std::size_t program_bytes = 0;
    std::size_t largest_bytes = 0;
    PartitionScan* largest = nullptr;
    for (auto& [scan_id, scan] : scans_) {
      const std::size_t earlier_bytes = image_bytes + program_bytes;
      image_bytes += scan.snapshot.count_image_bytes();
      program_bytes += scan.snapshot.count_program_bytes();
      if (const std::size_t bytes = image_bytes + program_bytes - earlier_bytes;
          bytes > largest_bytes) {
        largest_bytes = bytes;
        largest = &scan.snapshot;
      }
    }
    if (largest == nullptr ||
        image_bytes + program_bytes - std::min(program_bytes, kUncountedScanProgramBytes) <=
            limit) {
      return;
    }
    largest->fail_scan(make_error(ErrorCode::kOutOfMemory,
                                  "the before-images and programs of the scans of partition {} "
                                  "exceed scan_memory_bytes ({})",
                                  partition_, limit));
  }
}

}  // namespace tessdb

#include "engine/transaction/maintenance/scan_service.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::uint64_t kMaxScanEpochLead = 64;
constexpr Duration kScanFenceTimeout = 1s;
// After a change of its connection or of the primary, a client sends ExtendScan within this time.
constexpr Duration kScanReconnectionTimeout = 500ms;

}  // namespace

ScanService::ScanService(PrimaryPartition& primary, OutcomeService& outcomes, ReplicaScans& scans)
    : primary_(primary), outcomes_(outcomes), scans_(scans) {
  scans_.start_primary_role();
  for (auto& [scan_id, scan] : scans_.get_scans()) {
    scan.reconnection_deadline = primary_.environment.now + kScanReconnectionTimeout;
  }
}

void ScanService::open_scan(const Requester& requester, const OpenScanRequest& request) {
  WorkerEnvironment& environment = primary_.environment;
  has_unfinished_scan_ = true;
  scans_.close_scan(request.scan_id);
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
  const bool can_open = epoch.generation == request.epoch.generation && epoch <= request.epoch;
  if (can_open && request.epoch.number - epoch.number > kMaxScanEpochLead) {
    environment.refuse_request(
        requester, RefusalReason::kNotServing,
        make_error(ErrorCode::kUnavailable, "the scan's epoch is {}; partition {} is at {}",
                   request.epoch, primary_.id, epoch));
    return;
  }
  Result<PartitionScan> snapshot = PartitionScan::create(
      primary_.state, request.epoch, request.targets, environment.settings.scan_memory_bytes);
  if (!snapshot.is_ok()) {
    environment.refuse_request(requester, RefusalReason::kInvalid, snapshot.get_status());
    return;
  }
  if (!scans_.reserve_scan_slot()) {
    environment.refuse_request(
        requester, RefusalReason::kOverloaded,
        make_error(ErrorCode::kOverloaded, "partition {} has max_scan_count ({}) open scans",
                   primary_.id, environment.settings.max_scan_count));
    return;
  }
  if (can_open) {
    environment.scan_fence.record_scan(request.epoch);
    Scan& scan = scans_.open_scan(request, *std::move(snapshot), primary_);
    scan.client = requester.endpoint;
    scan.is_fenced = false;
    scan.fence_timeout = std::min(
        environment.add_pacing_delay(request.fence_timeout_milliseconds * 1ms), kScanFenceTimeout);
    update_fences();
    environment.count_event("scans_total", "Snapshot scans opened in a partition");
  }
  primary_.replies.queue_reply(requester, OpenScanReply{requester.request_id, can_open, epoch});
}

bool ScanService::has_unconfirmed_page(const Scan& scan) const {
  return scan.opener != nullptr && scan.page_barrier > primary_.log.get_confirmed_barrier();
}

bool ScanService::is_open(const Scan& scan) const {
  return primary_.environment.now < scan.reconnection_deadline &&
         (scan.snapshot.has_snapshot() || has_unconfirmed_page(scan));
}

bool ScanService::has_open_scan(TimePoint opened_before) const {
  return std::ranges::any_of(scans_.get_scans(), [&](const auto& entry) {
    return entry.second.open_time < opened_before && is_open(entry.second);
  });
}

void ScanService::handle_client_failure(Endpoint client) {
  const TimePoint now = primary_.environment.now;
  for (auto& [scan_id, scan] : scans_.get_scans()) {
    if (scan.client == client) {
      scan.client.reset();
      scan.reconnection_deadline = now + kScanReconnectionTimeout;
      scan.idle_start_time = std::min(scan.idle_start_time, now);
    }
  }
}

void ScanService::refuse_all(RefusalReason reason, const Status& status) {
  for (auto& entry : scans_.get_scans()) {
    if (const auto requester = std::exchange(entry.second.requester, std::nullopt)) {
      primary_.environment.refuse_request(*requester, reason, status);
    }
  }
}

TimePoint ScanService::poll_scans() {
  TimePoint wake_time = update_fences();
  TimePoint oldest_time = kNever;
  TimePoint oldest_unreplicated_time = kNever;
  has_unfinished_scan_ = false;
  for (const auto& [scan_id, scan] : scans_.get_scans()) {
    has_unfinished_scan_ |= scan.snapshot.has_snapshot() || has_unconfirmed_page(scan);
    if (!is_open(scan)) {
      continue;
    }
    wake_time = std::min(wake_time, scan.reconnection_deadline);
    oldest_time = std::min(oldest_time, scan.open_time);
    const bool needs_opener =
        scan.opener != nullptr &&
        (!scan.is_resumable || scan.page_barrier == 0 || has_unconfirmed_page(scan));
    if (needs_opener || !scans_.is_on_all_replicas(scan)) {
      oldest_unreplicated_time = std::min(oldest_unreplicated_time, scan.open_time);
    }
  }
  primary_.log.get_switch_gate().set_oldest_scan_times(oldest_time, oldest_unreplicated_time);
  return wake_time;
}

void ScanService::handle_message(const Message& message) {
  scans_.handle_client_message(message);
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
  dispatch_message<EpochAdvanceReply>(message, [&](const EpochAdvanceReply& reply) {
    primary_.environment.scan_fence.record_partition_epoch(reply.sender, reply.epoch);
  });
}

TimePoint ScanService::update_fences() {
  ScanFence& fence = primary_.environment.scan_fence;
  const TimePoint now = primary_.environment.now;
  std::optional<Epoch> epoch_limit;
  TimePoint wake_time = kNever;
  for (auto& [scan_id, scan] : scans_.get_scans()) {
    const Epoch epoch = scan.snapshot.get_epoch();
    scan.is_fenced |= !scan.snapshot.has_snapshot();
    if (!scan.is_fenced && epoch < primary_.state.get_epoch()) {
      if (primary_.replies.has_held_replies()) {
        scan.fence_deadline = std::min(scan.fence_deadline, now + scan.fence_timeout);
      }
      if (fence.have_all_left(epoch)) {
        scan.is_fenced = true;
      } else if (now >= scan.fence_deadline) {
        scan.is_fenced = true;
        scan.snapshot.fail_scan(make_error(
            ErrorCode::kAborted, "a partition did not leave the scan's epoch {} within {} ms",
            epoch, scan.fence_timeout / 1ms));
        wake_time = now;  // The next poll releases the results.
      } else {
        wake_time =
            std::min({wake_time, scan.fence_deadline, fence.request_advance(epoch, primary_.id)});
      }
    }
    if (!scan.is_fenced) {
      epoch_limit = std::min(epoch_limit.value_or(epoch), epoch);
    }
  }
  primary_.replies.set_epoch_limit(epoch_limit);
  return wake_time;
}

}  // namespace tessdb

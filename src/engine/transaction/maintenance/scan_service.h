#pragma once

#include "engine/transaction/maintenance/replica_scans.h"
#include "engine/transaction/outcome_service.h"

namespace tessdb {

// What a primary does for the snapshot scans of its replica: it opens them, holds back results for
// their fences, and makes a planned switch wait if that would end one.
class ScanService {
 public:
  ScanService(PrimaryPartition& primary, OutcomeService& outcomes, ReplicaScans& scans);
  ScanService(const ScanService&) = delete;
  ScanService& operator=(const ScanService&) = delete;
  ~ScanService() { scans_.end_primary_role(); }

  void open_scan(const Requester& requester, const OpenScanRequest& request);
  void request_page(const Requester& requester, const ScanPageRequest& request) {
    scans_.request_page(requester, request);
  }
  // Ignores all but CloseScan, ExtendScan and the messages of ScanFence.
  void handle_message(const Message& message);
  // Unless `client` connects again soon, a planned change no longer waits for its scans.
  void handle_client_failure(Endpoint client);
  // Refuses the page requests that wait. The scans stay open.
  void refuse_all(RefusalReason reason, const Status& status);

  [[nodiscard]] bool has_open_scan(TimePoint opened_before) const;

  // Returns the time of the next call.
  TimePoint poll() { return has_unfinished_scan_ ? poll_scans() : kNever; }

 private:
  using Scan = ReplicaScans::Scan;

  TimePoint poll_scans();
  // A scan is open until its last page or its client has left.
  [[nodiscard]] bool is_open(const Scan& scan) const;
  [[nodiscard]] bool has_unconfirmed_page(const Scan& scan) const;
  // Sets the epoch limit of the replies. Returns the time of the next call.
  TimePoint update_fences();

  PrimaryPartition& primary_;
  OutcomeService& outcomes_;
  ReplicaScans& scans_;
  bool has_unfinished_scan_ = true;  // At the last poll, or since.
};

}  // namespace tessdb

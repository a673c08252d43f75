#pragma once

#include <deque>
#include <map>
#include <memory>

#include "engine/storage/table_scan.h"
#include "engine/transaction/outcome_service.h"

namespace tessdb {

// The snapshot scans of one primary. They are not replicated: a failover ends them, and a planned
// change of the primary waits for them.
class ScanService final : public WriteObserver {
 public:
  ScanService(PrimaryPartition& primary, OutcomeService& outcomes)
      : primary_(primary), outcomes_(outcomes) {}
  ScanService(const ScanService&) = delete;
  ScanService& operator=(const ScanService&) = delete;
  ~ScanService() override { primary_.state.set_write_observer(nullptr); }

  void open_scan(const Requester& requester, const OpenScanRequest& request);
  void request_page(const Requester& requester, const ScanPageRequest& request);
  void extend_scan(ScanId scan_id);
  void close_scan(ScanId scan_id);
  // Ignores all but the messages of ScanFence.
  void handle_epoch_message(const Message& message);
  // A planned change no longer waits for the scans of `client`, unless it requests another page.
  void handle_client_failure(Endpoint client);
  // Refuses the page requests that wait. The scans stay open.
  void refuse_all(RefusalReason reason, const Status& status);

  [[nodiscard]] bool has_open_scan(TimePoint opened_before) const {
    return find_oldest_open_time() < opened_before;
  }

  // Reads at most one page, and ends idle scans. Returns the time of the next call.
  TimePoint poll() {
    return primary_.environment.now < next_poll_time_ ? next_poll_time_ : poll_scans();
  }

  void observe_write(ByteView write_set, Epoch commit_epoch) override;
  void observe_catalog_change(const Catalog& next, Epoch commit_epoch) override;

 private:
  struct Scan {
    [[nodiscard]] bool is_finished() const { return tables.empty(); }

    Epoch epoch;
    TimePoint open_time;
    std::optional<Endpoint> client;  // Sent the last request. Empty after its disconnection.
    std::deque<std::unique_ptr<TableScan>> tables;  // The targets that remain.
    std::uint32_t target_index = 0;                 // Of tables.front().
    std::uint32_t page_count = 0;
    ScanPageReply last_page;  // Points into `last_rows`.
    Buffer last_rows;
    Barrier last_page_barrier = 0;
    std::optional<Requester> requester;  // Waits for the page at index `page_count`.
    TimePoint last_request_time;
    TimePoint idle_start_time;  // While a request waits, the end of a bounded grace period.
    bool is_next_page_requested = false;
    bool is_fenced = false;             // All partitions have left `epoch`, or the scan has failed.
    TimePoint fence_deadline = kNever;  // Set once it holds back a result.
    Duration fence_timeout{};
    std::uint32_t extension_count = 0;  // Since the last page.
    TimePoint extension_time;
  };

  TimePoint poll_scans();
  // A scan is open until its last page or its client has left. Returns kNever if none is.
  [[nodiscard]] TimePoint find_oldest_open_time() const;
  Status create_table_scans(const OpenScanRequest& request, Scan& scan);
  // At `max_scan_count`, ends the scan that has been idle longest. Returns false if all are in use.
  bool reserve_scan_slot();
  // Sets the epoch limit of the replies. Returns the time of the next call.
  TimePoint update_fences();
  // Fails the scan with the most before-images if all together exceed scan_memory_bytes.
  void limit_before_images();
  static void fail_scan(Scan& scan, const Status& error);
  void read_page(Scan& scan);
  void send_last_page(const Requester& requester, Scan& scan);

  PrimaryPartition& primary_;
  OutcomeService& outcomes_;
  // A finished scan stays until its slot is needed, so that its last page can be requested again.
  std::map<ScanId, Scan> scans_;
  TimePoint next_page_time_ = TimePoint::min();
  TimePoint next_poll_time_ = TimePoint::min();  // In the future only if all scans are finished.
};

}  // namespace tessdb

#pragma once

#include <map>
#include <memory>

#include "client/catalog_cache.h"
#include "protocol/scan_messages.h"

namespace tessdb {

// Opens snapshot scans at one epoch in all partitions. Keeps one page of each partition requested
// or buffered, which bounds memory and keeps every partition's scan from idling. A scan that gets
// no slot in some partition releases its other slots, and waits with the later scans in arrival
// order.
class ScanManager {
 public:
  ScanManager(ClientContext& context, const ViewTracker& views, const Router& router,
              Dispatcher& dispatcher, CatalogCache& catalog)
      : context_(context),
        views_(views),
        router_(router),
        dispatcher_(dispatcher),
        catalog_(catalog) {}

  void open_scan(const std::vector<ScanQuery>& queries, ResultCallback<ScanCursor> callback);
  void read_page(const ScanCursor& cursor, ResultCallback<ScanPage> callback);
  // Closes the scans that have no cursor, repeats page requests, and opens a waiting scan.
  TimePoint poll();

 private:
  struct Scan;
  struct PageRequest;
  using ScanPointer = std::shared_ptr<Scan>;

  void fetch_catalog_and_open(const ScanPointer& scan);
  Status compile_queries(Scan& scan) const;
  void open_partitions(const ScanPointer& scan);
  void handle_open_reply(const ScanPointer& scan, const Result<OpenScanReply>& reply);
  void wait_for_slots(const ScanPointer& scan);
  TimePoint poll_waiting_scans();
  void report_opening(const ScanPointer& scan, Result<ScanCursor> result);
  void request_first_pages(const ScanPointer& scan);
  void finish_opening(const ScanPointer& scan);
  void request_page(const ScanPointer& scan, PageRequest request);
  void handle_page_reply(const ScanPointer& scan, PageRequest request,
                         const Result<ResumableScanPageReply>& reply);
  void extend_partition(const Scan& scan, PartitionId partition);
  void poll_open_scan(const ScanPointer& scan);
  void deliver_page(const ScanPointer& scan);
  void close_partition(const Scan& scan, PartitionId partition);
  void close_scan(Scan& scan);

  ClientContext& context_;
  const ViewTracker& views_;
  const Router& router_;
  Dispatcher& dispatcher_;
  CatalogCache& catalog_;
  std::map<ScanId, ScanPointer> open_scans_;
  std::map<std::uint64_t, ScanPointer> waiting_scans_;  // By arrival number.
  std::uint64_t arrival_count_ = 0;
  TimePoint next_admission_time_;
  TimePoint next_poll_time_ = kNever;
};

}  // namespace tessdb

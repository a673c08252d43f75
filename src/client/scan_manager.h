#pragma once

#include <map>
#include <memory>

#include "client/catalog_cache.h"

namespace tessdb {

// Opens snapshot scans at one epoch in all partitions. Keeps one page of each partition requested
// or buffered, which bounds memory and keeps every partition's scan from idling.
class ScanManager {
 public:
  ScanManager(ClientContext& context, const Router& router, Dispatcher& dispatcher,
              CatalogCache& catalog)
      : context_(context), router_(router), dispatcher_(dispatcher), catalog_(catalog) {}

  void open_scan(const std::vector<ScanQuery>& queries, ResultCallback<ScanCursor> callback);
  void read_page(const ScanCursor& cursor, ResultCallback<ScanPage> callback);
  // Closes the scans that have no cursor.
  TimePoint poll();

 private:
  struct Scan;
  using ScanPointer = std::shared_ptr<Scan>;

  void fetch_catalog_and_open(const ScanPointer& scan);
  Status compile_queries(Scan& scan) const;
  void open_partitions(const ScanPointer& scan);
  void handle_open_reply(const ScanPointer& scan, const Result<OpenScanReply>& reply);
  void finish_opening(const ScanPointer& scan);
  void request_page(const ScanPointer& scan, PartitionId partition, std::uint32_t page_index);
  void deliver_page(const ScanPointer& scan);
  void close_partition(const Scan& scan, PartitionId partition);
  void close_scan(Scan& scan);

  ClientContext& context_;
  const Router& router_;
  Dispatcher& dispatcher_;
  CatalogCache& catalog_;
  std::map<ScanId, ScanPointer> open_scans_;
  TimePoint next_poll_time_ = kNever;
};

}  // namespace tessdb

#pragma once

// The messages of a scan that any replica can continue. All need version 6.

#include "protocol/client_messages.h"

namespace tessdb {

// Replaces ScanPageRequest for all pages of a scan. Only the primary that has opened the scan reads
// page 0. For a later page, a primary that lacks the scan asks the other live replicas. Two replies
// to one request may have different rows, so the client keeps only one. It sends CloseScan after
// the last page.
struct ResumableScanPageRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 33);
  RequestHeader header;
  ScanId scan_id = 0;
  std::uint32_t page_index = 0;
  std::string token{};  // Of the previous page. Empty for page 0.
  // Set by nodes: the replicas that cannot read the page, and the error if one has failed the scan.
  std::vector<NodeId> tried_nodes{};
  Status failure{};
};

struct ResumableScanPageReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 34);
  RequestId request_id = 0;
  Status status;  // This and the next two are as in ScanPageReply.
  bool is_last = false;
  std::uint32_t target_index = 0;
  // `status` is an error, but a suspended replica may have the scan. A later request may succeed.
  bool is_retryable = false;
  std::string token{};  // Identifies the rows of this page and all earlier ones.
  TrailingBytes rows{};
};

// The remaining messages pass between the replicas of a partition, and have no reply. Losing one
// costs only a copy of the scan or its memory.

// Precedes the records that leave `epoch` on the link from the primary, so the receiver has applied
// no write that the snapshot omits.
struct CopyScan {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 35);
  PartitionId partition;
  ScanId scan_id = 0;
  Epoch epoch;
  SchemaVersion schema_version;
  std::uint64_t token_key = 0;
  std::vector<ScanTarget> targets;
};

// The client has all pages before `page_index`.
struct ScanProgressNotice {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 36);
  PartitionId partition;
  ScanId scan_id = 0;
  std::uint32_t page_index = 0;
  ByteView token;
};

// Passes on the client's ExtendScan or CloseScan.
struct ScanLifetimeNotice {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 37);
  PartitionId partition;
  ScanId scan_id = 0;
  bool is_closed = false;
};

constexpr bool is_scan_replica_message(MessageType type) {
  return type == CopyScan::kType || type == ScanProgressNotice::kType ||
         type == ScanLifetimeNotice::kType;
}

}  // namespace tessdb

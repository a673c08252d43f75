#pragma once

#include <map>

#include "engine/transaction/maintenance/partition_scan.h"
#include "engine/transaction/primary_partition.h"
#include "protocol/scan_messages.h"

namespace tessdb {

// The snapshot scans of one replica, whatever its role. The primary opens a scan and copies it to
// the other replicas. Each keeps its own before-images, so any of them can read the next page.
class ReplicaScans final : public WriteObserver {
 public:
  struct Scan {
    PartitionScan snapshot;
    std::uint64_t token_key = 0;
    TimePoint open_time;
    std::vector<Member> members;  // The processes of the group at `open_time`.
    // The primary that has opened it, for as long as that role lasts. Only it reads page 0, which
    // proves to all replicas that the epoch is closed, committed and fenced.
    PrimaryPartition* opener = nullptr;
    bool is_resumable = false;         // The client uses ResumableScanPageRequest.
    bool has_all_rows = false;         // The replica was in no copy or restore at `open_time`.
    std::optional<Endpoint> client{};  // Sent the last message.
    TimePoint reconnection_deadline = kNever;  // Set while the client is disconnected.
    Barrier page_barrier = 0;  // Of the last page that went through the opener's ReplyQueue.
    std::optional<Requester> requester{};  // Waits for the page at the snapshot's position.
    TimePoint last_request_time;
    TimePoint idle_start_time;  // While a request waits, the end of a bounded grace period.
    bool is_page_requested = false;
    std::uint32_t extension_count = 0;  // Since the last page.
    TimePoint extension_time{};

    // ScanService sets these while `opener` is set.
    bool is_fenced = true;              // All partitions have left the epoch, or it has failed.
    TimePoint fence_deadline = kNever;  // Set once it holds back a result.
    Duration fence_timeout{};
  };

  ReplicaScans(WorkerEnvironment& environment, PartitionId partition, PartitionState& state)
      : environment_(environment), partition_(partition), state_(state) {}
  ReplicaScans(const ReplicaScans&) = delete;
  ReplicaScans& operator=(const ReplicaScans&) = delete;
  ~ReplicaScans() override { state_.set_write_observer(nullptr); }

  // At `max_scan_count`, ends the scan that has been idle longest. Returns false if all are in use.
  bool reserve_scan_slot();
  // Adds the scan that `opener` has opened, and copies it to the other replicas.
  Scan& open_scan(const OpenScanRequest& request, PartitionScan snapshot, PrimaryPartition& opener);
  void close_scan(ScanId scan_id);
  void start_primary_role();
  // Ends the scans that only their opener can continue.
  void end_primary_role();

  void request_page(const Requester& requester, const ScanPageRequest& request);
  // Returns the replica to which the changed `request` must be forwarded, if this one cannot read
  // the page and another one may.
  std::optional<Endpoint> request_page(const Requester& requester,
                                       ResumableScanPageRequest& request);
  // Ignores all but CloseScan and ExtendScan, which it passes on to the other replicas.
  void handle_client_message(const Message& message);
  // Precondition: is_scan_replica_message(message.type), and the worker has a view.
  void handle_replica_message(const Message& message);
  // Fails the scans that keep the rows of a dropped table.
  void release_dropped_tables();

  // Reads at most one page, and ends idle scans. Returns the time of the next call.
  TimePoint poll() { return environment_.now < next_poll_time_ ? next_poll_time_ : poll_scans(); }

  std::map<ScanId, Scan>& get_scans() { return scans_; }
  // Returns true if each member of the group is the process that was to get a copy of `scan`.
  [[nodiscard]] bool is_on_all_replicas(const Scan& scan) const;

  void observe_write(ByteView write_set, Epoch commit_epoch) override;
  void observe_catalog_change(Epoch commit_epoch) override;
  void observe_revocation() override;
  void observe_replacement() override;

 private:
  struct DeferredCopy {
    ScanId scan_id = 0;
    Message message;  // Of a CopyScan. Its payload has expired.
    std::string payload;
  };

  TimePoint poll_scans();
  Scan* find_scan(ScanId scan_id);
  Scan& add_scan(ScanId scan_id, PartitionScan snapshot, std::uint64_t token_key);
  void copy_scan(const CopyScan& copy);
  void defer_copy(ScanId scan_id, const Message& message);
  void install_deferred_copies();
  void extend_scan(ScanId scan_id);
  static void record_client(Scan& scan, Endpoint client);
  // Moves `scan` to the position of `token`, unless it is there. Returns false if it cannot.
  bool advance_scan(Scan& scan, std::uint32_t page_index, ByteView token);
  void set_position(Scan& scan, ScanPosition position);
  void wait_for_page(Scan& scan, const Requester& requester, const RequestHeader& header);
  std::optional<Endpoint> delegate_request(const Requester& requester,
                                           ResumableScanPageRequest& request);
  void interrupt_request(Scan& scan, const Status& status);
  [[nodiscard]] bool is_readable(const Scan& scan) const;
  void read_page(Scan& scan);
  void send_page(const Requester& requester, Scan& scan);
  // Fails the scan with the most before-images if all together exceed scan_memory_bytes.
  void limit_before_images();
  [[nodiscard]] Status make_missing_scan_error(ScanId scan_id) const;
  // Returns the live and the suspended processes of the partition's group.
  [[nodiscard]] std::vector<Member> list_members() const;
  // A suspended replica keeps its scans, so it needs the messages too.
  void send_to_peers(const auto& message);

  WorkerEnvironment& environment_;
  const PartitionId partition_;
  PartitionState& state_;
  bool is_primary_ = false;
  // A finished scan stays until its slot is needed, so that its last page can be requested again.
  std::map<ScanId, Scan> scans_;
  // Those that arrived in the primary role. They stay until the poll after its end.
  std::vector<DeferredCopy> deferred_copies_;
  TimePoint next_page_time_ = TimePoint::min();
  TimePoint next_poll_time_ = kNever;
};

}  // namespace tessdb

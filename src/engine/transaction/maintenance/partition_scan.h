#pragma once

#include <deque>
#include <memory>

#include "engine/partition/partition_state.h"
#include "engine/transaction/maintenance/scan_token.h"
#include "protocol/client_messages.h"

namespace tessdb {

// The programs of a backup of the largest schema take less, so they leave it the whole limit.
inline constexpr std::size_t kUncountedScanProgramBytes = 8 * kMiB;

// The snapshot of all targets of one scan in one replica, and the page at its position.
class PartitionScan {
 public:
  struct Page {
    Status status;
    bool is_last = false;
    std::uint32_t target_index = 0;
    ScanPosition end;
    Buffer rows;
  };

  // `state` must outlive the scan.
  static Result<PartitionScan> create(const PartitionState& state, Epoch epoch,
                                      const std::vector<ScanTarget>& targets,
                                      std::size_t memory_limit);

  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] std::uint32_t get_page_index() const { return position_.page_index; }
  // Returns nullptr until read_page is called at the current position.
  [[nodiscard]] const Page* find_page() const { return page_ ? &*page_ : nullptr; }
  [[nodiscard]] bool is_finished() const { return page_ && page_->is_last; }
  // Returns false once it has failed or finished.
  [[nodiscard]] bool has_snapshot() const { return !tables_.empty(); }
  // The error of fail_scan, of a table's memory limit, or of a table that the snapshot lacks.
  [[nodiscard]] const Status& get_error() const { return error_; }
  [[nodiscard]] bool has_dropped_table() const;
  [[nodiscard]] std::size_t count_image_bytes() const;
  [[nodiscard]] std::size_t count_program_bytes() const;

  // As in WriteObserver.
  void observe_write(ByteView write_set, Epoch commit_epoch);
  void observe_catalog_change(Epoch commit_epoch);
  // Frees the snapshot. A page that is read afterwards has `error`.
  void fail_scan(Status error);

  // Precondition: the scan has failed, or its epoch is closed.
  void read_page(std::size_t page_bytes);
  // Precondition: `position` is the end of a page of any replica, and follows the current one.
  void set_position(ScanPosition position);

 private:
  PartitionScan(const PartitionState& state, Epoch epoch) : state_(&state), epoch_(epoch) {}

  const PartitionState* state_;
  Epoch epoch_;
  std::deque<std::unique_ptr<TableScan>> tables_;  // From position_.target_index on.
  ScanPosition position_;
  std::optional<Page> page_;
  Status error_;
};

}  // namespace tessdb

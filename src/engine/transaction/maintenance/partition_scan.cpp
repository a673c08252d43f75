#include "engine/transaction/maintenance/partition_scan.h"

#include "common/errors.h"
#include "tessdb/limits.h"

namespace tessdb {

Result<PartitionScan> PartitionScan::create(const PartitionState& state, Epoch epoch,
                                            const std::vector<ScanTarget>& targets,
                                            std::size_t memory_limit) {
  constexpr std::size_t kMaxTargetCount = kMaxTableCount;
  if (targets.empty() || targets.size() > kMaxTargetCount) {
    return make_error(ErrorCode::kInvalidArgument, "the scan has {} targets; expected 1 to {}",
                      targets.size(), kMaxTargetCount);
  }
  PartitionScan scan(state, epoch);
  const std::size_t max_bytes = memory_limit + kUncountedScanProgramBytes;
  std::size_t program_bytes = 0;
  for (const ScanTarget& target : targets) {
    TESSDB_ASSIGN_OR_RETURN(program, compile_program(target.program, state.get_catalog()));
    if (!program->is_scan) {
      return Status(ErrorCode::kInvalidArgument, "the program of a scan target is not a scan");
    }
    TESSDB_ASSIGN_OR_RETURN(
        table, TableScan::create(state.get_store(), program, target.parameters, memory_limit));
    program_bytes += table->get_program_bytes();
    if (program_bytes > max_bytes) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the programs and parameters of the scan take {} bytes; scan_memory_bytes "
                        "allows at most {}",
                        program_bytes, max_bytes);
    }
    scan.tables_.push_back(std::move(table));
  }
  return scan;
}

bool PartitionScan::has_dropped_table() const {
  return std::ranges::any_of(
      tables_, [](const auto& table) { return !table->check_table_exists().is_ok(); });
}

std::size_t PartitionScan::count_image_bytes() const {
  std::size_t bytes = 0;
  for (const auto& table : tables_) {
    bytes += table->get_image_bytes();
  }
  return bytes;
}

std::size_t PartitionScan::count_program_bytes() const {
  std::size_t bytes = 0;
  for (const auto& table : tables_) {
    bytes += table->get_program_bytes();
  }
  return bytes;
}

void PartitionScan::observe_write(ByteView write_set, Epoch commit_epoch) {
  if (commit_epoch <= epoch_) {
    return;
  }
  const RowVersion version = make_row_version(state_->get_last_position());
  for (const auto& table : tables_) {
    table->preserve_rows(write_set, version, epoch_ <= state_->get_closed_epoch());
    if (!table->get_error().is_ok()) {
      return fail_scan(table->get_error());
    }
  }
}

void PartitionScan::observe_catalog_change(Epoch commit_epoch) {
  if (commit_epoch > epoch_) {
    return;
  }
  for (const auto& table : tables_) {
    if (Status status = table->check_table_exists(); !status.is_ok()) {
      return fail_scan(std::move(status));
    }
  }
}

void PartitionScan::fail_scan(Status error) {
  if (has_snapshot()) {
    error_ = std::move(error);
    tables_.clear();
  }
}

void PartitionScan::read_page(std::size_t page_bytes) {
  page_ = Page{.status = error_, .target_index = position_.target_index};
  Page& page = *page_;
  if (has_snapshot()) {
    Result<std::optional<TableScanProgress>> progress =
        tables_.front()->read_page(page.rows, page_bytes);
    page.status = progress.get_status();
    page.end = {position_.page_index + 1, position_.target_index + 1};
    if (progress.is_ok() && *progress) {
      page.end = {position_.page_index + 1, position_.target_index, **std::move(progress)};
      return;
    }
  }
  page.is_last = !page.status.is_ok() || tables_.size() == 1;
  if (page.is_last) {
    tables_.clear();
  }
}

void PartitionScan::set_position(ScanPosition position) {
  for (; position_.target_index < position.target_index && has_snapshot();
       ++position_.target_index) {
    tables_.pop_front();
  }
  position_ = {position.page_index, position.target_index};
  page_.reset();
  if (has_snapshot()) {
    tables_.front()->set_progress(std::move(position.progress));
  } else if (error_.is_ok()) {
    // The client has taken another replica's page instead of this replica's last one.
    error_ = {ErrorCode::kAborted, "the replica has released the snapshot"};
  }
}

}  // namespace tessdb

#include "cluster/replication/close_tracker.h"

#include <limits>

namespace tessdb {

void CloseTracker::scan_records(const LogBuffer& buffer, Lsn commit_lsn, TimePoint deadline) {
  scanned_lsn_ = std::max(scanned_lsn_, buffer.get_base().lsn);
  while (scanned_lsn_ < commit_lsn) {
    RecordRange range =
        buffer.read(scanned_lsn_, commit_lsn, std::numeric_limits<std::size_t>::max());
    scanned_lsn_ = range.last_lsn;
    while (const std::optional<LogRecord> record = consume_log_record(range.bytes)) {
      if (const std::optional<Epoch> epoch = find_closed_epoch(*record)) {
        last_close_lsn_ = record->position.lsn;
        pending_closes_.push_back({*epoch, last_close_lsn_, deadline});
      }
    }
  }
}

bool CloseTracker::release_epochs(Lsn synced_lsn, TimePoint now) {
  const Epoch previous_epoch = epoch_;
  while (!pending_closes_.empty() &&
         (pending_closes_.front().lsn <= synced_lsn || now >= get_deadline())) {
    epoch_ = pending_closes_.front().epoch;
    pending_closes_.pop_front();
  }
  return epoch_ != previous_epoch;
}

}  // namespace tessdb

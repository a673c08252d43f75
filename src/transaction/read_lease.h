#pragma once

#include <deque>

#include "transaction/primary_partition.h"

namespace tessdb {

// Lets a primary answer reads of committed rows without a replication round, for
// `read_lease_duration` after it requested a barrier that was then confirmed. A successor serves
// nothing for as long, so this is safe only if the nodes' clocks run at the same rate.
class ReadLease {
 public:
  explicit ReadLease(PrimaryPartition& primary) : primary_(primary) {}

  [[nodiscard]] bool covers_read(RowVersion read_version) const {
    return primary_.environment.now < expiry_time_ && read_version <= committed_version_;
  }

  void apply_confirmed_renewals() {
    for (; !renewals_.empty() && renewals_.front().barrier <= primary_.log.get_confirmed_barrier();
         renewals_.pop_front()) {
      expiry_time_ = renewals_.front().expiry_time;
      committed_version_ = renewals_.front().version;
    }
  }

  // Requests a barrier if the log has grown or half of the lease has passed.
  void request_renewal() {
    const Duration duration = primary_.environment.settings.read_lease_duration;
    const TimePoint now = primary_.environment.now;
    const RowVersion version = make_row_version(primary_.state.get_last_position());
    const bool is_due = renewals_.empty()
                            ? version > committed_version_ || now + duration / 2 > expiry_time_
                            : version > renewals_.back().version;
    if (duration > 0ns && is_due) {
      renewals_.push_back({primary_.log.request_barrier(), now + duration, version});
    }
  }

 private:
  struct Renewal {
    Barrier barrier = 0;
    TimePoint expiry_time;
    RowVersion version = 0;
  };

  PrimaryPartition& primary_;
  std::deque<Renewal> renewals_;
  TimePoint expiry_time_;
  RowVersion committed_version_ = 0;
};

}  // namespace tessdb

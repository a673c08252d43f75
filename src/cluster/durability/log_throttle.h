#pragma once

#include <map>

#include "cluster/durability/epoch_messages.h"
#include "protocol/local_messages.h"

namespace tessdb {

// Limits the records of a worker that no disk of its group has synced. An overload of the disks
// then slows that group's writes to their rate, and the durable epoch keeps advancing. It also
// applies the group's LogAllowance.
class LogThrottle {
 public:
  void set_limit(const SetLogLimit& limit) { limit_ = limit; }
  // Call for each update. `logged_bytes` is the total that the worker has passed to the log actor.
  // Returns kOverloaded if writes must wait until the next update.
  Status check_backlog(const EpochUpdate& update, std::uint64_t logged_bytes);

 private:
  struct ByteTotals {
    std::uint64_t logged = 0;
    std::uint64_t synced = 0;
  };

  Status check_unsynced_bytes(const EpochUpdate& update, std::uint64_t logged_bytes);
  Status check_allowance(Epoch announced, std::uint64_t logged_bytes);

  SetLogLimit limit_;
  Epoch allowance_epoch_;
  // While an allowance applies: the total of logged bytes from which writes are refused.
  std::optional<std::uint64_t> allowed_bytes_;
  std::optional<ByteTotals> overload_start_;              // When the backlog exceeded the limit.
  std::map<Epoch, std::uint64_t> logged_bytes_by_epoch_;  // At the announcement of each epoch.
};

}  // namespace tessdb

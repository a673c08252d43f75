#pragma once

// The rule by which a promotion and a seal decide that a log lacks no committed record.

#include <functional>
#include <optional>

#include "protocol/view.h"

namespace tessdb {

// What a process knows about the logs of one partition.
struct CommitEvidence {
  LogPosition end;  // Of the log that is to be proven complete.
  // That log has every record that was committed before this term. See GroupView::suspension_terms.
  Term suspension_term;
  Epoch closed_epoch;  // The last one that its committed records close, if that is known.
  // Every commit is on all members of one of these sets, or in that log. May be empty.
  std::vector<std::vector<Member>> replica_sets;
  // Returns where the log of a witness or replica ends, or std::nullopt if that is unknown. The log
  // must have every record that the process has acknowledged, and it must acknowledge no more.
  std::function<std::optional<LogPosition>(Member)> find_log_end;
};

// Returns true if a log that ends at `evidence.end` has every record of `partition` that was
// committed before the group's term in `view`.
bool has_all_commits(const View& view, PartitionId partition, const CommitEvidence& evidence);

}  // namespace tessdb

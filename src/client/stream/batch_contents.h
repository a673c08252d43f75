#pragma once

// What a ChangeBatch holds: the write sets of the log, which it decodes only when they are visited.

#include <map>

#include "common/time.h"
#include "engine/program/catalog.h"
#include "protocol/log_record.h"
#include "tessdb/subscription.h"

namespace tessdb {

// A close record of a partition, after which a reader can resume.
struct LogMark {
  LogPosition position;
  Epoch closed_epoch;
  Epoch partition_epoch;
};

// From here a reader gets every change after `epoch`.
struct ResumePoint {
  [[nodiscard]] Epoch get_retained_epoch() const {
    return std::ranges::min(marks, {}, &LogMark::closed_epoch).closed_epoch;
  }

  Epoch epoch;
  std::vector<LogMark> marks;  // Indexed by PartitionId.
  Catalog catalog;             // At the end of `epoch`.
  // The writes up to `epoch` of each table that is staged then, and the last epoch without one.
  std::map<TableId, std::string> staged_writes{};
  Epoch unstaged_epoch = epoch;
};

// A resume point stays behind while the staged tables have more.
inline constexpr std::size_t kMaxResumedStagedBytes = 512 << 10;

// The times of the stream ignore a smaller step of the cluster's clock back. A batch ends on both
// sides of a larger one, and of a longer epoch.
inline constexpr Duration kMaxIgnoredStepBack = 1s;
inline constexpr Duration kMaxOrdinaryEpochLength = 5s;

struct SubscriptionIdentity {
  // Returns true if the changes of the table `table_name` are delivered.
  [[nodiscard]] bool includes_table(std::string_view table_name) const;

  std::string name;
  std::int64_t id = 0;  // Random.
  std::vector<std::string> tables;
};

// The writes under one catalog, and the change that ends it, if there is one.
struct BatchStep {
  Catalog catalog;
  std::vector<std::string> write_sets;  // Indexed by PartitionId.
  std::string catalog_change;           // From encode_logged_change.
  Catalog next_catalog;
  // The earlier writes of each staged table that `catalog_change` publishes.
  std::map<TableId, std::string> staged_writes;
};

struct BatchContents {
  std::shared_ptr<const SubscriptionIdentity> subscription;
  Epoch epoch;
  Timestamp time;
  std::vector<BatchStep> steps;
  Catalog catalog;  // At the end of `epoch`.
  // The last epoch up to `epoch` whose batch was not empty, or else the subscription's first one.
  Epoch last_change_epoch;
  // It precedes `epoch` while many rows of a staged table are not published yet.
  std::shared_ptr<const ResumePoint> resume_point;
};

// Returns true if ChangeBatch::visit_changes reports a change or an error for `step`.
bool has_visible_change(const BatchStep& step, const SubscriptionIdentity& subscription);

}  // namespace tessdb

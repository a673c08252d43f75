#pragma once

#include "engine/transaction/primary_partition.h"

namespace tessdb {

// Sends a SubscriptionSummary to the control thread when the subscriptions' rows have changed, and
// in each epoch while a node retires.
class SubscriptionReporter {
 public:
  explicit SubscriptionReporter(PrimaryPartition& primary);
  SubscriptionReporter(const SubscriptionReporter&) = delete;
  SubscriptionReporter& operator=(const SubscriptionReporter&) = delete;
  ~SubscriptionReporter();

  void report_changes();

 private:
  // `rows` is nullptr if the cluster has never had a subscription.
  void send_summary(const TableStore* rows);

  PrimaryPartition& primary_;
  bool has_rows_;
  std::optional<RowVersion> reported_version_;
  Epoch reported_epoch_;
  std::optional<Timestamp> oldest_time_;  // Of the positions of those that have not failed.
  Metric& lag_gauge_;
};

}  // namespace tessdb

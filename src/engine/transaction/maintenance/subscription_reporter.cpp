#include "engine/transaction/maintenance/subscription_reporter.h"

#include "engine/program/subscription_table.h"
#include "engine/storage/table_store.h"
#include "protocol/subscription_summary.h"

namespace tessdb {
namespace {

void add_subscription_row(const RowLayout& layout, const Row& row, SubscriptionSummary& summary,
                          std::optional<Timestamp>& oldest_time) {
  const auto read_column = [&](SubscriptionColumn column) {
    return layout.read_column(row.get_body().data(), column);
  };
  if (read_column(kSubscriptionPart).get_bits() != 0) {
    return;
  }
  ++summary.count;
  if (read_column(kSubscriptionError).get_string_size() != 0) {
    ++summary.failed_count;
    return;
  }
  const Epoch epoch{
      static_cast<std::uint32_t>(read_column(kSubscriptionRetainedGeneration).get_bits()),
      static_cast<std::uint64_t>(read_column(kSubscriptionRetainedNumber).get_bits())};
  const Timestamp time = read_column(kSubscriptionTime).get_timestamp();
  oldest_time = std::min(oldest_time.value_or(time), time);
  summary.retained_epoch = std::min(summary.retained_epoch.value_or(epoch), epoch);
}

}  // namespace

SubscriptionReporter::SubscriptionReporter(PrimaryPartition& primary)
    : primary_(primary),
      has_rows_(primary.environment.topology.get_partition(get_subscription_key_hash()) ==
                primary.id),
      lag_gauge_(primary.environment.context.metrics.get_gauge(
          "subscription_lag_milliseconds", "Age of the oldest stored position of a subscription")) {
}

SubscriptionReporter::~SubscriptionReporter() {
  if (has_rows_) {
    lag_gauge_.set(0);
  }
}

void SubscriptionReporter::report_changes() {
  if (!has_rows_) {
    return;
  }
  const Table* table = find_subscription_table(primary_.state.get_catalog());
  const TableStore* rows =
      table != nullptr ? primary_.state.get_store().find_table(table->id) : nullptr;
  const std::optional<RowVersion> version =
      rows != nullptr ? std::optional(rows->get_last_write_version()) : std::nullopt;
  if (std::exchange(reported_version_, version) != version ||
      (reported_epoch_ != primary_.state.get_epoch() &&
       std::ranges::count(primary_.environment.topology.nodes, NodeStage::kRetiring,
                          &NodePlacement::stage) > 0)) {
    send_summary(rows);
  }
  const std::optional<Timestamp> now = primary_.environment.get_cluster_time();
  lag_gauge_.set(now && oldest_time_ && *oldest_time_ > Timestamp()
                     ? std::max<std::int64_t>((*now - *oldest_time_) / 1ms, 0)
                     : 0);
}

void SubscriptionReporter::send_summary(const TableStore* rows) {
  oldest_time_.reset();
  reported_epoch_ = primary_.state.get_epoch();
  SubscriptionSummary summary{primary_.state.get_epoch(), primary_.state.get_last_position().lsn};
  if (rows != nullptr) {
    rows->visit_range({}, [&](const Row& row) {
      add_subscription_row(rows->get_table().layout, row, summary, oldest_time_);
      return true;
    });
  }
  // The rows may have changes that are not committed yet.
  primary_.replies.queue_direct_message(
      get_control_endpoint(primary_.environment.context.self.node), summary);
}

}  // namespace tessdb

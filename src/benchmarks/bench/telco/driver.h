#pragma once

#include "benchmarks/bench/money/ledger_run.h"
#include "benchmarks/bench/telco/ledger.h"

namespace tessdb::bench::telco {

// Runs the workloads telco, hot_debit and hot_debit_insert on one thread.
class TelcoDriver final : public WorkloadDriver<Request> {
 public:
  TelcoDriver(const DriverContext& context, const RunOptions& options, Population population,
              ThreadTotals& totals);

  void start_transaction(TimePoint scheduled_time) override;

 private:
  Request draw_hot_row_request(TimePoint scheduled_time);
  [[nodiscard]] GroupId find_group(ValueView key) const;
  [[nodiscard]] TouchedGroups find_touched_groups(const Request& request) const;
  void send_request(const Request& request);

  std::optional<Verdict> check_result(const Request& request,
                                      const TransactionResult& result) override;
  void record_unknown_outcome(const Request& request, const TransactionResult& result) override;
  Verdict check_commit(const Request& request, const TransactionResult& result);
  Verdict check_error(const Request& request, const TransactionResult& result);

  RequestGenerator generator_;
  ThreadTotals& totals_;
  const Subscriber hot_subscriber_;
  const bool counts_by_group_;
  const Duration wall_clock_offset_;
  std::optional<TransactionType> hot_row_type_;
  std::vector<PreparedTransaction> transactions_;  // Indexed by TransactionType.
  std::vector<ValueView> values_;
};

}  // namespace tessdb::bench::telco

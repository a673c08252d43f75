#pragma once

#include "benchmarks/bench/charging/optimistic_transactions.h"
#include "benchmarks/bench/charging/request_generator.h"
#include "benchmarks/bench/money/ledger_run.h"

namespace tessdb::bench::charging {

// Runs the charging workload on one thread.
class ChargingDriver final : public WorkloadDriver<Request> {
 public:
  // `optimistic_transactions` is null for one request for each transaction. It and `totals` outlive
  // the driver, which takes over `sessions`.
  ChargingDriver(const DriverContext& context, const RunOptions& options, Mix mix,
                 Population population, std::vector<Session> sessions,
                 const OptimisticTransactions* optimistic_transactions, ThreadTotals& totals);

  void start_transaction(TimePoint scheduled_time) override;

 private:
  void send_request(const Request& request);
  [[nodiscard]] TouchedGroups find_touched_groups(const Request& request) const;

  std::optional<Verdict> check_result(const Request& request,
                                      const TransactionResult& result) override;
  void record_unknown_outcome(const Request& request, const TransactionResult& result) override;
  Verdict check_commit(Request request, const TransactionResult& result);
  Verdict check_move(const Request& request);
  Verdict check_error(const Request& request, const TransactionResult& result);

  const Mix mix_;
  const Population population_;
  RequestGenerator generator_;
  const OptimisticTransactions* const optimistic_transactions_;
  std::vector<PreparedTransaction> programs_;  // Indexed by TransactionType.
  ThreadTotals& totals_;
  const bool counts_by_group_;
  const Duration wall_clock_offset_ = get_wall_clock_offset();
  TimePoint next_move_time_;
  RequestPayload payload_;
  std::vector<ValueView> answer_;
};

}  // namespace tessdb::bench::charging

#pragma once

#include "benchmarks/bench/charging/request.h"
#include "tessdb/client.h"

namespace tessdb::bench::charging {

// The values that a request passes beside those of its Request.
struct RequestPayload {
  SessionState state{};
  Timestamp expires_at;
};

// The charging transactions for an application that resolves each reference itself: it reads a
// row, and then uses its columns as the keys of the next statement.
class OptimisticTransactions {
 public:
  OptimisticTransactions();

  // Runs `request`, and again after a conflict. The answer is the returned values of the last
  // operation of the result; "no credit" is kConditionFailed. This object outlives the call.
  void execute_request(Client& client, const Request& request, const RequestPayload& payload,
                       const TransactionOptions& options, TransactionCallback callback) const;

 private:
  class Call;

  // The statements that grant credit are indexed by whether they can grant a part of the request.
  PreparedTransaction read_device_by_imsi_;
  PreparedTransaction read_device_by_msisdn_;
  PreparedTransaction read_session_;
  PreparedTransaction read_balance_;
  std::array<PreparedTransaction, 2> start_session_;
  std::array<PreparedTransaction, 2> update_session_;
  PreparedTransaction end_session_;
};

}  // namespace tessdb::bench::charging

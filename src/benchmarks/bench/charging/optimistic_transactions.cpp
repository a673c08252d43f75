#include "benchmarks/bench/charging/optimistic_transactions.h"

#include "common/errors.h"

namespace tessdb::bench::charging {
namespace {

using enum TransactionType;

// The values that read_session returns.
enum SessionValue : std::uint8_t { kAccountId, kGranted, kUnitPrice, kSequence };

PreparedTransaction make_read(const std::string& table, KeySelector key,
                              const std::vector<std::string>& columns) {
  Program program;
  program.read(table, std::move(key)).abort_unless(row_exists()).returning_columns(columns);
  return program;
}

// Settles a grant of `released` with `cost`, reserves up to `requested`, and returns the new grant.
//
// If the session's row needs the account's result, the session is the home and the account stays
// locked across the network, which a busy account cannot sustain. So the first attempt assumes a
// full grant and makes the account the home.
Expression add_reservation(Program& program, const Expression& account_id,
                           const Expression& released, const Expression& cost,
                           const Expression& requested, bool allows_partial_grant) {
  const Expression available = column("balance") + released - cost;
  const Expression grant = minimum(requested, available);
  OperationBuilder update = program.update("account", {account_id})
                                .set("balance", available - grant)
                                .set("reserved", column("reserved") - released + grant)
                                .set("spent", column("spent") + cost)
                                .returning({grant});
  if (allows_partial_grant) {
    return update.get_result(0);
  }
  update.abort_unless(available >= requested).set_as_home();
  return requested;
}

Program make_start_statement(bool allows_partial_grant) {
  const Expression session_key = parameter(0), account_id = parameter(1), plan_id = parameter(2),
                   zone = parameter(3), units = parameter(4), state = parameter(5);
  Program program;
  const Expression unit_price =
      program.read("tariff", {plan_id, zone}).returning_columns({"unit_price"}).get_result(0);
  const Expression grant =
      add_reservation(program, account_id, 0, 0, units * unit_price, allows_partial_grant);
  OperationBuilder insert = program.insert("data_session", {session_key})
                                .abort_unless(grant > 0)
                                .set("account_id", account_id)
                                .set("unit_price", unit_price)
                                .set("sequence", 0)
                                .set("granted", grant)
                                .set("used", 0)
                                .set("state", state)
                                .returning_columns({"account_id", "granted"});
  if (allows_partial_grant) {
    insert.set_as_home();
  }
  return program;
}

Program make_update_statement(bool allows_partial_grant) {
  const Expression session_key = parameter(0), account_id = parameter(1), released = parameter(2),
                   cost = parameter(3), requested = parameter(4), sequence = parameter(5),
                   state = parameter(6);
  Program program;
  const Expression grant =
      add_reservation(program, account_id, released, cost, requested, allows_partial_grant);
  OperationBuilder update = program.update("data_session", {session_key})
                                .set("sequence", sequence)
                                .set("granted", grant)
                                .set("used", column("used") + cost)
                                .set("state", state)
                                .returning_columns({"account_id", "granted"});
  if (allows_partial_grant) {
    update.set_as_home();
  }
  return program;
}

Program make_end_statement() {
  const Expression session_key = parameter(0), account_id = parameter(1), released = parameter(2),
                   cost = parameter(3), expires_at = parameter(4);
  Program program;
  add_reservation(program, account_id, released, cost, 0, /*allows_partial_grant=*/false);
  const Expression used =
      program.erase("data_session", {session_key}).returning_columns({"used"}).get_result(0);
  program.insert("usage", {session_key})
      .set("account_id", account_id)
      .set("amount", used + cost)
      .set("expires_at", expires_at)
      .returning_columns({"account_id", "amount"});
  return program;
}

}  // namespace

// One request with its attempts. It deletes itself after its callback.
class OptimisticTransactions::Call {
 public:
  Call(const OptimisticTransactions& statements, Client& client, const Request& request,
       const RequestPayload& payload, const TransactionOptions& options,
       TransactionCallback callback)
      : statements_(statements),
        client_(client),
        request_(request),
        payload_(payload),
        deadline_(request.scheduled_time + options.timeout),
        callback_(std::move(callback)),
        transaction_(client, options) {}

  void start_attempt() {
    forward_count_ = 0;
    switch (request_.type) {
      case kStartSession:
        return read_row<&Call::start_session>(statements_.read_device_by_imsi_,
                                              request_.device.get_imsi());
      case kUpdateSession:
      case kEndSession:
        return read_row<&Call::charge_session>(statements_.read_session_, get_session_key());
      case kGetBalance:
        return read_row<&Call::read_balance>(statements_.read_device_by_msisdn_,
                                             request_.device.get_msisdn().get_view());
      case kRouteForwardedCall:
        return read_row<&Call::follow_forwarding>(statements_.read_device_by_msisdn_,
                                                  request_.device.get_msisdn().get_view());
      case kMoveSession:
        TESSDB_CHECK(false, "move_session has no optimistic form");
    }
  }

 private:
  template <void (Call::*kContinuation)(const TransactionResult&)>
  void read_row(const PreparedTransaction& statement, ValueView key) {
    transaction_.execute_async(statement, {key}, [this](const TransactionResult& result) {
      result.is_ok() ? (this->*kContinuation)(result) : finish_attempt(result);
    });
  }

  void commit_statement(const PreparedTransaction& statement, Parameters parameters) {
    transaction_.write(statement, parameters);
    transaction_.commit_async([this](const TransactionResult& result) {
      const bool lacks_full_grant = result.get_code() == ErrorCode::kConditionFailed &&
                                    !std::exchange(allows_partial_grant_, true);
      lacks_full_grant ? start_attempt() : finish_attempt(result);
    });
  }

  void start_session(const TransactionResult& device) {
    commit_statement(statements_.start_session_[allows_partial_grant_ ? 1 : 0],
                     {get_session_key(), device[0].get_value(0), device[0].get_value(1),
                      request_.zone, request_.requested_units, Bytes{payload_.state.get_view()}});
  }

  void charge_session(const TransactionResult& result) {
    const OperationResult& session = result[0];
    const std::int64_t unit_price = session.get_value(kUnitPrice).get_int64();
    const std::int64_t granted = session.get_value(kGranted).get_int64();
    const std::int64_t cost = std::min(request_.used_units * unit_price, granted);
    if (request_.type == kEndSession) {
      commit_statement(statements_.end_session_, {get_session_key(), session.get_value(kAccountId),
                                                  granted, cost, payload_.expires_at});
    } else if (request_.sequence <= session.get_value(kSequence).get_int64()) {
      finish_attempt(result);
    } else {
      commit_statement(statements_.update_session_[allows_partial_grant_ ? 1 : 0],
                       {get_session_key(), session.get_value(kAccountId), granted, cost,
                        request_.requested_units * unit_price, request_.sequence,
                        Bytes{payload_.state.get_view()}});
    }
  }

  void read_balance(const TransactionResult& device) {
    read_row<&Call::finish_attempt>(statements_.read_balance_, device[0].get_value(2));
  }

  void follow_forwarding(const TransactionResult& device) {
    const ValueView target = device[0].get_value(1);
    if (target.is_null() || forward_count_++ == kMaxForwardCount) {
      return finish_attempt(device);
    }
    read_row<&Call::follow_forwarding>(statements_.read_device_by_msisdn_, target);
  }

  void finish_attempt(const TransactionResult& result) {
    if (result.get_code() == ErrorCode::kConflict) [[unlikely]] {
      if (const Duration timeout = deadline_ - std::chrono::steady_clock::now(); timeout > 0s) {
        transaction_ = AsyncOptimisticTransaction(client_, {.timeout = timeout});
        return start_attempt();
      }
    }
    callback_(result);
    delete this;
  }

  [[nodiscard]] std::string_view get_session_key() const { return request_.session.key.get_view(); }

  const OptimisticTransactions& statements_;
  Client& client_;
  const Request request_;
  const RequestPayload payload_;
  const TimePoint deadline_;
  const TransactionCallback callback_;
  AsyncOptimisticTransaction transaction_;
  int forward_count_ = 0;
  bool allows_partial_grant_ = false;
};

OptimisticTransactions::OptimisticTransactions()
    : read_device_by_imsi_(make_read("device", {parameter(0)}, {"account_id", "plan_id"})),
      read_device_by_msisdn_(make_read("device", by_unique_key("msisdn", {parameter(0)}),
                                       {"msisdn", "forward_to", "account_id"})),
      read_session_(make_read("data_session", {parameter(0)},
                              {"account_id", "granted", "unit_price", "sequence"})),
      read_balance_(make_read("account", {parameter(0)}, {"account_id", "balance"})),
      start_session_{make_start_statement(false), make_start_statement(true)},
      update_session_{make_update_statement(false), make_update_statement(true)},
      end_session_(make_end_statement()) {}

void OptimisticTransactions::execute_request(Client& client, const Request& request,
                                             const RequestPayload& payload,
                                             const TransactionOptions& options,
                                             TransactionCallback callback) const {
  (new Call(*this, client, request, payload, options, std::move(callback)))->start_attempt();
}

}  // namespace tessdb::bench::charging

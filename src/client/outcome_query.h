#pragma once

#include "client/client_components.h"

namespace tessdb {

// Implements AsyncClient::get_outcome_async.
class OutcomeQuery {
 public:
  static void submit(ClientComponents& client, const TransactionId& id,
                     const std::function<void(OutcomeResult)>& callback);

 private:
  static void wait_for_protection(ClientComponents& client, const TransactionId& id,
                                  const OutcomeResult& result,
                                  const std::function<void(OutcomeResult)>& callback);
  static OutcomeResult describe_outcome(const TransactionId& id, const OutcomeReply& reply);
};

}  // namespace tessdb

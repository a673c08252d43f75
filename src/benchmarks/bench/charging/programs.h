#pragma once

#include "benchmarks/bench/charging/request.h"
#include "tessdb/program.h"

namespace tessdb::bench::charging {

// Returns the transaction of `type` as one request. Its answer is the values of its return, or else
// those of its last operation; "no credit" is kConditionFailed. The parameters are:
//   start_session          session_key, imsi, zone, units, state
//   update_session         session_key, sequence, used, units, state
//   end_session            session_key, used, expires_at
//   get_balance            msisdn
//   route_forwarded_call   msisdn
//   move_session           session_key, and the two accounts between which it alternates
Program make_program(TransactionType type);

}  // namespace tessdb::bench::charging

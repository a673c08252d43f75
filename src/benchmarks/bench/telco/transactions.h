#pragma once

// The tables and the programs of the telco workload.

#include "benchmarks/bench/telco/request_generator.h"
#include "tessdb/program.h"
#include "tessdb/schema.h"

namespace tessdb::bench::telco {

// The indexes of the subscriber table's columns. route_call returns those before kBalance.
enum SubscriberColumn : std::uint8_t {
  kImsi,
  kMsisdn,
  kStatus,
  kLocation,
  kServingNode,
  kForwardingNumber,
  kBalance,
  kReserved,
  kSpent,
  kProfile,
};

// Returns subscriber, call_session and charge_record, which only hot_debit_insert uses.
std::vector<TableSchema> make_schemas();

// Indexed by SubscriberColumn.
std::vector<Value> make_initial_row(Subscriber subscriber, Random& random);

// transactions.cpp lists the parameters of each program. In a debit, operation 0 fails its
// condition if the balance is insufficient, and otherwise returns the debited amount and the new
// balance.
Program make_program(TransactionType type);

}  // namespace tessdb::bench::telco

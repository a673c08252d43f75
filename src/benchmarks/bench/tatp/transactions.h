#pragma once

// The tables and the programs of the TATP benchmark.

#include "tessdb/schema.h"
#include "tessdb/transaction.h"

namespace tessdb::bench::tatp {

enum TableIndex : std::uint8_t { kSubscriber, kAccessInfo, kSpecialFacility, kCallForwarding };

// Indexed by TableIndex.
std::vector<TableSchema> make_schemas();

// transactions.cpp lists the parameters of each program.
struct Transactions {
  Transactions();

  PreparedTransaction get_subscriber_data;
  PreparedTransaction get_new_destination;
  PreparedTransaction get_access_data;
  PreparedTransaction update_subscriber_data;
  PreparedTransaction update_location;
  // A partition key cannot be the result of an operation. So the last two follow
  // find_subscriber_id, and revalidate its result.
  PreparedTransaction find_subscriber_id;
  PreparedTransaction insert_call_forwarding;
  PreparedTransaction delete_call_forwarding;
};

}  // namespace tessdb::bench::tatp

#pragma once

// Each telco transaction as one or two Valkey commands. route_call and transfer_credit take two in
// sequence, and read_balances takes two in parallel. None of these three is atomic.

#include "benchmarks/bench/telco/request_generator.h"
#include "benchmarks/load_generator/recorder.h"
#include "benchmarks/valkey_bench/connection.h"
#include "benchmarks/valkey_bench/keyspace.h"

namespace tessdb::bench::valkey {

// The reply of a debit function for an insufficient balance.
inline constexpr std::string_view kRejection = "-1";

struct Step {
  telco::Request request;
  bool is_second = false;
  // Shared by the steps of read_balances; the last one to finish completes the transaction.
  std::shared_ptr<Verdict> parallel_verdict{};

  [[nodiscard]] telco::Subscriber get_subscriber() const {
    return is_second && request.has_second_subscriber() ? request.second_subscriber
                                                        : request.subscriber;
  }
  [[nodiscard]] bool is_write() const;
  [[nodiscard]] std::size_t get_shard(const Keyspace& keyspace) const;
  void add_command(Connection& connection, Random& random) const;
  [[nodiscard]] bool is_answer_right(const Reply& reply) const;
};

}  // namespace tessdb::bench::valkey

#pragma once

// The telco data in Valkey Cluster:
//   {IMSI}            a hash: b balance, u spent, r forwarding number, l serving node, p profile
//   {IMSI}SESSION_ID  a string: the granted amount
//   MSISDN            a string: the IMSI

#include <vector>

#include "benchmarks/bench/telco/population.h"
#include "tessdb/status.h"

namespace tessdb::bench::valkey {

std::uint32_t compute_slot(std::string_view hash_tag);

// A key or a number as a command argument, without an allocation.
class Argument {
 public:
  static Argument for_number(std::int64_t number);
  static Argument for_subscriber(telco::Subscriber subscriber);
  static Argument for_session(telco::Subscriber subscriber, std::int64_t session_id);

  operator std::string_view() const { return {characters_, size_}; }

 private:
  static Argument format_text(const auto& format, auto... numbers);

  char characters_[48];
  std::size_t size_ = 0;
};

// Maps subscribers to shards, which own equal, contiguous slot ranges.
class Keyspace {
 public:
  Keyspace(std::uint32_t subscriber_count, std::vector<std::uint16_t> primary_ports);

  [[nodiscard]] const telco::Population& get_population() const { return population_; }
  [[nodiscard]] const std::vector<std::uint16_t>& get_primary_ports() const { return ports_; }
  [[nodiscard]] std::size_t get_imsi_shard(telco::Subscriber subscriber) const {
    return shards_[subscriber.index].by_imsi;
  }
  [[nodiscard]] std::size_t get_msisdn_shard(telco::Subscriber subscriber) const {
    return shards_[subscriber.index].by_msisdn;
  }

  // Writes the initial keys of one shard.
  Status load_shard(std::size_t shard_index) const;

 private:
  struct Shards {
    std::uint8_t by_imsi;
    std::uint8_t by_msisdn;
  };

  telco::Population population_;
  std::vector<std::uint16_t> ports_;
  std::vector<Shards> shards_;
};

}  // namespace tessdb::bench::valkey

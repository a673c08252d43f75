#pragma once

// The subscribers of the telco workload. Their keys and checkable values are functions of the
// subscriber index, so a generator needs no memory for each subscriber.

#include "benchmarks/bench/fixed_text.h"
#include "benchmarks/bench/rank_permutation.h"
#include "benchmarks/load_generator/random.h"

namespace tessdb::bench::telco {

struct Subscriber {
  std::uint32_t index = 0;
  std::uint32_t rank = 0;  // By popularity; 0 is the busiest.

  static constexpr std::int64_t kFirstImsi = 310'150'000'000'000;

  [[nodiscard]] std::int64_t get_imsi() const { return kFirstImsi + index; }
  [[nodiscard]] std::int64_t get_status() const { return index % 4; }

  // One subscriber in 100 starts without credit, which causes the "insufficient balance" answers.
  // None of them is among the busiest. The others have credit for years at any feasible rate.
  [[nodiscard]] bool is_funded() const { return rank % 100 != 99; }
  [[nodiscard]] std::int64_t get_initial_balance() const {
    return is_funded() ? 1'000'000'000 + 1'000'000'000'000'000 / (rank + 1) : 0;
  }

  [[nodiscard]] FixedText<14> get_msisdn() const;
  [[nodiscard]] FixedText<14> get_forwarding_number() const;
  // Depends on `location`, so a reader can tell that one update wrote both columns.
  [[nodiscard]] FixedText<69> get_serving_node(std::int64_t location) const;

  // Returns random bytes and a checksum that covers them and the subscriber.
  [[nodiscard]] FixedText<1900> generate_profile(Random& random) const;
  [[nodiscard]] bool is_profile_intact(std::string_view profile) const;
};

class Population {
 public:
  explicit Population(std::uint32_t subscriber_count) : permutation_(subscriber_count) {}

  [[nodiscard]] std::uint32_t get_subscriber_count() const { return permutation_.get_count(); }
  [[nodiscard]] Subscriber get_by_rank(std::uint32_t rank) const {
    return {permutation_.get_index(rank), rank};
  }
  [[nodiscard]] Subscriber get_by_index(std::uint32_t index) const {
    return {index, permutation_.get_rank(index)};
  }

 private:
  RankPermutation permutation_;
};

}  // namespace tessdb::bench::telco

#pragma once

// The subscribers of the telco workload. Their keys and checkable values are functions of the
// subscriber index, so a generator needs no memory for each subscriber.

#include "bench/fixed_text.h"
#include "load_generator/random.h"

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

// A fixed permutation between ranks and indexes, so that busy rows are not adjacent in memory and
// all generators agree on which rows are busy.
class Population {
 public:
  // Precondition: 2 <= subscriber_count <= 1,000,000,000.
  explicit Population(std::uint32_t subscriber_count);

  [[nodiscard]] std::uint32_t get_subscriber_count() const { return subscriber_count_; }
  [[nodiscard]] Subscriber get_by_rank(std::uint32_t rank) const {
    return {static_cast<std::uint32_t>(rank * kMultiplier % subscriber_count_), rank};
  }
  [[nodiscard]] Subscriber get_by_index(std::uint32_t index) const {
    return {index, static_cast<std::uint32_t>(index * inverse_multiplier_ % subscriber_count_)};
  }

 private:
  static constexpr std::uint64_t kMultiplier = 2'654'435'761;  // A prime above every count.

  std::uint32_t subscriber_count_;
  std::uint64_t inverse_multiplier_;
};

}  // namespace tessdb::bench::telco

#pragma once

// The devices, accounts and tariffs of the charging workload. They are functions of the device
// index, so that answers can be checked without memory for each device. A request carries none of
// the derived values, and no key can be computed from another without these functions.

#include <optional>

#include "benchmarks/bench/fixed_text.h"
#include "benchmarks/bench/rank_permutation.h"
#include "benchmarks/load_generator/random.h"

namespace tessdb::bench::charging {

inline constexpr std::int64_t kPlanCount = 200;
inline constexpr std::int64_t kZoneCount = 20;
inline constexpr std::uint32_t kFleetCount = 10;
inline constexpr std::uint32_t kMinFleetDeviceCount = 1000;  // Gives each fleet one device.
inline constexpr std::uint32_t kDevicesPerOpenSession = 4;
inline constexpr int kMaxForwardCount = 3;

using SessionKey = FixedText<40>;
using SessionState = FixedText<200>;

SessionKey generate_session_key(Random& random);
std::int32_t get_unit_price(std::int64_t plan_id, std::int64_t zone);
std::int64_t get_fleet_account_id(std::uint32_t fleet_index);

struct Device {
  std::uint32_t index = 0;
  std::uint32_t rank = 0;  // By popularity; 0 is the busiest.

  [[nodiscard]] std::int64_t get_imsi() const { return 310'160'000'000'000 + index; }
  [[nodiscard]] FixedText<14> get_msisdn() const { return make_phone_number('7', rank); }
  [[nodiscard]] std::int64_t get_plan_id() const;

  // Of each 100 devices, 33 are in families of three to six, and one belongs to a fleet.
  [[nodiscard]] std::int64_t get_account_id() const;
  // Returns true for exactly one device of each account.
  [[nodiscard]] bool is_account_holder() const;
  // One account in about 70 has no credit, and none of them is among the busiest. The others have
  // credit for years at any feasible rate.
  [[nodiscard]] bool is_funded() const { return index % 100 != 99 || rank < 100; }
  [[nodiscard]] std::int64_t get_initial_balance() const {
    return is_funded() ? 1'000'000'000'000'000'000 : 0;
  }
};

class Population {
 public:
  explicit Population(std::uint32_t device_count) : permutation_(device_count) {}

  [[nodiscard]] std::uint32_t get_device_count() const { return permutation_.get_count(); }
  [[nodiscard]] Device get_by_rank(std::uint32_t rank) const {
    return {permutation_.get_index(rank), rank};
  }
  [[nodiscard]] Device get_by_index(std::uint32_t index) const {
    return {index, permutation_.get_rank(index)};
  }
  // Returns a uniformly chosen device of a fleet. Precondition: kMinFleetDeviceCount exist.
  [[nodiscard]] Device draw_fleet_device(std::uint32_t fleet_index, Random& random) const;

  // A tenth of the devices forward their calls.
  [[nodiscard]] std::optional<Device> find_forwarding_target(Device device) const;
  // Follows at most kMaxForwardCount forwardings.
  [[nodiscard]] Device find_final_target(Device device) const;

 private:
  RankPermutation permutation_;
};

}  // namespace tessdb::bench::charging

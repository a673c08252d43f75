#include "benchmarks/bench/charging/population.h"

namespace tessdb::bench::charging {
namespace {

constexpr std::uint32_t kBlockSize = 100;
constexpr std::uint32_t kFleetOffset = 33;
constexpr std::uint32_t kFleetBlockSize = kBlockSize * kFleetCount;

// For each offset in a block, the offset of the first device of its family, or else itself.
constexpr auto kHolderOffsets = [] {
  std::array<std::uint8_t, kBlockSize> offsets{};
  std::uint8_t offset = 0;
  for (const int family_size : {3, 4, 5, 6, 4, 5, 6}) {
    std::fill_n(offsets.begin() + offset, family_size, offset);
    offset += family_size;
  }
  for (; offset < kBlockSize; ++offset) {
    offsets[offset] = offset;
  }
  return offsets;
}();

enum class Attribute : std::uint8_t { kPlan, kForwarding, kPrice };

Random seed_attribute(Attribute attribute, std::uint64_t number) {
  return Random(Random(number * 4 + static_cast<std::uint64_t>(attribute)).generate_bits());
}

std::uint32_t get_holder_index(std::uint32_t index) {
  const std::uint32_t offset = index % kBlockSize;
  return offset == kFleetOffset ? index % kFleetBlockSize : index - offset + kHolderOffsets[offset];
}

}  // namespace

SessionKey generate_session_key(Random& random) {
  constexpr std::string_view kAlphabet =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  SessionKey key;
  random.fill_bytes(key.characters);
  for (char& character : key.characters) {
    character = kAlphabet[static_cast<std::uint8_t>(character) % kAlphabet.size()];
  }
  return key;
}

std::int32_t get_unit_price(std::int64_t plan_id, std::int64_t zone) {
  return static_cast<std::int32_t>(
      seed_attribute(Attribute::kPrice, plan_id * kZoneCount + zone).generate_between(1, 50));
}

std::int64_t get_fleet_account_id(std::uint32_t fleet_index) {
  return Device{fleet_index * kBlockSize + kFleetOffset}.get_account_id();
}

std::int64_t Device::get_plan_id() const {
  return seed_attribute(Attribute::kPlan, index).generate_between(0, kPlanCount - 1);
}

// An odd multiplier permutes the integers modulo 2^48.
std::int64_t Device::get_account_id() const {
  return static_cast<std::int64_t>(get_holder_index(index) * 0x9e3779b97f4a7c15 % (1ULL << 48));
}

bool Device::is_account_holder() const { return get_holder_index(index) == index; }

Device Population::draw_fleet_device(std::uint32_t fleet_index, Random& random) const {
  const auto block = random.generate_below(get_device_count() / kFleetBlockSize);
  return get_by_index(block * kFleetBlockSize + fleet_index * kBlockSize + kFleetOffset);
}

std::optional<Device> Population::find_forwarding_target(Device device) const {
  Random random = seed_attribute(Attribute::kForwarding, device.index);
  if (random.generate_below(10) != 0) {
    return std::nullopt;
  }
  return get_by_index(random.generate_below(get_device_count()));
}

Device Population::find_final_target(Device device) const {
  for (int count = 0; count < kMaxForwardCount; ++count) {
    const std::optional<Device> target = find_forwarding_target(device);
    if (!target) {
      break;
    }
    device = *target;
  }
  return device;
}

}  // namespace tessdb::bench::charging

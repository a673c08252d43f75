#include "benchmarks/bench/tatp/subscriber.h"

#include <bit>

namespace tessdb::bench::tatp {
namespace {

enum class Stream : std::uint8_t { kAttributes, kAccessInfo, kFacility, kForwarding };

Random make_random(std::int64_t id, Stream stream, int row_number) {
  return Random(Random(id << 16 | static_cast<int>(stream) << 8 | row_number).generate_bits());
}

// Each subscriber has 1 to 4 of the types.
bool has_type(std::int64_t id, Stream stream, int type) {
  Random random = make_random(id, stream, 0);
  const int type_count = random.generate_between(1, kTypeCount);
  return (select_bits(type_count, kTypeCount, random) >> (type - 1) & 1) != 0;
}

}  // namespace

unsigned select_bits(int selected_count, int bit_count, Random& random) {
  unsigned mask = 0;
  while (std::popcount(mask) < selected_count) {
    mask |= 1U << random.generate_below(bit_count);
  }
  return mask;
}

FixedText<15> format_number(std::uint64_t number) {
  FixedText<15> text;
  write_digits<10, sizeof text.characters>(number, text.characters.data());
  return text;
}

Subscriber Subscriber::draw(std::uint32_t subscriber_count, Random& random) {
  const std::int64_t mask = subscriber_count <= 1'000'000    ? 65'535
                            : subscriber_count <= 10'000'000 ? 1'048'575
                                                             : 2'097'151;
  const std::int64_t low_bits = random.generate_between(0, mask);
  return {(low_bits | random.generate_between(1, subscriber_count)) % subscriber_count + 1};
}

std::array<std::uint8_t, kAttributeCount> Subscriber::get_attributes() const {
  constexpr std::uint8_t kMasks[] = {0x1, 0xF, 0xFF};
  Random random = make_random(id, Stream::kAttributes, 0);
  std::array<std::uint8_t, kAttributeCount> attributes;
  for (int index = 0; index < kAttributeCount; ++index) {
    attributes[index] = random.generate_bits() & kMasks[index / 10];
  }
  return attributes;
}

bool Subscriber::has_access_info(int ai_type) const {
  return has_type(id, Stream::kAccessInfo, ai_type);
}

AccessInfo Subscriber::get_access_info(int ai_type) const {
  Random random = make_random(id, Stream::kAccessInfo, ai_type);
  return {random.generate_between(0, 255), random.generate_between(0, 255),
          generate_letters<3>(random), generate_letters<5>(random)};
}

bool Subscriber::has_facility(int sf_type) const {
  return has_type(id, Stream::kFacility, sf_type);
}

bool Subscriber::is_facility_active(int sf_type) const {
  return make_random(id, Stream::kFacility, sf_type).generate_below(100) < 85;
}

FixedText<15> Subscriber::get_forwarding_number(int sf_type, int start_time) const {
  return format_number(make_random(id, Stream::kForwarding, sf_type + start_time).generate_bits());
}

}  // namespace tessdb::bench::tatp

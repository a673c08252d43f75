#include "benchmarks/bench/telco/population.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/buffer.h"

namespace tessdb::bench::telco {
namespace {

constexpr std::size_t kChecksumSize = sizeof(XXH64_hash_t);

XXH64_hash_t compute_checksum(std::string_view profile, std::uint32_t index) {
  profile.remove_prefix(kChecksumSize);
  return XXH3_64bits(profile.data(), profile.size()) + index;
}

}  // namespace

FixedText<14> Subscriber::get_msisdn() const { return make_phone_number('5', index); }

FixedText<14> Subscriber::get_forwarding_number() const { return make_phone_number('6', index); }

FixedText<69> Subscriber::get_serving_node(std::int64_t location) const {
  constexpr std::string_view kTemplate =
      "mmec-################.mmegi8001.mme.epc.mnc150.mcc310.3gppnetwork.org";
  FixedText<kTemplate.size()> name;
  kTemplate.copy(name.characters.data(), kTemplate.size());
  write_digits<16, 16>(Random(Random(index).generate_bits() + location).generate_bits(),
                       &name.characters[kTemplate.find('#')]);
  return name;
}

FixedText<1900> Subscriber::generate_profile(Random& random) const {
  FixedText<1900> profile;
  random.fill_bytes(profile.characters);
  store_unaligned(profile.characters.data(), compute_checksum(profile.get_view(), index));
  return profile;
}

bool Subscriber::is_profile_intact(std::string_view profile) const {
  return profile.size() > kChecksumSize &&
         load_unaligned<XXH64_hash_t>(profile.data()) == compute_checksum(profile, index);
}

}  // namespace tessdb::bench::telco

// The first byte selects the kind of data. The result must be an error or bytes, never a crash.

#include "cluster/migration/upgrade_format.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tessdb;
  constexpr std::uint8_t kKindCount = static_cast<std::uint8_t>(StoredData::kVoterRecord) + 1;
  if (size > 0) {
    std::ignore = upgrade_format(static_cast<StoredData>(data[0] % kKindCount), 1,
                                 {reinterpret_cast<const char*>(data) + 1, size - 1});
  }
  return 0;
}

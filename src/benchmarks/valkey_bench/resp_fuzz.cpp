#include "benchmarks/valkey_bench/resp.h"
#include "common/errors.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  for (std::string_view input(data, size); tessdb::bench::valkey::take_reply(input);
       size = input.size()) {
    TESSDB_CHECK(input.size() < size);
  }
  return 0;
}

#include "common/errors.h"

#include <cstdio>
#include <cstdlib>

namespace tessdb {

void fail_check(const char* file, int line, const char* condition, std::string_view detail) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, detail);
  std::abort();
}

}  // namespace tessdb

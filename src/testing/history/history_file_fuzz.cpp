#include <sstream>

#include "testing/history/history_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::istringstream input(std::string(reinterpret_cast<const char*>(data), size));
  (void)tessdb::history::read_operations(input);
  return 0;
}

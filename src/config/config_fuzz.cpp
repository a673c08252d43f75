#include "common/errors.h"
#include "config/config_file.h"

// An accepted file must format to one that parses to the same configuration.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  if (const auto config = tessdb::parse_config({data, size}); config.is_ok()) {
    const std::string text = tessdb::format_config(*config);
    const auto reparsed = tessdb::parse_config(text);
    TESSDB_CHECK(reparsed.is_ok() && tessdb::format_config(*reparsed) == text);
  }
  return 0;
}

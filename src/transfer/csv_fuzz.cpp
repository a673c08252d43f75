#include "transfer/schema_text.h"
#include "transfer/test_tables.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tessdb::transfer;
  const std::string input(data, data + size);
  std::ignore = parse_column(input);
  std::ignore = parse_filter(make_test_table(), input);

  // Whatever is accepted must survive an export and a second import.
  for (const char* prefix :
       {"", "id,full_name\n1,", "id,b\n1,", "id,d\n1,", "id,t\n1,", "id,x\n1,"}) {
    if (const auto first = convert_csv_text(prefix + input); first.is_ok()) {
      TESSDB_CHECK(convert_csv_text(first->csv)->csv == first->csv, "{}", first->csv);
    }
  }
  return 0;
}

#include "transfer/test_tables.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tessdb;
  const ByteView input(reinterpret_cast<const char*>(data), size);
  std::string rows;
  std::ignore = transfer::read_backup_bytes(input, rows);

  // The fuzzer cannot guess checksums, so the input also serves as a sequence of block payloads.
  std::string file;
  transfer::BackupWriter writer = transfer::make_string_writer(file);
  Decoder decoder(input);
  if (decoder.read<bool>()) {
    std::ignore = writer.write_header({}, {transfer::make_test_table()});
  }
  while (!decoder.get_remainder().empty()) {
    std::ignore = writer.write_payload(decoder.read<ByteView>());
  }
  std::ignore = transfer::read_backup_bytes(file, rows);
  return 0;
}

// Decodes the input as record deltas, and checks that it survives an encoding if it holds records.

#include "common/errors.h"
#include "engine/records/record_delta.h"
#include "protocol/codec.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tessdb;
  const ByteView input(reinterpret_cast<const char*>(data), size);
  Buffer encoded;
  Buffer decoded;
  Decoder decoder(input);
  const auto record_bytes = decoder.read<std::uint16_t>();
  decode_record_deltas(decoder.get_remainder(), record_bytes, decoded);
  if (encode_record_deltas(input, encoded)) {
    TESSDB_CHECK(decode_record_deltas(encoded.get_view(), size, decoded) &&
                 decoded.get_view() == input);
  }
  return 0;
}

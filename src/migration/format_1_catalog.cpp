#include "migration/format_1.h"
#include "program/catalog.h"

namespace tessdb::format_1 {

Result<std::string> upgrade_catalog(Decoder& input) {
  return encode_to_string(input.read<Catalog>());
}

Result<std::string> upgrade_catalog_change(ByteView bytes) { return std::string(bytes); }

}  // namespace tessdb::format_1

#include "migration/format_1.h"

namespace tessdb::format_1 {

Result<std::string> upgrade_sessions(ByteView bytes) { return std::string(bytes); }

}  // namespace tessdb::format_1

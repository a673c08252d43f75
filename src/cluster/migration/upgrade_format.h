#pragma once

// This directory has all code that reads the formats of earlier releases. Its structures are frozen
// copies: they use a type from elsewhere only while the encoding of that type is unchanged.

#include "protocol/format_upgrade.h"

namespace tessdb {

// The FormatUpgrader of the server. Precondition: `format_version` is below
// kMinCompatibleFormatVersion.
Result<std::string> upgrade_format(StoredData kind, std::uint32_t format_version, ByteView bytes);

}  // namespace tessdb

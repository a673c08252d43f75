#pragma once

namespace tessdb {

// The configuration parser rejects 0 for a numeric setting whose default is positive, unless
// visit_fields passes ZeroAllowed::kYes as the visitor's fourth argument.
enum class ZeroAllowed : bool { kNo, kYes };

}  // namespace tessdb

#pragma once

#include <filesystem>
#include <optional>

#include "protocol/view.h"

namespace tessdb {

// Returns the latest view in the voter files of `data_directory`. It ignores files that are damaged
// or have the format of release 0.1.0.
std::optional<View> read_saved_view(const std::filesystem::path& data_directory);

}  // namespace tessdb

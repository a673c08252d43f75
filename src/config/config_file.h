#pragma once

// Reads and writes cluster.toml. docs/reference/configuration.md describes the format.

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "common/config.h"
#include "tessdb/status.h"

namespace tessdb {

// Parses and validates `text`. Each of `overrides` has the form "table.key=value" and replaces that
// setting. Paths are returned as written. An error names the key, its value and the expected value.
Result<ClusterConfig> parse_config(std::string_view text,
                                   std::span<const std::string> overrides = {});

// Reads, parses and validates the file at `path`. Data directories, and nonempty settings whose key
// ends in "_directory" or "_file", are made absolute, relative to the directory of `path`.
Result<ClusterConfig> load_config(const std::filesystem::path& path);

// Returns `config` as a commented file. Settings with their default value are commented out.
std::string format_config(const ClusterConfig& config);

}  // namespace tessdb

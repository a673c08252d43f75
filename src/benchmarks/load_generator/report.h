#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string_view>

#include "benchmarks/load_generator/open_loop.h"

namespace tessdb::bench {

using Json = nlohmann::ordered_json;

// Both truncate to microseconds.
inline double to_seconds(Duration duration) { return static_cast<double>(duration / 1us) / 1e6; }
inline double to_milliseconds(Duration duration) {
  return static_cast<double>(duration / 1us) / 1e3;
}

Json describe_statistics(const Statistics& statistics);

// Returns the object that docs/reference/commands.md describes for `bench run --json`. Its error,
// unknown and wrong answer counts include the warm-up; its other figures do not.
Json make_report(const LoadOptions& options, const LoadResult& result,
                 std::span<const std::string_view> type_names);

// Prints `report` to standard output, as JSON or as a list and a table.
void print_report(const Json& report, bool is_json);

}  // namespace tessdb::bench

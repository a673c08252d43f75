#pragma once

#include <CLI/CLI.hpp>

#include "benchmarks/load_generator/open_loop.h"

namespace tessdb::bench {

// Adds the command-line options that set `options`, which must outlive `command`.
void add_load_options(CLI::App& command, LoadOptions& options);

}  // namespace tessdb::bench

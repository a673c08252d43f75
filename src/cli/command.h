#pragma once

// Building blocks of the tessdb subcommands.

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>

#include "common/time.h"
#include "tessdb/status.h"

namespace tessdb {

// Adds a subcommand that calls `action`. If `action` fails or throws, or its output cannot be
// written, the program prints the error to standard error and exits with code 1.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<Status()> action);

// Adds a subcommand that only contains other subcommands.
CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description);

// Adds --config, which defaults to the environment variable TESSDB_CONFIG and is required.
CLI::Option* add_config_option(CLI::App& command, std::string& config_path);

// Adds --timeout, in seconds. The current value of `timeout` is the default.
void add_timeout_option(CLI::App& command, Duration& timeout);

// Makes the integer options of `command` and its subcommands accept only decimal digits. By itself,
// CLI11 reads 010 as 8, an empty argument as 0, and -1 as the highest unsigned value.
void require_decimal_integers(CLI::App& command);

// Fails if any output so far could not be written.
Status flush_standard_output();

}  // namespace tessdb

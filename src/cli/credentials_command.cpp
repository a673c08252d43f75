#include "cli/commands.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "security/credentials.h"

namespace tessdb {
namespace {

struct CredentialsOptions {
  std::string config_path;
  std::vector<std::string> extra_hosts;
};

Status create_missing_credentials(const CredentialsOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  TESSDB_ASSIGN_OR_RETURN(paths, generate_credentials(config, options.extra_hosts));
  for (const std::string& path : paths) {
    fmt::print("created {}\n", path);
  }
  if (paths.empty()) {
    fmt::print("all files already exist in {}\n", config.security.credentials_directory);
  }
  return {};
}

}  // namespace

void add_credentials_command(CLI::App& app) {
  const auto options = std::make_shared<CredentialsOptions>();
  CLI::App& command = add_command(
      app, "credentials", "Generate the missing cluster key, admin user and TLS certificates",
      [options] { return create_missing_credentials(*options); });
  add_config_option(command, options->config_path);
  command
      .add_option("--host", options->extra_hosts,
                  "Also issue a certificate for this host, such as a gateway's")
      ->default_str("");
}

}  // namespace tessdb

#pragma once

#include <tessdb/client.h>

#include <cstdlib>
#include <iostream>

inline void exit_on_error(const tessdb::Status& status) {
  if (!status.is_ok()) {
    std::cerr << to_string(status) << '\n';
    std::exit(EXIT_FAILURE);
  }
}

// Connects to the cluster whose configuration file is the only argument.
inline std::unique_ptr<tessdb::Client> connect_or_exit(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "Usage: " << argv[0] << " CLUSTER_TOML\n";
    std::exit(EXIT_FAILURE);
  }
  auto connection = tessdb::Client::connect(argv[1]);
  exit_on_error(connection.get_status());
  return std::move(*connection);
}

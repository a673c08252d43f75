// Common code of the C++ clients. A failed set-up exits with code 2.
#pragma once

#include <atomic>
#include <iostream>
#include <random>
#include <thread>

#include "tessdb/client.h"

using namespace tessdb;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

inline void require_ok(const Status& status) {
  if (status.is_ok()) {
    return;
  }
  std::cerr << to_string(status) << std::endl;
  std::_Exit(2);
}

inline std::unique_ptr<Client> connect_client(const char* config_file,
                                              const ClientOptions& options = {}) {
  auto connection = Client::connect(config_file, options);
  require_ok(connection.get_status());
  require_ok((*connection)->warm_up());
  return std::move(*connection);
}

inline std::int64_t measure_milliseconds(Clock::time_point start) {
  return (Clock::now() - start) / 1ms;
}

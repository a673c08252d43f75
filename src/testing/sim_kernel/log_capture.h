#pragma once

#include <spdlog/logger.h>

#include <memory>

#include "testing/sim_kernel/simulation.h"

namespace tessdb::sim {

// Returns a short name such as "n3.control", "n3.w0", "n0.disk0" or "client2".
std::string format_endpoint(Endpoint endpoint);

// For its lifetime, makes spdlog's default logger print the messages of at least `level` to
// standard output, each with the simulated time and the simulated thread.
class LogCapture {
 public:
  LogCapture(const Simulation& simulation, spdlog::level::level_enum level);
  LogCapture(const LogCapture&) = delete;
  LogCapture& operator=(const LogCapture&) = delete;
  ~LogCapture();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace tessdb::sim

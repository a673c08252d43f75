#pragma once

#include "testing/sim_kernel/log_capture.h"

namespace tessdb::sim {

// Each level includes the ones before it.
enum class TraceLevel : std::uint8_t {
  kNone,
  kLogs,        // Faults and the log messages of the nodes.
  kOperations,  // Each recorded client operation.
  kMessages,    // Each frame, decoded, when an actor receives it.
};

inline std::map<std::string, TraceLevel> list_trace_levels() {
  return {{"logs", TraceLevel::kLogs},
          {"operations", TraceLevel::kOperations},
          {"messages", TraceLevel::kMessages}};
}

// For its lifetime, prints the events of `simulation` with their simulated times.
class Tracer {
 public:
  Tracer(Simulation& simulation, TraceLevel level);

 private:
  LogCapture log_capture_;
};

}  // namespace tessdb::sim

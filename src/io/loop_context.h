#pragma once

#include "io/input_arena.h"
#include "io/poller.h"
#include "io/socket_batch.h"
#include "security/authenticator.h"

namespace tessdb {

// The state that the parts of one event loop share.
struct LoopContext {
  Endpoint self;
  Incarnation incarnation;
  NetworkSettings settings;
  std::shared_ptr<Authenticator> authenticator;
  Poller poller;
  std::uint32_t multiplexer_count = 0;  // Of the process.
  SocketBatch batch{settings.use_io_uring};
  InputArena arena;
  MetricRegistry metrics;
  TimePoint now;
  TimePoint next_warning_time;

  // Logs at most one warning a second, so that a peer cannot flood the log. A client logs nothing.
  void log_warning(std::string_view subject, const Status& status);
};

}  // namespace tessdb

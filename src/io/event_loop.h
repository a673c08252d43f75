#pragma once

#include <memory>
#include <string>

#include "io/clock.h"
#include "protocol/actor.h"
#include "security/credentials.h"

namespace tessdb {

// Hosts one Actor behind a TCP Transport. Only wake is thread-safe; the other methods may be called
// from any one thread at a time. The actor is called only from within run_once.
class EventLoop : public Transport {
 public:
  // Returns the transport for the actor. Unlike the loop itself, it may share connections.
  virtual Transport& get_transport() { return *this; }

  // Runs one iteration: flushes; waits until input arrives, wake is called, get_next_deadline
  // passes or `max_wait` elapses; delivers messages and link failures; calls Actor::poll; and
  // flushes again. A `max_wait` of zero never blocks, and Duration::max() sets no limit.
  // Precondition: every call passes the same `actor`.
  virtual void run_once(Actor& actor, Duration max_wait) = 0;

  // Writes the queued frames that are due, without waiting, reading or calling the actor.
  virtual void flush() = 0;

  // Makes the current or next run_once stop waiting. Thread-safe; makes at most one system call
  // for each iteration of the loop.
  virtual void wake() = 0;

  // For use inside another event loop: call run_once when this descriptor is readable and at
  // get_next_deadline, which includes the time that Actor::poll last returned.
  [[nodiscard]] virtual int get_descriptor() const = 0;
  [[nodiscard]] virtual TimePoint get_next_deadline() const = 0;

  // Returns the name with which the connections of a client log in.
  [[nodiscard]] virtual std::string get_user_name() const { return {}; }

  // Reads the clock whose times the actor receives.
  [[nodiscard]] virtual TimePoint get_time() const { return read_clock(); }
};

// Creates a loop without a listener, whose connections authenticate with `credentials`. The
// password key is derived once for all connections. The first cluster ID that a server reports is
// required of all later connections. A wrong password is a LinkFailure::kRejected with the server's
// reason.
Result<std::unique_ptr<EventLoop>> create_client_event_loop(const ClientCredentials& credentials,
                                                            const NetworkSettings& settings = {});

}  // namespace tessdb

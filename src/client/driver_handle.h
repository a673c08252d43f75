#pragma once

#include <atomic>

#include "client/client_driver.h"

namespace tessdb {

// Returns the driver for `options.threading`.
std::unique_ptr<ClientDriver> create_driver(std::unique_ptr<EventLoop> loop,
                                            const std::vector<NodeId>& seed_nodes,
                                            const ClientOptions& options,
                                            const Status& refusal = {});

class Client;

// Returns the client of `driver` once a node has answered.
Result<std::unique_ptr<Client>> connect_driver(std::unique_ptr<ClientDriver> driver);

// Owns a client's driver. The child of a fork shares that driver's sockets and sessions with its
// parent and lacks its thread, so there it is neither used nor destroyed. Thread-safe.
class DriverHandle {
 public:
  explicit DriverHandle(std::unique_ptr<ClientDriver> driver) : driver_(driver.release()) {}
  DriverHandle(const DriverHandle&) = delete;
  DriverHandle& operator=(const DriverHandle&) = delete;
  ~DriverHandle();

  // In a child, returns a driver that fails every call.
  ClientDriver& get_driver();
  // Cancels the unfinished calls of this process. It is the last call before the destructor.
  void shut_down();

 private:
  std::atomic<ClientDriver*> driver_;
};

}  // namespace tessdb

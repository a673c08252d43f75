#include "client/driver_handle.h"

#include "client/threaded_driver.h"
#include "common/errors.h"

namespace tessdb {
namespace {

std::unique_ptr<ClientDriver> create_refusing_driver(const ClientOptions& options) {
  Result<std::unique_ptr<EventLoop>> loop = create_client_event_loop({});
  TESSDB_CHECK(loop.is_ok(), "{}", loop.get_status().get_message());
  return create_driver(std::move(*loop), {NodeId{1}}, options,
                       {ErrorCode::kFailedPrecondition,
                        "the client belongs to the parent process; connect again after fork"});
}

}  // namespace

std::unique_ptr<ClientDriver> create_driver(std::unique_ptr<EventLoop> loop,
                                            const std::vector<NodeId>& seed_nodes,
                                            const ClientOptions& options, const Status& refusal) {
  if (options.threading == Threading::kCallerDriven) {
    return std::make_unique<ClientDriver>(std::move(loop), seed_nodes, options, refusal);
  }
  return std::make_unique<ThreadedDriver>(std::move(loop), seed_nodes, options, refusal);
}

DriverHandle::~DriverHandle() {
  if (const ClientDriver* driver = driver_; !driver->is_inherited()) {
    delete driver;
  }
}

ClientDriver& DriverHandle::get_driver() {
  ClientDriver* driver = driver_;
  if (!driver->is_inherited()) [[likely]] {
    return *driver;
  }
  std::unique_ptr<ClientDriver> replacement = create_refusing_driver(driver->get_options());
  if (driver_.compare_exchange_strong(driver, replacement.get())) {
    return *replacement.release();
  }
  replacement->shut_down();  // Another thread was faster.
  return *driver;
}

void DriverHandle::shut_down() {
  if (ClientDriver* driver = driver_; !driver->is_inherited()) {
    driver->shut_down();
  }
}

}  // namespace tessdb

#pragma once

#include <functional>
#include <map>
#include <memory>

#include "io/socket.h"

struct MHD_Daemon;

namespace tessdb {

// Serves plain text over HTTP from its own threads.
class HttpServer {
 public:
  // A value is sent with status 200, and an error's message with status 503. Must be thread-safe.
  using Handler = std::function<Result<std::string>()>;

  explicit HttpServer(std::map<std::string, Handler> handler_by_path);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

  Status start(const SocketAddress& address);
  // Returns once no handler runs.
  void stop() { daemon_.reset(); }

 private:
  std::map<std::string, Handler> handler_by_path_;
  std::unique_ptr<MHD_Daemon, void (*)(MHD_Daemon*)> daemon_;
};

}  // namespace tessdb

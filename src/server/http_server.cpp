#include "server/http_server.h"

#include <microhttpd.h>

namespace tessdb {
namespace {

constexpr unsigned kIdleTimeoutSeconds = 5;
constexpr unsigned kMaxConnectionCount = 64;

MHD_Result send_response(MHD_Connection* connection, unsigned status_code, std::string body) {
  MHD_Response* response =
      MHD_create_response_from_buffer(body.size(), body.data(), MHD_RESPMEM_MUST_COPY);
  MHD_add_response_header(response, "Content-Type", "text/plain; version=0.0.4; charset=utf-8");
  const MHD_Result result = MHD_queue_response(connection, status_code, response);
  MHD_destroy_response(response);
  return result;
}

MHD_Result handle_request(void* context, MHD_Connection* connection, const char* path,
                          const char* /*method*/, const char* /*version*/, const char* /*body*/,
                          std::size_t* /*body_size*/, void** /*request_context*/) {
  const auto& handlers = *static_cast<std::map<std::string, HttpServer::Handler>*>(context);
  const auto handler = handlers.find(path);
  if (handler == handlers.end()) {
    return send_response(connection, MHD_HTTP_NOT_FOUND, "not found\n");
  }
  const Result<std::string> body = handler->second();
  return body.is_ok() ? send_response(connection, MHD_HTTP_OK, *body)
                      : send_response(connection, MHD_HTTP_SERVICE_UNAVAILABLE,
                                      body.get_status().get_message() + "\n");
}

}  // namespace

HttpServer::HttpServer(std::map<std::string, Handler> handler_by_path)
    : handler_by_path_(std::move(handler_by_path)), daemon_(nullptr, MHD_stop_daemon) {}

Status HttpServer::start(const SocketAddress& address) {
  TESSDB_ASSIGN_OR_RETURN(listener, open_listener(address));
  // With a thread for each connection, a health check that waits delays no scrape.
  daemon_.reset(MHD_start_daemon(
      MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_THREAD_PER_CONNECTION | MHD_USE_ITC, 0, nullptr,
      nullptr, handle_request, &handler_by_path_, MHD_OPTION_LISTEN_SOCKET,
      fcntl(listener.get(), F_DUPFD_CLOEXEC, 0), MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutSeconds,
      MHD_OPTION_CONNECTION_LIMIT, kMaxConnectionCount, MHD_OPTION_END));
  if (!daemon_) {
    return make_error(ErrorCode::kIoError, "cannot start the HTTP server on {}",
                      to_string(address));
  }
  return {};
}

}  // namespace tessdb

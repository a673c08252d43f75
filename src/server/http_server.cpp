#include "server/http_server.h"

#include <civetweb.h>

#include <array>

namespace tessdb {
namespace {

int send_response(mg_connection* connection, int status_code, const std::string& body) {
  mg_response_header_start(connection, status_code);
  mg_response_header_add(connection, "Content-Type", "text/plain; version=0.0.4; charset=utf-8",
                         -1);
  mg_response_header_add(connection, "Content-Length", std::to_string(body.size()).c_str(), -1);
  mg_response_header_send(connection);
  if (std::string_view(mg_get_request_info(connection)->request_method) != "HEAD") {
    mg_write(connection, body.data(), body.size());
  }
  return status_code;
}

// Answers every request, so that none reaches CivetWeb's file server.
int handle_request(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const auto& handlers =
      *static_cast<std::map<std::string, HttpServer::Handler>*>(request.user_data);
  const auto handler = handlers.find(request.local_uri);
  if (handler == handlers.end()) {
    return send_response(connection, 404, "not found\n");
  }
  const Result<std::string> body = handler->second();
  return body.is_ok() ? send_response(connection, 200, *body)
                      : send_response(connection, 503, body.get_status().get_message() + "\n");
}

}  // namespace

HttpServer::HttpServer(std::map<std::string, Handler> handler_by_path)
    : handler_by_path_(std::move(handler_by_path)) {
  mg_init_library(0);
}

HttpServer::~HttpServer() {
  mg_stop(context_);
  mg_exit_library();
}

Status HttpServer::start(const SocketAddress& address) {
  // CivetWeb does not report why it cannot listen.
  TESSDB_RETURN_IF_ERROR(open_listener(address).get_status());
  const std::string port = to_string(address);
  std::array<const char*, 7> options = {"listening_ports",    port.c_str(), "num_threads", "4",
                                        "request_timeout_ms", "2000",       nullptr};
  const mg_callbacks callbacks{.begin_request = handle_request};
  context_ = mg_start(&callbacks, &handler_by_path_, options.data());
  if (context_ == nullptr) {
    return make_error(ErrorCode::kIoError, "cannot start the HTTP server on {}", port);
  }
  return {};
}

}  // namespace tessdb

#include "gateway/protocol/startup.h"

#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/socket.h>

#include "gateway/protocol/wire.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

constexpr std::uint32_t kCancelRequestCode = 80877102;
constexpr std::uint32_t kSslRequestCode = 80877103;
constexpr std::uint32_t kGssRequestCode = 80877104;
constexpr std::uint32_t kSupportedVersion = 3 << 16;

enum class AuthenticationStep : std::uint32_t { kOk = 0, kSasl = 10, kSaslContinue, kSaslFinal };

void append_authentication(ClientStream& stream, AuthenticationStep step, ByteView data = {}) {
  WireMessage(stream.get_output(), backend::kAuthentication)
      .add_integer<std::uint32_t>(static_cast<std::uint32_t>(step))
      .add_bytes(data);
}

ByteView exchange_sasl(ClientStream& stream, AuthenticationStep step, ByteView data) {
  append_authentication(stream, step, data);
  stream.flush_output();
  const FrontendMessage response = stream.read_message();
  if (response.type != frontend::kSaslResponse) {
    throw ConnectionEnd(sqlstate::kProtocolViolation, "expected a SASL response");
  }
  return response.payload;
}

// PostgreSQL's clients do not retry a refused login, so a throttled one waits for its turn. That
// also slows the client that has the wrong password.
void throttle_login(SessionTask& task, LoginThrottle& throttle, const std::string& host,
                    const std::string& user, bool is_known) {
  constexpr Duration kMaxDelay = 10s;
  const Result<Duration> delay =
      throttle.record_attempt(host, user, is_known, read_clock(), kMaxDelay);
  const bool is_delayed = delay.is_ok() && *delay > 0ns;
  if (is_delayed) {
    task.sleep_for(*delay);
  }
  if (!delay.is_ok() || (is_delayed && !is_known)) {
    throw SqlError(sqlstate::kInvalidAuthorization, "{}",
                   LoginThrottle::make_throttling_error(host, user).get_message());
  }
}

User authenticate_user(ClientStream& stream, GatewayState& gateway, const std::string& name,
                       const SocketAddress& peer, const ServerCertificate* certificate) {
  using namespace std::string_view_literals;
  const auto get_reply = [&](const Result<std::string>& reply) {
    if (!reply.is_ok()) {
      throw SqlError(sqlstate::kInvalidPassword, "password authentication failed for user {}",
                     quote_excerpt(name, 100));
    }
    return *reply;
  };
  User user = gateway.users.get_user(name);
  const bool offers_binding = stream.is_encrypted() && certificate->channel_binding;
  WireReader initial(exchange_sasl(
      stream, AuthenticationStep::kSasl,
      offers_binding ? "SCRAM-SHA-256-PLUS\0SCRAM-SHA-256\0\0"sv : "SCRAM-SHA-256\0\0"sv));
  const std::string_view mechanism = initial.read_string();
  const std::string client_first(initial.read_bytes(initial.read_integer<std::uint32_t>()));
  const bool binds_channel = client_first.starts_with("p=");
  if (mechanism != (binds_channel ? "SCRAM-SHA-256-PLUS" : "SCRAM-SHA-256")) {
    throw SqlError(sqlstate::kProtocolViolation, "the client selected an invalid SASL mechanism");
  }
  // "n" declines channel binding. "y" claims that it was not offered, which reveals a downgrade.
  if (offers_binding && client_first.starts_with('y')) {
    throw SqlError(sqlstate::kInvalidAuthorization, "SCRAM channel binding negotiation error");
  }
  ScramServer scram(user.verifiers.front(), offers_binding && binds_channel
                                                ? *certificate->channel_binding
                                                : ChannelBinding());
  const std::string client_final(exchange_sasl(stream, AuthenticationStep::kSaslContinue,
                                               get_reply(scram.handle_client_first(client_first))));
  Result<std::string> server_final = finish_login(scram, client_final, user);
  if (!gateway.users.get_user(name).permits_login(user)) {
    server_final = Status(ErrorCode::kUnauthenticated, "the user has changed during the login");
  }
  throttle_login(
      stream.get_task(), gateway.login_throttle, format_host(peer), name,
      server_final.is_ok() || gateway.users.is_former_password(name, scram, client_final));
  append_authentication(stream, AuthenticationStep::kSaslFinal, get_reply(server_final));
  append_authentication(stream, AuthenticationStep::kOk);
  return user;
}

// Returns the startup message, after any requests for encryption.
ByteView negotiate_encryption(ClientStream& stream, GatewayState& gateway,
                              const ServerCertificate* certificate) {
  while (true) {
    const ByteView packet = stream.read_startup_packet();
    WireReader reader(packet);
    const auto code = reader.read_integer<std::uint32_t>();
    if (code == kCancelRequestCode) {
      gateway.cancel_registry.cancel_statement(
          {reader.read_integer<std::int32_t>(), reader.read_integer<std::int32_t>()});
      throw ConnectionEnd();
    }
    if ((code != kSslRequestCode && code != kGssRequestCode) || stream.is_encrypted()) {
      return packet;
    }
    const bool starts_tls = code == kSslRequestCode && certificate != nullptr;
    stream.get_output().append(starts_tls ? "S" : "N");
    starts_tls ? stream.start_tls(certificate->tls) : stream.flush_output();
  }
}

// A backslash makes the next character part of a word.
std::vector<std::string> split_command_line(std::string_view options) {
  std::vector<std::string> words(1);
  for (bool is_escaped = false; const char character : options) {
    if (std::exchange(is_escaped, !is_escaped && character == '\\') ||
        (character != '\\' && character != ' ')) {
      words.back() += character;
    } else if (character != '\\') {
      words.emplace_back();
    }
  }
  return words;
}

// Accepts "-c NAME=VALUE" and "--NAME=VALUE". A dash in NAME stands for an underscore.
void add_command_line_settings(const std::string& options, StartupRequest& request) {
  for (const std::string& word : split_command_line(options)) {
    const std::string setting =
        word.starts_with("-c") || word.starts_with("--") ? word.substr(2) : word;
    if (!setting.empty()) {
      request.settings.push_back(absl::StrSplit(setting, absl::MaxSplits('=', 1)));
      std::ranges::replace(request.settings.back().first, '-', '_');
    }
  }
}

StartupRequest parse_startup_message(WireReader reader, Buffer& output) {
  const auto version = reader.read_integer<std::uint32_t>();
  if (version >> 16 != kSupportedVersion >> 16) {
    throw_unsupported(fmt::format("frontend protocol {}.{}", version >> 16, version & 0xFFFF));
  }
  StartupRequest request;
  std::vector<std::string_view> extensions;
  for (std::string_view name = reader.read_string(); !name.empty(); name = reader.read_string()) {
    const std::string value(reader.read_string());
    if (name == "user" || name == "database") {
      (name == "user" ? request.identity.user : request.identity.database) = value;
    } else if (name == "options") {
      add_command_line_settings(value, request);
    } else if (name.starts_with("_pq_.")) {
      extensions.push_back(name);
    } else {
      request.settings.emplace_back(name, value);
    }
  }
  if (version != kSupportedVersion || !extensions.empty()) {
    WireMessage message(output, backend::kNegotiateProtocolVersion);
    message.add_integer<std::uint32_t>(kSupportedVersion)
        .add_integer<std::uint32_t>(extensions.size());
    for (const std::string_view extension : extensions) {
      message.add_string(extension);
    }
  }
  return request;
}

}  // namespace

void decline_encryption(const FileDescriptor& socket) {
  constexpr int kTimeoutMilliseconds = 20;
  std::array<char, 1024> packet{};
  for (int count = 0; count < 2; ++count) {
    pollfd descriptor{socket.get(), POLLIN};
    poll(&descriptor, 1, kTimeoutMilliseconds);
    if (recv(socket.get(), packet.data(), packet.size(), MSG_DONTWAIT) != 8 ||
        WireReader({packet.data() + 4, 4}).read_integer<std::uint32_t>() != kSslRequestCode) {
      return;
    }
    send(socket.get(), "N", 1, MSG_NOSIGNAL | MSG_DONTWAIT);
  }
}

void refuse_connection(const FileDescriptor& socket, GatewayState& gateway, const SqlError& error) {
  ++gateway.rejection_count;
  Buffer output;
  append_report(output, "FATAL", error);
  send(socket.get(), output.data(), output.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

StartupRequest run_startup(ClientStream& stream, GatewayState& gateway, const SocketAddress& peer) {
  const std::shared_ptr<const ServerCertificate> certificate =
      gateway.certificates.get_certificate();
  StartupRequest request = parse_startup_message(
      WireReader(negotiate_encryption(stream, gateway, certificate.get())), stream.get_output());
  if (!stream.is_encrypted() && gateway.config.security.tls.requires_tls(peer.is_loopback())) {
    throw SqlError(sqlstate::kInvalidAuthorization, "the connection must use TLS")
        .with_hint("Set sslmode=verify-full.");
  }
  request.user = authenticate_user(stream, gateway, request.identity.user, peer, certificate.get());
  request.identity.role = request.user.role;
  return request;
}

}  // namespace tessdb::gateway

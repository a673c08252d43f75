#pragma once

// SCRAM-SHA-256 (RFC 5802, RFC 7677), for the native handshake and the PostgreSQL gateway.
// Malformed messages are kInvalidArgument; a wrong proof or signature is kUnauthenticated.

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "common/buffer.h"
#include "tessdb/status.h"

namespace tessdb {

inline constexpr int kScramIterationCount = 4096;
inline constexpr std::size_t kScramSaltSize = 16;

// What a server stores. It does not suffice to authenticate as the user.
struct ScramVerifier {
  int iteration_count = kScramIterationCount;
  std::string salt;
  std::string stored_key;
  std::string server_key;

  friend bool operator==(const ScramVerifier&, const ScramVerifier&) = default;
};

// Returns a verifier with a random salt.
ScramVerifier create_scram_verifier(std::string_view password);

// The text form is PostgreSQL's: SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY.
std::string to_string(const ScramVerifier& verifier);
Result<ScramVerifier> parse_scram_verifier(const std::string& text);

struct ScramKeys {
  std::string client_key;
  ScramVerifier verifier;
};

// A password and the keys last derived from it. Thread-safe.
class ScramPassword {
 public:
  explicit ScramPassword(std::string password) : password_(std::move(password)) {}

  // Takes about a millisecond, unless the arguments equal those of the previous call.
  ScramKeys derive_keys(const std::string& salt, int iteration_count);

 private:
  std::string password_;
  std::mutex mutex_;
  std::optional<ScramKeys> keys_;
};

// Returns the instance that all current holders of `password` in this process share, so that any
// number of clients derive the keys once. Thread-safe.
std::shared_ptr<ScramPassword> get_shared_scram_password(const std::string& password);

// Data that both sides must agree on for the exchange to succeed. An empty `type` means none.
struct ChannelBinding {
  std::string type;
  std::string data;
};

// The client side of one exchange. As in PostgreSQL, the enclosing protocol names the user.
class ScramClient {
 public:
  explicit ScramClient(const std::string& binding_type = {});

  [[nodiscard]] std::string get_client_first() const;
  // Returns the client-final message.
  Result<std::string> handle_server_first(const std::string& message, ScramPassword& password,
                                          const std::string& binding_data = {});
  // Succeeds if the server has proved that it holds the verifier.
  Status handle_server_final(const std::string& message) const;

 private:
  std::string header_;
  std::string nonce_;
  std::string expected_server_final_;
};

// The server side of one exchange.
class ScramServer {
 public:
  explicit ScramServer(ScramVerifier verifier, ChannelBinding binding = {});
  // `nonce` must be unpredictable; only known-answer tests choose it.
  ScramServer(ScramVerifier verifier, ChannelBinding binding, std::string nonce);

  // Returns the server-first message.
  Result<std::string> handle_client_first(const std::string& message);
  // Returns the server-final message if the client has proved that it knows the password.
  Result<std::string> handle_client_final(const std::string& message) const {
    return handle_client_final(message, verifier_);
  }
  // The same for another password, whose `verifier` has the same salt and iteration count.
  Result<std::string> handle_client_final(const std::string& message,
                                          const ScramVerifier& verifier) const;

 private:
  ScramVerifier verifier_;
  ChannelBinding binding_;
  std::string nonce_;
  std::string expected_final_prefix_;
  std::string transcript_;
};

}  // namespace tessdb

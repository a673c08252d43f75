#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "common/buffer.h"
#include "security/crypto.h"
#include "tessdb/status.h"

namespace tessdb {

// The largest plaintext of one TLS record.
inline constexpr std::size_t kTlsRecordSize = 16 * kKiB;

// The TLS 1.3 configuration of one side. Copies share their state. Thread-safe.
class TlsContext {
 public:
  // `pem_file` holds the private key and the certificate chain.
  static Result<TlsContext> create_server(const std::string& pem_file);
  // Trusts the certificates in `ca_file`, or the system's trust store if it is empty.
  static Result<TlsContext> create_client(const std::string& ca_file);

  [[nodiscard]] SSL_CTX* get_native_handle() const { return context_.get(); }

 private:
  TlsContext();

  std::shared_ptr<SSL_CTX> context_;
};

// One TLS connection. Performs no I/O: the caller sends what is appended to `wire_output`. After an
// error the session is unusable. Not thread-safe.
class TlsSession {
 public:
  // Creates the server side.
  explicit TlsSession(const TlsContext& context);
  // Creates the client side, which requires a certificate for `host`. The first call of decrypt,
  // with empty input, starts the TLS handshake.
  TlsSession(const TlsContext& context, const std::string& host);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Consumes all of `wire_input`. Does not reallocate `plaintext` if it has a free capacity of
  // wire_input.size() + 2 * kTlsRecordSize.
  Status decrypt(ByteView wire_input, Buffer& plaintext, Buffer& wire_output);
  // Precondition: is_established().
  Status encrypt(ByteView plaintext, Buffer& wire_output);
  [[nodiscard]] bool is_established() const;

 private:
  static int read_wire(BIO* bio, char* destination, int size);
  static int write_wire(BIO* bio, const char* source, int size);
  Status make_tls_error() const;

  OpenSslPointer<SSL> ssl_;
  ByteView wire_input_;
  Buffer* wire_output_ = nullptr;
};

}  // namespace tessdb

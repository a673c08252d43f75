#include "security/tls.h"

#include <openssl/ssl.h>

#include "common/errors.h"

namespace tessdb {

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  TESSDB_CHECK(context != nullptr, "{}", take_openssl_error());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(context, 0);
}

Result<TlsContext> TlsContext::create_server(const std::string& pem_file) {
  TlsContext result;
  SSL_CTX* context = result.get_native_handle();
  if (SSL_CTX_use_certificate_chain_file(context, pem_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, pem_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the TLS key and certificate {}: {}",
                      pem_file, take_openssl_error());
  }
  // OpenSSL keeps one key and certificate for each algorithm, and loading compares only those.
  if (SSL_CTX_check_private_key(context) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the TLS key in {} does not match its certificate: {}", pem_file,
                      take_openssl_error());
  }
  return result;
}

Result<TlsContext> TlsContext::create_client(const std::string& ca_file) {
  TlsContext result;
  SSL_CTX* context = result.get_native_handle();
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  // The first group is used if the server's OpenSSL configuration permits it. A host's default may
  // be P-384, whose key exchange takes OpenSSL 3.0 about 6 ms of CPU time instead of 0.2 ms.
  // The list has every group of TLS 1.3 before OpenSSL 3.5, because a server may permit only one.
  // The default of later versions starts with a fast group that resists quantum computers.
  constexpr unsigned long kFirstVersionWithHybridGroups = 0x30500000;
  if (OpenSSL_version_num() < kFirstVersionWithHybridGroups &&
      SSL_CTX_set1_groups_list(context,
                               "X25519:P-256:X448:P-384:P-521:"
                               "ffdhe2048:ffdhe3072:ffdhe4096:ffdhe6144:ffdhe8192") != 1) {
    take_openssl_error();  // A provider lacks one of them, so the host's list stays in use.
  }
  if ((ca_file.empty() ? SSL_CTX_set_default_verify_paths(context)
                       : SSL_CTX_load_verify_file(context, ca_file.c_str())) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the CA certificate {}: {}", ca_file,
                      take_openssl_error());
  }
  return result;
}

TlsSession::TlsSession(const TlsContext& context)
    : ssl_(SSL_new(context.get_native_handle()), SSL_free) {
  // Unlike a memory BIO, this one neither copies the data again nor retains a large buffer.
  static BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tessdb");
    BIO_meth_set_read(method, read_wire);
    BIO_meth_set_write(method, write_wire);
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  TESSDB_CHECK(ssl_ && bio != nullptr, "{}", take_openssl_error());
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_accept_state(ssl_.get());
}

TlsSession::TlsSession(const TlsContext& context, const std::string& host) : TlsSession(context) {
  SSL_set_connect_state(ssl_.get());
  TESSDB_CHECK(!host.empty() && SSL_set1_host(ssl_.get(), host.c_str()) == 1);
}

Status TlsSession::decrypt(ByteView wire_input, Buffer& plaintext, Buffer& wire_output) {
  wire_input_ = wire_input;
  wire_output_ = &wire_output;
  do {
    const std::size_t size = plaintext.size();
    const int count = SSL_read(ssl_.get(), plaintext.extend(kTlsRecordSize), kTlsRecordSize);
    plaintext.truncate(size + std::max(count, 0));
    if (count <= 0) {
      return SSL_want_read(ssl_.get()) && wire_input_.empty() ? Status() : make_tls_error();
    }
  } while (!wire_input_.empty());
  return {};
}

Status TlsSession::encrypt(ByteView plaintext, Buffer& wire_output) {
  wire_output_ = &wire_output;
  std::size_t count = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &count) != 1) {
    return make_tls_error();
  }
  return {};
}

bool TlsSession::is_established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

int TlsSession::read_wire(BIO* bio, char* destination, int size) {
  ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->wire_input_;
  BIO_clear_retry_flags(bio);
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t count = input.copy(destination, size);
  input.remove_prefix(count);
  return static_cast<int>(count);
}

int TlsSession::write_wire(BIO* bio, const char* source, int size) {
  static_cast<TlsSession*>(BIO_get_data(bio))->wire_output_->append(ByteView(source, size));
  return size;
}

Status TlsSession::make_tls_error() const {
  const std::string reason = take_openssl_error();
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    // Another host of the cluster answers at an outdated address until its name is resolved again.
    return make_error(result == X509_V_ERR_HOSTNAME_MISMATCH ? ErrorCode::kUnavailable
                                                             : ErrorCode::kUnauthenticated,
                      "TLS certificate verification failed: {}",
                      X509_verify_cert_error_string(result));
  }
  return make_error(is_established() ? ErrorCode::kIoError : ErrorCode::kUnauthenticated,
                    "TLS failed: {}", reason);
}

}  // namespace tessdb

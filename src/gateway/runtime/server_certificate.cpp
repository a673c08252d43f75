#include "gateway/runtime/server_certificate.h"

#include <openssl/ssl.h>

#include "common/errors.h"
#include "security/certificates.h"
#include "security/secret_file.h"
#include "server/prometheus_format.h"

namespace tessdb::gateway {
namespace {

// RFC 5929: the hash of the certificate, with the hash function of its signature, or with SHA-256
// instead of MD5 and SHA-1. Returns std::nullopt if the signature names no hash function.
std::optional<ChannelBinding> compute_channel_binding(const TlsContext& tls) {
  X509* certificate = SSL_CTX_get0_certificate(tls.get_native_handle());
  int hash_id = NID_undef;
  X509_get_signature_info(certificate, &hash_id, nullptr, nullptr, nullptr);
  const EVP_MD* hash =
      hash_id == NID_md5 || hash_id == NID_sha1 ? EVP_sha256() : EVP_get_digestbynid(hash_id);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  if (hash == nullptr || X509_digest(certificate, hash, digest.data(), &size) != 1) {
    return std::nullopt;
  }
  return ChannelBinding{"tls-server-end-point", std::string(digest.data(), digest.data() + size)};
}

}  // namespace

Result<bool> CertificateStore::reload_file(const std::string& path, MetricRegistry& metrics) {
  TESSDB_ASSIGN_OR_RETURN(text, read_secret_file(path));
  if (text == file_text_) {
    return false;
  }
  TESSDB_ASSIGN_OR_RETURN(tls, TlsContext::create_server(path));
  file_text_ = text;
  report_certificate_expiry(find_earliest_expiry(text), metrics);
  const std::lock_guard lock(mutex_);
  certificate_ = std::make_shared<const ServerCertificate>(
      ServerCertificate{tls, compute_channel_binding(tls)});
  return true;
}

std::shared_ptr<const ServerCertificate> CertificateStore::get_certificate() const {
  const std::lock_guard lock(mutex_);
  return certificate_;
}

}  // namespace tessdb::gateway

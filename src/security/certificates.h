#pragma once

#include <string>

#include "tessdb/status.h"

namespace tessdb {

// An ECDSA P-256 key and its X.509 certificate, in PEM form. Certificates are valid for ten years.
struct CertifiedKey {
  std::string private_key;
  std::string certificate;
};

Result<CertifiedKey> create_certificate_authority();

// Returns a TLS server certificate for `host`, which is a DNS name or a numeric address.
Result<CertifiedKey> issue_host_certificate(const CertifiedKey& authority, const std::string& host);

}  // namespace tessdb

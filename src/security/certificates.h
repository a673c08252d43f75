#pragma once

#include <ctime>
#include <optional>
#include <string>

#include "tessdb/status.h"

namespace tessdb {

// An ECDSA P-256 key and its X.509 certificate, in PEM form.
struct CertifiedKey {
  std::string private_key;
  std::string certificate;
};

// Its certificate is valid for 100 years.
Result<CertifiedKey> create_certificate_authority();

// Returns a TLS server certificate for `host`, which is a DNS name or a numeric address. It is
// valid for ten years.
Result<CertifiedKey> issue_host_certificate(const CertifiedKey& authority, const std::string& host);

// Returns the earliest end of validity among the certificates in `pem_text`, if it has any.
std::optional<std::time_t> find_earliest_expiry(const std::string& pem_text);

}  // namespace tessdb

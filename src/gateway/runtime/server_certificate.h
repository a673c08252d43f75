#pragma once

#include <mutex>

#include "common/metrics.h"
#include "security/scram.h"
#include "security/tls.h"

namespace tessdb::gateway {

struct ServerCertificate {
  TlsContext tls;
  std::optional<ChannelBinding> channel_binding;
};

// The gateway's current certificate. Thread-safe, except that one thread calls reload_file.
class CertificateStore {
 public:
  // Returns true if the file has changed. After an error, the previous certificate stays in use.
  Result<bool> reload_file(const std::string& path, MetricRegistry& metrics);
  // Returns nullptr without TLS.
  [[nodiscard]] std::shared_ptr<const ServerCertificate> get_certificate() const;

 private:
  std::string file_text_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ServerCertificate> certificate_;  // Guarded by `mutex_`.
};

}  // namespace tessdb::gateway

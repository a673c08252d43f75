#pragma once

#include <string>

namespace tessdb {

// Decides which connections use TLS.
struct TlsPolicy {
  bool is_enabled = true;
  bool includes_loopback = false;

  [[nodiscard]] bool requires_tls(bool is_loopback) const {
    return is_enabled && (includes_loopback || !is_loopback);
  }
};

// The [security] table of the configuration file.
struct SecuritySettings {
  // The configuration loader resolves a relative path against the directory of the file.
  std::string credentials_directory = ".";
  TlsPolicy tls;

  // Calls visit(key, field, description) for each setting.
  template <typename Visitor>
  void visit_fields(Visitor&& visit) {
    visit("credentials_directory", credentials_directory,
          "Directory of the files that `tessdb credentials` generates");
    visit("tls", tls.is_enabled, "Requires TLS on every address other than loopback");
    visit("tls_on_loopback", tls.includes_loopback, "Requires TLS on loopback addresses too");
  }
};

}  // namespace tessdb

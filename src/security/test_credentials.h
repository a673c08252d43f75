#pragma once

// Support for tests.

#include <filesystem>

#include "common/errors.h"
#include "security/authenticator.h"

namespace tessdb {

// A configuration of two nodes and an arbitrator on loopback, with fresh credentials in a temporary
// directory.
class TestCredentials {
 public:
  TestCredentials() {
    TESSDB_CHECK(mkdtemp(directory_.data()) != nullptr);
    config.security.credentials_directory = directory_;
    for (std::uint16_t id = 0; id <= 2; ++id) {
      config.processes.push_back({NodeId{id}, "127.0.0.1"});
    }
    TESSDB_CHECK(generate_credentials(config, {"localhost"}).is_ok());
  }
  TestCredentials(const TestCredentials&) = delete;
  TestCredentials& operator=(const TestCredentials&) = delete;
  ~TestCredentials() { std::filesystem::remove_all(directory_); }

  [[nodiscard]] std::string get_path(std::string_view name) const {
    return std::filesystem::path(directory_) / name;
  }
  [[nodiscard]] ClientCredentials get_admin_credentials() const {
    return *load_client_credentials(config.security);
  }
  // Each call uses a new incarnation.
  std::shared_ptr<Authenticator> create_authenticator(NodeId node) {
    ++incarnation_.value;
    std::shared_ptr<Authenticator> authenticator = *Authenticator::create_for_node(
        config, node, incarnation_, config.security.tls.includes_loopback);
    authenticator->set_users(get_users());
    return authenticator;
  }
  [[nodiscard]] UserMap get_users() const { return *read_users_file(config.security); }
  // Also has the user "billing", with the password "secret".
  [[nodiscard]] UserMap get_users_with_billing() const {
    UserMap users = get_users();
    users["billing"] = {Role::kWrite, {create_scram_verifier("secret")}};
    return users;
  }

  ClusterConfig config;

 private:
  std::string directory_ = std::filesystem::temp_directory_path() / "tessdb-test-XXXXXX";
  Incarnation incarnation_;
};

}  // namespace tessdb

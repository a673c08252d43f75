#pragma once

// The files of SecuritySettings::credentials_directory.

#include <string>
#include <vector>

#include "common/config.h"
#include "security/user_directory.h"
#include "tessdb/status.h"

namespace tessdb {

inline constexpr std::string_view kAdminUser = "admin";
inline constexpr const char* kGatewayUser = "gateway";
// An administrator whose password is the cluster key. No other user can have this name.
inline constexpr const char* kClusterKeyUser = "$cluster_key";

inline constexpr std::string_view kClusterKeyFile = "cluster_key";
inline constexpr std::string_view kUsersFile = "users";
inline constexpr std::string_view kCaCertificateFile = "ca.crt";
inline constexpr std::string_view kCaKeyFile = "ca.key";

// Returns the name of the file that holds the private key and certificate of `host`.
std::string get_host_certificate_file(std::string_view host);
std::string get_password_file(std::string_view user);

std::string get_credential_path(const SecuritySettings& settings, std::string_view file_name);

Result<std::string> read_cluster_key(const SecuritySettings& settings);
// Returns the users with which a new cluster starts.
Result<UserMap> read_users_file(const SecuritySettings& settings);

// Creates the directory and each missing file, with mode 0600: the cluster key, the users "admin"
// and "gateway" and their passwords, a certificate authority, and a certificate for each configured
// host and each of `extra_hosts`. Keeps existing files. Returns the paths of the created files.
Result<std::vector<std::string>> generate_credentials(
    const ClusterConfig& config, const std::vector<std::string>& extra_hosts = {});

struct ClientCredentials {
  std::string user;
  std::string password;
  std::string ca_file;  // Empty selects the system's trust store. Read only if TLS is used.
  TlsPolicy tls;
  std::string password_file{};  // If set, a later change of this file replaces `password`.
};

// Returns the credentials of a client that has the cluster's configuration file. The user is
// $TESSDB_USER, or "admin". The password is $TESSDB_PASSWORD, or the content of the file
// USER_password in the credentials directory.
Result<ClientCredentials> load_client_credentials(const SecuritySettings& settings);

}  // namespace tessdb

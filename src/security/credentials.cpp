#include "security/credentials.h"

#include <absl/strings/ascii.h>
#include <sys/file.h>

#include <filesystem>

#include "common/durable_file.h"
#include "security/certificates.h"
#include "security/crypto.h"
#include "security/secret_file.h"

namespace tessdb {
namespace {

Status create_private_directory(const std::string& path) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", path, error.message());
  }
  return {};
}

Status validate_host(const std::string& host) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view(".-_:").find(character) != std::string_view::npos;
  };
  if (host.empty() || !std::all_of(host.begin(), host.end(), is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "host is \"{}\"; expected a DNS name or a numeric address", host);
  }
  return {};
}

// A link whose target is missing may point into a volume that is not mounted.
Status check_name_unused(const std::string& path) {
  if (std::error_code error; std::filesystem::is_symlink(path, error)) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is a link to {}, which is not accessible",
                      path, resolve_links(path).native());
  }
  return {};
}

// Each step writes last the file whose presence skips it, so an interrupted run can be repeated.
class CredentialGenerator {
 public:
  explicit CredentialGenerator(const SecuritySettings& settings) : settings_(settings) {}

  Status create_cluster_key() {
    return has_file(kClusterKeyFile) ? Status()
                                     : write_file(kClusterKeyFile, generate_secret() + "\n");
  }

  Status create_users() {
    if (has_file(kUsersFile)) {
      return {};
    }
    UserMap users;
    for (const Role role : {Role::kAdmin, Role::kGateway}) {
      const std::string name(get_role_name(role));
      if (!has_file(get_password_file(name))) {
        TESSDB_RETURN_IF_ERROR(write_file(get_password_file(name), generate_secret() + "\n"));
      }
      TESSDB_ASSIGN_OR_RETURN(password, read_file(get_password_file(name)));
      TESSDB_RETURN_IF_ERROR(validate_password(password));
      users[name] = {role, {create_scram_verifier(password)}};
    }
    return write_file(kUsersFile, format_users(users));
  }

  Status create_authority() {
    if (has_file(kCaCertificateFile)) {
      return {};
    }
    const std::string path = get_credential_path(settings_, kCaCertificateFile);
    // It is written before the key, so that no interruption leaves a key without a certificate.
    const std::string pending_path = path + ".pending";
    TESSDB_RETURN_IF_ERROR(check_name_unused(path));
    if (!has_file(kCaKeyFile)) {
      TESSDB_ASSIGN_OR_RETURN(authority, create_certificate_authority());
      TESSDB_RETURN_IF_ERROR(check_name_unused(get_credential_path(settings_, kCaKeyFile)));
      TESSDB_RETURN_IF_ERROR(write_secret_file(pending_path, authority.certificate));
      TESSDB_RETURN_IF_ERROR(write_file(kCaKeyFile, authority.private_key));
    } else if (access(pending_path.c_str(), F_OK) != 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{0} is missing, but {1} exists; copy it from any host of the cluster, or "
                        "delete {1} and the host certificates to create a new authority",
                        path, kCaKeyFile);
    }
    created_paths_.push_back(path);
    return rename(pending_path.c_str(), path.c_str()) == 0 ? sync_parent_directory(path)
                                                           : make_system_error("create", path);
  }

  Status create_host_certificate(const std::string& host) {
    TESSDB_RETURN_IF_ERROR(validate_host(host));
    const std::string file_name = get_host_certificate_file(host);
    if (has_file(file_name)) {
      return {};
    }
    TESSDB_ASSIGN_OR_RETURN(key, read_file(kCaKeyFile));
    TESSDB_ASSIGN_OR_RETURN(certificate, read_file(kCaCertificateFile));
    TESSDB_ASSIGN_OR_RETURN(issued, issue_host_certificate({key, certificate}, host));
    return write_file(file_name, issued.private_key + issued.certificate);
  }

  [[nodiscard]] const std::vector<std::string>& get_created_paths() const { return created_paths_; }

 private:
  [[nodiscard]] bool has_file(std::string_view name) const {
    return access(get_credential_path(settings_, name).c_str(), F_OK) == 0;
  }

  Result<std::string> read_file(std::string_view name) const {
    return read_secret_file(get_credential_path(settings_, name));
  }

  Status write_file(std::string_view name, std::string_view content) {
    created_paths_.push_back(get_credential_path(settings_, name));
    TESSDB_RETURN_IF_ERROR(check_name_unused(created_paths_.back()));
    return write_secret_file(created_paths_.back(), content);
  }

  const SecuritySettings& settings_;
  std::vector<std::string> created_paths_;
};

}  // namespace

std::string get_host_certificate_file(std::string_view host) {
  return fmt::format("host-{}.pem", host);
}

std::string get_password_file(std::string_view user) { return fmt::format("{}_password", user); }

std::string get_credential_path(const SecuritySettings& settings, std::string_view file_name) {
  return (std::filesystem::path(settings.credentials_directory) / file_name).lexically_normal();
}

Result<std::string> read_cluster_key(const SecuritySettings& settings) {
  constexpr std::size_t kMinClusterKeySize = 32;
  const std::string path = get_credential_path(settings, kClusterKeyFile);
  Result<std::string> key = read_secret_file(path);
  if (key.get_code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound,
                      "{} does not exist; run `tessdb credentials` once for the cluster and copy "
                      "its files to this host",
                      path);
  }
  if (key.is_ok() && key->size() < kMinClusterKeySize) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} characters; expected at least {}",
                      path, key->size(), kMinClusterKeySize);
  }
  return key;
}

Result<UserMap> read_users_file(const SecuritySettings& settings) {
  const std::string path = get_credential_path(settings, kUsersFile);
  TESSDB_ASSIGN_OR_RETURN(text, read_secret_file(path));
  Result<UserMap> users = parse_users(text);
  if (!users.is_ok()) {
    return make_error(users.get_code(), "{}: {}", path, users.get_status().get_message());
  }
  return users;
}

Result<std::vector<std::string>> generate_credentials(const ClusterConfig& config,
                                                      const std::vector<std::string>& extra_hosts) {
  TESSDB_RETURN_IF_ERROR(create_private_directory(config.security.credentials_directory));
  // Concurrent commands would mix the files of two authorities. A running node may hold the lock of
  // the directory itself. A read-only directory needs no lock.
  const bool is_writable = access(config.security.credentials_directory.c_str(), W_OK) == 0;
  const std::string lock_path = get_credential_path(config.security, ".credentials.lock");
  const FileDescriptor lock_file(
      open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (is_writable && (!lock_file.is_open() || flock(lock_file.get(), LOCK_EX) != 0)) {
    return make_system_error("lock", lock_path);
  }
  CredentialGenerator generator(config.security);
  TESSDB_RETURN_IF_ERROR(generator.create_cluster_key());
  TESSDB_RETURN_IF_ERROR(generator.create_users());
  TESSDB_RETURN_IF_ERROR(generator.create_authority());
  for (const ProcessConfig& process : config.processes) {
    TESSDB_RETURN_IF_ERROR(generator.create_host_certificate(process.host));
  }
  for (const std::string& host : extra_hosts) {
    TESSDB_RETURN_IF_ERROR(generator.create_host_certificate(host));
  }
  return generator.get_created_paths();
}

Result<ClientCredentials> load_client_credentials(const SecuritySettings& settings) {
  const char* user = std::getenv("TESSDB_USER");
  ClientCredentials credentials{.user = std::string(user != nullptr ? user : kAdminUser),
                                .ca_file = get_credential_path(settings, kCaCertificateFile),
                                .tls = settings.tls};
  if (const char* password = std::getenv("TESSDB_PASSWORD")) {
    credentials.password = password;
    return credentials;
  }
  credentials.password_file = get_credential_path(settings, get_password_file(credentials.user));
  const Result<std::string> password = read_secret_file(credentials.password_file);
  if (!password.is_ok()) {
    return make_error(ErrorCode::kUnauthenticated,
                      "no password for user \"{}\": TESSDB_PASSWORD is not set; {}",
                      credentials.user, password.get_status().get_message());
  }
  credentials.password = *password;
  return credentials;
}

}  // namespace tessdb
